package dev.quorate.sql.planner;

import dev.quorate.sql.codec.KeyColumn;
import dev.quorate.sql.executor.KeyBounds;
import dev.quorate.sql.expression.ArrayCompare;
import dev.quorate.sql.expression.Compare;
import dev.quorate.sql.expression.Constant;
import dev.quorate.sql.expression.Not;
import dev.quorate.sql.expression.NullTest;
import dev.quorate.sql.expression.OrderKey;
import dev.quorate.sql.expression.Scalar;
import dev.quorate.sql.expression.Scalars;
import dev.quorate.sql.function.Comparison;
import dev.quorate.sql.type.Types;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.OptionalDouble;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The conjuncts that bound the keys of one index, and the number of entries that they leave. */
final class IndexMatch {
  /** Each is evaluated for each span, and searches all conjuncts. */
  private static final int MAX_ROW_LIMIT_COUNT = 8;

  final BoundIndex index;

  /** The conjuncts that the bounds enforce exactly. */
  final List<Scalar> usedConjuncts = new ArrayList<>();

  /** The further limits, whose conjuncts remain a filter. */
  final List<KeyBounds.RowLimit> rowLimits = new ArrayList<>(0);

  /** The share of the index within the bounds, if the row store has been asked for it. */
  OptionalDouble measuredSelectivity = OptionalDouble.empty();

  @Nullable IndexSample sample;

  /** Matches of other indexes whose bounds enforce at least what these do. */
  private List<IndexMatch> subsetMatches = List.of();

  private final List<Scalar> conjuncts;
  private final BitSet tableSlots;
  private final List<@Nullable Scalar> prefix = new ArrayList<>();
  private int listColumn = -1;
  private boolean hasRange;
  private KeyBounds.@Nullable Limit lower;
  private KeyBounds.@Nullable Limit upper;

  IndexMatch(BoundIndex index, List<Scalar> conjuncts, BitSet tableSlots) {
    this.index = index;
    this.conjuncts = conjuncts;
    this.tableSlots = tableSlots;
    for (OrderKey key : index.keys()) {
      if (!matchEquality(key.value()) && !matchList(key.value())) {
        matchRange(key.value());
        matchRowLimits();
        break;
      }
    }
  }

  /** Returns {@code conjunct} as a comparison of {@code key} with a value known before the scan. */
  static @Nullable Compare orientComparison(Scalar conjunct, Scalar key, BitSet tableSlots) {
    if (key.type().is(Types.BOOL) && (conjunct.equals(key) || conjunct.equals(new Not(key)))) {
      return new Compare(
          Comparison.EQUAL, Types.BOOL, key, conjunct.equals(key) ? Constant.TRUE : Constant.FALSE);
    }
    if (!(conjunct instanceof Compare compare)) {
      return null;
    }
    Compare oriented = compare.left().equals(key) ? compare : compare.commute();
    // The fields of another row type may have other key encodings.
    return oriented.left().equals(key)
            && (!key.type().isComposite() || key.type().is(oriented.right().type()))
            && isKnownBeforeScan(oriented.right(), tableSlots)
        ? oriented
        : null;
  }

  static boolean isKnownBeforeScan(Scalar value, BitSet tableSlots) {
    return !Scalars.getSlots(value).intersects(tableSlots) && !Scalars.isVolatile(value);
  }

  /** Returns whether all rows that satisfy {@code conjuncts} have the same {@code value}. */
  static boolean isFixed(Scalar value, List<Scalar> conjuncts, BitSet tableSlots) {
    for (Scalar conjunct : conjuncts) {
      Compare compare = orientComparison(conjunct, value, tableSlots);
      if ((compare != null && compare.comparison() == Comparison.EQUAL)
          || (conjunct.equals(new NullTest(value, false)) && !value.type().isRow())) {
        return true;
      }
    }
    return false;
  }

  private boolean matchEquality(Scalar key) {
    for (Scalar conjunct : conjuncts) {
      Compare compare = orientComparison(conjunct, key, tableSlots);
      boolean isEquality = compare != null && compare.comparison() == Comparison.EQUAL;
      if (isEquality || (conjunct.equals(new NullTest(key, false)) && !key.type().isRow())) {
        prefix.add(compare == null ? null : compare.right());
        usedConjuncts.add(conjunct);
        return true;
      }
    }
    return false;
  }

