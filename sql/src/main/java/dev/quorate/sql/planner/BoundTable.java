package dev.quorate.sql.planner;

import dev.quorate.sql.catalog.Column;
import dev.quorate.sql.catalog.Table;
import dev.quorate.sql.executor.TableReader;
import dev.quorate.sql.expression.Scalar;
import dev.quorate.sql.expression.Scalars;
import dev.quorate.sql.expression.Slot;
import dev.quorate.sql.table.PartitionTree;
import dev.quorate.sql.table.TableLayout;
import dev.quorate.sql.type.Types;
import dev.quorate.transaction.ColumnMasks;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One reference to a stored table, with a slot for each column, its key and its stored value. */
public final class BoundTable {
  private final Table table;
  private final String name;
  private final List<Slot> slots;

  /** Null unless the reference reads the partitions of a table. */
  private final @Nullable PartitionTree partitions;

  private @Nullable TableLayout layout;

  public BoundTable(Table table, String name, SlotAllocator allocator) {
    this(table, name, allocator, null);
  }

  public BoundTable(
      Table table, String name, SlotAllocator allocator, @Nullable PartitionTree partitions) {
    this.table = table;
    this.partitions = partitions;
    slots = new ArrayList<>();
    this.name = name;
    for (Column column : table.columns()) {
      slots.add(allocator.allocate(column.type(), column.name()));
    }
    slots.add(allocator.allocate(Types.BYTEA, "row key"));
    slots.add(allocator.allocate(Types.BYTEA, "row value"));
    allocator.countTable();
  }

  /** Creates the reference to {@code partition} that writes the slots of {@code parent}. */
  BoundTable(BoundTable parent, PartitionTree partition) {
    table = partition.getTableWithRootColumns();
    name = parent.name.equals(parent.table.name()) ? table.name() : parent.name;
    slots = parent.slots;
    partitions = partition;
  }

  /** Returns the node of a partitioned table or of one of its partitions, or else null. */
  public @Nullable PartitionTree getPartitions() {
    return partitions;
  }

  public Table getTable() {
    return table;
  }

  /** Returns the alias, or else the table's name. */
  public String getName() {
    return name;
  }

  /** Returns the slot of each column by position. They are consecutive. */
  public List<Slot> getColumns() {
    return slots.subList(0, slots.size() - 2);
  }

  public List<Slot> getKeyAndValueSlots() {
    return slots.subList(slots.size() - 2, slots.size());
  }

  public int getFirstSlot() {
    return slots.getFirst().index();
  }

  public int getKeySlot() {
    return getValueSlot() - 1;
  }

  public int getValueSlot() {
    return slots.getLast().index();
  }

  /** Returns the ascending positions of the columns that {@code scalars} read. */
  public int[] getColumnPositions(List<Scalar> scalars) {
    return getColumnPositions(Scalars.getSlots(scalars));
  }

  List<Slot> getAllSlots() {
    return slots;
  }

  int[] getColumnPositions(BitSet slotIndexes) {
    return slotIndexes.get(getFirstSlot(), getKeySlot()).stream().toArray();
  }

  long getColumnMask(BitSet slotIndexes) {
    long mask = ColumnMasks.of(slotIndexes.get(getFirstSlot(), getKeySlot()));
    // Writers mark the positions of the partition.
    return mask != ColumnMasks.NONE
            && partitions != null
            && partitions.streamNodes().anyMatch(node -> !node.getColumns().isIdentity())
        ? ColumnMasks.ALL
        : mask;
  }

  TableLayout getLayout() {
    if (layout == null) {
      layout = partitions == null ? new TableLayout(table) : partitions.getLayout();
    }
    return layout;
  }

  /** Returns a reader of the columns in {@code slotIndexes}. */
  TableReader createReader(BitSet slotIndexes) {
    int[] positions = getColumnPositions(slotIndexes);
    return new TableReader(
        getLayout(),
        getFirstSlot(),
        getKeySlot(),
        positions,
        getColumnMask(slotIndexes),
        slotIndexes.get(getKeySlot()),
        positions.length > 0 || slotIndexes.get(getValueSlot()));
  }
}
