package dev.quorate.sql.plpgsql;

import dev.quorate.sql.function.Cast;
import dev.quorate.sql.function.CastContext;
import dev.quorate.sql.function.Casts;
import dev.quorate.sql.function.Implementation;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.type.ArrayValue;
import dev.quorate.sql.type.DataType;
import dev.quorate.sql.type.RecordValue;
import dev.quorate.sql.type.Types;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Converts the values of one assignment: by an assignment cast, or else through text. It keeps the
 * cast of the last pair of types.
 */
final class Conversion {
  private record Entry(DataType source, DataType target, Implementation.@Nullable Unary function) {}

  private @Nullable Entry cached;

  /** Returns whether {@code type} is that of a {@code record} variable, whose fields vary. */
  static boolean isUntypedRecord(DataType type) {
    return type.is(Types.RECORD) && type.getFields().isEmpty();
  }

  @SuppressWarnings("ReferenceEquality") // Equal types can differ in their domain and labels.
  @Nullable Object convert(
      @Nullable Object value, DataType source, DataType target, ExecutionContext context) {
    if (value == null) {
      if (target.isDomain()) {
        target.checkDomain(null, context);
      }
      return null;
    }
    DataType actual = value instanceof RecordValue row ? row.type() : source;
    if (actual == target) {
      return value;
    }
    Entry entry = cached;
    if (entry == null || entry.source != actual || entry.target != target) {
      entry = new Entry(actual, target, findFunction(actual, target));
      cached = entry;
    }
    return entry.function == null ? value : entry.function.call(context, value);
  }

  /** Returns null if values need no conversion. */
  private static Implementation.@Nullable Unary findFunction(DataType source, DataType target) {
    if (source.isRow() && isUntypedRecord(target)) {
      return null;
    }
    if (source.isRow() && target.isRow()) {
      return createRowConversion(source, target);
    }
    if (source.isArray() && source.is(target) && !source.hasSameFields(target)) {
      Conversion elements = new Conversion();
      return (context, value) ->
          ((ArrayValue) value)
              .mapElements(element ->
                  elements.convert(
                      element,
                      source.getElementType(),
                      target.getElementType(),
                      ExecutionContext.from(context)));
    }
    Cast cast = Casts.find(source, target, CastContext.ASSIGNMENT);
    if (cast == null) {
      return (context, value) -> target.parseText(source.formatText(value, context), context);
    }
    return cast.isIdentity() ? null : cast.function();
  }

  /** Fields correspond by position. Missing ones are null, and extra ones are dropped. */
  private static Implementation.Unary createRowConversion(DataType source, DataType target) {
    List<DataType.Field> sourceFields = source.getFields();
    List<DataType.Field> targetFields = target.getFields();
    Conversion[] conversions =
        Stream.generate(Conversion::new).limit(targetFields.size()).toArray(Conversion[]::new);
    // Versions of one composite type skip different dropped fields.
    boolean isVersion = source.isComposite() && source.is(target);
    int[] sourceIndexes = new int[conversions.length];
    Arrays.setAll(
        sourceIndexes,
        index ->
            isVersion
                ? source.getFieldPositions().indexOf(target.getFieldPositions().get(index))
                : index < sourceFields.size() ? index : -1);
    DataType rowType = target.getBaseType();
    return (functionContext, value) -> {
      ExecutionContext context = ExecutionContext.from(functionContext);
      Object[] sourceValues = ((RecordValue) value).values();
      Object[] fields = new Object[conversions.length];
      for (int index = 0; index < fields.length; index++) {
        DataType fieldType = targetFields.get(index).type();
        int sourceIndex = sourceIndexes[index];
        fields[index] =
            conversions[index].convert(
                sourceIndex < 0 ? null : sourceValues[sourceIndex],
                sourceIndex < 0 ? fieldType : sourceFields.get(sourceIndex).type(),
                fieldType,
                context);
      }
      RecordValue row = new RecordValue(rowType, fields);
      if (target.isDomain()) {
        target.checkDomain(row, context);
      }
      return row;
    };
  }
}
