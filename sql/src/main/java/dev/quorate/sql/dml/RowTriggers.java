package dev.quorate.sql.dml;

import dev.quorate.sql.ast.TriggerStatement;
import dev.quorate.sql.ast.TriggerStatement.Event;
import dev.quorate.sql.ast.TriggerStatement.Timing;
import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.catalog.Column;
import dev.quorate.sql.catalog.Table;
import dev.quorate.sql.catalog.Trigger;
import dev.quorate.sql.dml.AfterEventCodec.EncodedEvent;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.table.ColumnMap;
import dev.quorate.sql.type.Values;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The row triggers of one table for one kind of write, and the transition tables that it feeds. */
final class RowTriggers {
  /** The transition tables of the table that the statement names. */
  private record Capture(int relationOid, ColumnMap columns, boolean keepsOld, boolean keepsNew) {}

  /**
   * One call of an AFTER ROW trigger.
   *
   * @param position see {@link DeferredTriggers#allocatePosition}
   */
  record RowEvent(
      CompiledTrigger trigger,
      Object @Nullable [] oldRow,
      Object @Nullable [] newRow,
      @Nullable TriggerState state,
      long position)
      implements AfterEvent {
    RowEvent withTrigger(CompiledTrigger newTrigger) {
      return new RowEvent(newTrigger, oldRow, newRow, state, position);
    }

    @Override
    public void run(ExecutionContext context, ChildFinders finders) {
      if (!DeferredTriggers.tryDefer(context, this)) {
        finders.runUserCode(() -> fire(context));
      }
    }

    @Override
    public long estimateBytes() {
      return OVERHEAD_BYTES
          + (oldRow == null ? 0 : Values.estimateRowBytes(oldRow))
          + (newRow == null ? 0 : Values.estimateRowBytes(newRow));
    }

    @Override
    public EncodedEvent encode() {
      return new EncodedEvent(
          new RowEventDecoder(trigger, state),
          Arrays.asList(
              trigger.rowCodec.encodeNullable(oldRow),
              trigger.rowCodec.encodeNullable(newRow),
              position == 0 ? null : ByteBuffer.allocate(Long.BYTES).putLong(position).array()));
    }

    void fire(ExecutionContext context) {
      trigger.fire(
          context,
          oldRow,
          null,
          newRow,
          state == null ? Map.of() : state.readTables(trigger.trigger));
    }
  }

  private record RowEventDecoder(CompiledTrigger trigger, @Nullable TriggerState state)
      implements AfterEventCodec.Decoder {
    @Override
    public RowEvent decode(byte[][] fields) {
      TableRowCodec codec = trigger.rowCodec;
      return new RowEvent(
          trigger,
          codec.decodeNullable(fields[0]),
          codec.decodeNullable(fields[1]),
          state,
          fields[2] == null ? 0 : ByteBuffer.wrap(fields[2]).getLong());
    }
  }

  private final Event event;
  private final List<CompiledTrigger> beforeTriggers;
  private final List<CompiledTrigger> afterTriggers;
  private final @Nullable Capture capture;
  private final int[] generatedPositions;

  private RowTriggers(TableExpressions expressions, Event event, BitSet assignedColumns) {
    ExecutionContext context = expressions.getContext();
    Table table = expressions.getTable();
    Table target = expressions.getTarget();
    this.event = event;
    beforeTriggers =
        CompiledTrigger.compileAll(context, table, event, Timing.BEFORE, true, assignedColumns);
    afterTriggers =
        CompiledTrigger.compileAll(context, table, event, Timing.AFTER, true, assignedColumns);
    List<TriggerStatement.TransitionNames> names =
        context.getCatalog().getTriggers(target.oid()).stream()
            .map(Trigger::action)
            .filter(
                action -> action.events().contains(event) && !action.transitionNames().isEmpty())
            .map(Trigger.Action::transitionNames)
            .toList();
    capture =
        names.isEmpty()
            ? null
            : new Capture(
                target.oid(),
                ColumnMap.of(target, table),
                names.stream().anyMatch(pair -> pair.oldName() != null),
                names.stream().anyMatch(pair -> pair.newName() != null));
    generatedPositions =
        IntStream.range(0, table.columns().size())
            .filter(
                position -> table.columns().get(position).generation() == Column.Generation.STORED)
            .toArray();
  }

