package dev.quorate.sql.plpgsql;

import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.parser.Identifiers;
import dev.quorate.sql.type.DataType;
import dev.quorate.sql.type.RecordValue;
import dev.quorate.sql.type.Types;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** IF, CASE, EXIT and CONTINUE. */
final class Branches {
  private record Branch(Expression condition, Action body) {}

  private Branches() {}

  static Action parseIf(Compiler compiler) {
    BodyScanner scanner = compiler.scanner;
    scanner.expect("if");
    List<Branch> branches = new ArrayList<>();
    do {
      branches.add(parseBranch(compiler, compiler.parseExpression("then")));
    } while (scanner.accept("elsif") || scanner.accept("elseif"));
    Action fallback = scanner.accept("else") ? compiler.parseStatements() : _ -> null;
    scanner.expect("end", "if");
    return createChoice(branches, fallback);
  }

  static Action parseCase(Compiler compiler) {
    compiler.scanner.expect("case");
    if (compiler.scanner.isAt("when")) {
      return parseCaseBranches(compiler, UnaryOperator.identity());
    }
    Expression operand = compiler.parseExpression("when");
    // The operand's type is known only at run time, as is that of a record's field.
    Variable holder =
        compiler.declare("CASE operand " + compiler.scanner.getConsumedEnd(), Types.RECORD);
    Action choice =
        parseCaseBranches(
            compiler,
            values -> "%s.value IN (%s)".formatted(Identifiers.quote(holder.name()), values));
    return activation -> {
      TypedValue value = operand.evaluate(activation);
      activation.values[holder.slot()] =
          new RecordValue(
              DataType.createRecord(List.of(new DataType.Field("value", value.type()))),
              new Object[] {value.value()});
      return choice.execute(activation);
    };
  }

  private static Action parseCaseBranches(Compiler compiler, UnaryOperator<String> toCondition) {
    BodyScanner scanner = compiler.scanner;
    List<Branch> branches = new ArrayList<>();
    do {
      scanner.expect("when");
      String condition = toCondition.apply(scanner.readSql("expression", "then"));
      branches.add(parseBranch(compiler, new Expression(condition, compiler)));
    } while (scanner.isAt("when"));
    Action fallback =
        scanner.accept("else")
            ? compiler.parseStatements()
            : _ -> {
              throw new SqlException(SqlState.CASE_NOT_FOUND, "case not found")
                  .with(SqlException.Field.HINT, "CASE statement is missing ELSE part.");
            };
    scanner.expect("end", "case");
    return createChoice(branches, fallback);
  }

  private static Branch parseBranch(Compiler compiler, Expression condition) {
    compiler.scanner.expect("then");
    return new Branch(condition, compiler.parseStatements());
  }

  private static Action createChoice(List<Branch> branchList, Action fallback) {
    Branch[] branches = branchList.toArray(Branch[]::new);
    return activation -> {
      for (Branch branch : branches) {
        if (branch.condition().test(activation)) {
          return branch.body().execute(activation);
        }
      }
      return fallback.execute(activation);
    };
  }

  static Action parseExit(Compiler compiler) {
    BodyScanner scanner = compiler.scanner;
    boolean isExit = scanner.next().is("exit");
    String label = scanner.isAtName() ? scanner.readName() : null;
    Namespace destination = compiler.namespace;
    while (destination != null
        && !(label == null ? destination.isLoop : label.equals(destination.label))) {
      destination = destination.parent;
    }
    if (destination == null || !(isExit || destination.isLoop)) {
      throw scanner.createError(
          SqlState.SYNTAX_ERROR, describeBadDestination(isExit, label, destination));
    }
    Jump jump = isExit ? destination.exit : destination.nextIteration;
    Expression condition = scanner.accept("when") ? compiler.parseExpression(";") : null;
    return activation -> condition == null || condition.test(activation) ? jump : null;
  }

  private static String describeBadDestination(
      boolean isExit, @Nullable String label, @Nullable Namespace destination) {
    if (label == null) {
      return isExit
          ? "EXIT cannot be used outside a loop, unless it has a label"
          : "CONTINUE cannot be used outside a loop";
    }
    return destination == null
        ? "there is no label \""
            + label
            + "\" attached to any block or loop enclosing this statement"
        : "block label \"" + label + "\" cannot be used in CONTINUE";
  }
}
