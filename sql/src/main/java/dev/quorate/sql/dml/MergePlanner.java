package dev.quorate.sql.dml;

import dev.quorate.sql.ast.DataStatement;
import dev.quorate.sql.ast.DataStatement.MergeAction;
import dev.quorate.sql.ast.PolicyStatement.Command;
import dev.quorate.sql.ast.TriggerStatement.Event;
import dev.quorate.sql.binder.Binder;
import dev.quorate.sql.binder.Clause;
import dev.quorate.sql.binder.RowCheck;
import dev.quorate.sql.binder.Scope;
import dev.quorate.sql.binder.WriteTarget;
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
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Plans one MERGE. */
final class MergePlanner {
  private final ExecutionContext context;
  private final WriteTarget relation;
  private final Binder binder;
  private final BoundTable target;
  private final TableExpressions expressions;

  /** The expressions of the clauses, whose inputs the join must provide. */
  private final List<Scalar> consumers = new ArrayList<>();

  private final Set<Event> events = EnumSet.noneOf(Event.class);
  private final BitSet updateTargets = new BitSet();

  MergePlanner(ExecutionContext context, Binder binder, WriteTarget relation) {
    this.context = context;
    this.relation = relation;
    this.binder = binder;
    target = relation.getTable();
    expressions = new TableExpressions(context, target.getTable()).reportEffectsTo(binder);
  }

  /** Returns the privilege on the target that {@code action} needs. */
  private static Privilege getPrivilege(MergeAction action) {
    return switch (action) {
      case MergeAction.DoNothing _ -> Privilege.SELECT;
      case MergeAction.InsertRow _ -> Privilege.INSERT;
      case MergeAction.UpdateRow _ -> Privilege.UPDATE;
      case MergeAction.DeleteRow _ -> Privilege.DELETE;
    };
  }

  QueryPlan plan(Scope outer, DataStatement.Merge merge) {
    boolean keepsUnmatched = merge.clauses().stream().anyMatch(clause -> !clause.matched());
    Binder.MergeInput input = binder.bindMergeInput(outer, relation, merge.source(), merge.on());
    List<@Nullable Scalar> conditions = new ArrayList<>();
    List<Supplier<Merge.Action>> actions = new ArrayList<>();
    for (DataStatement.MergeClause clause : merge.clauses()) {
      relation.requirePrivilege(getPrivilege(clause.action()));
      Scope scope = clause.matched() ? input.matchedScope() : input.sourceScope();
      Scalar condition = null;
      if (clause.condition() != null) {
        condition = binder.bindCondition(clause.condition(), scope, Clause.WHERE);
        consumers.add(condition);
      }
      conditions.add(condition);
      actions.add(bindAction(clause.action(), scope));
    }
    List<Merge.When> clauses =
        IntStream.range(0, actions.size())
            .mapToObj(index ->
                new Merge.When(
                    merge.clauses().get(index).matched(),
                    conditions.get(index),
                    actions.get(index).get()))
            .toList();
    Operator root =
        new Merge(
            target.getTable(),
            binder.planMergeInput(input, relation, keepsUnmatched, consumers),
            binder.planMergeRecheck(input, relation, events.contains(Event.INSERT), consumers),
            target.getKeySlot(),
            target.getValueSlot(),
            clauses);
    return StatementTriggers.addToPlan(
        context,
        binder,
        target.getTable(),
        Stream.of(Event.INSERT, Event.UPDATE, Event.DELETE).filter(events::contains).toList(),
        updateTargets,
        () -> true,
        new QueryPlan(List.of(), List.of(), root, binder.getFrameSize()));
  }

  /** Binds the expressions of {@code action}. Its policies depend on those of all clauses. */
  private Supplier<Merge.Action> bindAction(MergeAction action, Scope scope) {
    return switch (action) {
      case MergeAction.DoNothing _ -> Merge.DoNothing::new;
      case MergeAction.InsertRow(DataStatement.Insert insert) -> {
        Scalar[] values = new InsertPlanner(context, binder, scope, relation, insert).bindOnlyRow();
        consumers.addAll(List.of(values));
        events.add(Event.INSERT);
        yield () ->
            new Merge.InsertRow(
                values,
                TableWriter.forInsert(expressions.setChecks(relation.bindMergeInsertChecks())));
      }
      case MergeAction.UpdateRow update -> {
        SortedMap<Integer, Scalar> assignments =
            Assignments.bind(binder, scope, expressions, relation, update.assignments());
        consumers.addAll(assignments.values());
        yield () -> planUpdate(assignments);
      }
      case MergeAction.DeleteRow _ -> this::planDelete;
    };
  }

  private Merge.Action planUpdate(SortedMap<Integer, Scalar> assignments) {
    events.add(Event.UPDATE);
    updateTargets.or(TableWriter.findTargetColumns(expressions, assignments));
    expressions.setChecks(relation.bindNewRowChecks(Command.UPDATE));
    RowUpdater updater = TableWriter.forUpdate(expressions, assignments, target.getFirstSlot());
    binder.recordWrite(updater.removesParents());
    binder.recordChangedTable(target.getTable().oid());
    return planModification(
        Command.UPDATE,
        LockMode.UPDATE,
        (execution, key, value, frame) ->
            updater.tryUpdate(execution, key, value, frame, Slot.NO_INDEX));
  }

  private Merge.Action planDelete() {
    events.add(Event.DELETE);
    RowDeleter deleter = TableWriter.forDelete(expressions);
    binder.recordWrite(deleter.removesParents());
    binder.recordChangedTable(target.getTable().oid());
    return planModification(
        Command.DELETE,
        LockMode.EXCLUSIVE,
        (execution, key, value, _) -> deleter.tryDelete(execution, key, value));
  }

  private Merge.Action planModification(Command command, LockMode mode, Modify.RowAction action) {
    List<RowCheck> checks = relation.bindExistingRowChecks(command, "target");
    checks.forEach(check -> consumers.add(check.condition()));
    return new Merge.ModifyRow(
        mode,
        (execution, key, value, frame) -> {
          RowCheck.requireAll(checks, frame, execution);
          return action.tryApply(execution, key, value, frame);
        });
  }
}
