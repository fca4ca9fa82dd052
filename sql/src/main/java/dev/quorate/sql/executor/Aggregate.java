package dev.quorate.sql.executor;

import dev.quorate.sql.expression.Constant;
import dev.quorate.sql.expression.Scalar;
import dev.quorate.sql.expression.Scalars;
import dev.quorate.sql.expression.Slot;
import dev.quorate.sql.function.Accumulator;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Grouping and aggregation; with no calls, DISTINCT. It writes the keys of each group back to the
 * slots that it read them from.
 *
 * <p>Sorted input is aggregated one group at a time. Otherwise groups are hashed until they reach
 * the memory limit. The rows of later groups are then sorted externally and aggregated in order.
 */
public final class Aggregate implements Operator {
  /**
   * The shape of the groups.
   *
   * @param groupLayout the keys, and then the columns that are functionally dependent on them
   * @param inputLayout {@code groupLayout}, and then the other input slots that the calls read
   */
  public record Grouping(
      RowOrder keys, RowLayout groupLayout, RowLayout inputLayout, boolean isInputSorted) {}

  private final Operator input;
  private final Grouping grouping;
  private final List<AggregateCall> calls;
  private final int[] resultSlots;
  private final SortingAccumulator.@Nullable Definition[] sortDefinitions;
  private final Scalar[][] arguments;
  private final @Nullable Scalar[] filters;

  /** A call that {@linkplain AggregateCall#needsSort needs a sort} requires sorted input. */
  public Aggregate(
      Operator input, Grouping grouping, List<AggregateCall> calls, List<Slot> results) {
    this.input = input;
    this.grouping = grouping;
    this.calls = List.copyOf(calls);
    this.resultSlots = Slot.toIndexes(results);
    this.sortDefinitions = new SortingAccumulator.Definition[calls.size()];
    this.arguments = new Scalar[calls.size()][];
    this.filters = new Scalar[calls.size()];
    for (int i = 0; i < arguments.length; i++) {
      AggregateCall call = calls.get(i);
      List<Scalar> columns = call.arguments();
      if (call.needsSort()) {
        sortDefinitions[i] = SortingAccumulator.Definition.of(call);
        columns = sortDefinitions[i].columns();
      }
      arguments[i] = columns.toArray(Scalar[]::new);
      filters[i] = call.filter().equals(Constant.TRUE) ? null : call.filter();
    }
  }

  @Override
  public Cursor open(Object[] frame, QueryContext context) {
    Groups groups = new Groups(frame, context);
    Cursor source = input.open(frame, context);
    return grouping.isInputSorted() || grouping.keys().getKeyCount() == 0
        ? new SortedCursor(source, groups)
        : new HashedCursor(source, groups);
  }

  @Override
  public OperatorDescription describe() {
    String strategy = grouping.isInputSorted() ? "GroupAggregate" : "HashAggregate";
    return OperatorDescription.of(
            grouping.keys().getKeyCount() == 0 ? "Aggregate" : strategy, input)
        .withDetail("Group Key", grouping.keys().getKeys());
  }

  /** Operations on a group: an array of the {@code groupLayout} values and the accumulators. */
  private final class Groups {
    final Object[] frame;
    final QueryContext context;
    private final int firstAccumulator = grouping.groupLayout().getWidth();
    private final Object[][] argumentBuffers = new Object[arguments.length][];

    Groups(Object[] frame, QueryContext context) {
      this.frame = frame;
      this.context = context;
      Arrays.setAll(argumentBuffers, i -> new Object[arguments[i].length]);
    }

    Object[] createGroup() {
      Object[] group =
          Arrays.copyOf(grouping.groupLayout().captureRow(frame), firstAccumulator + calls.size());
      for (int i = 0; i < sortDefinitions.length; i++) {
        group[firstAccumulator + i] =
            sortDefinitions[i] == null
                ? calls.get(i).createAccumulator(context)
                : new SortingAccumulator(sortDefinitions[i], context);
      }
      return group;
    }

