package dev.quorate.sql.ddl;

import dev.quorate.sql.ast.DdlStatement;
import dev.quorate.sql.ast.QualifiedName;
import dev.quorate.sql.catalog.Acl;
import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.catalog.CatalogEditor;
import dev.quorate.sql.catalog.CatalogObject;
import dev.quorate.sql.catalog.CatalogStore;
import dev.quorate.sql.catalog.ClusterVersion;
import dev.quorate.sql.catalog.DefaultPrivileges;
import dev.quorate.sql.catalog.Index;
import dev.quorate.sql.catalog.NameResolver;
import dev.quorate.sql.catalog.Privilege;
import dev.quorate.sql.catalog.Relation;
import dev.quorate.sql.catalog.Role;
import dev.quorate.sql.catalog.Schema;
import dev.quorate.sql.catalog.Table;
import dev.quorate.sql.catalog.TemporaryObjectOwner;
import dev.quorate.sql.catalog.TemporaryStorage;
import dev.quorate.sql.codec.KeySpace;
import dev.quorate.sql.dml.TableExpressions;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.runtime.Notice;
import dev.quorate.sql.runtime.SecurityContext;
import dev.quorate.sql.runtime.SessionState;
import dev.quorate.transaction.TableLockMode;
import dev.quorate.transaction.Transaction;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The state of one schema-changing statement. Its lookups see its own changes. */
final class DdlContext {
  private static final String POSTGRESQL_SUPERUSER = "postgres";

  final CatalogEditor editor;
  final Transaction transaction;
  private final ExecutionContext statementContext;
  private final CatalogStore store;
  private final boolean isTemporaryOnly;
  private final boolean isOnlyWriter;
  private final Set<Integer> emptyTableOids = new HashSet<>();

  /**
   * Starts a change in {@code transaction}: the statement's own, or a side transaction. It takes
   * the shared schema lock unless the change {@code isTemporaryOnly}.
   */
  DdlContext(
      ExecutionContext statementContext,
      Transaction transaction,
      CatalogStore store,
      boolean isTemporaryOnly) {
    this(statementContext, transaction, store, isTemporaryOnly, statementContext.getSession());
  }

  private DdlContext(
      ExecutionContext statementContext,
      Transaction transaction,
      CatalogStore store,
      boolean isTemporaryOnly,
      TemporaryObjectOwner session) {
    this.statementContext = statementContext;
    this.store = store;
    this.transaction = transaction;
    this.isTemporaryOnly = isTemporaryOnly;
    isOnlyWriter = !statementContext.isNested() && transaction.getWritePosition() == 0;
    if (isTemporaryOnly) {
      editor = store.startEditingTemporaryObjects(transaction, session);
    } else {
      editor = store.startEditing(transaction, session);
      PendingStorage.discardAbandoned(createExecutionContext());
    }
  }

  /** Returns whether this is a top-level statement of a transaction without earlier writes. */
  boolean isOnlyWriter() {
    return isOnlyWriter;
  }

  /**
   * Publishes the changes so far, and makes {@code change} to the database {@code databaseOid}.
   * This context does not see it, so it must be the statement's last.
   */
  void changeDatabase(int databaseOid, Consumer<DdlContext> change) {
    if (databaseOid == editor.getCatalog().getDatabaseOid()) {
      change.accept(this);
      return;
    }
    editor.publish();
    DdlContext other =
        new DdlContext(
            statementContext,
            transaction,
            store,
            false,
            SessionState.createInternal(databaseOid, 0));
    change.accept(other);
    other.editor.publish();
  }

  /** Throws if the statement has been canceled or has timed out. */
  void checkInterrupt() {
    statementContext.chargeWork(0);
  }

  /** It also checks for an interrupt, since each step of a long change reads the catalog. */
  Catalog getCatalog() {
    checkInterrupt();
    return editor.getCatalog();
  }

  /** Returns a context over the catalog as it is now. */
  ExecutionContext createExecutionContext() {
    return statementContext.withTransaction(transaction, getCatalog());
  }

  NameResolver createResolver() {
    SecurityContext security = statementContext.getSecurity();
    return security.isReplicatedStatement()
        ? security.createCallerResolver()
        : createExecutionContext().createResolver();
  }

  TableExpressions createExpressions(Table table) {
    return new TableExpressions(createExecutionContext(), table);
  }

  boolean isPartialTruncation() {
    return statementContext.getSecurity().isPartialTruncation();
  }

  Role getCurrentRole() {
    return statementContext.getCurrentRole();
  }

  /**
   * Runs {@code task}, which evaluates expressions of {@code table}, as the owner of that table.
   */
  <T extends @Nullable Object> T runAsOwner(Table table, Supplier<T> task) {
    return statementContext.getSecurity().runRestricted(table, task);
  }

  /** Is {@link #runAsOwner} without a result. */
  void runActionAsOwner(Table table, Runnable task) {
    statementContext.getSecurity().runRestrictedAction(table, task);
  }

  Acl createAcl(Schema schema, DefaultPrivileges.Target target) {
    return getCatalog().createAcl(getCurrentRole().oid(), schema.oid(), target);
  }

  Table getTable(int oid) {
    return getCatalog().get(Table.class, oid);
  }

  Role resolveRole(String name) {
    Role role =
        switch (name) {
          case DdlStatement.CURRENT_USER -> getCurrentRole();
          case DdlStatement.SESSION_USER -> createExecutionContext().getSecurity().getSessionRole();
          default -> getCatalog().findRole(name);
        };
    if (role == null) {
      throw new SqlException(SqlState.UNDEFINED_OBJECT, "role \"" + name + "\" does not exist");
    }
    if (role.oid() >= Catalog.MONITOR_ROLE_OID && role.oid() <= Catalog.READ_ALL_STATS_ROLE_OID) {
      getCatalog().requireClusterVersion(ClusterVersion.V4, "the role " + name);
    }
    return role;
  }

