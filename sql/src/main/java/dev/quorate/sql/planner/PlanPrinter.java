package dev.quorate.sql.planner;

import dev.quorate.sql.executor.CountedFilter;
import dev.quorate.sql.executor.Measured;
import dev.quorate.sql.executor.Operator;
import dev.quorate.sql.executor.OperatorDescription;
import dev.quorate.sql.executor.Subplan;
import dev.quorate.sql.executor.TableScan;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;

/** Formats a plan for EXPLAIN, in the layout of PostgreSQL. Costs are in microseconds. */
public final class PlanPrinter {
  private static final double NANOS_PER_MILLI = 1e6;
  private static final String REMOVED_ROWS_LABEL = "Rows Removed by Filter";

  private final List<Subplan> subplans;
  private final boolean isAnalyzed;
  private final boolean showsCosts;
  private final boolean showsTiming;

  /** The body of a common table expression is printed only under its first scan. */
  private final Set<Operator> printed = Collections.newSetFromMap(new IdentityHashMap<>());

  public PlanPrinter(
      List<Subplan> subplans, boolean isAnalyzed, boolean showsCosts, boolean showsTiming) {
    this.showsTiming = showsTiming;
    this.subplans = subplans;
    this.isAnalyzed = isAnalyzed;
    this.showsCosts = showsCosts;
  }

  public List<String> printText(Operator root) {
    List<String> lines = new ArrayList<>();
    printNode(root, "", "", lines);
    for (Subplan subplan : subplans) {
      lines.add("  SubPlan " + subplan.planNumber());
      printNode(subplan.input(), "    ", "->  ", lines);
    }
    return lines;
  }

  /** Returns the value of the {@code Plan} member of FORMAT JSON, as maps and lists. */
  public Map<String, Object> toTree(Operator root) {
    List<Map<String, Object>> subplanTrees = new ArrayList<>();
    for (Subplan subplan : subplans) {
      subplanTrees.add(describeNode(subplan.input(), List.of()));
      subplanTrees.getLast().put("Subplan Name", "SubPlan " + subplan.planNumber());
    }
    return describeNode(root, subplanTrees);
  }

  private Map<String, Object> describeNode(
      Operator operator, List<Map<String, Object>> extraChildren) {
    OperatorDescription description = operator.describe();
    Map<String, Object> node = new LinkedHashMap<>();
    node.put("Node Type", description.title());
    if (operator instanceof Measured measured && showsCosts) {
      node.put("Startup Cost", measured.getEstimate().startupCost());
      node.put("Total Cost", measured.getEstimate().totalCost());
      node.put("Plan Rows", roundRowCount(measured.getEstimate().rowCount()));
    }
    if (operator instanceof Measured measured && isAnalyzed) {
      Measured.Totals totals = measured.getTotals();
      double loopCount = Math.max(totals.loopCount(), 1);
      if (showsTiming) {
        node.put("Actual Total Time", totals.totalNanos() / NANOS_PER_MILLI / loopCount);
      }
      node.put("Actual Rows", Math.round(totals.rowCount() / loopCount));
      node.put("Actual Loops", totals.loopCount());
    }
    node.putAll(description.details());
    countRemovedRows(operator).ifPresent(count -> node.put(REMOVED_ROWS_LABEL, count));
    List<Map<String, Object>> children = new ArrayList<>();
    listNewInputs(description).forEach(input -> children.add(describeNode(input, List.of())));
    children.addAll(extraChildren);
    if (!children.isEmpty()) {
      node.put("Plans", children);
    }
    return node;
  }

  private void printNode(Operator operator, String indent, String arrow, List<String> lines) {
    OperatorDescription description = operator.describe();
    lines.add(
        indent
            + arrow
            + description.title()
            + (operator instanceof Measured measured ? formatFigures(measured) : ""));
    String childIndent = indent + " ".repeat(arrow.length() + 2);
    description.details().forEach((label, text) -> lines.add(childIndent + label + ": " + text));
    long removedCount = countRemovedRows(operator).orElse(0);
    if (removedCount > 0) {
      lines.add(childIndent + REMOVED_ROWS_LABEL + ": " + removedCount);
    }
    listNewInputs(description).forEach(input -> printNode(input, childIndent, "->  ", lines));
  }

  /** Returns the mean number of rows that the filter of an executed scan has rejected in a loop. */
  private OptionalLong countRemovedRows(Operator operator) {
    if (isAnalyzed
        && operator instanceof Measured measured
        && Measured.unwrap(measured) instanceof TableScan scan
        && scan.filter() instanceof CountedFilter filter) {
      double loopCount = Math.max(measured.getTotals().loopCount(), 1);
      return OptionalLong.of(Math.round(filter.rejectedCount().sum() / loopCount));
    }
    return OptionalLong.empty();
  }

  private List<Operator> listNewInputs(OperatorDescription description) {
    List<Operator> inputs = new ArrayList<>(description.inputs());
    inputs.removeIf(input -> !printed.add(input));
    return inputs;
  }

  private String formatFigures(Measured measured) {
    Measured.Estimate estimate = measured.getEstimate();
    String costs =
        showsCosts
            ? String.format(
                Locale.ROOT,
                "  (cost=%.2f..%.2f rows=%d)",
                estimate.startupCost(),
                estimate.totalCost(),
                roundRowCount(estimate.rowCount()))
            : "";
    Measured.Totals totals = measured.getTotals();
    if (!isAnalyzed || totals.loopCount() == 0) {
      return isAnalyzed ? costs + " (never executed)" : costs;
    }
    double loopCount = totals.loopCount();
    String times =
        showsTiming
            ? String.format(
                Locale.ROOT,
                "time=%.3f..%.3f ",
                totals.startupNanos() / NANOS_PER_MILLI / loopCount,
                totals.totalNanos() / NANOS_PER_MILLI / loopCount)
            : "";
    return String.format(
        Locale.ROOT,
        "%s (actual %srows=%d loops=%d)",
        costs,
        times,
        Math.round(totals.rowCount() / loopCount),
        totals.loopCount());
  }

  private static long roundRowCount(double rowCount) {
    return Math.max(Math.round(rowCount), 1);
  }
}
