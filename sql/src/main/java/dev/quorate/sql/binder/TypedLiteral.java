package dev.quorate.sql.binder;

import dev.quorate.sql.ast.Expr;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.expression.Constant;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.type.DataType;
import dev.quorate.sql.type.TypeCategory;
import dev.quorate.sql.type.TypeContext;
import dev.quorate.sql.type.Types;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * A quoted literal of a date, time or OID alias type. PostgreSQL converts one to a value when it
 * analyzes a statement. Definitions and prepared statements are kept as text here, so they get the
 * text of that value instead.
 *
 * @param types several if BETWEEN or IN compares the literal with values of different types
 */
public record TypedLiteral(Expr.Literal literal, List<DataType> types) {
  /** Returns whether input of {@code type} can read the time zone, clock or search path. */
  static boolean hasContextualInput(DataType type) {
    return type.contains(
        part -> part.getCategory() == TypeCategory.DATETIME || Types.isOidAlias(part));
  }

  /** Returns whether the value depends on the time zone, {@code DateStyle} or the clock. */
  public boolean dependsOnSession(ExecutionContext context) {
    return traceInput(context).dependsOnSession();
  }

  public boolean dependsOnZoneOrClock(ExecutionContext context) {
    return traceInput(context).dependsOnZoneOrClock();
  }

  private InputContext traceInput(ExecutionContext context) {
    InputContext input = new InputContext(context);
    parseAll(literal.text(), input);
    return input;
  }

  /** Returns text that has, in a stored expression, the value that it has in {@code context}. */
  public String resolveText(ExecutionContext context) {
    List<Constant> values = parseAll(literal.text(), new InputContext(context));
    ExecutionContext stored = context.forStoredExpressions();
    if (values.size() == 1) {
      return format(values.getFirst(), stored);
    }
    // A timestamp with its local UTC offset is also input for the types that have no time zone.
    return Stream.concat(
            Stream.of(literal.text()),
            values.stream().map(value -> format(value, context.forIsoDates())))
        .filter(text -> hasFixedValues(text, values, stored))
        .findFirst()
        .orElseThrow(() ->
            literal
                .position()
                .attachTo(
                    SqlException.unsupported(
                        "storing a literal that is compared with values of the types " + types)));
  }

  private boolean hasFixedValues(String text, List<Constant> expected, ExecutionContext stored) {
    InputContext input = new InputContext(stored);
    try {
      return parseAll(text, input).equals(expected) && !input.dependsOnSession();
    } catch (SqlException invalidInput) {
      return false;
    }
  }

  private List<Constant> parseAll(String text, TypeContext context) {
    return types.stream().map(type -> new Constant(type, type.parseText(text, context))).toList();
  }

  private static String format(Constant constant, TypeContext context) {
    return constant.type().formatText(Objects.requireNonNull(constant.value()), context);
  }
}
