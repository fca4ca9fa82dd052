package dev.quorate.sql.plpgsql;

import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.runtime.ResolvedRoutine;
import dev.quorate.sql.runtime.ResultColumn;
import dev.quorate.sql.runtime.TriggerData;
import dev.quorate.sql.type.DataType;
import dev.quorate.sql.type.RecordValue;
import dev.quorate.sql.type.TypeContext;
import dev.quorate.sql.type.Types;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** RETURN, RETURN NEXT and RETURN QUERY of one routine, and the value that a call gives. */
final class ReturnStatements {
  private static final String RECORD_MISMATCH =
      "returned record type does not match expected record type";

  private final DataType resultType;
  private final boolean returnsSet;
  private final boolean isProcedure;
  private final boolean isTrigger;
  private final List<Variable> outputs;

  ReturnStatements(ResolvedRoutine routine, boolean isTrigger, List<Variable> outputs) {
    resultType = routine.resultType();
    returnsSet = routine.definition().returnsSet();
    isProcedure = routine.definition().isProcedure();
    this.isTrigger = isTrigger;
    this.outputs = List.copyOf(outputs);
  }

  Step parseReturn(Compiler compiler, int line) {
    BodyScanner scanner = compiler.scanner;
    scanner.expect("return");
    // A variable may have the name of either keyword.
    if (scanner.isAt("next", "query")
        && (returnsSet || compiler.namespace.find(List.of(scanner.peek().text())) == null)) {
      String statementName = "RETURN " + scanner.peek().text().toUpperCase(Locale.ROOT);
      if (!returnsSet) {
        throw scanner.createError(
            SqlState.DATATYPE_MISMATCH, "cannot use " + statementName + " in a non-SETOF function");
      }
      return new Step(
          line,
          "at " + statementName,
          scanner.next().is("next") ? parseNext(compiler) : parseQuery(compiler));
    }
    if (needsValue()) {
      Function<Activation, @Nullable Object> value = parseValue(compiler);
      return new Step(
          line,
          "at RETURN",
          activation -> {
            activation.result = value.apply(activation);
            return Jump.RETURN;
          });
    }
    if (!scanner.isAt(";")) {
      throw isProcedure
          ? scanner.createError(
              SqlState.SYNTAX_ERROR, "RETURN cannot have a parameter in a procedure")
          : scanner.createError(
              SqlState.DATATYPE_MISMATCH,
              "RETURN cannot have a parameter in function "
                  + (returnsSet
                      ? "returning set"
                      : outputs.isEmpty() ? "returning void" : "with OUT parameters"));
    }
    return new Step(line, "at RETURN", _ -> Jump.RETURN);
  }

  private boolean needsValue() {
    return !returnsSet && !isProcedure && outputs.isEmpty() && !resultType.is(Types.VOID);
  }

  @Nullable Object computeResult(Activation activation, boolean hasReturned) {
    if (!needsValue()) {
      return returnsSet || outputs.isEmpty() ? null : readOutputs(activation);
    }
    if (!hasReturned) {
      throw new SqlException(
          SqlState.FUNCTION_EXECUTED_NO_RETURN_STATEMENT,
          "control reached end of "
              + (isTrigger ? "trigger procedure" : "function")
              + " without RETURN");
    }
    return activation.result;
  }

  private @Nullable Object readOutputs(Activation activation) {
    if (outputs.size() == 1 && !isProcedure) {
      return activation.readResult(outputs.getFirst());
    }
    Object[] fields = new Object[outputs.size()];
    Arrays.setAll(fields, index -> activation.readResult(outputs.get(index)));
    return new RecordValue(resultType, fields);
  }

  private Function<Activation, @Nullable Object> parseValue(Compiler compiler) {
    Expression expression = compiler.parseExpression(";");
    if (!resultType.isRow()) {
      return activation -> expression.evaluateAs(resultType, activation);
    }
    return activation -> {
      Object value = expression.evaluate(activation).value();
      TriggerData trigger = activation.call.trigger();
      if (value != null && !(value instanceof RecordValue)) {
        throw new SqlException(
            SqlState.DATATYPE_MISMATCH,
            "cannot return non-composite value from function returning composite type");
      }
      if (trigger != null && !trigger.isForEachRow()) {
        return null;
      }
      if (value instanceof RecordValue changed
          && resultType.isComposite()
          && changed.type().is(resultType)
          && activation.findChangedTypes() != null) {
        // The caller's plan has the earlier fields.
        return new Conversion()
            .convert(changed, changed.type(), resultType, activation.getContext());
      }
      Object row = value == null ? null : relabelRow((RecordValue) value);
      if (resultType.isDomain()) {
        resultType.checkDomain(row, activation.getContext());
      }
      return row;
    };
  }

