package dev.quorate.sql.planner;

import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.executor.FrameCache;
import dev.quorate.sql.executor.RowLayout;
import dev.quorate.sql.expression.Scalar;
import dev.quorate.sql.expression.Scalars;
import dev.quorate.sql.expression.Slot;
import dev.quorate.sql.type.DataType;
import dev.quorate.sql.type.Types;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** Assigns the slots of one statement's frame. */
public final class SlotAllocator {
  private static final int MAX_SLOT_COUNT = 1 << 18;

  private final List<Slot> slots = new ArrayList<>();
  private final Runnable onAllocation;
  private int tableCount;

  public SlotAllocator(Runnable onAllocation) {
    this.onAllocation = onAllocation;
  }

  public Slot allocate(DataType type, String name) {
    if (slots.size() == MAX_SLOT_COUNT) {
      throw new SqlException(
          SqlState.STATEMENT_TOO_COMPLEX,
          "the statement has more than " + MAX_SLOT_COUNT + " columns and intermediate values");
    }
    onAllocation.run();
    Slot slot = new Slot(slots.size(), type, name);
    slots.add(slot);
    return slot;
  }

  /** Allocates a slot that holds {@code value}. */
  public Slot allocateFor(Scalar value) {
    return allocate(value.type(), Scalars.hasMoreNodes(value, 20) ? "?column?" : value.toString());
  }

  /** Allocates the slot of a {@link LogicalNode.CountRuns}. */
  public Slot allocateRunCounter() {
    return allocate(Types.INT8, "run count");
  }

  /** Allocates a cache that is valid while {@code dependencies} keep their values. */
  FrameCache allocateCache(BitSet dependencies) {
    return new FrameCache(allocate(Types.VOID, "cache").index(), dependencies.stream().toArray());
  }

  public List<Slot> getSlots(BitSet indexes) {
    List<Slot> result = new ArrayList<>();
    indexes.stream().forEach(index -> result.add(slots.get(index)));
    return result;
  }

  /** Returns the layout of {@code leading}, followed by the slots of {@code others} not in it. */
  RowLayout createLayout(List<? extends Scalar> leading, BitSet others) {
    List<Slot> columns = new ArrayList<>();
    leading.forEach(slot -> columns.add((Slot) slot));
    columns.addAll(getSlots(SlotSets.subtract(others, Scalars.getSlots(leading))));
    return new RowLayout(columns);
  }

  public int getSlotCount() {
    return slots.size();
  }

  void countTable() {
    tableCount++;
  }

  /**
   * Returns whether the statement reads tables more than once, so that their sizes affect its plan.
   */
  boolean hasSeveralTables() {
    return tableCount > 1;
  }
}
