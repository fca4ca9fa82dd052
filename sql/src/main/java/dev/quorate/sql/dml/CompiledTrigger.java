package dev.quorate.sql.dml;

import dev.quorate.sql.ast.TriggerStatement;
import dev.quorate.sql.ast.TriggerStatement.Event;
import dev.quorate.sql.ast.TriggerStatement.Timing;
import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.catalog.Column;
import dev.quorate.sql.catalog.Relation;
import dev.quorate.sql.catalog.Schema;
import dev.quorate.sql.catalog.Table;
import dev.quorate.sql.catalog.Trigger;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.runtime.RoutineInvoker;
import dev.quorate.sql.runtime.TriggerData;
import dev.quorate.sql.table.TableLayout;
import dev.quorate.sql.type.Collation;
import dev.quorate.sql.type.DataType;
import dev.quorate.sql.type.RecordValue;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One trigger for one kind of event. Its rows have the positions of its relation. It is
 * thread-safe.
 */
final class CompiledTrigger {
  final Trigger trigger;
  final Relation relation;
  final Event event;

  /** For the events of an AFTER ROW trigger, which only a table has. */
  final TableRowCodec rowCodec;

  private final String schemaName;
  private final DataType rowType;
  private final int[] livePositions;
  private final TriggerConditions.@Nullable Compiled condition;
  private final RoutineInvoker invoker;

  private CompiledTrigger(
      ExecutionContext context, Relation relation, Trigger trigger, Event event) {
    this.trigger = trigger;
    this.relation = relation;
    this.event = event;
    rowCodec = new TableRowCodec(() -> (Table) relation);
    schemaName = context.getCatalog().get(Schema.class, relation.schemaOid()).name();
    rowType = relation.getRowType();
    livePositions = relation.getLivePositions().stream().mapToInt(Integer::intValue).toArray();
    condition =
        trigger.condition() == null
            ? null
            : TriggerConditions.compile(context, relation, trigger.condition());
    invoker =
        new RoutineInvoker(
            trigger.action().routineOid(), List.of(), rowType, relation, Collation.DEFAULT);
  }

  /**
   * Returns the triggers that fire, in order.
   *
   * @param assignedColumns the columns that an update names, for UPDATE OF
   */
  static List<CompiledTrigger> compileAll(
      ExecutionContext context,
      Relation relation,
      Event event,
      Timing timing,
      boolean isForEachRow,
      BitSet assignedColumns) {
    List<Trigger> triggers = context.getCatalog().getTriggers(relation.oid());
    // After a BEFORE trigger, every generated column is computed again.
    boolean recomputesAll =
        triggers.stream()
            .map(Trigger::action)
            .anyMatch(action ->
                action.timing() == Timing.BEFORE
                    && action.isForEachRow()
                    && action.events().contains(Event.UPDATE));
    Predicate<Integer> isTarget =
        position ->
            assignedColumns.get(position)
                || (recomputesAll
                    && relation.columns().get(position).generation() == Column.Generation.STORED);
    return triggers.stream()
        .filter(trigger ->
            trigger.action().timing() == timing
                && trigger.action().isForEachRow() == isForEachRow
                && trigger.action().events().contains(event)
                && trigger.enablement() != TriggerStatement.Enablement.DISABLED
                && (event != Event.UPDATE
                    || trigger.updateColumns().isEmpty()
                    || trigger.updateColumns().stream().anyMatch(isTarget)))
        .map(trigger -> new CompiledTrigger(context, relation, trigger, event))
        .toList();
  }