  /** Only one column takes a list, so the number of spans is linear in the size of the query. */
  private boolean matchList(Scalar key) {
    for (Scalar conjunct : conjuncts) {
      if (listColumn < 0
          && conjunct instanceof ArrayCompare compare
          && compare.isMembershipTest()
          && !compare.isAll()
          && compare.operand().equals(key)
          && isKnownBeforeScan(compare.array(), tableSlots)) {
        listColumn = prefix.size();
        prefix.add(compare.array());
        usedConjuncts.add(conjunct);
        return true;
      }
    }
    return false;
  }

  private void matchRange(Scalar key) {
    for (Scalar conjunct : conjuncts) {
      Compare compare = orientComparison(conjunct, key, tableSlots);
      int direction = compare == null ? 0 : BoundIndex.getDirection(compare);
      if (compare != null && direction > 0 && lower == null) {
        lower = new KeyBounds.Limit(compare.right(), compare.comparison().test(0));
      } else if (compare != null && direction < 0 && upper == null) {
        upper = new KeyBounds.Limit(compare.right(), compare.comparison().test(0));
      } else if (key.type().isRow() || !conjunct.equals(new NullTest(key, true))) {
        continue;
      }
      hasRange = true;
      usedConjuncts.add(conjunct);
    }
  }

  /**
   * Finds the limits that row comparisons, and further comparisons of one key, set to the range.
   */
  private void matchRowLimits() {
    for (int column = 0; column <= prefix.size(); column++) {
      for (Scalar conjunct : conjuncts) {
        Compare first = orientComparison(conjunct, index.keys().get(column).value(), tableSlots);
        if (first != null
            && BoundIndex.getDirection(first) != 0
            && rowLimits.size() < MAX_ROW_LIMIT_COUNT) {
          List<Compare> limits = extendLimit(first, column, conjuncts);
          if (limits.size() > 1 || !usedConjuncts.contains(conjunct)) {
            rowLimits.add(
                new KeyBounds.RowLimit(
                    column,
                    limits.stream().map(Compare::right).toList(),
                    isStart(first, column),
                    limits.getLast().comparison().test(0)));
          }
        }
      }
    }
  }

  /** Returns {@code limit}, and then the limits of the next keys for the rows that equal it. */
  private List<Compare> extendLimit(Compare limit, int column, List<Scalar> conditions) {
    List<Compare> limits = new ArrayList<>(List.of(limit));
    if (!limit.comparison().test(0) || column + 1 == index.keys().size()) {
      return limits;
    }
    Scalar nextKey = index.keys().get(column + 1).value();
    for (Scalar condition : conditions) {
      List<Scalar> tieConditions = ImpliedBounds.findTieConditions(condition, limit);
      for (Scalar tieCondition : tieConditions) {
        Compare next = orientComparison(tieCondition, nextKey, tableSlots);
        if (next != null
            && BoundIndex.getDirection(next) != 0
            && isStart(next, column + 1) == isStart(limit, column)) {
          limits.addAll(extendLimit(next, column + 1, tieConditions));
          return limits;
        }
      }
    }
    return limits;
  }

  private boolean isStart(Compare limit, int column) {
    return (BoundIndex.getDirection(limit) > 0) != index.keys().get(column).isDescending();
  }

  /** Makes the guess consistent with those of the other {@code matches} of the same scan. */
  void compareWith(List<IndexMatch> matches) {
    if (isBounded() && !isUnique()) {
      subsetMatches = matches.stream().filter(this::containsRowsOf).toList();
    }
  }

  private int countConditions() {
    return usedConjuncts.size() + index.predicate().size();
  }

  private boolean containsRowsOf(IndexMatch other) {
    return !other.equals(this)
        && other.usedConjuncts.containsAll(usedConjuncts)
        && other.index.predicate().containsAll(index.predicate());
  }

  boolean hasPrefix() {
    return !prefix.isEmpty();
  }

  /** Returns whether the bounds exclude any key, if only those with a null. */
  boolean hasConditions() {
    return hasPrefix() || hasRange;
  }

  boolean isBounded() {
    return hasPrefix() || lower != null || upper != null;
  }

