package dev.quorate.sql.function;

import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.type.DataType;
import dev.quorate.sql.type.RecordValue;
import java.util.ArrayList;
import java.util.List;

/** Converts records to composite types, field by field. */
public final class RowCasts {
  /** The casts of the fields of {@code source}. */
  private record Conversion(DataType source, List<Cast> casts) {}

  private RowCasts() {}

  /** Throws 42846 unless {@code target} has {@code fieldCount} fields. */
  public static void checkFieldCount(int fieldCount, DataType target) {
    if (fieldCount != target.getFields().size()) {
      throw createError(
          target,
          "Input has too "
              + (fieldCount < target.getFields().size() ? "few" : "many")
              + " columns.");
    }
  }

  public static SqlException createFieldError(DataType sourceField, DataType target, int index) {
    return createError(
        target,
        "Cannot cast type %s to %s in column %d."
            .formatted(
                sourceField.getDisplayName(),
                target.getFields().get(index).type().getDisplayName(),
                index + 1));
  }

  /** The fields of a record can differ from value to value, so an error comes at run time. */
  static Cast createCast(DataType source, DataType target, CastContext castContext) {
    Conversion[] last = {null};
    return new Cast(
        (context, value) -> {
          RecordValue record = (RecordValue) value;
          // A race between threads only repeats the resolution, since a Conversion is immutable.
          Conversion conversion = last[0];
          if (conversion == null
              || !conversion.source().getFields().equals(record.type().getFields())) {
            conversion = resolveConversion(record.type(), target, castContext);
            last[0] = conversion;
          }
          Object[] values = new Object[record.values().length];
          for (int index = 0; index < values.length; index++) {
            Object field = record.values()[index];
            values[index] =
                field == null
                    ? target.getFields().get(index).type().checkDomain(null, context)
                    : conversion.casts().get(index).function().call(context, field);
          }
          return new RecordValue(target, values);
        },
        source.getFields().equals(target.getFields()) ? Volatility.IMMUTABLE : Volatility.STABLE,
        false);
  }

  private static Conversion resolveConversion(
      DataType source, DataType target, CastContext context) {
    checkFieldCount(source.getFields().size(), target);
    List<Cast> casts = new ArrayList<>();
    for (DataType.Field field : source.getFields()) {
      Cast cast = Casts.find(field.type(), target.getFields().get(casts.size()).type(), context);
      if (cast == null) {
        throw createFieldError(field.type(), target, casts.size());
      }
      casts.add(cast);
    }
    return new Conversion(source, List.copyOf(casts));
  }

  private static SqlException createError(DataType target, String detail) {
    return new SqlException(
            SqlState.CANNOT_COERCE, "cannot cast type record to " + target.getDisplayName())
        .with(SqlException.Field.DETAIL, detail);
  }
}
