package dev.quorate.sql.routine;

import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.function.Cast;
import dev.quorate.sql.function.CastContext;
import dev.quorate.sql.function.Casts;
import dev.quorate.sql.function.Volatility;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.runtime.ResolvedRoutine;
import dev.quorate.sql.runtime.ResultColumn;
import dev.quorate.sql.type.DataType;
import dev.quorate.sql.type.RecordValue;
import dev.quorate.sql.type.Representation;
import dev.quorate.sql.type.Types;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Converts a row of the last statement of an SQL body to the routine's result. */
final class SqlResult {
  private final List<DataType> columnTypes;
  private final DataType resultType;

  /** Whether the columns are the fields of the result. Otherwise the only one is the result. */
  private final boolean buildsRow;

  private final List<Cast> casts = new ArrayList<>();

  /** {@code columns} is null if the statement returns no rows. It throws 42P13 for a mismatch. */
  SqlResult(ResolvedRoutine routine, @Nullable List<ResultColumn> columns) {
    DataType declared = routine.resultType();
    if (columns == null) {
      throw createMismatchError(
          declared, "Function's final statement must be SELECT or INSERT/UPDATE/DELETE RETURNING.");
    }
    columnTypes = columns.stream().map(ResultColumn::type).toList();
    Cast whole =
        columns.size() == 1 && !routine.definition().isProcedure()
            ? findCast(columnTypes.getFirst(), declared)
            : null;
    buildsRow = whole == null;
    if (whole != null) {
      resultType = declared;
      casts.add(whole);
    } else if (declared.getRepresentation() != Representation.RECORD) {
      throw createMismatchError(
          declared,
          columns.size() == 1
              ? "Actual return type is " + columnTypes.getFirst().withoutTypmod() + "."
              : "Final statement must return exactly one column.");
    } else {
      resultType =
          declared.equals(Types.RECORD)
              ? DataType.createRecord(
                  columns.stream()
                      .map(column -> new DataType.Field(column.name(), column.type()))
                      .toList())
              : declared;
      addFieldCasts();
    }
  }

  private void addFieldCasts() {
    List<DataType.Field> fields = resultType.getFields();
    for (DataType source : columnTypes) {
      if (casts.size() == fields.size()) {
        throw createMismatchError(resultType, "Final statement returns too many columns.");
      }
      DataType target = fields.get(casts.size()).type();
      Cast cast = findCast(source, target);
      if (cast == null) {
        throw createMismatchError(
            resultType,
            "Final statement returns %s instead of %s at column %d."
                .formatted(source.withoutTypmod(), target.withoutTypmod(), casts.size() + 1));
      }
      casts.add(cast);
    }
    if (casts.size() < fields.size()) {
      throw createMismatchError(resultType, "Final statement returns too few columns.");
    }
  }

  private static @Nullable Cast findCast(DataType source, DataType target) {
    if (!target.is(Types.RECORD)) {
      return Casts.find(source, target, CastContext.ASSIGNMENT);
    }
    return source.getRepresentation() == Representation.RECORD
        ? new Cast((_, row) -> relabelRow((RecordValue) row, target), Volatility.IMMUTABLE, false)
        : null;
  }

  /**
   * A value of type {@code record} must have the very types that its caller expects, or domains
   * over them. Its fields get the expected modifiers.
   */
  private static RecordValue relabelRow(RecordValue row, DataType target) {
    List<DataType.Field> expected = target.getFields();
    List<DataType.Field> actual = row.type().getFields();
    if (expected.isEmpty()) {
      return row;
    }
    if (actual.size() != expected.size()
        || IntStream.range(0, actual.size())
            .anyMatch(index -> !isSubtype(actual.get(index).type(), expected.get(index).type()))) {
      throw new SqlException(
          SqlState.DATATYPE_MISMATCH,
          "function return row and query-specified return row do not match");
    }
    Object[] values = row.values().clone();
    for (int index = 0; index < values.length; index++) {
      if (values[index] != null) {
        values[index] = expected.get(index).type().applyTypmod(values[index], false);
      }
    }
    return new RecordValue(target, values);
  }

  private static boolean isSubtype(DataType actual, DataType expected) {
    return expected.isDomain() ? actual.equals(expected) : actual.is(expected);
  }

  /** Returns whether a column that is not text becomes text. */
  boolean convertsToText() {
    for (int index = 0; index < columnTypes.size(); index++) {
      DataType target = buildsRow ? resultType.getFields().get(index).type() : resultType;
      if (isText(target) && !isText(columnTypes.get(index))) {
        return true;
      }
    }
    return false;
  }

  private static boolean isText(DataType type) {
    return type.getRepresentation() == Representation.STRING
        || type.getRepresentation() == Representation.PADDED_STRING;
  }

  @Nullable Object convertRow(Object[] row, ExecutionContext context) {
    if (!buildsRow) {
      return convertValue(row[0], 0, resultType, context);
    }
    Object[] values = new Object[row.length];
    for (int index = 0; index < values.length; index++) {
      values[index] =
          convertValue(row[index], index, resultType.getFields().get(index).type(), context);
    }
    return new RecordValue(resultType, values);
  }

  private @Nullable Object convertValue(
      @Nullable Object value, int index, DataType target, ExecutionContext context) {
    return value == null
        ? target.checkDomain(null, context)
        : casts.get(index).function().call(context, value);
  }

  private static SqlException createMismatchError(DataType declared, String detail) {
    return new SqlException(
            SqlState.INVALID_FUNCTION_DEFINITION,
            "return type mismatch in function declared to return " + declared)
        .with(SqlException.Field.DETAIL, detail);
  }
}