  /** Returns whether each span is one whole key of a unique index. */
  boolean isUnique() {
    return index.isUnique() && prefix.size() == index.keys().size() && !prefix.contains(null);
  }

  boolean isSingleRow() {
    return isUnique() && listColumn < 0;
  }

  double estimateSpanCount() {
    return listColumn < 0
        ? 1
        : Costs.estimateLength(Objects.requireNonNull(prefix.get(listColumn)));
  }

  /** Returns whether the bounds can be evaluated while the statement is planned. */
  boolean hasConstantBounds() {
    Stream<Scalar> limits =
        Stream.concat(
            Stream.of(lower, upper).filter(Objects::nonNull).map(KeyBounds.Limit::value),
            rowLimits.stream().flatMap(limit -> limit.values().stream()));
    return Stream.concat(prefix.stream().filter(Objects::nonNull), limits)
        .allMatch(value -> Scalars.getSlots(value).isEmpty() && !Subquery.isPartOf(value));
  }

  double estimateEntryCount(double tableRowCount) {
    double guess = guessEntryCount(tableRowCount);
    if (measuredSelectivity.isEmpty()) {
      // Choosing a narrower index wrongly costs a constant factor, and a wider one any amount.
      for (IndexMatch subset : subsetMatches) {
        double share =
            subset.countConditions() > countConditions() ? Costs.EQUALITY_SELECTIVITY : 1;
        double impliedCount = subset.guessEntryCount(tableRowCount) / share;
        guess = Math.max(guess, Math.min(impliedCount, tableRowCount));
      }
      return guess;
    }
    // A range within one block of a file measures as empty.
    return Math.max(
        measuredSelectivity.getAsDouble()
            * tableRowCount
            * Costs.estimateSelectivity(index.predicate()),
        Math.min(guess, Costs.MAX_DUPLICATES * estimateSpanCount()));
  }

  private double guessEntryCount(double tableRowCount) {
    if (isUnique()) {
      return estimateSpanCount();
    }
    double entryCount = tableRowCount * Costs.estimateSelectivity(index.predicate());
    for (Scalar value : prefix) {
      if (value == null || Costs.hasFewValues(value.type())) {
        entryCount *= value == null ? 0.1 : Costs.INEQUALITY_SELECTIVITY;
      } else {
        entryCount = Math.min(entryCount / 2, Costs.MAX_DUPLICATES);
      }
    }
    if (sample != null) {
      // The limit keeps the index ahead of a full scan, since a parameter may be a rare value.
      double maxCount = Math.min(tableRowCount / 10, Costs.OPEN_RANGE_ROWS) / estimateSpanCount();
      entryCount =
          Math.max(entryCount, Math.min((double) sample.getEntryCount(prefix.size()), maxCount));
    }
    if (lower != null || upper != null) {
      boolean isClosed = lower != null && upper != null;
      entryCount =
          Math.min(
              entryCount / (isClosed ? 10 : 3),
              isClosed ? Costs.CLOSED_RANGE_ROWS : Costs.OPEN_RANGE_ROWS);
    }
    return Math.max(entryCount, 1.1) * estimateSpanCount();
  }

  KeyBounds toBounds(UnaryOperator<Scalar> compiler) {
    Scalar[] values = new Scalar[prefix.size()];
    for (int i = 0; i < values.length; i++) {
      Scalar value = prefix.get(i);
      values[i] = value == null ? null : compiler.apply(value);
    }
    KeyBounds.Range range = null;
    if (hasRange) {
      OrderKey key = index.keys().get(prefix.size());
      KeyColumn column = new KeyColumn(key.value().type(), key.isDescending(), key.isNullsFirst());
      range =
          new KeyBounds.Range(column, compileLimit(lower, compiler), compileLimit(upper, compiler));
    }
    return new KeyBounds(
        index.codec(),
        values,
        listColumn,
        isUnique(),
        range,
        rowLimits.stream().map(limit -> limit.mapValues(compiler)).toList());
  }

  private static KeyBounds.@Nullable Limit compileLimit(
      KeyBounds.@Nullable Limit limit, UnaryOperator<Scalar> compiler) {
    return limit == null
        ? null
        : new KeyBounds.Limit(compiler.apply(limit.value()), limit.isInclusive());
  }
}
