package dev.quorate.sql.plpgsql;

import dev.quorate.sql.ast.SessionStatement;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.expression.RoutineMemory;
import dev.quorate.sql.parser.Token;
import dev.quorate.sql.runtime.ResultColumn;
import dev.quorate.sql.type.ArrayValue;
import dev.quorate.sql.type.DataType;
import dev.quorate.sql.type.Types;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** LOOP, WHILE, FOR and FOREACH. */
final class Loops {
  /** The statements of a loop, and the jumps that they use to leave it or to go on. */
  private record Body(Action statements, Jump exit, Jump nextIteration) {
    /** Runs one iteration, and returns the jump that ends the loop, if any. */
    @Nullable Jump iterate(Activation activation) {
      activation.countIteration();
      Jump jump = statements.execute(activation);
      return nextIteration.equals(jump) ? null : jump;
    }

    /** Is {@link #iterate} while {@code source}, and the values that computed it, stay live. */
    @Nullable Jump iterateOver(Activation activation, Object... source) {
      try (var _ = RoutineMemory.open(source)) {
        return iterate(activation);
      }
    }

    /** Returns the jump of the whole loop, given that of its last iteration. */
    @Nullable Jump finish(@Nullable Jump jump) {
      return exit.equals(jump) ? null : jump;
    }
  }

  private Loops() {}

  /** {@code declarations} runs in the namespace of the loop. */
  private static Body parseBody(Compiler compiler, @Nullable String label, Runnable declarations) {
    return compiler.parseInNamespace(
        label,
        true,
        namespace -> {
          declarations.run();
          compiler.scanner.expect("loop");
          Action statements = compiler.parseStatements();
          compiler.scanner.expect("end", "loop");
          compiler.parseEndLabel(label);
          return new Body(statements, namespace.exit, namespace.nextIteration);
        });
  }

  private static Body parseBody(Compiler compiler, @Nullable String label) {
    return parseBody(compiler, label, () -> {});
  }

  private static Body parseBody(Compiler compiler, @Nullable String label, Variable variable) {
    return parseBody(compiler, label, () -> compiler.namespace.add(variable.name(), variable));
  }

  static Action parseWhile(Compiler compiler, @Nullable String label) {
    Expression condition =
        compiler.scanner.accept("while") ? compiler.parseExpression("loop") : null;
    Body body = parseBody(compiler, label);
    return activation -> {
      Jump jump = null;
      while (jump == null && (condition == null || condition.test(activation))) {
        jump = body.iterate(activation);
      }
      return body.finish(jump);
    };
  }

  static Step parseFor(Compiler compiler, @Nullable String label, int line) {
    BodyScanner scanner = compiler.scanner;
    scanner.expect("for");
    List<List<String>> targetNames = RowTarget.readNames(scanner);
    scanner.expect("in");
    if (scanner.accept("execute")) {
      DynamicSql sql = DynamicSql.parse(compiler, "loop");
      return new Step(
          line,
          "at FOR over EXECUTE statement",
          parseQueryLoop(compiler, label, targetNames, sql::bindQuery));
    }
    Variable cursor = CursorStatements.acceptLoopCursor(compiler);
    if (cursor != null) {
      Function<Activation, RoutineCursor> opening =
          CursorStatements.parseBoundOpening(compiler, cursor);
      Variable row = createLoopVariable(compiler, targetNames, Types.RECORD, "cursor");
      return new Step(
          line,
          "at FOR over cursor",
          createCursorLoop(cursor, opening, row, parseBody(compiler, label, row)));
    }
    boolean isReverse = scanner.accept("reverse");
    String text = scanner.readSql("expression", "loop", "..");
    if (scanner.accept("..")) {
      Variable counter = createLoopVariable(compiler, targetNames, Types.INT4, "integer");
      return new Step(
          line,
          "at FOR with integer loop variable",
          parseIntegerLoop(compiler, label, counter, new Expression(text, compiler), isReverse));
    }
    if (isReverse) {
      throw scanner.createError(SqlState.SYNTAX_ERROR, "cannot specify REVERSE in query FOR loop");
    }
    return new Step(
        line,
        "at FOR over SELECT rows",
        parseQueryLoop(compiler, label, targetNames, compiler.createStatement(text)::bind));
  }

