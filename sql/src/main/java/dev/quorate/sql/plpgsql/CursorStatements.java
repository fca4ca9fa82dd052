package dev.quorate.sql.plpgsql;

import dev.quorate.sql.ast.SessionStatement.FetchDirection;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.parser.Token;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.type.Types;
import java.util.List;
import java.util.Locale;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** OPEN, FETCH, MOVE and CLOSE. */
final class CursorStatements {
  /** The count is {@code expression} if there is one, and otherwise {@code count}. */
  private record Movement(FetchDirection direction, long count, @Nullable Expression expression) {
    long evaluateCount(Activation activation) {
      return expression == null
          ? count
          : expression.evaluateInteger(activation, "relative or absolute cursor position is null");
    }

    boolean mayPassSeveralRows() {
      return (direction == FetchDirection.FORWARD || direction == FetchDirection.BACKWARD)
          && (expression != null || count != 1);
    }
  }

  private CursorStatements() {}

  /** Returns false for NO SCROLL. */
  static boolean parseScrollOption(BodyScanner scanner) {
    return scanner.accept("scroll") || !scanner.accept("no", "scroll");
  }

  /** Consumes the name of the cursor that a FOR loop reads, if it reads one. */
  static @Nullable Variable acceptLoopCursor(Compiler compiler) {
    BodyScanner scanner = compiler.scanner;
    List<String> names =
        scanner.peek(1).is(".")
            ? List.of(scanner.peek().text(), scanner.peek(2).text())
            : List.of(scanner.peek().text());
    Namespace.Reference reference = scanner.isAtName() ? compiler.namespace.find(names) : null;
    return reference != null && reference.variable().type().is(Types.REFCURSOR)
        ? parseVariable(compiler)
        : null;
  }

  private static Variable parseVariable(Compiler compiler) {
    Variable variable = compiler.resolveReference(compiler.scanner.readDottedNames()).variable();
    if (!variable.type().is(Types.REFCURSOR)) {
      throw compiler.scanner.createError(
          SqlState.DATATYPE_MISMATCH,
          "variable \"" + variable.name() + "\" must be of type cursor or refcursor");
    }
    return variable;
  }

  static Action parseOpen(Compiler compiler) {
    BodyScanner scanner = compiler.scanner;
    scanner.expect("open");
    Variable variable = parseVariable(compiler);
    if (variable.cursor() != null) {
      return toAction(parseBoundOpening(compiler, variable));
    }
    boolean isScrollable = parseScrollOption(scanner);
    scanner.expect("for");
    Function<Activation, Command> query =
        scanner.accept("execute")
            ? DynamicSql.parse(compiler, ";")::bindQuery
            : compiler.createStatement(scanner.readSql("statement", ";"))::bind;
    return toAction(createOpening(variable, query, isScrollable));
  }

  private static Action toAction(Function<Activation, RoutineCursor> opening) {
    return activation -> {
      var _ = opening.apply(activation);
      return null;
    };
  }

  /** Parses the arguments of the bound cursor {@code variable}. */
  static Function<Activation, RoutineCursor> parseBoundOpening(
      Compiler compiler, Variable variable) {
    Variable.BoundCursor cursor = variable.cursor();
    if (cursor == null) {
      throw compiler.scanner.createError(
          SqlState.SYNTAX_ERROR, "cursor FOR loop must use a bound cursor variable");
    }
    List<Expression> arguments = parseArguments(compiler, variable.name(), cursor.parameters());
    List<Target> parameters =
        cursor.parameters().stream().map(parameter -> new Target(parameter, List.of())).toList();
    return createOpening(
        variable,
        activation -> {
          for (int index = 0; index < arguments.size(); index++) {
            parameters.get(index).assign(activation, arguments.get(index).evaluate(activation));
          }
          return cursor.query().bind(activation);
        },
        cursor.isScrollable());
  }

  /** Returns the positional and named arguments in the order of {@code parameters}. */
  private static List<Expression> parseArguments(
      Compiler compiler, String cursorName, List<Variable> parameters) {
    BodyScanner scanner = compiler.scanner;
    List<String> names = parameters.stream().map(Variable::name).toList();
    SortedMap<Integer, Expression> argumentsByIndex = new TreeMap<>();
    if (scanner.accept("(")) {
      do {
        int index = argumentsByIndex.size();
        if (scanner.peek(1).is(":=")) {
          String name = scanner.readName();
          scanner.next();
          index = names.indexOf(name);
          if (index < 0) {
            throw scanner.createError(
                SqlState.SYNTAX_ERROR,
                "cursor \"%s\" has no argument named \"%s\"".formatted(cursorName, name));
          }
        }
        if (argumentsByIndex.put(index, compiler.parseExpression(")", ",")) != null) {
          throw scanner.createError(
              SqlState.SYNTAX_ERROR,
              "value for parameter %d of cursor \"%s\" specified more than once"
                  .formatted(index + 1, cursorName));
        }
      } while (scanner.accept(","));
      scanner.expect(")");
    }
    if (argumentsByIndex.size() != names.size()) {
      throw scanner.createError(
          SqlState.SYNTAX_ERROR,
          "%s arguments for cursor \"%s\""
              .formatted(
                  argumentsByIndex.size() < names.size() ? "not enough" : "too many", cursorName));
    }
    return List.copyOf(argumentsByIndex.values());
  }

