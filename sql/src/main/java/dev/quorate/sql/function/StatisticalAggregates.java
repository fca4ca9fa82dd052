package dev.quorate.sql.function;

import dev.quorate.sql.function.FunctionDefinition.Kind;
import dev.quorate.sql.type.ArrayValue;
import dev.quorate.sql.type.DataType;
import dev.quorate.sql.type.Interval;
import dev.quorate.sql.type.NonFiniteNumeric;
import java.math.BigDecimal;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Variance, regression and the ordered-set aggregates. An ordered-set aggregate takes its direct
 * arguments followed by the value, and its caller adds the rows in WITHIN GROUP order.
 */
final class StatisticalAggregates {
  private StatisticalAggregates() {}

  static void register(FunctionRegistry.Builder registry) {
    for (String name :
        List.of("variance", "var_samp", "var_pop", "stddev", "stddev_samp", "stddev_pop")) {
      int lostDegrees = name.endsWith("pop") ? 0 : 1;
      boolean isDeviation = name.startsWith("stddev");
      for (String type : List.of("int2", "int4", "int8", "numeric")) {
        registry
            .define(name + "(" + type + ") numeric")
            .asAggregate(_ -> new ExactVariance(lostDegrees, isDeviation));
      }
      for (String type : List.of("float4", "float8")) {
        defineMoments(
            registry,
            name + "(" + type + ") float8",
            sums -> {
              double variance = sums.squaresOfX / (sums.count - lostDegrees);
              return sums.count <= lostDegrees
                  ? null
                  : (Object) (isDeviation ? Math.sqrt(variance) : variance);
            });
      }
    }
    for (String type : List.of("float4", "float8")) {
      defineMoments(
          registry,
          "avg(" + type + ") float8",
          sums -> sums.count == 0 ? null : sums.sumOfX / sums.count);
    }
    registerRegression(registry);
    registerOrderedSets(registry);
  }

  private static void registerRegression(FunctionRegistry.Builder registry) {
    defineMoments(registry, "regr_count(float8, float8) int8", sums -> (long) sums.count);
    defineRegression(registry, "covar_pop", sums -> sums.products / sums.count);
    defineRegression(
        registry, "covar_samp", sums -> sums.count < 2 ? null : sums.products / (sums.count - 1));
    defineRegression(
        registry,
        "corr",
        sums ->
            sums.squaresOfX == 0 || sums.squaresOfY == 0
                ? null
                : sums.products / Math.sqrt(sums.squaresOfX * sums.squaresOfY));
    defineRegression(registry, "regr_avgx", sums -> sums.sumOfX / sums.count);
    defineRegression(registry, "regr_avgy", sums -> sums.sumOfY / sums.count);
    defineRegression(registry, "regr_sxx", sums -> sums.squaresOfX);
    defineRegression(registry, "regr_syy", sums -> sums.squaresOfY);
    defineRegression(registry, "regr_sxy", sums -> sums.products);
    defineRegression(
        registry,
        "regr_slope",
        sums -> sums.squaresOfX == 0 ? null : sums.products / sums.squaresOfX);
    defineRegression(
        registry,
        "regr_intercept",
        sums ->
            sums.squaresOfX == 0
                ? null
                : (sums.sumOfY - sums.sumOfX * sums.products / sums.squaresOfX) / sums.count);
    defineRegression(
        registry,
        "regr_r2",
        sums ->
            sums.squaresOfX == 0
                ? null
                : sums.squaresOfY == 0
                    ? 1.0
                    : sums.products * sums.products / (sums.squaresOfX * sums.squaresOfY));
  }

  private static void defineRegression(
      FunctionRegistry.Builder registry, String name, FunctionDeclaration.Body1<Moments> finisher) {
    defineMoments(
        registry,
        name + "(float8, float8) float8",
        sums -> sums.count == 0 ? null : finisher.apply(sums));
  }

  private static void defineMoments(
      FunctionRegistry.Builder registry,
      String declaration,
      FunctionDeclaration.Body1<Moments> finisher) {
    registry.define(declaration).asAggregate(_ -> new Moments(finisher));
  }

  private static void registerOrderedSets(FunctionRegistry.Builder registry) {
    definePercentile(
        registry,
        "percentile_disc",
        "anyelement",
        "anyarray",
        (List<Object> values, Double fraction) ->
            values.get(Math.max(0, (int) Math.ceil(fraction * values.size()) - 1)));
    definePercentile(
        registry,
        "percentile_cont",
        "float8",
        "float8[]",
        (List<Object> values, Double fraction) ->
            interpolate(
                values,
                fraction,
                (Double low, Double high, Double weight) -> low + weight * (high - low)));
    definePercentile(
        registry,
        "percentile_cont",
        "interval",
        "interval[]",
        (List<Object> values, Double fraction) ->
            interpolate(
                values,
                fraction,
                (Interval low, Interval high, Double weight) ->
                    IntervalArithmetic.add(
                        low,
                        IntervalArithmetic.scale(
                            IntervalArithmetic.add(high, IntervalArithmetic.negate(low)),
                            part -> part * weight))));
    registry
        .define("mode(anyelement) anyelement")
        .asPolymorphic(
            Kind.AGGREGATE,
            types ->
                (Implementation.Aggregate)
                    _ ->
                        new CollectingAccumulator(
                            arguments -> arguments[0] != null,
                            arguments -> arguments[0],
                            values -> findMode(types.getFirst(), values)));
  }

