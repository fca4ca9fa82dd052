package dev.quorate.sql.ddl;

import dev.quorate.sql.ast.QualifiedName;
import dev.quorate.sql.ast.UtilityStatement;
import dev.quorate.sql.ast.UtilityStatement.LockLevel;
import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.catalog.CatalogEditor;
import dev.quorate.sql.catalog.CatalogStore;
import dev.quorate.sql.catalog.NameResolver;
import dev.quorate.sql.catalog.Privilege;
import dev.quorate.sql.catalog.Relation;
import dev.quorate.sql.catalog.Role;
import dev.quorate.sql.catalog.Table;
import dev.quorate.sql.catalog.ViewDefinition;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.runtime.CommandResult;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.table.TableLayout;
import dev.quorate.transaction.KeyCursor;
import dev.quorate.transaction.TableLockMode;
import dev.quorate.transaction.Transaction;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** ANALYZE, VACUUM and LOCK TABLE. */
public final class Maintenance {
  /** ANALYZE counts this many rows, and takes the row store's estimate for a larger table. */
  private static final int MAX_COUNTED_ROWS = 100_000;

  private Maintenance() {}

  /** Records row counts. The new schema version also makes every statement plan again. */
  public static CommandResult analyze(
      ExecutionContext context, CatalogStore store, List<UtilityStatement.AnalyzedTable> tables) {
    context.requireBlocking();
    List<QualifiedName> names = checkColumns(context, tables);
    // A second editor would lack the unpublished work of the first, and row counts are only hints.
    if (resolveOwnedTables(context, names).isEmpty()
        || context.getSession().getActiveStatements().isChangingSchema()
        || context.isInRestrictedOperation()) {
      return CommandResult.of("ANALYZE");
    }
    CatalogEditor editor =
        TemporaryDdl.areTemporary(context, names)
            ? store.startEditingTemporaryObjects(context.getTransaction(), context.getSession())
            : store.startEditing(context.getTransaction(), context.getSession());
    Catalog catalog = editor.getCatalog();
    Map<Integer, Long> rowCountsByOid = new HashMap<>();
    for (Table named : resolveOwnedTables(context.withCatalog(catalog), names)) {
      for (Table table : catalog.listSubtree(named).reversed()) {
        if (!rowCountsByOid.containsKey(table.oid())) {
          long rowCount =
              table.isPartitioned()
                  ? catalog.getPartitions(table).stream()
                      .mapToLong(partition -> rowCountsByOid.getOrDefault(partition.oid(), 0L))
                      .sum()
                  : estimateRowCount(context.getTransaction(), table);
          rowCountsByOid.put(table.oid(), rowCount);
          editor.put(table.withEstimatedRowCount(rowCount));
        }
      }
    }
    editor.publish();
    return CommandResult.of("ANALYZE");
  }

  /** Returns the names of {@code tables}. Their columns have no statistics, but must exist. */
  private static List<QualifiedName> checkColumns(
      ExecutionContext context, List<UtilityStatement.AnalyzedTable> tables) {
    for (UtilityStatement.AnalyzedTable table : tables) {
      for (String column : table.columns()) {
        var _ = context.createResolver().resolveRelation(table.name()).resolveColumn(column);
      }
    }
    return tables.stream().map(UtilityStatement.AnalyzedTable::name).toList();
  }

  /** Compaction reclaims space by itself, so only the ANALYZE option has work to do. */
  public static CommandResult vacuum(
      ExecutionContext context, CatalogStore store, UtilityStatement.Vacuum statement) {
    context.requireNoTransactionBlock("VACUUM");
    resolveTables(context, checkColumns(context, statement.tables()));
    if (statement.options().stream()
        .anyMatch(option -> option.name().equals("analyze") && option.getBoolean())) {
      analyze(context, store, statement.tables());
    }
    return CommandResult.of("VACUUM");
  }

  /** Readers use snapshots and take no locks, so no level blocks them. */
  public static CommandResult lockTables(
      ExecutionContext context, UtilityStatement.LockTables statement) {
    if (!context.getSession().isInTransactionBlock()) {
      throw new SqlException(
          SqlState.NO_ACTIVE_SQL_TRANSACTION, "LOCK TABLE can only be used in transaction blocks");
    }
    NameResolver resolver = context.createResolver();
    for (QualifiedName name : statement.tables()) {
      Relation relation =
          resolver.resolveRelation(name) instanceof ViewDefinition view
              ? view
              : resolver.resolvePlainTable(name);
      lockRecursively(
          context, statement, relation, name.isOnly(), context.getCurrentRole(), new HashSet<>());
    }
    if (!context.isNested()) {
      // A name can have passed to another table during a wait.
      context.getTransaction().releaseDiscardedTableLocks();
    }
    return CommandResult.of("LOCK TABLE");
  }

