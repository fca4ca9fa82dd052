package dev.quorate.sql.dml;

import dev.quorate.sql.ast.TriggerStatement;
import dev.quorate.sql.ast.TriggerStatement.Event;
import dev.quorate.sql.ast.TriggerStatement.Timing;
import dev.quorate.sql.binder.Binder;
import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.catalog.Relation;
import dev.quorate.sql.catalog.Table;
import dev.quorate.sql.catalog.Trigger;
import dev.quorate.sql.effect.PlanEffects;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.executor.Cursor;
import dev.quorate.sql.executor.Operator;
import dev.quorate.sql.executor.OperatorDescription;
import dev.quorate.sql.executor.PipelineCursor;
import dev.quorate.sql.executor.QueryContext;
import dev.quorate.sql.planner.QueryPlan;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.runtime.RoutineInvoker;
import dev.quorate.transaction.TableLockMode;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** The statement triggers of one relation for the kinds of write that one statement makes. */
public final class StatementTriggers {
  private record OfEvent(Event event, List<CompiledTrigger> before, List<CompiledTrigger> after) {}

  /**
   * Fires the triggers around the rows of {@code input}. As in PostgreSQL, {@code refusing} throws
   * first, even if no row matches.
   */
  private record Wrapper(
      StatementTriggers triggers, @Nullable RowPublisher refusing, Operator input)
      implements Operator {
    @Override
    public Cursor open(Object[] frame, QueryContext queryContext) {
      ExecutionContext context = ExecutionContext.from(queryContext);
      if (refusing != null) {
        refusing.requireIdentity();
      }
      triggers.fireBefore(context);
      return new PipelineCursor(input.open(frame, context)) {
        @Override
        public boolean next() {
          boolean hasRow = source.next();
          if (!hasRow) {
            triggers.queueAfter(context);
          }
          return hasRow;
        }
      };
    }

    @Override
    public OperatorDescription describe() {
      return input.describe();
    }
  }

  private final Relation relation;
  private final List<OfEvent> events = new ArrayList<>();

  /**
   * {@code kinds} are in the order of their BEFORE triggers, and {@code assignedColumns} is for
   * UPDATE OF.
   */
  public StatementTriggers(
      ExecutionContext context, Relation relation, List<Event> kinds, BitSet assignedColumns) {
    this.relation = relation;
    List<Trigger> triggers = context.getCatalog().getTriggers(relation.oid());
    for (Event event : kinds) {
      if (triggers.stream()
          .map(Trigger::action)
          .anyMatch(action ->
              action.events().contains(event)
                  && !(action.isForEachRow() && action.transitionNames().isEmpty()))) {
        events.add(
            new OfEvent(
                event,
                CompiledTrigger.compileAll(
                    context, relation, event, Timing.BEFORE, false, assignedColumns),
                CompiledTrigger.compileAll(
                    context, relation, event, Timing.AFTER, false, assignedColumns)));
      }
    }
  }

  /** Returns the effects of the triggers that {@code kinds} of write to {@code table} can fire. */
  static PlanEffects findEffects(Catalog catalog, Table table, Collection<Event> kinds) {
    boolean mayMove = table.isPartitioned() && kinds.contains(Event.UPDATE);
    return catalog.listSubtree(table).stream()
            .flatMap(member -> catalog.getTriggers(member.oid()).stream())
            .anyMatch(trigger ->
                trigger.enablement() != TriggerStatement.Enablement.DISABLED
                    && (mayMove || !Collections.disjoint(trigger.action().events(), kinds)))
        ? RoutineInvoker.VOLATILE_EFFECTS
        : PlanEffects.NONE;
  }

  static boolean mayFire(Catalog catalog, Table table, Event kind) {
    return !findEffects(catalog, table, List.of(kind)).equals(PlanEffects.NONE);
  }

  /** Returns {@code plan} with the statement triggers, and declares the effects of all triggers. */
  static QueryPlan addToPlan(
      ExecutionContext context,
      Binder binder,
      Table table,
      List<Event> kinds,
      BitSet assignedColumns,
      BooleanSupplier mayPrunePartitions,
      QueryPlan plan) {
    PlanEffects effects = findEffects(context.getCatalog(), table, kinds);
    binder.getEffectCollector().addIndirect(() -> effects);
    StatementTriggers triggers = new StatementTriggers(context, table, kinds, assignedColumns);
    RowPublisher refusing =
        RowPublisher.findRefusing(context.getCatalog(), table, kinds, mayPrunePartitions);
    return triggers.isEmpty() && refusing == null
        ? plan
        : new QueryPlan(
            plan.columns(),
            plan.outputs(),
            new Wrapper(triggers, refusing, plan.root()),
            plan.frameSize());
  }

  public boolean isEmpty() {
    return events.isEmpty();
  }

  /** Precedes the first row. */
  public void fireBefore(ExecutionContext context) {
    for (OfEvent triggers : events) {
      context.requireWritable(triggers.event().name());
      context.getTransaction().lockTable(relation.oid(), TableLockMode.WRITE);
      TriggerState state = TriggerState.open(context, relation.oid(), triggers.event());
      if (!state.hasFiredBeforeTriggers) {
        state.hasFiredBeforeTriggers = true;
        fireAll(triggers.before(), context, state);
      }
    }
  }

  /** Follows the last row. */
  public void queueAfter(ExecutionContext context) {
    for (OfEvent triggers : events.reversed()) {
      TriggerState state = TriggerState.open(context, relation.oid(), triggers.event());
      int number = ++state.queuedCount;
      AfterEvent event =
          (execution, finders) -> {
            if (number == state.queuedCount) {
              finders.runUserCode(() -> fireAll(triggers.after(), execution, state));
            }
          };
      context.getAfterEvents().addEndAction(AfterEvent.QUEUE, event);
    }
  }

  private static void fireAll(
      List<CompiledTrigger> triggers, ExecutionContext context, TriggerState state) {
    for (CompiledTrigger trigger : triggers) {
      if (trigger.isApplicable(context, null, null)
          && trigger.fire(context, null, null, null, state.readTables(trigger.trigger)) != null) {
        throw new SqlException(
            SqlState.TRIGGER_PROTOCOL_VIOLATED, "BEFORE STATEMENT trigger cannot return a value");
      }
    }
  }
}
