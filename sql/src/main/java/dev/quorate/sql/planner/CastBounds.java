package dev.quorate.sql.planner;

import dev.quorate.sql.expression.ArrayCompare;
import dev.quorate.sql.expression.Call;
import dev.quorate.sql.expression.Compare;
import dev.quorate.sql.expression.Routine;
import dev.quorate.sql.expression.Scalar;
import dev.quorate.sql.expression.Scalars;
import dev.quorate.sql.function.CastInverse;
import dev.quorate.sql.function.Comparison;
import dev.quorate.sql.function.Implementation;
import dev.quorate.sql.function.Volatility;
import dev.quorate.sql.type.ArrayValue;
import dev.quorate.sql.type.DataType;
import dev.quorate.sql.type.Types;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Derives bounds on a column from a comparison with a value of another type, for which the binder
 * has cast the column.
 */
final class CastBounds {
  private CastBounds() {}

  static List<Scalar> deriveBounds(Compare compare) {
    List<Scalar> bounds = new ArrayList<>(0);
    if (compare.left() instanceof Call) {
      addBounds(compare, bounds);
    }
    if (compare.right() instanceof Call) {
      addBounds(compare.commute(), bounds);
    }
    return bounds;
  }

  /** Derives a list of the column's type from {@code = ANY} or IN. */
  static List<Scalar> deriveBounds(ArrayCompare compare) {
    CastInverse inverse = findInverse(compare.operand());
    if (inverse == null
        || compare.isAll()
        || !compare.isMembershipTest()
        || inverse.preimages() == null
        || Scalars.isVolatile(compare)) {
      return List.of();
    }
    CastInverse.Preimages preimages = inverse.preimages();
    Call cast = (Call) compare.operand();
    Scalar column = cast.getChildren().getFirst();
    DataType type = column.type().getBaseType().withoutTypmod();
    Scalar array =
        createCall(
            "preimages",
            cast,
            type.getArrayType(),
            compare.array(),
            (context, values) ->
                ArrayValue.of(
                    Arrays.stream(((ArrayValue) values).elements())
                        .filter(Objects::nonNull)
                        .flatMap(value -> preimages.listValues(context, value).stream())
                        .toList()));
    Implementation.Binary isEqual = (_, left, right) -> type.compare(left, right) == 0;
    Routine equality =
        new Routine(
            "=", List.of(type, type), Types.BOOL, Volatility.IMMUTABLE, true, true, isEqual);
    return List.of(new ArrayCompare(equality, Comparison.EQUAL, false, column, array, false));
  }

  private static void addBounds(Compare compare, List<Scalar> bounds) {
    CastInverse inverse = findInverse(compare.left());
    Comparison comparison = compare.comparison();
    if (inverse == null || comparison == Comparison.NOT_EQUAL || Scalars.isVolatile(compare)) {
      return;
    }
    // An equality also lets the next column of an index bound the scan.
    if (comparison == Comparison.EQUAL && inverse.isInjective()) {
      bounds.add(createBound(compare, inverse, Comparison.EQUAL));
      return;
    }
    if (!comparison.test(-1)) {
      bounds.add(createBound(compare, inverse, Comparison.GREATER_OR_EQUAL));
    }
    if (!comparison.test(1)) {
      bounds.add(createBound(compare, inverse, Comparison.LESS_OR_EQUAL));
    }
  }

  private static Compare createBound(Compare compare, CastInverse inverse, Comparison comparison) {
    Call cast = (Call) compare.left();
    Scalar column = cast.getChildren().getFirst();
    DataType type = column.type().getBaseType().withoutTypmod();
    boolean isUpper = comparison == Comparison.LESS_OR_EQUAL;
    boolean isInclusive = compare.comparison().test(0);
    Scalar limit =
        createCall(
            (isInclusive ? "" : "strict_") + (isUpper ? "upper_bound" : "lower_bound"),
            cast,
            type,
            compare.right(),
            (context, value) -> inverse.limits().findLimit(context, value, isUpper, isInclusive));
    return new Compare(comparison, type, column, limit);
  }

  private static Scalar createCall(
      String name, Call cast, DataType type, Scalar argument, Implementation.Unary body) {
    // The leading character keeps the name distinct from that of every SQL function.
    return Call.create(
        new Routine(
            "$" + name, List.of(cast.type()), type, cast.getOwnVolatility(), true, true, body),
        List.of(argument));
  }

  private static @Nullable CastInverse findInverse(Scalar operand) {
    return operand instanceof Call cast
            && cast.getRoutine().isCast()
            && cast.type().getTypmod() < 0
            && !Scalars.getSlots(cast).isEmpty()
        ? CastInverse.find(cast.getRoutine().parameterTypes().getFirst(), cast.type())
        : null;
  }
}
