package dev.quorate.sql.ddl;

import dev.quorate.sql.ast.AlterAction;
import dev.quorate.sql.ast.DdlStatement;
import dev.quorate.sql.ast.QualifiedName;
import dev.quorate.sql.ast.RoutineStatement;
import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.catalog.RoutineDefinition;
import dev.quorate.sql.catalog.Schema;
import dev.quorate.sql.ddl.Dependencies.Item;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.runtime.RoutineInvoker;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** Executes the statements about routines. */
final class RoutineDdl {
  private static final Set<SqlState> MISSING_STATES =
      Set.of(SqlState.UNDEFINED_FUNCTION, SqlState.UNDEFINED_OBJECT, SqlState.INVALID_SCHEMA_NAME);

  private RoutineDdl() {}

  static void execute(DdlContext context, RoutineStatement statement) {
    switch (statement) {
      case RoutineStatement.Create create -> RoutineCreation.create(context, create);
      case RoutineStatement.Alter alter -> alter(context, alter);
      case RoutineStatement.Drop drop -> drop(context, drop);
      case RoutineStatement.Comment(var kind, var signature, String text) ->
          context.editor.setComment(
              RoutineLookup.resolveOwned(context, kind, signature).oid(),
              0,
              text == null || text.isEmpty() ? null : text);
      case RoutineStatement.Grant(var grant, var signatures) ->
          Grants.applyToRoutines(
              context,
              grant,
              signatures.stream()
                  .filter(signature ->
                      grant.revoke() || !isPublicBuiltIn(context, grant.kind(), signature))
                  .map(signature -> RoutineLookup.resolveOwned(context, grant.kind(), signature))
                  .toList());
    }
  }

  private static void alter(DdlContext context, RoutineStatement.Alter statement) {
    RoutineDefinition routine =
        RoutineLookup.resolveOwned(context, statement.kind(), statement.routine());
    switch (statement.action()) {
      case null ->
          context.editor.put(RoutineAttributes.applyClauses(context, routine, statement.clauses()));
      case AlterAction.RenameTo(String name) -> {
        context.requireCreateOnSchemaOf(routine, context.getCurrentRole());
        ObjectAlteration.changeName(
            context,
            routine,
            () -> storeUnderNewName(context, routine.withName(routine.schemaOid(), name)));
      }
      case AlterAction.SetSchema(String schemaName) -> {
        int schemaOid =
            context
                .createResolver()
                .resolveCreationSchema(QualifiedName.of(schemaName, routine.name()))
                .oid();
        if (schemaOid != routine.schemaOid()) {
          ObjectAlteration.changeName(
              context,
              routine,
              () -> storeUnderNewName(context, routine.withName(schemaOid, routine.name())));
        }
      }
      case AlterAction.SetOwner action -> {
        ObjectAlteration.checkPrivileges(context, routine, action);
        ObjectAlteration.setOwner(context, routine, context.resolveOwnerOrGrantee(action.role()));
      }
      default -> throw ObjectAlteration.createWrongKindError(routine);
    }
  }

  private static void storeUnderNewName(DdlContext context, RoutineDefinition routine) {
    Catalog catalog = context.getCatalog();
    if (RoutineCreation.findSameSignature(catalog, routine) != null) {
      throw new SqlException(
          SqlState.DUPLICATE_FUNCTION,
          "function %s already exists in schema \"%s\""
              .formatted(
                  RoutineInvoker.formatSignature(routine, context.createExecutionContext()),
                  catalog.get(Schema.class, routine.schemaOid()).name()));
    }
    context.editor.put(routine);
  }

  /** Every role can call a built-in function without effects, so a grant on it changes nothing. */
  private static boolean isPublicBuiltIn(
      DdlContext context, DdlStatement.ObjectKind kind, RoutineStatement.Signature signature) {
    ExecutionContext execution = context.createExecutionContext();
    return RoutineLookup.findMatches(execution.createResolver(), kind, signature).isEmpty()
        && !RoutineLookup.findBuiltIns(execution, signature).isEmpty()
        && execution.getEnvironment().functions().findOverloads(signature.name().name()).stream()
            .allMatch(function -> function.effects().onlyComputesValues());
  }

  static void rejectAggregate(RoutineDefinition routine) {
    if (routine.kind() == RoutineDefinition.Kind.AGGREGATE) {
      throw new SqlException(
          SqlState.WRONG_OBJECT_TYPE, "\"" + routine.name() + "\" is an aggregate function");
    }
  }

  private static void drop(DdlContext context, RoutineStatement.Drop statement) {
    List<Item> targets = new ArrayList<>();
    for (RoutineStatement.Signature signature : statement.routines()) {
      RoutineDefinition routine;
      try {
        routine =
            RoutineLookup.resolve(context.createExecutionContext(), statement.kind(), signature);
      } catch (SqlException e) {
        context.skipOrThrow(statement.ifExists() && MISSING_STATES.contains(e.getState()), e);
        continue;
      }
      if (statement.kind() == DdlStatement.ObjectKind.FUNCTION) {
        rejectAggregate(routine);
      }
      Schema schema = context.getCatalog().get(Schema.class, routine.schemaOid());
      if (!context.getCatalog().isMember(context.getCurrentRole(), schema.acl().ownerOid())) {
        RoutineLookup.requireOwner(context, routine);
      }
      targets.add(Item.of(routine));
    }
    Dropper.drop(context, targets, statement.cascade());
  }
}
