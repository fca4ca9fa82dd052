package dev.quorate.sql.dml;

import dev.quorate.sql.ast.DataStatement;
import dev.quorate.sql.ast.DataStatement.MergeAction;
import dev.quorate.sql.ast.TriggerStatement.Event;
import dev.quorate.sql.binder.Binder;
import dev.quorate.sql.binder.Clause;
import dev.quorate.sql.binder.Scope;
import dev.quorate.sql.catalog.NameResolver;
import dev.quorate.sql.catalog.Privilege;
import dev.quorate.sql.executor.Operator;
import dev.quorate.sql.expression.Scalar;
import dev.quorate.sql.expression.Slot;
import dev.quorate.sql.planner.BoundTable;
import dev.quorate.sql.planner.QueryPlan;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.transaction.LockMode;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.stream.Stream;

/** Plans one MERGE. */
final class MergePlanner {
  private final ExecutionContext context;
  private final NameResolver resolver;
  private final Binder binder;
  private final BoundTable target;
  private final TableExpressions expressions;

  /** The expressions of the clauses, whose inputs the join must provide. */
  private final List<Scalar> consumers = new ArrayList<>();

  private final Set<Event> events = EnumSet.noneOf(Event.class);
  private final BitSet updateTargets = new BitSet();

  MergePlanner(ExecutionContext context, NameResolver resolver, Binder binder, BoundTable target) {
    this.context = context;
    this.resolver = resolver;
    this.binder = binder;
    this.target = target;
    expressions = new TableExpressions(context, target.getTable()).reportEffectsTo(binder);
  }

  /** Returns the privilege on the target that {@code action} needs. */
  static Privilege getPrivilege(MergeAction action) {
    return switch (action) {
      case MergeAction.DoNothing _ -> Privilege.SELECT;
      case MergeAction.InsertRow _ -> Privilege.INSERT;
      case MergeAction.UpdateRow _ -> Privilege.UPDATE;
      case MergeAction.DeleteRow _ -> Privilege.DELETE;
    };
  }

  QueryPlan plan(Scope outer, DataStatement.Merge merge) {
    boolean keepsUnmatched = merge.clauses().stream().anyMatch(clause -> !clause.matched());
    Binder.MergeInput input =
        binder.bindMergeInput(outer, target, merge.source(), merge.on(), keepsUnmatched);
    List<Merge.When> clauses = new ArrayList<>();
    for (DataStatement.MergeClause clause : merge.clauses()) {
      resolver.requirePrivilege(target.getTable(), getPrivilege(clause.action()));
      Scope scope = clause.matched() ? input.matchedScope() : input.sourceScope();
      Scalar condition = null;
      if (clause.condition() != null) {
        condition = binder.bindCondition(clause.condition(), scope, Clause.WHERE);
        consumers.add(condition);
      }
      clauses.add(new Merge.When(clause.matched(), condition, planAction(clause.action(), scope)));
    }
    Operator root =
        new Merge(
            target.getTable(),
            binder.planMergeInput(input, target, consumers),
            binder.planMergeRecheck(input, target, consumers),
            target.getKeySlot(),
            target.getValueSlot(),
            List.copyOf(clauses));
    return StatementTriggers.addToPlan(
        context,
        binder,
        target.getTable(),
        Stream.of(Event.INSERT, Event.UPDATE, Event.DELETE).filter(events::contains).toList(),
        updateTargets,
        new QueryPlan(List.of(), List.of(), root, binder.getFrameSize()));
  }

  private Merge.Action planAction(MergeAction action, Scope scope) {
    return switch (action) {
      case MergeAction.DoNothing _ -> new Merge.DoNothing();
      case MergeAction.InsertRow(DataStatement.Insert insert) -> {
        Scalar[] values =
            new InsertPlanner(context, resolver, binder, scope, target, insert).bindOnlyRow();
        consumers.addAll(List.of(values));
        events.add(Event.INSERT);
        yield new Merge.InsertRow(values, TableWriter.forInsert(expressions));
      }
      case MergeAction.UpdateRow update -> {
        SortedMap<Integer, Scalar> assignments =
            Assignments.bind(
                binder, scope, expressions, target.getFirstSlot(), update.assignments());
        consumers.addAll(assignments.values());
        events.add(Event.UPDATE);
        updateTargets.or(TableWriter.findTargetColumns(expressions, assignments));
        RowUpdater updater = TableWriter.forUpdate(expressions, assignments, target.getFirstSlot());
        binder.recordWrite(updater.removesParents());
        yield new Merge.ModifyRow(
            LockMode.UPDATE,
            (execution, key, value, frame) ->
                updater.tryUpdate(execution, key, value, frame, Slot.NO_INDEX));
      }
      case MergeAction.DeleteRow _ -> {
        events.add(Event.DELETE);
        RowDeleter deleter = TableWriter.forDelete(expressions);
        binder.recordWrite(deleter.removesParents());
        yield new Merge.ModifyRow(
            LockMode.EXCLUSIVE,
            (execution, key, value, _) -> deleter.tryDelete(execution, key, value));
      }
    };
  }
}
