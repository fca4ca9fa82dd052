package dev.quorate.sql.planner;

import dev.quorate.sql.codec.IndexTokens;
import dev.quorate.sql.executor.Append;
import dev.quorate.sql.executor.InvertedIndexScan;
import dev.quorate.sql.executor.Operator;
import dev.quorate.sql.executor.OperatorDescription;
import dev.quorate.sql.executor.TableScan;
import dev.quorate.sql.expression.Call;
import dev.quorate.sql.expression.Compare;
import dev.quorate.sql.expression.Junction;
import dev.quorate.sql.expression.Scalar;
import dev.quorate.sql.expression.Scalars;
import dev.quorate.sql.expression.Slot;
import dev.quorate.sql.function.Comparison;
import dev.quorate.sql.type.Types;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;

/** A way to read a table through an inverted index. */
final class InvertedPath {
  /** The assumed share of the rows that have a token. */
  private static final double SELECTIVITY = 0.005;

  private final BoundTable table;
  private final BoundIndex index;
  private final BitSet tableSlots;
  private final double rowCount;
  private final List<InvertedIndexScan.Condition> conditions = new ArrayList<>();
  private final List<Scalar> usedConjuncts = new ArrayList<>();

  InvertedPath(BoundTable table, BoundIndex index, List<Scalar> conjuncts, double tableRowCount) {
    this.table = table;
    this.index = index;
    tableSlots = Scalars.getSlots(table.getAllSlots());
    rowCount = Math.max(1, tableRowCount * SELECTIVITY);
    for (int keyIndex = 0; keyIndex < index.keys().size(); keyIndex++) {
      for (Scalar conjunct : conjuncts) {
        matchConjunct(keyIndex, conjunct);
      }
    }
  }

  boolean isBounded() {
    return !conditions.isEmpty();
  }

  Plan estimate() {
    return createPlan(new Append(List.of()));
  }

  /** {@code fullScan} reads the whole table, and tests every conjunct. */
  Plan plan(Planner planner, TableScan fullScan) {
    String title =
        "Index Scan using "
            + Objects.requireNonNull(index.definition()).name()
            + " on "
            + table.getTable().name()
            + (table.getName().equals(table.getTable().name()) ? "" : " " + table.getName());
    Scalar indexCondition = Junction.and(usedConjuncts);
    Scalar filter = fullScan.filter();
    TableScan indexScan =
        new TableScan(
            fullScan.reader(),
            planner.context.getCounters(table.getTable(), index.definition()),
            List.of(),
            new TableScan.SecondaryIndex(
                index.codec(), false, index.mayHaveStaleEntries(), new int[0], new int[0]),
            false,
            filter,
            null,
            true,
            Slot.NO_INDEX,
            () ->
                OperatorDescription.of(title)
                    .withDetail("Index Cond", indexCondition)
                    .withDetail("Filter", filter));
    ScalarCompiler compiler = planner.compiler;
    return createPlan(
        new InvertedIndexScan(
            indexScan,
            fullScan,
            index.codec(),
            conditions.stream()
                .map(condition ->
                    new InvertedIndexScan.Condition(
                        condition.strategy(),
                        condition.tokens(),
                        compiler.compileSimplified(condition.key()),
                        compiler.compileSimplified(condition.operand())))
                .toList()));
  }

  private Plan createPlan(Operator operator) {
    return new Plan(
        operator,
        rowCount,
        Costs.SEEK,
        Costs.SEEK + rowCount * (Costs.SCANNED_ROW + Costs.POINT_READ),
        false,
        false);
  }

  private void matchConjunct(int keyIndex, Scalar conjunct) {
    Scalar key = index.keys().get(keyIndex).value();
    Compare compare = IndexMatch.orientComparison(conjunct, key, tableSlots);
    if (compare != null && compare.comparison() == Comparison.EQUAL) {
      addCondition(InvertedIndexScan.Strategy.CONTAINS, keyIndex, compare.right(), conjunct);
    }
    if (!(conjunct instanceof Call call)
        || call.getChildren().size() != 2
        || !(key.type().isArray() || key.type().is(Types.JSONB))) {
      return;
    }
    boolean isLeft = call.getChildren().getFirst().equals(key);
    Scalar operand = call.getChildren().get(isLeft ? 1 : 0);
    if (!call.getChildren().contains(key) || !IndexMatch.isKnownBeforeScan(operand, tableSlots)) {
      return;
    }
    boolean hasKeys =
        isLeft
            && Objects.requireNonNull(Objects.requireNonNull(index.definition()).method())
                .indexesJsonKeys(keyIndex);
    InvertedIndexScan.Strategy strategy =
        switch (call.getRoutine().name()) {
          case "@>" -> isLeft ? InvertedIndexScan.Strategy.CONTAINS : null;
          case "<@" -> isLeft ? null : InvertedIndexScan.Strategy.CONTAINS;
          case "&&" -> InvertedIndexScan.Strategy.OVERLAPS;
          case "?", "?&" -> hasKeys ? InvertedIndexScan.Strategy.HAS_ALL_KEYS : null;
          case "?|" -> hasKeys ? InvertedIndexScan.Strategy.HAS_ANY_KEY : null;
          default -> null;
        };
    if (strategy != null) {
      addCondition(strategy, keyIndex, operand, conjunct);
    }
  }

  private void addCondition(
      InvertedIndexScan.Strategy strategy, int keyIndex, Scalar operand, Scalar conjunct) {
    Scalar key = index.keys().get(keyIndex).value();
    conditions.add(
        new InvertedIndexScan.Condition(
            strategy, new IndexTokens(keyIndex, key.type()), key, operand));
    usedConjuncts.add(conjunct);
  }
}