    void accumulateRow(Object[] group) {
      long rowBytes = 0;
      for (int i = 0; i < arguments.length; i++) {
        if (filters[i] == null || filters[i].test(frame, context)) {
          Object[] values = argumentBuffers[i];
          for (int j = 0; j < values.length; j++) {
            values[j] = arguments[i][j].evaluate(frame, context);
            rowBytes = Scalars.reserveRow(rowBytes, arguments[i][j], values[j]);
          }
          ((Accumulator) group[firstAccumulator + i]).add(values);
        }
      }
    }

    long estimateStateBytes(Object[] group) {
      long bytes = 0;
      for (int i = firstAccumulator; i < group.length; i++) {
        bytes += ((Accumulator) group[i]).estimateBytes();
      }
      return bytes;
    }

    void discardGroup(Object[] group) {
      for (int i = firstAccumulator; i < group.length; i++) {
        ((Accumulator) group[i]).discard();
      }
    }

    void writeResults(Object[] group) {
      grouping.groupLayout().restoreRow(group, frame);
      for (int i = 0; i < resultSlots.length; i++) {
        frame[resultSlots[i]] = ((Accumulator) group[firstAccumulator + i]).getResult();
      }
    }
  }

  private final class SortedCursor extends PipelineCursor {
    private final Groups groups;
    private boolean isStarted;

    /** The group whose first row has been read. */
    private Object @Nullable [] nextGroup;

    SortedCursor(Cursor source, Groups groups) {
      super(source);
      this.groups = groups;
    }

    @Override
    public boolean next() {
      if (!isStarted) {
        isStarted = true;
        if (grouping.keys().getKeyCount() == 0 && grouping.groupLayout().getWidth() == 0) {
          nextGroup = groups.createGroup();
        } else if (source.next()) {
          startGroup();
        }
      }
      Object[] group = nextGroup;
      if (group == null) {
        return false;
      }
      nextGroup = null;
      // The previous result overwrote key slots, which a join in the input may still be reading.
      grouping.groupLayout().restoreRow(group, groups.frame);
      while (source.next()) {
        if (!grouping.keys().isCurrentKey(group, groups.frame)) {
          startGroup();
          break;
        }
        groups.accumulateRow(group);
      }
      groups.writeResults(group);
      return true;
    }

    private void startGroup() {
      nextGroup = groups.createGroup();
      groups.accumulateRow(nextGroup);
    }
  }

  private final class HashedCursor extends PipelineCursor {
    private final Groups groups;
    private final RowHashTable table = new RowHashTable(grouping.keys());
    private final Workspace.Reservation memory;
    private @Nullable Cursor overflowGroups;
    private int nextEntry = -1;

    HashedCursor(Cursor source, Groups groups) {
      super(source);
      this.memory = groups.context.getWorkspace().createReservation();
      this.groups = groups;
    }

    @Override
    public boolean next() {
      if (nextEntry < 0) {
        readInput();
        nextEntry = 0;
      }
      if (nextEntry < table.getEntryCount()) {
        groups.writeResults(table.getRow(nextEntry++));
        return true;
      }
      return overflowGroups != null && overflowGroups.next();
    }

    private void readInput() {
      RowOrder keys = grouping.keys();

      long stateBytes = 0;
      Sorter overflow = null;
      Object[] key = new Object[keys.getKeyCount()];
      while (source.next()) {
        keys.copyKey(groups.frame, key);
        int hash = keys.computeHash(key);
        int entry = table.findFirst(key, hash);
        if (entry != RowHashTable.NONE) {
          groups.accumulateRow(table.getRow(entry));
        } else if (memory.tryCover(table.getSizeBytes() + stateBytes)) {
          Object[] group = groups.createGroup();
          groups.accumulateRow(group);
          table.add(group, hash);
          stateBytes += groups.estimateStateBytes(group);
        } else {
          if (overflow == null) {
            overflow = new Sorter(grouping.inputLayout(), keys, Sorter.UNBOUNDED, groups.context);
            overflowGroups = new SortedCursor(overflow.createCursor(groups.frame), groups);
          }
          overflow.add(grouping.inputLayout().captureRow(groups.frame));
        }
      }
    }

    @Override
    public void close() {
      memory.release();
      for (int entry = Math.max(nextEntry, 0); entry < table.getEntryCount(); entry++) {
        groups.discardGroup(table.getRow(entry));
      }
      if (overflowGroups != null) {
        overflowGroups.close();
      }
      super.close();
    }
  }
}
