package dev.quorate.sql.planner;

import dev.quorate.sql.expression.Slot;
import java.util.BitSet;
import java.util.List;

/** A bound common table expression. Its scans share one execution, unless it has only one scan. */
public final class CommonTable {
  private final String name;
  private final LogicalNode body;
  private final List<Slot> columns;
  private final BitSet freeSlots;
  private final boolean mayInline;
  private int scanCount;

  public CommonTable(String name, LogicalNode body, List<Slot> columns, boolean mayInline) {
    this.name = name;
    this.body = body;
    this.columns = columns;
    this.freeSlots = body.getFreeSlots();
    this.mayInline = mayInline && !body.hasSideEffects();
  }

  /** Returns whether an execution for one outer row must not serve another with equal values. */
  public boolean isVolatileAndCorrelated() {
    return !freeSlots.isEmpty() && body.hasSideEffects();
  }

  /** Limits an execution, and all that is cached from it, to one value of {@code slot}. */
  public void addDependency(Slot slot) {
    freeSlots.set(slot.index());
  }

  /** Returns a scan that copies the leading columns to {@code slots}. */
  public LogicalNode createScan(List<Slot> slots) {
    scanCount++;
    return new LogicalNode.CommonTableScan(this, slots);
  }

  String getName() {
    return name;
  }

  LogicalNode getBody() {
    return body;
  }

  List<Slot> getColumns() {
    return columns;
  }

  BitSet getFreeSlots() {
    return freeSlots;
  }

  boolean isInlined() {
    return mayInline && scanCount == 1;
  }
}
