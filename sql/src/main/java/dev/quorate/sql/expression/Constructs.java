package dev.quorate.sql.expression;

import dev.quorate.sql.function.Comparison;
import dev.quorate.sql.function.Implementation;
import dev.quorate.sql.function.Volatility;
import dev.quorate.sql.type.ArrayValue;
import dev.quorate.sql.type.DataType;
import dev.quorate.sql.type.RecordValue;
import dev.quorate.sql.type.Types;
import dev.quorate.sql.type.Values;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** The SQL constructs that evaluate all their operands and that no index serves, as calls. */
public final class Constructs {
  private static final String ARRAY_NAME = "ARRAY";
  private static final String ROW_NAME = "ROW";
  private static final String OCCURRENCE_NAME = "OCCURRENCE";

  private Constructs() {}

  /** Returns {@code ARRAY[elements]}, which has one more dimension if they are arrays. */
  public static Scalar createArray(DataType arrayType, List<Scalar> elements) {
    boolean isNested = !elements.isEmpty() && elements.getFirst().type().isSubarray();
    return createCall(
        ARRAY_NAME,
        arrayType,
        elements,
        (_, values) -> isNested ? ArrayValue.stack(values) : ArrayValue.of(values.clone()));
  }

  /**
   * Returns the number of elements of a constant array or a flat {@code ARRAY[...]}, or else -1.
   */
  public static int getArrayLength(Scalar array) {
    if (array instanceof Constant constant && constant.value() instanceof ArrayValue value) {
      return value.elements().length;
    }
    return array instanceof Call call
            && call.getRoutine().name().equals(ARRAY_NAME)
            && !isNestedArray(call)
        ? call.getChildren().size()
        : -1;
  }

  /** Returns whether {@code array} is {@code ARRAY[...]} of arrays, which may all be empty. */
  public static boolean isNestedArray(Scalar array) {
    return array instanceof Call call
        && call.getRoutine().name().equals(ARRAY_NAME)
        && !call.getChildren().isEmpty()
        && call.getChildren().getFirst().type().isArray();
  }

  /** Returns the elements of {@code array} in ascending order, with nulls last. */
  public static Scalar createSortedArray(Scalar array) {
    DataType elementType = array.type().getElementType();
    return createStrictCall(
        "sort",
        array.type(),
        List.of(array),
        (_, values) -> {
          Object[] elements = ((ArrayValue) values[0]).elements().clone();
          Arrays.sort(elements, (left, right) -> Values.compareNullsLast(elementType, left, right));
          return ArrayValue.of(elements);
        });
  }

  public static Scalar createRow(List<String> names, List<Scalar> fields) {
    List<DataType.Field> definitions = new ArrayList<>();
    for (int i = 0; i < fields.size(); i++) {
      definitions.add(new DataType.Field(names.get(i), fields.get(i).type()));
    }
    return createRow(DataType.createRecord(definitions), fields);
  }

  /** Returns a row of {@code type}, whose field types {@code fields} have. */
  public static Scalar createRow(DataType type, List<Scalar> fields) {
    return createCall(ROW_NAME, type, fields, (_, values) -> new RecordValue(type, values.clone()));
  }

  public static boolean isRowConstructor(Scalar scalar) {
    return scalar instanceof Call call && call.getRoutine().name().equals(ROW_NAME);
  }

  static boolean isVolatileRow(Scalar scalar) {
    return isRowConstructor(scalar) && Scalars.isVolatile(scalar);
  }

  /** Returns {@code value}, which has the base type of {@code domain}, as a value of the domain. */
  public static Scalar createDomainCheck(Scalar value, DataType domain) {
    return createCall(
        "to_" + domain.getDisplayName(),
        domain,
        List.of(value),
        (context, values) -> domain.checkDomain(values[0], context));
  }

  public static Scalar createFieldAccess(Scalar row, int fieldIndex) {
    // As in PostgreSQL, the other fields of a row constructor have no side effects.
    if (isVolatileRow(row)) {
      return row.getChildren().get(fieldIndex);
    }
    DataType.Field field = row.type().getFields().get(fieldIndex);
    return createStrictCall(
        "field" + (fieldIndex + 1),
        field.type(),
        List.of(row),
        (_, values) -> ((RecordValue) values[0]).values()[fieldIndex]);
  }

  /** Returns {@code array[s1][s2]...}; {@code operands} is the array and then the subscripts. */
  public static Scalar createSubscript(List<Scalar> operands) {
    return createStrictCall(
        "subscript",
        operands.getFirst().type().getElementType(),
        operands,
        (_, values) -> ((ArrayValue) values[0]).getElement(toLongs(values, 1, 1)));
  }