  /**
   * Returns null if there is nothing to do, as for a partitioned table, whose leaves have copies.
   */
  static @Nullable RowTriggers compile(
      TableExpressions expressions, Event event, BitSet assignedColumns) {
    Table table = expressions.getTable();
    Catalog catalog = expressions.getCatalog();
    if (table.isPartitioned()
        || catalog.listAncestry(table).stream()
            .allMatch(member -> catalog.getTriggers(member.oid()).isEmpty())) {
      return null;
    }
    RowTriggers triggers = new RowTriggers(expressions, event, assignedColumns);
    return triggers.hasBeforeTriggers() || triggers.hasAfterWork() ? triggers : null;
  }

  boolean hasBeforeTriggers() {
    return !beforeTriggers.isEmpty();
  }

  /** Returns whether a BEFORE trigger is the copy of one of a partitioned table. */
  boolean hasCopiedBeforeTrigger() {
    return beforeTriggers.stream().anyMatch(before -> before.trigger.parentOid() != 0);
  }

  boolean hasAfterWork() {
    return !afterTriggers.isEmpty() || capture != null;
  }

  /**
   * Returns false if a trigger skips the row. Otherwise {@code newRow} has the triggers' values.
   */
  boolean fireBefore(
      ExecutionContext context,
      Object @Nullable [] oldRow,
      byte @Nullable [] oldKey,
      Object @Nullable [] newRow) {
    if (newRow != null && hasBeforeTriggers()) {
      Arrays.stream(generatedPositions).forEach(position -> newRow[position] = null);
    }
    Object[] result = CompiledTrigger.fireInChain(beforeTriggers, context, oldRow, oldKey, newRow);
    if (result != null && newRow != null) {
      System.arraycopy(result, 0, newRow, 0, newRow.length);
    }
    return result != null;
  }

  /** Queues the AFTER triggers of a written row, and adds it to the transition tables. */
  void queueAfter(
      ExecutionContext context, Object @Nullable [] oldRow, Object @Nullable [] newRow) {
    captureRows(context, oldRow, newRow);
    for (CompiledTrigger trigger : afterTriggers) {
      if (trigger.isApplicable(context, oldRow, newRow)) {
        TriggerState state =
            trigger.trigger.action().transitionNames().isEmpty()
                ? null
                : TriggerState.open(context, trigger.relation.oid(), event);
        long position = DeferredTriggers.allocatePosition(context.getSession(), trigger.trigger);
        context
            .getAfterEvents()
            .addEndAction(AfterEvent.QUEUE, new RowEvent(trigger, oldRow, newRow, state, position));
      }
    }
  }

  /**
   * Is {@link #queueAfter} for a row that moves to another partition, which fires no AFTER UPDATE
   * trigger.
   */
  void captureMove(
      ExecutionContext context, Object @Nullable [] oldRow, Object @Nullable [] newRow) {
    captureRows(context, oldRow, newRow);
  }

  private void captureRows(
      ExecutionContext context, Object @Nullable [] oldRow, Object @Nullable [] newRow) {
    TriggerState state =
        capture == null ? null : TriggerState.findOpen(context, capture.relationOid(), event);
    if (capture == null || state == null) {
      return;
    }
    if (capture.keepsOld() && oldRow != null) {
      state.oldRows.add(capture.columns().toParentRow(oldRow));
    }
    if (capture.keepsNew() && newRow != null) {
      state.newRows.add(capture.columns().toParentRow(newRow));
    }
  }
}
