package dev.quorate.sql.ddl;

import dev.quorate.sql.ast.DdlStatement;
import dev.quorate.sql.ast.Expr;
import dev.quorate.sql.ast.RoutineStatement;
import dev.quorate.sql.ast.Trees;
import dev.quorate.sql.ast.TriggerStatement;
import dev.quorate.sql.ast.TriggerStatement.Event;
import dev.quorate.sql.ast.TriggerStatement.Timing;
import dev.quorate.sql.binder.Binder;
import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.catalog.ClusterVersion;
import dev.quorate.sql.catalog.Column;
import dev.quorate.sql.catalog.Constraint;
import dev.quorate.sql.catalog.NameResolver;
import dev.quorate.sql.catalog.Privilege;
import dev.quorate.sql.catalog.Relation;
import dev.quorate.sql.catalog.RoutineDefinition;
import dev.quorate.sql.catalog.Table;
import dev.quorate.sql.catalog.Trigger;
import dev.quorate.sql.catalog.ViewDefinition;
import dev.quorate.sql.dml.DeferredTriggers;
import dev.quorate.sql.dml.DmlPlanner;
import dev.quorate.sql.dml.TriggerConditions;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.function.Signature;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.runtime.RoutineInvoker;
import dev.quorate.sql.type.Types;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** CREATE TRIGGER. */
final class TriggerCreation {
  private final DdlContext context;
  private final TriggerStatement.Create statement;
  private final Relation relation;

  TriggerCreation(DdlContext context, TriggerStatement.Create statement) {
    this.context = context;
    this.statement = statement;
    relation = context.createResolver().resolveRelation(statement.relation());
  }

  void create() {
    context.getCatalog().requireClusterVersion(ClusterVersion.V4, statement.getCommand());
    NameResolver resolver = context.createResolver();
    checkRelation();
    resolver.requirePrivilege(relation, Privilege.TRIGGER);
    if (statement.isForEachRow() && relation instanceof Table table) {
      // The copies in the partitions also fire for direct writes, as the writer's role.
      context
          .getCatalog()
          .listSubtree(table)
          .forEach(member -> resolver.requirePrivilege(member, Privilege.TRIGGER));
    }
    checkClauses();
    checkTransitionNames();
    Relation referenced =
        statement.referencedTable() == null
            ? null
            : resolver.resolveTable(statement.referencedTable());
    if (referenced != null) {
      resolver.requirePrivilege(referenced, Privilege.TRIGGER);
    }
    String condition =
        statement.condition() == null ? null : normalizeCondition(statement.condition());
    Trigger.Action action =
        new Trigger.Action(
            statement.timing(),
            statement.events(),
            statement.isForEachRow(),
            statement.transitionNames(),
            statement.deferral() == null
                ? null
                : Constraint.Timing.valueOf(statement.deferral().name()),
            referenced == null ? 0 : referenced.oid(),
            resolveFunctionOid(),
            statement.arguments());
    Trigger old = context.getCatalog().findTrigger(relation.oid(), statement.name());
    if (old != null) {
      checkReplacement(old);
    }
    TriggerDdl.store(
        context,
        new Trigger(
            old == null ? context.editor.allocateId() : old.oid(),
            relation.oid(),
            statement.name(),
            0,
            TriggerStatement.Enablement.ORIGIN,
            resolveUpdateColumns(),
            condition,
            action),
        statement.orReplace());
  }

  private void checkReplacement(Trigger old) {
    if (!statement.orReplace() || old.parentOid() != 0 || old.action().constraintTiming() != null) {
      throw TriggerDdl.createDuplicateError(old.name(), relation);
    }
    if (DeferredTriggers.hasPendingEvents(
        context.createExecutionContext().getSession(), relation.oid())) {
      throw TriggerDdl.createPendingEventsError(relation);
    }
  }

  private void checkRelation() {
    boolean isInstead = statement.timing() == Timing.INSTEAD_OF;
    String detail =
        switch (relation) {
          case Table table when table.isMaterializedView() ->
              "Materialized views cannot have triggers.";
          case Table _ -> isInstead ? "Tables cannot have INSTEAD OF triggers." : null;
          case ViewDefinition _ when statement.events().contains(Event.TRUNCATE) ->
              "Views cannot have TRUNCATE triggers.";
          case ViewDefinition _ ->
              !isInstead && statement.isForEachRow()
                  ? "Views cannot have row-level BEFORE or AFTER triggers."
                  : null;
          default -> "Only tables and views can have triggers.";
        };
    if (relation.oid() < Catalog.FIRST_USER_OID) {
      context.requireOwner(relation);
    }
    if (detail != null) {
      throw createWrongKindError().with(SqlException.Field.DETAIL, detail);
    }
    if (relation.isTemporary()) {
      throw SqlException.unsupported("a trigger on a temporary table");
    }
  }

  private SqlException createWrongKindError() {
    return new SqlException(
        SqlState.WRONG_OBJECT_TYPE,
        "\"" + relation.name() + "\" is a " + NameResolver.getKindName(relation));
  }