  private static void definePercentile(
      FunctionRegistry.Builder registry,
      String name,
      String type,
      String arrayType,
      FunctionDeclaration.Body2<List<Object>, Double> selector) {
    Implementation.Aggregate aggregate =
        _ -> {
          Object[] fractions = new Object[1];
          return new CollectingAccumulator(
              arguments -> arguments[0] != null && arguments[1] != null,
              arguments -> {
                fractions[0] = arguments[0];
                return arguments[1];
              },
              values ->
                  fractions[0] instanceof ArrayValue array
                      ? array.mapElements(
                          fraction -> selector.apply(values, checkFraction(fraction)))
                      : selector.apply(values, checkFraction(fractions[0])));
        };
    registry.define(name + "(float8, " + type + ")" + type).asAggregate(aggregate);
    registry.define(name + "(float8[], " + type + ")" + arrayType).asAggregate(aggregate);
  }

  private static double checkFraction(Object value) {
    double fraction = (Double) value;
    if (!(fraction >= 0 && fraction <= 1)) {
      throw FunctionErrors.createOutOfRange(
          "percentile value " + fraction + " is not between 0 and 1");
    }
    return fraction;
  }

  @SuppressWarnings("unchecked") // The aggregate's signature fixes the class of the values.
  private static <T> @Nullable Object interpolate(
      List<Object> values, double fraction, FunctionDeclaration.Body3<T, T, Double> interpolator) {
    double position = fraction * (values.size() - 1);
    int index = (int) position;
    return position == index
        ? values.get(index)
        : interpolator.apply((T) values.get(index), (T) values.get(index + 1), position - index);
  }

  private static Object findMode(DataType type, List<Object> sortedValues) {
    int bestStart = 0;
    int bestLength = 0;
    for (int start = 0, index = 0; index < sortedValues.size(); index++) {
      if (type.compare(sortedValues.get(start), sortedValues.get(index)) != 0) {
        start = index;
      }
      if (index - start > bestLength) {
        bestStart = start;
        bestLength = index - start;
      }
    }
    return sortedValues.get(bestStart);
  }

  /** Sums of squared deviations of (y, x) or of x alone, by the stable Youngs-Cramer update. */
  private static final class Moments implements Accumulator {
    private final FunctionDeclaration.Body1<Moments> finisher;
    private double count;
    private double sumOfX;
    private double sumOfY;
    private double squaresOfX;
    private double squaresOfY;
    private double products;

    Moments(FunctionDeclaration.Body1<Moments> finisher) {
      this.finisher = finisher;
    }

    @Override
    public void add(Object[] arguments) {
      if (arguments[0] instanceof Double y && arguments[arguments.length - 1] instanceof Double x) {
        count++;
        sumOfX = Floats.add(sumOfX, x);
        sumOfY = Floats.add(sumOfY, y);
        double deviationOfX = x * count - sumOfX;
        double deviationOfY = y * count - sumOfY;
        double divisor = Math.max(count * (count - 1), 1);
        if (arguments.length == 1) {
          squaresOfX =
              Floats.checkResult(
                  squaresOfX + deviationOfX * deviationOfX / divisor,
                  !Double.isFinite(sumOfX),
                  true);
        } else {
          squaresOfX += deviationOfX * deviationOfX * (1 / divisor);
          squaresOfY += deviationOfY * deviationOfY * (1 / divisor);
          products += deviationOfX * deviationOfY * (1 / divisor);
        }
      }
    }

    @Override
    public @Nullable Object getResult() {
      return finisher.apply(this);
    }
  }

  private static final class ExactVariance implements Accumulator {
    private final int lostDegrees;
    private final boolean isDeviation;
    private long count;
    private boolean hasNonFinite;
    private BigDecimal sum = BigDecimal.ZERO;
    private BigDecimal sumOfSquares = BigDecimal.ZERO;

    ExactVariance(int lostDegrees, boolean isDeviation) {
      this.lostDegrees = lostDegrees;
      this.isDeviation = isDeviation;
    }

    @Override
    public void add(Object[] arguments) {
      Object value =
          arguments[0] instanceof Long integer ? BigDecimal.valueOf(integer) : arguments[0];
      count += value == null ? 0 : 1;
      hasNonFinite |= value instanceof NonFiniteNumeric;
      if (value instanceof BigDecimal number) {
        sum = sum.add(number);
        sumOfSquares = sumOfSquares.add(number.multiply(number));
      }
    }

    @Override
    public @Nullable Object getResult() {
      if (count <= lostDegrees) {
        return null;
      }
      if (hasNonFinite) {
        return NonFiniteNumeric.NAN;
      }
      BigDecimal total = BigDecimal.valueOf(count);
      BigDecimal numerator = total.multiply(sumOfSquares).subtract(sum.multiply(sum));
      if (numerator.signum() == 0) {
        return BigDecimal.ZERO;
      }
      BigDecimal variance =
          (BigDecimal)
              NumericArithmetic.divide(
                  numerator, total.multiply(BigDecimal.valueOf(count - lostDegrees)));
      return isDeviation
          ? NumericPowers.computeSquareRootToScale(variance, variance.scale())
          : variance;
    }

    @Override
    public long estimateBytes() {
      return 160;
    }
  }
}