  private static Variable createLoopVariable(
      Compiler compiler, List<List<String>> names, DataType type, String loopKind) {
    if (names.size() > 1 || names.getFirst().size() > 1) {
      throw compiler.scanner.createError(
          SqlState.SYNTAX_ERROR, loopKind + " FOR loop must have only one target variable");
    }
    return new Variable(
        names.getFirst().getFirst(), compiler.allocateSlot(), type, false, false, null);
  }

  private static Action parseIntegerLoop(
      Compiler compiler,
      @Nullable String label,
      Variable counter,
      Expression first,
      boolean isReverse) {
    Expression last = compiler.parseExpression("loop", "by");
    Expression increment = compiler.scanner.accept("by") ? compiler.parseExpression("loop") : null;
    Body body = parseBody(compiler, label, counter);
    int direction = isReverse ? -1 : 1;
    return activation -> {
      long start = first.evaluateInteger(activation, "lower bound of FOR loop cannot be null");
      long end = last.evaluateInteger(activation, "upper bound of FOR loop cannot be null");
      long stride =
          increment == null
              ? 1
              : increment.evaluateInteger(activation, "BY value of FOR loop cannot be null");
      if (stride <= 0) {
        throw new SqlException(
            SqlState.INVALID_PARAMETER_VALUE, "BY value of FOR loop must be greater than zero");
      }
      Jump jump = null;
      for (long value = start;
          jump == null && (end - value) * direction >= 0;
          value += stride * direction) {
        activation.values[counter.slot()] = value;
        jump = body.iterate(activation);
      }
      activation.setFound((end - start) * direction >= 0);
      return body.finish(jump);
    };
  }

  private static Action parseQueryLoop(
      Compiler compiler,
      @Nullable String label,
      List<List<String>> targetNames,
      Function<Activation, Command> query) {
    RowTarget target = new RowTarget(compiler, targetNames);
    Body body = parseBody(compiler, label);
    RowSink.TypeCache types = new RowSink.TypeCache();
    return activation -> {
      Command command = query.apply(activation);
      if (!activation.mayStreamRows(command)) {
        try (RoutineCursor cursor = RoutineCursor.open(activation, command, types, false)) {
          return iterateCursor(activation, cursor, target, body);
        }
      }
      LoopSink sink = new LoopSink(activation, target, body, types);
      List<ResultColumn> columns = sink.requireColumns(activation.execute(command, sink));
      if (sink.rowCount == 0) {
        target.assignRow(activation, types.getRowType(columns), new Object[columns.size()]);
      }
      activation.setFound(sink.rowCount > 0);
      return body.finish(sink.jump);
    };
  }

  private static Action createCursorLoop(
      Variable variable, Function<Activation, RoutineCursor> opening, Variable row, Body body) {
    RowTarget target = new RowTarget(List.of(new Target(row, List.of())));
    return activation -> {
      Object name = activation.values[variable.slot()];
      RoutineCursor cursor = opening.apply(activation);
      cursor.setPinned(true);
      Jump jump;
      try {
        jump = iterateCursor(activation, cursor, target, body);
      } finally {
        cursor.setPinned(false);
      }
      RoutineCursors.get(activation.getContext()).close(cursor);
      activation.values[variable.slot()] = name;
      return jump;
    };
  }

  private static @Nullable Jump iterateCursor(
      Activation activation, RoutineCursor cursor, RowTarget target, Body body) {
    boolean hasRow = cursor.move(SessionStatement.FetchDirection.FORWARD, 1) > 0;
    target.assignRow(activation, cursor.getRowType(), cursor.getRowOrNulls());
    Jump jump = hasRow ? body.iterate(activation) : null;
    while (jump == null && cursor.move(SessionStatement.FetchDirection.FORWARD, 1) > 0) {
      target.assignRow(activation, cursor.getRowType(), cursor.getRowOrNulls());
      jump = body.iterate(activation);
    }
    activation.setFound(hasRow);
    return body.finish(jump);
  }