  /** Returns this trigger with the names that {@code context} has, or null if it was dropped. */
  @Nullable CompiledTrigger findCurrent(ExecutionContext context) {
    Catalog catalog = context.getCatalog();
    Trigger currentTrigger = catalog.find(Trigger.class, trigger.oid());
    if (currentTrigger == null) {
      return null;
    }
    // Pending events forbid any other change of the columns.
    Relation currentRelation = catalog.get(Relation.class, relation.oid());
    return currentTrigger.name().equals(trigger.name())
            && currentRelation.name().equals(relation.name())
            && listColumnNames(currentRelation).equals(listColumnNames(relation))
            && catalog.get(Schema.class, currentRelation.schemaOid()).name().equals(schemaName)
        ? this
        : new CompiledTrigger(context, currentRelation, currentTrigger, event);
  }

  private static List<String> listColumnNames(Relation relation) {
    return relation.columns().stream().map(Column::name).toList();
  }

  /** Tests {@code session_replication_role} and WHEN. */
  boolean isApplicable(
      ExecutionContext context, Object @Nullable [] oldRow, Object @Nullable [] newRow) {
    boolean isEnabled =
        trigger.enablement() == TriggerStatement.Enablement.ALWAYS
            || context.getSecurity().enforcesForeignKeys()
                == (trigger.enablement() == TriggerStatement.Enablement.ORIGIN);
    return isEnabled && (condition == null || condition.test(context, oldRow, newRow));
  }

  /** Calls the function, and returns the row that it returns. */
  Object @Nullable [] fire(
      ExecutionContext context,
      Object @Nullable [] oldRow,
      byte @Nullable [] oldKey,
      Object @Nullable [] newRow,
      Map<String, List<Object[]>> transitionTables) {
    Trigger.Action action = trigger.action();
    if (action.routineOid() == Trigger.SUPPRESS_REDUNDANT_UPDATES_OID) {
      return suppressRedundantUpdate(oldRow, newRow);
    }
    RecordValue result =
        invoker.callForTrigger(
            context,
            new TriggerData(
                trigger.name(),
                action.timing() == Timing.INSTEAD_OF ? "INSTEAD OF" : action.timing().name(),
                action.isForEachRow(),
                event.name(),
                relation,
                schemaName,
                action.arguments(),
                toRecord(oldRow),
                oldKey,
                toRecord(newRow),
                transitionTables));
    if (result == null || action.timing() == Timing.AFTER) {
      return null;
    }
    Object[] row = new Object[relation.columns().size()];
    for (int index = 0; index < livePositions.length; index++) {
      row[livePositions[index]] = result.values()[index];
    }
    return row;
  }

  /**
   * Passes a row through BEFORE or INSTEAD OF {@code triggers}. Returns null if one skips it, and
   * otherwise the new row, or for a deletion the old one.
   */
  static Object @Nullable [] fireInChain(
      List<CompiledTrigger> triggers,
      ExecutionContext context,
      Object @Nullable [] oldRow,
      byte @Nullable [] oldKey,
      Object @Nullable [] newRow) {
    Object[] row = newRow;
    for (CompiledTrigger trigger : triggers) {
      if (trigger.isApplicable(context, oldRow, row)) {
        Object[] result = trigger.fire(context, oldRow, oldKey, row, Map.of());
        if (result == null) {
          return null;
        }
        row = row == null ? null : result;
      }
    }
    return row == null ? oldRow : row;
  }

  private Object @Nullable [] suppressRedundantUpdate(
      Object @Nullable [] oldRow, Object @Nullable [] newRow) {
    if (oldRow == null || newRow == null || trigger.action().timing() != Timing.BEFORE) {
      throw new SqlException(
          SqlState.TRIGGER_PROTOCOL_VIOLATED,
          Trigger.SUPPRESS_REDUNDANT_UPDATES + ": must be called before update, for each row");
    }
    return new TableLayout((Table) relation)
            .getRowCodec()
            .hasIdenticalColumns(oldRow, newRow, livePositions)
        ? null
        : newRow;
  }

  private @Nullable RecordValue toRecord(Object @Nullable [] row) {
    if (row == null) {
      return null;
    }
    Object[] values = new Object[livePositions.length];
    Arrays.setAll(values, index -> row[livePositions[index]]);
    return new RecordValue(rowType, values);
  }
}