  private void checkClauses() {
    if (statement.isForEachRow() && statement.events().contains(Event.TRUNCATE)) {
      throw SqlException.unsupported("a TRUNCATE FOR EACH ROW trigger");
    }
    if (statement.timing() == Timing.INSTEAD_OF
        && (!statement.isForEachRow()
            || statement.condition() != null
            || !statement.updateColumns().isEmpty())) {
      throw SqlException.unsupported(
          "an INSTEAD OF trigger with FOR EACH STATEMENT, WHEN or a column list");
    }
  }

  private void checkTransitionNames() {
    TriggerStatement.TransitionNames names = statement.transitionNames();
    if (names.isEmpty()) {
      return;
    }
    if (!(relation instanceof Table table)) {
      throw createWrongKindError()
          .with(SqlException.Field.DETAIL, "Triggers on views cannot have transition tables.");
    }
    if (statement.isForEachRow() && (table.isPartitioned() || table.partition() != null)) {
      throw SqlException.unsupported(
          "a ROW trigger with transition tables on a partitioned table or a partition");
    }
    requireValid(
        statement.timing() == Timing.AFTER,
        "transition table name can only be specified for an AFTER trigger");
    Event event = statement.events().getFirst();
    if (statement.events().size() > 1
        || event == Event.TRUNCATE
        || !statement.updateColumns().isEmpty()) {
      throw SqlException.unsupported(
          "a transition table with TRUNCATE, several events or a column list");
    }
    requireValid(
        names.newName() == null || event != Event.DELETE,
        "NEW TABLE can only be specified for an INSERT or UPDATE trigger");
    requireValid(
        names.oldName() == null || event != Event.INSERT,
        "OLD TABLE can only be specified for a DELETE or UPDATE trigger");
    requireValid(
        !Objects.equals(names.oldName(), names.newName()),
        "OLD TABLE name and NEW TABLE name cannot be the same");
  }

  private static void requireValid(boolean isValid, String message) {
    if (!isValid) {
      throw new SqlException(SqlState.INVALID_OBJECT_DEFINITION, message);
    }
  }

  private int resolveFunctionOid() {
    RoutineStatement.Signature signature =
        new RoutineStatement.Signature(statement.function(), List.of());
    List<Signature> builtIns =
        RoutineLookup.findBuiltIns(context.createExecutionContext(), signature);
    if (!builtIns.isEmpty()) {
      requireTriggerResult(builtIns.getFirst().resultType().getOid());
      return Trigger.SUPPRESS_REDUNDANT_UPDATES_OID;
    }
    RoutineDefinition routine =
        RoutineLookup.resolve(
            context.createExecutionContext(), DdlStatement.ObjectKind.FUNCTION, signature);
    RoutineInvoker.requireExecute(routine, context.getCatalog(), context.getCurrentRole());
    requireTriggerResult(routine.resultTypeOid());
    return routine.oid();
  }

  private void requireTriggerResult(int typeOid) {
    requireValid(
        typeOid == Types.TRIGGER.getOid(),
        "function " + statement.function() + " must return type trigger");
  }

  private List<Integer> resolveUpdateColumns() {
    List<Integer> positions = new ArrayList<>();
    for (String name : statement.updateColumns()) {
      if (positions.contains(relation.resolveColumn(name))) {
        throw ColumnDefinitions.createDuplicateError(name);
      }
      positions.add(relation.resolveColumn(name));
    }
    return positions;
  }

  private String normalizeCondition(Expr condition) {
    StoredExpressions.requireNoParameters(condition);
    ExecutionContext execution = context.createExecutionContext();
    Binder binder = DmlPlanner.createBinder(execution, execution.createResolver(), List.of());
    TriggerConditions.check(binder, relation, condition);
    for (Expr node : Trees.findAll(condition, Expr.class)) {
      if (node instanceof Expr.ColumnRef(List<String> names, _)) {
        checkReference(names.getFirst(), names.size() == 1 ? null : names.getLast());
      } else if (node instanceof Expr.Star star) {
        checkReference(star.qualifier().getLast(), null);
      }
    }
    return TriggerConditions.toStoredText(
        StoredExpressions.resolve(
            binder.qualifyRoutineCalls(condition),
            binder.findContextualLiterals(condition),
            execution),
        relation);
  }

  /** {@code column} is null for the whole row. */
  private void checkReference(String row, @Nullable String column) {
    boolean isOld = row.equals("old");
    if (!isOld
        && statement.timing() == Timing.BEFORE
        && column != null
        && relation.findColumn(column) < 0) {
      throw SqlException.unsupported(
          "a system column of NEW in the WHEN condition of a BEFORE trigger");
    }
    requireValid(
        statement.isForEachRow(),
        "statement trigger's WHEN condition cannot reference column values");
    requireValid(
        !isOld || !statement.events().contains(Event.INSERT),
        "INSERT trigger's WHEN condition cannot reference OLD values");
    requireValid(
        isOld || !statement.events().contains(Event.DELETE),
        "DELETE trigger's WHEN condition cannot reference NEW values");
    requireValid(
        isOld
            || statement.timing() != Timing.BEFORE
            || relation.columns().stream()
                .noneMatch(other ->
                    other.generation() == Column.Generation.STORED
                        && (column == null || other.name().equals(column))),
        "BEFORE trigger's WHEN condition cannot reference NEW generated columns");
  }
}