  static Action parseForeach(Compiler compiler, @Nullable String label) {
    BodyScanner scanner = compiler.scanner;
    scanner.expect("foreach");
    RowTarget target = new RowTarget(compiler, RowTarget.readNames(scanner));
    int sliceDimensionCount = 0;
    if (scanner.accept("slice")) {
      scanner.require(
          scanner.peek().kind() == Token.Kind.INTEGER && scanner.peek().text().length() < 10);
      sliceDimensionCount = Integer.parseInt(scanner.next().text());
    }
    scanner.expect("in", "array");
    return createArrayLoop(
        compiler.parseExpression("loop"), sliceDimensionCount, target, parseBody(compiler, label));
  }

  private static Action createArrayLoop(
      Expression source, int sliceDimensionCount, RowTarget target, Body body) {
    return activation -> {
      TypedValue value = source.evaluate(activation);
      ArrayValue array = checkArray(value, sliceDimensionCount, target);
      int dimensionCount = array.getDimensionCount();
      int[] lengths =
          Arrays.copyOfRange(array.lengths(), dimensionCount - sliceDimensionCount, dimensionCount);
      int[] lowerBounds =
          Arrays.copyOfRange(
              array.lowerBounds(), dimensionCount - sliceDimensionCount, dimensionCount);
      int stride = Arrays.stream(lengths).reduce(1, Math::multiplyExact);
      Object[] elements = array.elements();
      // Only the array outlives the expression.
      RoutineMemory.forgetOperands();
      Jump jump = null;
      for (int index = 0; jump == null && index < elements.length; index += stride) {
        target.assignValue(
            activation,
            sliceDimensionCount == 0
                ? new TypedValue(elements[index], value.type().getElementType())
                : new TypedValue(
                    new ArrayValue(
                        lengths, lowerBounds, Arrays.copyOfRange(elements, index, index + stride)),
                    value.type()));
        jump = body.iterateOver(activation, array);
      }
      activation.setFound(elements.length > 0);
      return body.finish(jump);
    };
  }

  private static ArrayValue checkArray(
      TypedValue value, int sliceDimensionCount, RowTarget target) {
    if (value.value() == null) {
      throw new SqlException(
          SqlState.NULL_VALUE_NOT_ALLOWED, "FOREACH expression must not be null");
    }
    if (!(value.value() instanceof ArrayValue array)) {
      throw new SqlException(
          SqlState.DATATYPE_MISMATCH,
          "FOREACH expression must yield an array, not type " + value.type().getDisplayName());
    }
    if (sliceDimensionCount > array.getDimensionCount()) {
      throw new SqlException(
          SqlState.ARRAY_SUBSCRIPT_ERROR,
          "slice dimension (%d) is out of the valid range 0..%d"
              .formatted(sliceDimensionCount, array.getDimensionCount()));
    }
    if (target.isArrayVariable() != (sliceDimensionCount > 0)) {
      throw new SqlException(
          SqlState.DATATYPE_MISMATCH,
          sliceDimensionCount > 0
              ? "FOREACH ... SLICE loop variable must be of an array type"
              : "FOREACH loop variable must not be of an array type");
    }
    return array;
  }

  /** Runs the body for each row while the query is running, so no row is kept or computed early. */
  private static final class LoopSink extends RowSink {
    private final Activation activation;
    private final RowTarget target;
    private final Body body;
    private final TypeCache types;
    private @Nullable Jump jump;

    LoopSink(Activation activation, RowTarget target, Body body, TypeCache types) {
      super(activation);
      this.activation = activation;
      this.target = target;
      this.body = body;
      this.types = types;
    }

    @Override
    public void addRow(Object[] values) {
      rowCount++;
      target.assignRow(
          activation, types.getRowType(Objects.requireNonNull(getColumns())), values.clone());
      jump = body.iterateOver(activation, values);
    }

    @Override
    public boolean needsRows() {
      return jump == null;
    }

    @Override
    public boolean runsStatements() {
      return true;
    }
  }
}