  @SuppressWarnings("ReferenceEquality") // It is the usual case, and comparing fields is slow.
  private RecordValue relabelRow(RecordValue row) {
    if (row.type() == resultType || Conversion.isUntypedRecord(resultType)) {
      return row;
    }
    checkFields(
        row.type().getFields(),
        resultType.getFields(),
        isTrigger
            ? "returned row structure does not match the structure of the triggering table"
            : RECORD_MISMATCH);
    return new RecordValue(resultType.getBaseType(), row.values());
  }

  /** Unlike an assignment, a result is not converted field by field. */
  private static void checkFields(
      List<DataType.Field> actual, List<DataType.Field> expected, String message) {
    for (int index = 0; index < Math.min(actual.size(), expected.size()); index++) {
      DataType actualType = actual.get(index).type();
      DataType expectedType = expected.get(index).type();
      if (actualType.getDeclaredOid() != expectedType.getDeclaredOid()
          || (expectedType.getTypmod() >= 0
              && expectedType.getTypmod() != actualType.getTypmod())) {
        throw new SqlException(SqlState.DATATYPE_MISMATCH, message)
            .with(
                SqlException.Field.DETAIL,
                "Returned type %s does not match expected type %s in column %d."
                    .formatted(actualType, expectedType, index + 1));
      }
    }
    if (actual.size() != expected.size()) {
      throw new SqlException(SqlState.DATATYPE_MISMATCH, message)
          .with(
              SqlException.Field.DETAIL,
              "Number of returned columns (%d) does not match expected column count (%d)."
                  .formatted(actual.size(), expected.size()));
    }
  }

  private Action parseNext(Compiler compiler) {
    if (!outputs.isEmpty() && !compiler.scanner.isAt(";")) {
      throw compiler.scanner.createError(
          SqlState.DATATYPE_MISMATCH,
          "RETURN NEXT cannot have a parameter in function with OUT parameters");
    }
    Function<Activation, @Nullable Object> value =
        outputs.isEmpty() ? parseValue(compiler) : this::readOutputs;
    return Action.of(activation -> {
      Object row = value.apply(activation);
      activation
          .call
          .resultRows()
          .accept(
              row == null && resultType.isRow()
                  ? new RecordValue(
                      resultType.getBaseType(), new Object[resultType.getFields().size()])
                  : row);
    });
  }

  private Action parseQuery(Compiler compiler) {
    Function<Activation, Command> query =
        compiler.scanner.accept("execute")
            ? DynamicSql.parse(compiler, ";")::bindQuery
            : compiler.createStatement(compiler.scanner.readSql("statement", ";"))::bind;
    RowSink.TypeCache types = new RowSink.TypeCache();
    return Action.of(activation -> {
      QuerySink sink = new QuerySink(activation, types);
      var _ = activation.execute(query.apply(activation), sink);
      if (sink.getColumns() == null) {
        throw new SqlException(
            SqlState.SYNTAX_ERROR, "the statement of RETURN QUERY does not return tuples");
      }
      activation.rowCount = sink.rowCount;
      activation.setFound(sink.rowCount > 0);
    });
  }

  /** Adds the rows of RETURN QUERY to the result. */
  private final class QuerySink extends RowSink {
    private final Activation activation;
    private final TypeCache types;
    private DataType rowType = resultType.getBaseType();

    QuerySink(Activation activation, TypeCache types) {
      super(activation);
      this.activation = activation;
      this.types = types;
    }

    @Override
    public void startRows(List<ResultColumn> columns, TypeContext context) {
      super.startRows(columns, context);
      DataType queryType = types.getRowType(columns);
      if (Conversion.isUntypedRecord(resultType)) {
        rowType = queryType;
      } else {
        checkFields(
            queryType.getFields(),
            resultType.isRow()
                ? resultType.getFields()
                : List.of(new DataType.Field("", resultType)),
            "structure of query does not match function result type");
      }
    }

    @Override
    public void addRow(Object[] values) {
      rowCount++;
      activation
          .call
          .resultRows()
          .accept(resultType.isRow() ? new RecordValue(rowType, values.clone()) : values[0]);
    }
  }
}