  /** Locks {@code relation} and, with the privileges of a view's owner, what that view reads. */
  private static void lockRecursively(
      ExecutionContext context,
      UtilityStatement.LockTables statement,
      Relation relation,
      boolean isOnly,
      Role role,
      Set<Integer> visitedOids) {
    Catalog catalog = context.getCatalog();
    NameResolver resolver = new NameResolver(catalog, role, List.of());
    List<Privilege> privileges = listSufficientPrivileges(statement.level());
    if (privileges.stream()
        .noneMatch(privilege -> catalog.hasPrivilege(role, relation.acl(), privilege))) {
      resolver.requirePrivilege(relation, privileges.getFirst());
    }
    lockRelation(context, statement, relation.oid());
    if (relation instanceof Table table && !isOnly) {
      catalog.listSubtree(table).stream()
          .skip(1)
          .forEach(partition -> lockRelation(context, statement, partition.oid()));
    }
    if (relation instanceof ViewDefinition view && visitedOids.add(view.oid())) {
      Role owner =
          view.isSecurityInvoker()
              ? context.getCurrentRole()
              : catalog.get(Role.class, view.acl().ownerOid());
      for (ViewDefinition.Reference reference : view.references()) {
        Relation used = catalog.get(Relation.class, reference.oid());
        if (used instanceof Table || used instanceof ViewDefinition) {
          lockRecursively(context, statement, used, false, owner, visitedOids);
        }
      }
    }
  }

  private static void lockRelation(
      ExecutionContext context, UtilityStatement.LockTables statement, int oid) {
    Transaction transaction = context.getTransaction();
    TableLockMode mode =
        switch (statement.level()) {
          // A read-only transaction takes no locks. Its snapshot keeps the table as it was.
          case ACCESS_SHARE ->
              transaction.isReadOnly() ? TableLockMode.READ : TableLockMode.ACCESS_SHARE;
          case ROW_SHARE -> TableLockMode.ROW_SHARE;
          case ROW_EXCLUSIVE -> TableLockMode.WRITE;
          case SHARE_UPDATE_EXCLUSIVE -> TableLockMode.SHARE_UPDATE_EXCLUSIVE;
          case SHARE -> TableLockMode.SHARE;
          case SHARE_ROW_EXCLUSIVE -> TableLockMode.SHARE_ROW_EXCLUSIVE;
          case EXCLUSIVE -> TableLockMode.ROW_ACCESS_EXCLUSIVE;
          case ACCESS_EXCLUSIVE -> TableLockMode.EXCLUSIVE;
        };
    if (statement.nowait()) {
      context.getSession().getActiveStatements().prepareForNoWait(context);
      transaction.setLockTimeout(1);
    }
    try {
      transaction.lockTable(oid, mode);
      transaction.dependOnEarlierCommits();
    } finally {
      transaction.setLockTimeout(context.getSession().getSettings().getLockTimeoutMillis());
    }
  }

  private static List<Privilege> listSufficientPrivileges(LockLevel level) {
    return switch (level) {
      case ACCESS_SHARE -> List.of(Privilege.SELECT);
      case ROW_EXCLUSIVE ->
          List.of(Privilege.INSERT, Privilege.UPDATE, Privilege.DELETE, Privilege.TRUNCATE);
      default -> List.of(Privilege.UPDATE, Privilege.DELETE, Privilege.TRUNCATE);
    };
  }

  private static List<Table> resolveOwnedTables(
      ExecutionContext context, List<QualifiedName> names) {
    return resolveTables(context, names).stream()
        .filter(table ->
            context.getCatalog().isMember(context.getCurrentRole(), table.acl().ownerOid()))
        .toList();
  }

  private static List<Table> resolveTables(ExecutionContext context, List<QualifiedName> names) {
    Catalog catalog = context.getCatalog();
    return names.isEmpty()
        ? catalog.list(Table.class)
        : names.stream()
            .map(context.createResolver()::resolveRelation)
            .filter(Table.class::isInstance)
            .map(Table.class::cast)
            .toList();
  }

  private static long estimateRowCount(Transaction transaction, Table table) {
    TableLayout layout = new TableLayout(table);
    long rowCount = 0;
    try (KeyCursor cursor =
        transaction.scanWithoutValidation(layout.getStartKey(), layout.getEndKey(), false)) {
      while (rowCount < MAX_COUNTED_ROWS && cursor.next()) {
        rowCount++;
      }
    }
    return rowCount < MAX_COUNTED_ROWS
        ? rowCount
        : Math.max(
            rowCount, transaction.estimateKeyCount(layout.getStartKey(), layout.getEndKey()));
  }
}