  private static Function<Activation, RoutineCursor> createOpening(
      Variable variable, Function<Activation, Command> query, boolean isScrollable) {
    RowSink.TypeCache types = new RowSink.TypeCache();
    return activation -> {
      ExecutionContext context = activation.getContext();
      RoutineCursors cursors = RoutineCursors.get(context);
      String name = (String) activation.values[variable.slot()];
      if (name == null) {
        Target.requireAssignable(variable);
        name = cursors.generateName(context);
      }
      RoutineCursor cursor =
          cursors.open(
              name,
              context,
              () -> RoutineCursor.open(activation, query.apply(activation), types, isScrollable));
      activation.values[variable.slot()] = name;
      return cursor;
    };
  }

  static Action parseFetch(Compiler compiler) {
    BodyScanner scanner = compiler.scanner;
    boolean isFetch = scanner.next().is("fetch");
    Movement movement = parseMovement(compiler);
    var _ = scanner.accept("from") || scanner.accept("in");
    Variable variable = parseVariable(compiler);
    RowTarget target = isFetch ? parseFetchTarget(compiler, movement) : null;
    return Action.of(activation -> {
      RoutineCursor cursor = acquireCursor(activation, variable);
      if (cursor.isCopied()) {
        // Only the client's copy has the position.
        throw RoutineCursors.createMissingError((String) activation.values[variable.slot()]);
      }
      activation.rowCount = cursor.move(movement.direction(), movement.evaluateCount(activation));
      if (target != null) {
        target.assignRow(activation, cursor.getRowType(), cursor.getRowOrNulls());
      }
      activation.setFound(activation.rowCount > 0);
    });
  }

  private static RowTarget parseFetchTarget(Compiler compiler, Movement movement) {
    compiler.scanner.expect("into");
    if (movement.mayPassSeveralRows()) {
      throw compiler.scanner.createError(
          SqlState.FEATURE_NOT_SUPPORTED, "FETCH statement cannot return multiple rows");
    }
    return new RowTarget(compiler, RowTarget.readNames(compiler.scanner));
  }

  private static Movement parseMovement(Compiler compiler) {
    BodyScanner scanner = compiler.scanner;
    if (scanner.isAt("first", "last")) {
      return new Movement(FetchDirection.ABSOLUTE, scanner.next().is("first") ? 1 : -1, null);
    }
    if (scanner.isAt("next", "prior")) {
      return new Movement(
          scanner.next().is("next") ? FetchDirection.FORWARD : FetchDirection.BACKWARD, 1, null);
    }
    FetchDirection direction =
        scanner.isAt("absolute", "relative", "forward", "backward")
            ? FetchDirection.valueOf(scanner.next().text().toUpperCase(Locale.ROOT))
            : FetchDirection.FORWARD;
    if (direction == FetchDirection.FORWARD || direction == FetchDirection.BACKWARD) {
      if (scanner.accept("all")) {
        return new Movement(direction, Long.MAX_VALUE, null);
      }
      Token afterName = scanner.peek(scanner.peek(1).is(".") ? 3 : 1);
      if (scanner.isAt("from", "in") || afterName.is("into") || afterName.is(";")) {
        return new Movement(direction, 1, null);
      }
    }
    return new Movement(direction, 0, compiler.parseExpression("from", "in"));
  }

  static Action parseClose(Compiler compiler) {
    compiler.scanner.expect("close");
    Variable variable = parseVariable(compiler);
    return Action.of(activation ->
        RoutineCursors.get(activation.getContext()).close(acquireCursor(activation, variable)));
  }

  private static RoutineCursor acquireCursor(Activation activation, Variable variable) {
    if (!(activation.values[variable.slot()] instanceof String name)) {
      throw new SqlException(
          SqlState.NULL_VALUE_NOT_ALLOWED, "cursor variable \"" + variable.name() + "\" is null");
    }
    ExecutionContext context = activation.getContext();
    return RoutineCursors.get(context).acquire(name, context);
  }
}
