package dev.quorate.sql.ddl;

import dev.quorate.sql.ast.AlterAction;
import dev.quorate.sql.ast.DatabaseStatement;
import dev.quorate.sql.ast.DdlStatement;
import dev.quorate.sql.ast.DdlStatement.ObjectKind;
import dev.quorate.sql.ast.PolicyStatement;
import dev.quorate.sql.ast.PublicationStatement;
import dev.quorate.sql.ast.RoutineStatement;
import dev.quorate.sql.ast.SubscriptionStatement;
import dev.quorate.sql.ast.TriggerStatement;
import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.catalog.CatalogObject;
import dev.quorate.sql.catalog.CatalogReads;
import dev.quorate.sql.catalog.CatalogStore;
import dev.quorate.sql.catalog.CompositeType;
import dev.quorate.sql.catalog.DomainType;
import dev.quorate.sql.catalog.Privilege;
import dev.quorate.sql.catalog.Relation;
import dev.quorate.sql.catalog.Role;
import dev.quorate.sql.catalog.Schema;
import dev.quorate.sql.catalog.Sequence;
import dev.quorate.sql.catalog.Table;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.runtime.CommandResult;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.runtime.ResultSink;
import dev.quorate.sql.runtime.SessionState;
import dev.quorate.sql.runtime.StatementPlan;
import dev.quorate.sql.type.DataType;
import dev.quorate.transaction.Transaction;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/** Executes a schema change. Its names are resolved when it runs, in the newest catalog. */
public record DdlPlan(CatalogStore store, DdlStatement statement, List<DataType> parameterTypes)
    implements StatementPlan {
  /** The kinds whose lookups record the names that they did not find. */
  private static final Set<ObjectKind> RECORDED_KINDS =
      Set.of(ObjectKind.TABLE, ObjectKind.VIEW, ObjectKind.SEQUENCE, ObjectKind.INDEX);

  @Override
  public CommandResult execute(ExecutionContext execution, ResultSink sink) {
    execution.getSecurity().requireUnrestricted("execute " + getCommand());
    return execution
        .getSession()
        .getActiveStatements()
        .runSchemaChange(getCommand(), storesConstants(), () -> lockAndChangeSchema(execution));
  }

  /** Returns whether a literal of the statement can become a row's value. No dump has one. */
  private boolean storesConstants() {
    return switch (statement) {
      case DdlStatement.CreateTableAs create -> create.withData();
      case DdlStatement.CreateMaterializedView create -> create.definition().withData();
      case DdlStatement.Alter alter ->
          alter.actions().stream()
              .anyMatch(action ->
                  action instanceof AlterAction.AddColumn
                      || action instanceof AlterAction.SetColumnType);
      default -> false;
    };
  }

  private CommandResult lockAndChangeSchema(ExecutionContext execution) {
    String command = getCommand();
    execution.requireWritable(command);
    // Schema changes compile expressions and rebuild the catalog, which is too slow for an event
    // loop.
    execution.requireBlocking();
    forgetDroppedSequences(execution);
    boolean isTemporaryOnly = TemporaryDdl.isTemporaryOnly(execution, statement);
    if (statement instanceof DdlStatement.CreateIndex create && create.concurrently()) {
      execution.requireNoTransactionBlock("CREATE INDEX CONCURRENTLY");
      // A temporary table has no other writer to keep running.
      if (!isTemporaryOnly) {
        ConcurrentIndexBuild.run(execution, store, create);
        return CommandResult.of(command);
      }
    }
    if (statement instanceof DdlStatement.Reindex reindex && reindex.concurrently()) {
      execution.requireNoTransactionBlock("REINDEX CONCURRENTLY");
      if (!isTemporaryOnly) {
        ConcurrentIndexBuild.resume(execution, store, reindex);
        return CommandResult.of(command);
      }
    }
    if (statement instanceof PublicationStatement) {
      // It decides what the changes of any table must log, and which are allowed.
      execution.getTransaction().lockDatabaseSchema(execution.getSession().getDatabaseOid(), true);
    }
    DdlContext context =
        new DdlContext(execution, execution.getTransaction(), store, isTemporaryOnly);
    if (dropsRole()) {
      // Otherwise two transactions that found no role would deadlock when each created one.
      context.transaction.lockSharedObjects();
    }
    try {
      CommandResult result = changeSchema(context, execution);
      if (!releaseUnusedLock(context, false) && !isTemporaryOnly && hasUnlockedReads(context)) {
        recordUnlockedReads(context);
      }
      return result;
    } catch (SqlException e) {
      if (!releaseUnusedLock(context, e.getState() == SqlState.INSUFFICIENT_PRIVILEGE)
          && !isTemporaryOnly
          && e.getState() != SqlState.SERIALIZATION_FAILURE) {
        // The transaction may handle the error and go on.
        CatalogReads.recordWholeCatalog(context.transaction, context.editor.getOriginal());
      }
      throw e;
    }
  }

  private boolean dropsRole() {
    return statement instanceof DdlStatement.Drop drop && drop.kind() == ObjectKind.ROLE;
  }

  /** That a DROP has found nothing in its database does not depend on roles or other databases. */
  private void recordUnlockedReads(DdlContext context) {
    boolean readsSharedObjects =
        switch (statement) {
          case DdlStatement.Drop drop -> dropsRole() || drop.kind() == ObjectKind.DATABASE;
          case RoutineStatement.Drop _,
              TriggerStatement.Drop _,
              PolicyStatement.Drop _,
              PublicationStatement.Drop _,
              SubscriptionStatement.Drop _ ->
              false;
          default -> true;
        };
    if (readsSharedObjects) {
      CatalogReads.recordWholeCatalog(context.transaction, context.editor.getOriginal());
    } else {
      CatalogReads.recordDatabaseObjects(context.transaction, context.editor.getOriginal());
    }
  }

  /** Returns whether the result depends on more than the statement has locked or recorded. */
  private boolean hasUnlockedReads(DdlContext context) {
    return switch (statement) {
      case DdlStatement.CreateTable _,
          DdlStatement.CreateTableAs _,
          DdlStatement.CreateIndex _,
          DdlStatement.CreateSequence _,
          DdlStatement.CreateMaterializedView _ ->
          false;
      case DdlStatement.DropOwned _, DdlStatement.ReassignOwned _ -> true;
      case DdlStatement.Grant grant when grant.allInSchema() -> true;
      case RoutineStatement.Grant onRoutines when onRoutines.grant().allInSchema() -> true;
      case DdlStatement.Drop drop when RECORDED_KINDS.contains(drop.kind()) -> false;
      default -> !context.editor.hasLocks();
    };
  }

  /**
   * A statement that changed nothing keeps the schema lock only for a role that can create objects.
   * No other role may delay an upgrade, or other DDL, that way.
   */
  private static boolean releaseUnusedLock(DdlContext context, boolean isRefused) {
    Transaction transaction = context.transaction;
    if (transaction.getSchemaVersion() >= 0
        && (isRefused || !canCreateObjects(context.editor.getOriginal(), context.getCurrentRole()))
        && transaction.unlockUnchangedSchema()) {
      // The lock no longer protects what the statement has read.
      CatalogReads.recordWholeCatalog(transaction, context.editor.getOriginal());
      return true;
    }
    return false;
  }

  /** Keeps a session that creates and drops sequences from accumulating their values. */
  private static void forgetDroppedSequences(ExecutionContext execution) {
    // Otherwise a rollback could bring back a sequence that the catalog lacks.
    if (!execution.getTransaction().hasEffects()) {
      SessionState session = execution.getSession();
      session.setSequenceValues(
          session
              .getSequenceValues()
              .retainSequences(oid -> execution.getCatalog().find(Sequence.class, oid) != null));
    }
  }

  private static boolean canCreateObjects(Catalog catalog, Role role) {
    return catalog.hasPrivilege(role, catalog.getDatabase().acl(), Privilege.CREATE)
        || catalog.getPermanent().list(Schema.class).stream()
            .anyMatch(schema -> catalog.hasSchemaPrivilege(role, schema, Privilege.CREATE));
  }

  private CommandResult changeSchema(DdlContext context, ExecutionContext execution) {
    String command = getCommand();
    CommandResult result = CommandResult.of(command);
    switch (statement) {
      case DdlStatement.CreateTable create -> TableCreation.create(context, create);
      case DdlStatement.CreateTableAs create ->
          result = TableCreation.createAs(context, create, parameterTypes);
      case DdlStatement.CreateIndex create -> IndexDdl.create(context, create);
      case DdlStatement.CreateView create -> ViewDdl.create(context, create);
      case DdlStatement.CreateSequence create -> SequenceDdl.create(context, create);
      case DdlStatement.CreateSchema create -> SchemaDdl.create(context, create);
      case SubscriptionStatement subscription -> SubscriptionDdl.execute(context, subscription);
      case DdlStatement.CreateEnum create -> EnumDdl.create(context, create);
      case PublicationStatement publication -> PublicationDdl.execute(context, publication);
      case TriggerStatement trigger -> TriggerDdl.execute(context, trigger);
      case DatabaseStatement database -> DatabaseDdl.execute(context, database);
      case PolicyStatement policy -> PolicyDdl.execute(context, policy);
      case DdlStatement.Extended extended ->
          RoutineDdl.execute(context, (RoutineStatement) extended);
      case DdlStatement.CreateComposite create -> CompositeDdl.create(context, create);
      case DdlStatement.CreateDomain create -> DomainDdl.create(context, create);
      case DdlStatement.CreateRange create -> RangeDdl.create(context, create);
      case DdlStatement.CreateRole create -> RoleDdl.create(context, create);

      case DdlStatement.CreateExtension create -> ExtensionDdl.create(context, create);
      case DdlStatement.AlterRole alter -> RoleDdl.alter(context, alter);
      case DdlStatement.AlterSettings alter -> SettingDdl.alter(context, alter);
      case DdlStatement.Alter alter -> ObjectAlteration.alter(context, alter);
      case DdlStatement.Drop drop -> Dropper.drop(context, drop);

      case DdlStatement.DropOwned drop -> OwnedObjects.drop(context, drop);
      case DdlStatement.ReassignOwned reassign -> OwnedObjects.reassign(context, reassign);
      case DdlStatement.CreateMaterializedView create ->
          result = MaterializedViewDdl.create(context, create.definition());
      case DdlStatement.RefreshMaterializedView refresh ->
          MaterializedViewDdl.refresh(context, refresh);
      case DdlStatement.Cluster cluster -> IndexDdl.cluster(context, cluster);
      case DdlStatement.Reindex reindex -> IndexDdl.rebuild(context, reindex);
      case DdlStatement.Truncate truncate -> Truncation.truncate(context, truncate);
      case DdlStatement.Comment comment
          when comment.kind() == ObjectKind.EXTENSION
              && ExtensionDdl.isBuiltIn(context.getCatalog(), comment.name().name()) ->
          execution.requireSuperuser("comment on a built-in extension");
      case DdlStatement.Comment comment -> setComment(context, comment);
      case DdlStatement.Grant grant -> Grants.apply(context, grant);
      case DdlStatement.AlterDefaultPrivileges alter -> Grants.alterDefaults(context, alter);
      case DdlStatement.GrantRole grant -> RoleDdl.grant(context, grant);
    }
    RoutineIndexes.rebuildForRoutines(context);
    RowTypeChanges.checkUsers(context);

    TriggerDdl.reconcileTables(context);
    PublicationDdl.checkTables(context);
    DefinitionCheck.checkChanges(context);
    MeaningCheck.checkChanges(context);
    StandardBodies.checkOverloads(context);
    TemporaryDependencies.checkRenames(context);
    if (context.editor.hasTemporaryChanges()) {
      TemporaryDependencies.updateClaims(context.createExecutionContext());
    }
    IndexDdl.rebuildWholeRowIndexes(context);
    RowTypeChanges.rebuildIndexes(context);
    RoutineIndexes.rebuildForTypes(context);
    execution
        .getSession()
        .getActiveStatements()
        .requireUnusedTables(
            context.editor.getOriginal(), context.getCatalog(), context.editor.getEditedOids());
    context.editor.publish();
    if (isLimitedBySize()) {
      context.editor.checkGrowth();
    }
    return result;
  }

  /** A full catalog must not keep anyone from freeing storage or withdrawing access. */
  private boolean isLimitedBySize() {
    return !(statement instanceof DdlStatement.Truncate
        || statement instanceof DdlStatement.AlterRole
        || statement instanceof DatabaseStatement.SetOptions
        || (statement instanceof RoutineStatement.Grant onRoutines && onRoutines.grant().revoke())
        || (statement instanceof DdlStatement.Grant grant && grant.revoke()));
  }

  private static void setComment(DdlContext context, DdlStatement.Comment comment) {
    ObjectKind kind =
        switch (comment.kind()) {
          case COLUMN ->
              context.createResolver().findRelation(comment.name()) instanceof CompositeType
                  ? ObjectKind.TYPE
                  : ObjectLookup.getActualKind(context, ObjectKind.TABLE, comment.name());
          case CONSTRAINT -> ObjectKind.TABLE;
          default -> comment.kind();
        };
    CatalogObject object =
        Objects.requireNonNull(ObjectLookup.findOwned(context, kind, comment.name(), false));
    // A constraint is no record of its own, so its comment would not conflict with its removal.
    if (comment.member() != null) {
      context.editor.lockObject(object.oid());
    }
    String text = comment.text() == null || comment.text().isEmpty() ? null : comment.text();
    if (comment.member() == null) {
      context.editor.setComment(object.oid(), 0, text);
    } else if (comment.kind() == ObjectKind.COLUMN) {
      context.editor.setComment(
          object.oid(), ((Relation) object).resolveColumn(comment.member()) + 1, text);
    } else {
      Table table = object instanceof DomainType domain ? domain.toTable() : (Table) object;
      context.editor.setComment(
          TableAlteration.resolveConstraint(table, comment.member()).oid(), 0, text);
    }
  }

  private String getCommand() {
    return getCommand(statement);
  }

  /** Returns the command tag of {@code statement}. */
  public static String getCommand(DdlStatement statement) {
    return switch (statement) {
      case DdlStatement.Extended extended -> extended.getCommand();
      case DdlStatement.CreateTable _ -> "CREATE TABLE";
      case DdlStatement.CreateTableAs _ -> "CREATE TABLE AS";
      case DdlStatement.CreateIndex _ -> "CREATE INDEX";
      case DdlStatement.CreateView _ -> "CREATE VIEW";
      case DdlStatement.CreateSequence _ -> "CREATE SEQUENCE";
      case DdlStatement.CreateSchema _ -> "CREATE SCHEMA";
      case DdlStatement.CreateEnum _, DdlStatement.CreateComposite _, DdlStatement.CreateRange _ ->
          "CREATE TYPE";
      case DdlStatement.CreateDomain _ -> "CREATE DOMAIN";

      case DdlStatement.CreateRole _ -> "CREATE ROLE";
      case DdlStatement.CreateExtension _ -> "CREATE EXTENSION";
      case DdlStatement.AlterRole _ -> "ALTER ROLE";
      case DdlStatement.AlterSettings alter -> "ALTER " + alter.kind();
      case DdlStatement.Alter alter -> "ALTER " + alter.kind();
      case DdlStatement.Drop drop -> "DROP " + drop.kind();

      case DdlStatement.DropOwned _ -> "DROP OWNED";
      case DdlStatement.ReassignOwned _ -> "REASSIGN OWNED";
      case DdlStatement.CreateMaterializedView _ -> "CREATE MATERIALIZED VIEW";
      case DdlStatement.RefreshMaterializedView _ -> "REFRESH MATERIALIZED VIEW";
      case DdlStatement.Cluster _ -> "CLUSTER";
      case DdlStatement.Reindex _ -> "REINDEX";
      case DdlStatement.Truncate _ -> "TRUNCATE TABLE";
      case DdlStatement.AlterDefaultPrivileges _ -> "ALTER DEFAULT PRIVILEGES";
      case DdlStatement.Comment _ -> "COMMENT";
      case DdlStatement.Grant grant -> grant.revoke() ? "REVOKE" : "GRANT";
      case DdlStatement.GrantRole grant when grant.isAlterGroup() -> "ALTER ROLE";
      case DdlStatement.GrantRole grant -> grant.revoke() ? "REVOKE ROLE" : "GRANT ROLE";
    };
  }
}
