package dev.quorate.sql.planner;

import dev.quorate.sql.executor.SetCall;
import dev.quorate.sql.expression.ArrayCompare;
import dev.quorate.sql.expression.Compare;
import dev.quorate.sql.expression.Constant;
import dev.quorate.sql.expression.Constructs;
import dev.quorate.sql.expression.Junction;
import dev.quorate.sql.expression.NullTest;
import dev.quorate.sql.expression.Routine;
import dev.quorate.sql.expression.Scalar;
import dev.quorate.sql.expression.Simplifier;
import dev.quorate.sql.type.DataType;
import dev.quorate.sql.type.TypeCategory;
import dev.quorate.sql.type.Types;
import java.util.List;

/** The cost model, in microseconds, and the selectivity of conditions. */
final class Costs {
  static final double EXPRESSION = 0.02;
  static final double SCANNED_ROW = 0.4;
  static final double POINT_READ = 2.5;
  static final double SEEK = 8;
  static final double HASHED_ROW = 0.2;
  static final double HASH_PROBE = 0.1;
  private static final double SORT_COMPARISON = 0.03;

  /** The assumed size of every table at least, since a cached plan outlives an empty table. */
  static final double MIN_TABLE_ROWS = 1000;

  /** The most rows that are assumed to share a value of an index's first column, or a join key. */
  static final double MAX_DUPLICATES = 10;

  /** The assumed length of an array parameter, of a LIMIT parameter and of a function's result. */
  static final double UNKNOWN_COUNT = 10;

  static final double EQUALITY_SELECTIVITY = 0.02;
  static final double INEQUALITY_SELECTIVITY = 0.33;

  /**
   * The most rows that an index range is assumed to have. A low guess is the safer one: it starts a
   * join from the range, and the probes that follow switch to a hash table if there are many.
   */
  static final double CLOSED_RANGE_ROWS = 100;

  static final double OPEN_RANGE_ROWS = 1000;

  private Costs() {}

  static double estimateSort(double rowCount, double rowGoal) {
    return SORT_COMPARISON * rowCount * Math.log(2 + Math.min(rowCount, rowGoal)) / Math.log(2);
  }

  /** Returns the cost of the first {@code rowGoal} of {@code rowCount} rows. */
  static double interpolate(double startupCost, double totalCost, double rowCount, double rowGoal) {
    return rowGoal >= rowCount
        ? totalCost
        : startupCost + (totalCost - startupCost) * rowGoal / rowCount;
  }

  /** Later conjuncts count less, since conditions on one table are seldom independent. */
  static double estimateSelectivity(List<Scalar> conjuncts) {
    double[] factors =
        conjuncts.stream().mapToDouble(Costs::estimateSelectivity).sorted().toArray();
    double selectivity = 1;
    for (int i = 0; i < factors.length; i++) {
      selectivity *= Math.pow(factors[i], 1.0 / (i + 1));
    }
    return selectivity;
  }

  static double estimateSelectivity(Scalar condition) {
    return switch (condition) {
      case Compare compare ->
          switch (compare.comparison()) {
            case EQUAL ->
                hasFewValues(compare.operandType()) ? INEQUALITY_SELECTIVITY : EQUALITY_SELECTIVITY;
            case NOT_EQUAL -> 1 - EQUALITY_SELECTIVITY;
            case LESS, LESS_OR_EQUAL, GREATER, GREATER_OR_EQUAL -> INEQUALITY_SELECTIVITY;
          };
      case ArrayCompare compare when !compare.isAll() ->
          Math.min(estimateLength(compare.array()) * EQUALITY_SELECTIVITY, INEQUALITY_SELECTIVITY);
      case NullTest test -> test.isNegated() ? 0.9 : 0.1;
      case Junction(boolean isAnd, List<Scalar> operands) ->
          isAnd
              ? estimateSelectivity(operands)
              : Math.min(operands.stream().mapToDouble(Costs::estimateSelectivity).sum(), 1);
      default -> 0.5;
    };
  }

  static boolean hasFewValues(DataType type) {
    return type.is(Types.BOOL) || type.getCategory() == TypeCategory.ENUM;
  }

  static double estimateLength(Scalar array) {
    int length = Constructs.getArrayLength(array);
    return length < 0 ? UNKNOWN_COUNT : length;
  }

  /** Returns the value of a constant count, and otherwise {@link #UNKNOWN_COUNT}. */
  static double estimateCount(Scalar count) {
    return Simplifier.simplify(count) instanceof Constant(_, Long value)
        ? Math.max(value, 0)
        : UNKNOWN_COUNT;
  }

  static double estimateRowCount(SetCall call) {
    Routine routine = call.routine();
    if (routine == null) {
      return 1;
    }
    List<Scalar> arguments = call.arguments();
    if (routine.name().equals("generate_series") && arguments.size() == 2) {
      return Math.max(
          estimateCount(arguments.get(1)) - estimateCount(arguments.get(0)), UNKNOWN_COUNT);
    }
    return UNKNOWN_COUNT;
  }
}