  /** Returns {@code array[l1:u1]...}; {@code operands} is the array, l1, u1, and so on. */
  public static Scalar createSlice(List<Scalar> operands) {
    return createStrictCall(
        "slice",
        operands.getFirst().type().getElementType().getArrayType(),
        operands,
        (_, values) ->
            ((ArrayValue) values[0]).getSlice(toLongs(values, 1, 2), toLongs(values, 2, 2)));
  }

  /** Returns GREATEST or LEAST of {@code operands}, which ignores nulls. */
  public static Scalar createExtremum(boolean isGreatest, DataType type, List<Scalar> operands) {
    Comparison isBetter = isGreatest ? Comparison.GREATER : Comparison.LESS;
    return createCall(
        isGreatest ? "GREATEST" : "LEAST",
        type,
        operands,
        (_, values) -> {
          Object best = null;
          for (Object value : values) {
            if (value != null && (best == null || isBetter.test(type.compare(value, best)))) {
              best = value;
            }
          }
          return best;
        });
  }

  public static Scalar createNullIf(Compare equality) {
    DataType type = equality.operandType();
    return createCall(
        "NULLIF",
        getNullIfType(equality.left()),
        equality.getChildren(),
        (_, values) -> Values.compareNullsLast(type, values[0], values[1]) == 0 ? null : values[0]);
  }

  /** Is {@link #createNullIf} with the first operand as it is before {@code cast}. */
  public static Scalar createNullIfBeforeCast(Call cast, Scalar right) {
    Routine routine = cast.getRoutine();
    Implementation.Unary convert = (Implementation.Unary) routine.implementation();
    Implementation.Nary body =
        (context, values) ->
            values[0] != null
                    && Values.compareNullsLast(
                            cast.type(), convert.call(context, values[0]), values[1])
                        == 0
                ? null
                : values[0];
    List<Scalar> operands = List.of(cast.getChildren().getFirst(), right);
    return Call.create(
        new Routine(
            "NULLIF",
            Scalars.getTypes(operands),
            getNullIfType(operands.getFirst()),
            routine.volatility(),
            false,
            false,
            body),
        operands);
  }

  /** The domain of {@code operand} may exclude the null that NULLIF returns. */
  private static DataType getNullIfType(Scalar operand) {
    DataType type = operand.type();
    return type.isDomain() ? type.getBaseType().withoutTypmod() : type;
  }

  /** Returns {@code IS DISTINCT FROM} for the operands of {@code equality}. */
  public static Scalar createDistinctTest(Compare equality) {
    DataType type = equality.operandType();
    return createCall(
        "is_distinct",
        Types.BOOL,
        equality.getChildren(),
        (_, values) -> Values.compareNullsLast(type, values[0], values[1]) != 0);
  }

  /** Returns -1, 0 or 1 for the order of the operands of {@code compare}, or null. */
  public static Scalar createOrdering(Compare compare) {
    DataType type = compare.operandType();
    return createStrictCall(
        "compare",
        Types.INT4,
        compare.getChildren(),
        (_, values) -> (long) Integer.signum(type.compare(values[0], values[1])));
  }

  /**
   * Returns {@code value}, but if it is volatile, in a form that equals only the occurrence with
   * the same {@code number}. So it shares no evaluation with other occurrences.
   */
  public static Scalar createOccurrence(Scalar value, int number) {
    return Scalars.isVolatile(value) ? wrapOccurrence(value, number) : value;
  }

  /** Is {@link #createOccurrence} for a value of any volatility. */
  public static Scalar wrapOccurrence(Scalar value, int number) {
    return createCall(
        OCCURRENCE_NAME + number, value.type(), List.of(value), (_, values) -> values[0]);
  }

  /** Is the inverse of {@link #createOccurrence}. */
  public static Scalar unwrapOccurrence(Scalar value) {
    return value instanceof Call call && call.getRoutine().name().startsWith(OCCURRENCE_NAME)
        ? call.getChildren().getFirst()
        : value;
  }

  /** Returns an immutable call of {@code body}, which also receives null operands. */
  public static Scalar createCall(
      String name, DataType type, List<Scalar> operands, Implementation.Nary body) {
    return Call.create(
        new Routine(name, List.of(), type, Volatility.IMMUTABLE, false, false, body), operands);
  }

  private static Scalar createStrictCall(
      String name, DataType type, List<Scalar> operands, Implementation.Nary body) {
    return Call.create(
        new Routine(name, List.of(), type, Volatility.IMMUTABLE, true, false, body), operands);
  }

  private static long[] toLongs(Object[] values, int first, int step) {
    long[] longs = new long[(values.length - first + step - 1) / step];
    Arrays.setAll(longs, i -> (Long) values[first + i * step]);
    return longs;
  }
}