  /**
   * Resolves an owner or a grantee. A dump names PostgreSQL's bootstrap superuser, so unless such a
   * role has been created, that name stands for the one here.
   */
  Role resolveOwnerOrGrantee(String name) {
    if (!name.equals(POSTGRESQL_SUPERUSER) || getCatalog().findRole(name) != null) {
      return resolveRole(name);
    }
    addNotice(
        SqlState.SUCCESSFUL_COMPLETION,
        "role \"" + name + "\" does not exist, using role \"" + Catalog.BOOTSTRAP_ROLE_NAME + "\"");
    return resolveRole(Catalog.BOOTSTRAP_ROLE_NAME);
  }

  /** Returns the table {@code name}, which the current role must own, locked in {@code mode}. */
  Table lockOwnedTable(QualifiedName name, TableLockMode mode) {
    Table table = createResolver().resolveTable(name);
    requireOwner(table);
    lockTable(table.oid(), mode);
    return table;
  }

  /**
   * Locks the table or sequence {@code oid}. A temporary one has no other user, and without the
   * schema lock, a table lock would make the statement stale after any unrelated schema change.
   */
  void lockTable(int oid, TableLockMode mode) {
    statementContext.getSession().getActiveStatements().markAltered(oid);
    if (!isTemporaryOnly) {
      transaction.lockTable(oid, mode);
      editor.lockObject(oid);
    }
  }

  /** Locks {@code table} and its partitions at every level, and returns them. */
  List<Table> lockSubtree(Table table, TableLockMode mode) {
    List<Table> tables = getCatalog().listSubtree(table);
    tables.forEach(member -> lockTable(member.oid(), mode));
    return tables;
  }

  void requireCreateOnSchemaOf(CatalogObject object, Role role) {
    Schema schema = ObjectLookup.findSchemaOf(this, object);
    if (schema != null && !getCatalog().hasSchemaPrivilege(role, schema, Privilege.CREATE)) {
      throw new SqlException(
          SqlState.INSUFFICIENT_PRIVILEGE, "permission denied for schema " + schema.name());
    }
  }

  void requireMember(Role role) {
    if (!getCatalog().isMember(getCurrentRole(), role.oid())) {
      throw new SqlException(
          SqlState.INSUFFICIENT_PRIVILEGE, "must be member of role \"" + role.name() + "\"");
    }
  }

  void requireOwner(Relation relation) {
    if (relation.oid() < Catalog.FIRST_USER_OID) {
      throw new SqlException(
          SqlState.INSUFFICIENT_PRIVILEGE,
          "permission denied: \"" + relation.name() + "\" is a system catalog");
    }
    Relation owned = relation instanceof Index index ? getTable(index.tableOid()) : relation;
    requireOwner(owned.acl().ownerOid(), NameResolver.getKindName(relation), relation);
  }

  void requireOwner(int ownerOid, String kindName, CatalogObject object) {
    if (!getCatalog().isMember(getCurrentRole(), ownerOid)) {
      throw new SqlException(
          SqlState.INSUFFICIENT_PRIVILEGE, "must be owner of " + kindName + " " + object.name());
    }
  }

  /** Returns whether a relation may be created as {@code name}; it throws unless told to skip. */
  boolean checkRelationNameIsFree(int schemaOid, String name, boolean skipsExisting) {
    editor.lockName(schemaOid, name);
    if (getCatalog().findRelation(schemaOid, name) == null) {
      return true;
    }
    skipOrThrow(
        skipsExisting,
        new SqlException(SqlState.DUPLICATE_TABLE, "relation \"" + name + "\" already exists"));
    return false;
  }

  void checkTypeNameIsFree(int schemaOid, String name) {
    if (getCatalog().findTypeDefinition(schemaOid, name) != null) {
      throw new SqlException(SqlState.DUPLICATE_OBJECT, "type \"" + name + "\" already exists");
    }
  }

  /**
   * * Reports {@code error} as a notice under IF EXISTS or IF NOT EXISTS, and throws it otherwise.
   */
  void skipOrThrow(boolean skips, SqlException error) {
    if (!skips) {
      throw error;
    }
    boolean isDuplicate = error.getState().name().startsWith("DUPLICATE");
    addNotice(
        isDuplicate ? error.getState() : SqlState.SUCCESSFUL_COMPLETION,
        error.getMessage() + ", skipping");
  }

  void addNotice(SqlState state, String message) {
    statementContext.addNotice(new Notice(Notice.Severity.NOTICE, state, message));
  }

  /** Records that this statement created the table {@code oid}, so it has no rows to process. */
  void markEmpty(int oid) {
    emptyTableOids.add(oid);
  }

  boolean isKnownEmpty(Table table) {
    return emptyTableOids.contains(table.oid());
  }

  /** Frees the keys of {@code storageId} at commit. */
  void discardStorage(int storageId) {
    if (isTemporaryOnly) {
      TemporaryStorage.discardKeys(transaction, storageId);
    } else {
      BuildPosition.delete(transaction, storageId);
      transaction.discardRange(
          KeySpace.DATA.getPrefix(storageId), KeySpace.DATA.getPrefix(storageId + 1));
    }
  }

  /** Frees the rows and the index entries of {@code table} at commit. */
  void discardStorage(Table table) {
    table.getStorageIds().forEach(this::discardStorage);
  }
}
