package dev.quorate.sql.dml;

import dev.quorate.sql.ast.DataStatement;
import dev.quorate.sql.ast.FromItem;
import dev.quorate.sql.ast.PolicyStatement.Command;
import dev.quorate.sql.ast.Query;
import dev.quorate.sql.ast.TriggerStatement.Event;
import dev.quorate.sql.binder.Binder;
import dev.quorate.sql.binder.ModificationPlanner;
import dev.quorate.sql.binder.Scope;
import dev.quorate.sql.binder.WriteTarget;
import dev.quorate.sql.catalog.NameResolver;
import dev.quorate.sql.catalog.Privilege;
import dev.quorate.sql.catalog.Relation;
import dev.quorate.sql.catalog.Table;
import dev.quorate.sql.catalog.ViewDefinition;
import dev.quorate.sql.effect.PlanEffects;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.executor.Operator;
import dev.quorate.sql.expression.Scalar;
import dev.quorate.sql.planner.BoundTable;
import dev.quorate.sql.planner.QueryPlan;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.runtime.VirtualTable;
import dev.quorate.sql.type.DataType;
import dev.quorate.transaction.LockMode;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.SortedMap;

/** Plans INSERT, UPDATE, DELETE and MERGE. A plan yields one row for each row that it writes. */
public record DmlPlanner(ExecutionContext context, NameResolver resolver)
    implements ModificationPlanner {
  /** Returns a binder that can plan any data statement. */
  public static Binder createBinder(
      ExecutionContext context, NameResolver resolver, List<DataType> parameterTypes) {
    return new Binder(context, resolver, parameterTypes, new DmlPlanner(context, resolver));
  }

  @Override
  public QueryPlan planModification(Binder binder, Scope scope, DataStatement statement) {
    return switch (statement) {
      case DataStatement.Insert insert ->
          new InsertPlanner(
                  context,
                  binder,
                  scope,
                  bindTarget(binder, scope, insert.table(), Event.INSERT),
                  insert)
              .plan();
      case DataStatement.Update update ->
          planUpdate(
              binder, scope, bindTarget(binder, scope, update.table(), Event.UPDATE), update);
      case DataStatement.Delete delete ->
          planDelete(
              binder, scope, bindTarget(binder, scope, delete.table(), Event.DELETE), delete);
      case DataStatement.Merge merge -> {
        if (resolver.resolveRelation(merge.table().name()) instanceof ViewDefinition view) {
          throw SqlException.unsupported("MERGE into view \"" + view.name() + "\"");
        }
        yield new MergePlanner(
                context, binder, resolveTarget(binder, scope, merge.table(), Event.UPDATE))
            .plan(scope, merge);
      }
      case Query _ -> throw new IllegalArgumentException("a query is not a modification");
    };
  }

  /** Returns {@code relation} if it is a table or a view. It checks no privilege. */
  public static Relation requireWritable(Relation relation) {
    return switch (relation) {
      case Table table when !table.isMaterializedView() -> table;
      case ViewDefinition view -> view;
      case VirtualTable _ ->
          throw new SqlException(
              SqlState.INSUFFICIENT_PRIVILEGE,
              "permission denied: \"" + relation.name() + "\" is a system catalog");
      default ->
          throw new SqlException(
              SqlState.WRONG_OBJECT_TYPE,
              "cannot change "
                  + NameResolver.getKindName(relation)
                  + " \""
                  + relation.name()
                  + "\"");
    };
  }

  private WriteTarget bindTarget(Binder binder, Scope scope, FromItem.Relation item, Event event) {
    WriteTarget target = resolveTarget(binder, scope, item, event);
    target.requirePrivilege(Privilege.valueOf(event.name()));
    return target;
  }

  private WriteTarget resolveTarget(
      Binder binder, Scope scope, FromItem.Relation item, Event event) {
    WriteTarget target =
        WriteTarget.bind(
            scope, item, requireWritable(resolver.resolveRelation(item.name())), event);
    Table table = target.getTable().getTable();
    binder
        .getEffectCollector()
        .addIndirect(() ->
            binder.removesParents()
                ? ForeignKeyEffects.findActionEffects(context, table)
                : PlanEffects.NONE);
    return target;
  }

  private QueryPlan planUpdate(
      Binder binder, Scope scope, WriteTarget relation, DataStatement.Update update) {
    BoundTable table = relation.getTable();
    TableExpressions expressions =
        new TableExpressions(context, table.getTable()).reportEffectsTo(binder);
    Binder.Target target = binder.bindTarget(scope, relation, update.from(), update.where());
    Binder.Outputs returning = binder.bindReturning(update.returning(), target.scope());
    int firstSlot = table.getFirstSlot();
    SortedMap<Integer, Scalar> assignments =
        Assignments.bind(binder, target.scope(), expressions, relation, update.assignments());
    expressions.setChecks(relation.bindNewRowChecks(Command.UPDATE));
    BitSet targetColumns = TableWriter.findTargetColumns(expressions, assignments);
    if (ViewModification.isView(context.getCatalog(), table.getTable())) {
      Operator root =
          ViewModification.plan(
              context,
              binder,
              target,
              assignments,
              returning.values(),
              RowGuard.create(expressions));
      return createPlan(binder, target, Event.UPDATE, targetColumns, returning, root);
    }
    List<Scalar> revealedValues = new ArrayList<>(returning.values());
    if (Binder.maySetLockTimeout(update.assignments())) {
      // The updater no longer sees which columns these read.
      revealedValues.addAll(assignments.values());
      target = binder.evaluateBeforeLock(target, assignments);
    }
    RowUpdater updater = TableWriter.forUpdate(expressions, assignments, firstSlot);
    binder.recordWrite(updater.removesParents());
    binder.recordChangedTable(table.getTable().oid());
    if (updater.changesAny(table.getColumnPositions(revealedValues))) {
      revealedValues.addAll(assignments.values());
    }
    // Removing a key takes the stronger lock, so only an update that changes one pays for it.
    Operator rows =
        binder.planTarget(
            target,
            Command.UPDATE,
            LockMode.UPDATE,
            List.copyOf(assignments.values()),
            revealedValues);
    Modify.RowAction action =
        (execution, key, value, frame) ->
            updater.tryUpdate(execution, key, value, frame, firstSlot);
    Operator root =
        new Modify(
            "UPDATE",
            "Update on " + table.getTable().name(),
            rows,
            table.getKeySlot(),
            table.getValueSlot(),
            action);
    return createPlan(binder, target, Event.UPDATE, targetColumns, returning, root);
  }

  private QueryPlan createPlan(
      Binder binder,
      Binder.Target target,
      Event event,
      BitSet targetColumns,
      Binder.Outputs returning,
      Operator root) {
    Table table = target.table().getTable();
    return StatementTriggers.addToPlan(
        context,
        binder,
        table,
        List.of(event),
        targetColumns,
        () ->
            target.mayPrunePartitions(
                Command.valueOf(event.name()),
                new PartitionRouter(new TableExpressions(context, table)).getKeyColumns()),
        new QueryPlan(returning.columns(), returning.values(), root, binder.getFrameSize()));
  }

  private QueryPlan planDelete(
      Binder binder, Scope scope, WriteTarget relation, DataStatement.Delete delete) {
    BoundTable table = relation.getTable();
    Binder.Target target = binder.bindTarget(scope, relation, delete.using(), delete.where());
    Binder.Outputs returning = binder.bindReturning(delete.returning(), target.scope());
    if (ViewModification.isView(context.getCatalog(), table.getTable())) {
      Operator root =
          ViewModification.plan(context, binder, target, null, returning.values(), null);
      return createPlan(binder, target, Event.DELETE, new BitSet(), returning, root);
    }
    RowDeleter deleter =
        TableWriter.forDelete(
            new TableExpressions(context, table.getTable()).reportEffectsTo(binder));
    binder.recordWrite(deleter.removesParents());
    binder.recordChangedTable(table.getTable().oid());
    Operator rows =
        binder.planTarget(
            target, Command.DELETE, LockMode.EXCLUSIVE, List.of(), returning.values());
    Modify.RowAction action =
        (execution, key, value, _) -> deleter.tryDelete(execution, key, value);
    Operator root =
        new Modify(
            "DELETE",
            "Delete on " + table.getTable().name(),
            rows,
            table.getKeySlot(),
            table.getValueSlot(),
            action);
    return createPlan(binder, target, Event.DELETE, new BitSet(), returning, root);
  }
}
