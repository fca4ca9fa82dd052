package dev.quorate.sql.plpgsql;

import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.runtime.NestedStatement;
import dev.quorate.sql.runtime.ResultColumn;
import dev.quorate.sql.type.DataType;
import dev.quorate.sql.type.Types;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** An expression. One without tables, subqueries and effects is evaluated without a statement. */
final class Expression {
  private static final Object[] NO_SLOTS = {};

  private final SqlFragment query;
  private final Conversion conversion = new Conversion();

  Expression(String text, Compiler compiler) {
    query = new SqlFragment("SQL expression", "SELECT ", text, compiler);
  }

  TypedValue evaluate(Activation activation) {
    SqlFragment.Variant variant = query.getVariant(activation);
    NestedStatement.InlineExpression inline;
    try {
      inline = activation.findInlineExpression(variant.statement);
    } catch (SqlException e) {
      throw query.addContext(e);
    }
    if (inline == null) {
      return runQuery(activation);
    }
    ExecutionContext context = activation.getContext();
    variant.readParameters(activation, context.getParameters());
    Object[] frame = inline.frameSize() == 0 ? NO_SLOTS : new Object[inline.frameSize()];
    return new TypedValue(inline.value().evaluate(frame, context), inline.type());
  }

  @Nullable Object evaluateAs(DataType type, Activation activation) {
    TypedValue result = evaluate(activation);
    return conversion.convert(result.value(), result.type(), type, activation.getContext());
  }

  boolean test(Activation activation) {
    return evaluateAs(Types.BOOL, activation) instanceof Boolean result && result;
  }

  /** Returns the result as an integer; {@code nullMessage} is that of the 22004 for a null. */
  long evaluateInteger(Activation activation, String nullMessage) {
    if (evaluateAs(Types.INT4, activation) instanceof Long result) {
      return result;
    }
    throw new SqlException(SqlState.NULL_VALUE_NOT_ALLOWED, nullMessage);
  }

  /** Returns the output text of the result, which for a Boolean differs from its cast. */
  @Nullable String evaluateText(Activation activation) {
    TypedValue result = evaluate(activation);
    return result.value() == null
        ? null
        : result.type().formatText(result.value(), activation.getContext());
  }

  private TypedValue runQuery(Activation activation) {
    Command command = query.bind(activation);
    FirstRowSink sink = new FirstRowSink(activation, command, 2);
    activation.execute(command, sink);
    List<ResultColumn> columns = Objects.requireNonNullElse(sink.getColumns(), List.of());
    if (columns.size() != 1) {
      throw new SqlException(
          SqlState.SYNTAX_ERROR, "query returned " + columns.size() + " columns");
    }
    if (sink.rowCount > 1) {
      throw new SqlException(SqlState.CARDINALITY_VIOLATION, "query returned more than one row");
    }
    return new TypedValue(sink.getFirstRow()[0], columns.getFirst().type());
  }
}
