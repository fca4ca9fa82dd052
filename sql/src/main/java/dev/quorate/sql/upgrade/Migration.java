package dev.quorate.sql.upgrade;

import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.catalog.CatalogEditor;
import dev.quorate.sql.catalog.ClusterVersion;
import dev.quorate.sql.catalog.Constraint;
import dev.quorate.sql.catalog.DatabaseDefinition;
import dev.quorate.sql.catalog.Index;
import dev.quorate.sql.catalog.IndexState;
import dev.quorate.sql.catalog.PortableExpressions;
import dev.quorate.sql.catalog.Table;
import dev.quorate.sql.catalog.TimeZoneData;
import dev.quorate.sql.catalog.UpgradeState;
import dev.quorate.sql.dml.GeneratedColumns;
import dev.quorate.sql.dml.IndexWriter;
import dev.quorate.sql.dml.TableExpressions;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.runtime.ExecutionContext;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The coordinator's repair of stored results. One thread at a time uses it. */
public final class Migration {
  private final MigrationTransactions transactions;
  private final Consumer<String> log;

  /** Creates a migration that describes to {@code log} what it changed or could not repair. */
  public Migration(MigrationTransactions transactions, Consumer<String> log) {
    this.transactions = transactions;
    this.log = log;
  }

  /**
   * Stores {@code version}, with every result that can differ from that of the present version as
   * unverified.
   */
  public static void raiseClusterVersion(CatalogEditor editor, ClusterVersion version) {
    Catalog catalog = editor.getCatalog();
    if (catalog.getClusterVersion().isAtLeast(ClusterVersion.V4)) {
      // Version4Routines has kept the stored results.
      editor.put(catalog.getUpgradeState().withClusterVersion(version, editor.allocateId()));
      return;
    }
    Set<Integer> storageIds =
        catalog.listDatabaseCatalogs().stream()
            .flatMap(database ->
                database.list(Table.class).stream()
                    .flatMap(table -> table.indexes().stream())
                    .filter(database::needsRepairAfterUpgrade))
            .map(Index::storageId)
            .collect(Collectors.toSet());
    Map<Integer, String> defects = new HashMap<>(catalog.getUpgradeState().defectsByStorageId());
    defects.keySet().removeAll(storageIds);
    editor.put(
        new UpgradeState(
            version.getNumber(),
            storageIds,
            defects,
            catalog.listDatabaseCatalogs().stream()
                .flatMap(database -> database.list(Table.class).stream())
                .filter(table -> GeneratedColumns.existIn(table) || mayViolateChecks(table))
                .map(Table::oid)
                .collect(Collectors.toSet()),
            catalog.getClusterVersion().isAtLeast(ClusterVersion.OLDEST_SERVED)
                ? editor.allocateId()
                : 0));
    editor.put(TimeZoneData.LOCAL);
  }

  /** Returns whether this node, as coordinator, has to replace the stored time zone data. */
  public static boolean hasOtherTimeZoneData(Catalog catalog) {
    return !catalog.getTimeZoneData().version().equals(TimeZoneData.LOCAL.version());
  }

  /** Queries never use an invalid index, and its writers expect stale entries. */
  private static void storeLocalTimeZoneData(CatalogEditor editor) {
    editor
        .getCatalog()
        .listDatabaseCatalogs()
        .forEach(catalog -> markDifferingResults(editor, catalog));
    editor.put(TimeZoneData.LOCAL);
  }

  private static void markDifferingResults(CatalogEditor editor, Catalog catalog) {
    for (Index index :
        catalog.getTimeZoneData().listDifferingIndexes(catalog, TimeZoneData.LOCAL)) {
      if (index.valid()) {
        editor.put(editor.getCatalog().getUpgradeState().withUnverifiedIndex(index.storageId()));
      }
    }
    for (Table table : catalog.getTimeZoneData().listDifferingTables(catalog, TimeZoneData.LOCAL)) {
      editor.put(editor.getCatalog().getUpgradeState().withUnverifiedTable(table.oid()));
    }
  }

  private static boolean mayViolateChecks(Table table) {
    return table.getConstraints(Constraint.Check.class).stream()
        .anyMatch(check ->
            check.validated() && !PortableExpressions.isPortable(table, check.expression()));
  }

  /**
   * Returns a line for each index that queries ignore, and each table that awaits migration. The
   * lines are public, so they omit a defect's text, which can quote rows.
   */
  public static List<String> listNotices(Catalog catalog) {
    List<String> notices = new ArrayList<>();
    for (Catalog database : catalog.listDatabaseCatalogs()) {
      String prefix =
          database.getDatabaseOid() == DatabaseDefinition.DEFAULT_OID
              ? ""
              : "in database " + database.getDatabase().name() + ", ";
      listDatabaseNotices(database).forEach(notice -> notices.add(prefix + notice));
    }
    return notices;
  }

  private static List<String> listDatabaseNotices(Catalog catalog) {
    List<String> notices = new ArrayList<>();
    for (Index index : listIndexes(catalog, IndexState.DEFECTIVE)) {
      notices.add(
          TableVerifier.describeProblem(
              catalog, index, "it could not be repaired; `quorate verify` reports the cause"));
    }
    int indexCount = listIndexes(catalog, IndexState.UNVERIFIED).size();
    if (indexCount > 0) {
      notices.add(indexCount + " expression or partial indexes are unused until they are migrated");
    }
    int tableCount = listUnverifiedTables(catalog).size();
    if (tableCount > 0) {
      notices.add("the generated columns or checks of " + tableCount + " tables await migration");
    }
    if (hasOtherTimeZoneData(catalog)) {
      for (Index index :
          catalog.getTimeZoneData().listDifferingIndexes(catalog, TimeZoneData.LOCAL)) {
        notices.add(
            TableVerifier.describeProblem(catalog, index, TableVerifier.OTHER_TIME_ZONE_RULES));
      }
      for (Table table :
          catalog.getTimeZoneData().listDifferingTables(catalog, TimeZoneData.LOCAL)) {
        notices.add(TableVerifier.describeOtherTimeZoneRules(catalog, table));
      }
    }
    return notices;
  }

  /** Returns the number of indexes and tables that the coordinator is now migrating. */
  public static int countPendingObjects(Catalog catalog) {
    return catalog.listDatabaseCatalogs().stream()
        .mapToInt(database ->
            listIndexes(database, IndexState.UNVERIFIED).size()
                + listUnverifiedTables(database).size())
        .sum();
  }

  /** Repairs every unverified index and table. */
  public void run() {
    Catalog catalog = transactions.read(ExecutionContext::getCatalog);
    if (hasOtherTimeZoneData(catalog)) {
      transactions.editCatalog(Migration::storeLocalTimeZoneData);
      catalog = transactions.read(ExecutionContext::getCatalog);
    }
    catalog.listDatabaseCatalogs().forEach(this::repairDatabase);
  }

  private void repairDatabase(Catalog catalog) {
    transactions.selectDatabase(catalog.getDatabaseOid());
    ClusterVersion version = catalog.getClusterVersion();
    List<Index> indexes = listIndexes(catalog, IndexState.UNVERIFIED);
    indexes.stream().filter(Index::isUnique).forEach(this::findUnindexedRows);
    indexes.forEach(index -> repairIndex(index, version));
    listUnverifiedTables(catalog).forEach(table -> repairTable(table, version));
  }

  /** A writer could do this, but a statement timeout might keep every one from finishing. */
  private void findUnindexedRows(Index index) {
    // The repair meets the same problem, and reports it.
    var _ =
        readIndex(
            index,
            (snapshot, current) -> {
              Table table = snapshot.getCatalog().get(Table.class, index.tableOid());
              IndexWriter writer = new IndexWriter(new TableExpressions(snapshot, table), current);
              snapshot
                  .getSecurity()
                  .runRestrictedAction(table, () -> writer.findUnindexedRows(snapshot));
              return null;
            });
  }

  private void repairIndex(Index index, ClusterVersion version) {
    transactions.awaitTableWriters(index.tableOid());
    String defect = repairEntries(index);
    recordRepair(
        version,
        editor -> {
          Catalog catalog = editor.getCatalog();
          editor.put(catalog.getUpgradeState().withRepairedIndex(index.storageId(), defect));
          Index current = findCurrent(catalog, index);
          // The index is now complete. Earlier releases also marked one invalid to hide it from
          // 0.1.0.
          if (defect == null && current != null && !current.valid()) {
            editor.put(
                catalog.get(Table.class, index.tableOid()).withIndex(current.withValid(true)));
          }
        });
    transactions.getUnindexedRowScans().getScans(version).remove(index.storageId());
  }

  /** Returns why {@code index} is defective, or null. */
  private @Nullable String repairEntries(Index index) {
    String defect =
        readIndex(
            index, (snapshot, current) -> new IndexRepair(transactions, snapshot, current).run());
    if (defect != null || !index.isExclusion()) {
      return defect;
    }
    transactions.awaitCommits();
    return readIndex(
        index,
        (snapshot, current) -> new IndexRepair(transactions, snapshot, current).findConflicts());
  }

  /** A repair that began at {@code version} must be repeated if that has been raised since. */
  private void recordRepair(ClusterVersion version, Consumer<CatalogEditor> change) {
    transactions.editCatalog(editor -> {
      if (editor.getCatalog().getClusterVersion() == version) {
        change.accept(editor);
      }
    });
  }

  /** Returns the problem that {@code check} finds, or null if the index was dropped or rebuilt. */
  private @Nullable String readIndex(
      Index index, BiFunction<ExecutionContext, Index, @Nullable String> check) {
    try {
      return transactions.<@Nullable String>readTable(
          index.tableOid(),
          snapshot -> {
            Index current = findCurrent(snapshot.getCatalog(), index);
            return current == null ? null : check.apply(snapshot, current);
          });
    } catch (SqlException e) {
      if (e.getState().describesAttempt()) {
        throw e;
      }
      return "its expressions are no longer valid: " + e.getMessage() + ". Replace the index";
    }
  }

  private void repairTable(Table table, ClusterVersion version) {
    transactions.awaitTableWriters(table.oid());
    if (GeneratedColumns.existIn(table)) {
      new GeneratedColumnRepair(transactions, table).run(log);
    }
    Set<Constraint.Check> violated =
        transactions.readTable(
            table.oid(),
            snapshot -> {
              Table current = snapshot.getCatalog().find(Table.class, table.oid());
              return current == null || !mayViolateChecks(current)
                  ? Set.of()
                  : new TableVerifier(snapshot, current).findViolatedChecks();
            });
    recordRepair(
        version,
        editor -> {
          violated.forEach(check -> markNotValid(editor, table.oid(), check));
          editor.put(editor.getCatalog().getUpgradeState().withRepairedTable(table.oid()));
        });
  }

  /** A dump then adds the check after the rows, which it would otherwise refuse. */
  private void markNotValid(CatalogEditor editor, int tableOid, Constraint.Check check) {
    Table table = editor.getCatalog().find(Table.class, tableOid);
    if (table != null && table.constraints().contains(check)) {
      editor.put(table.withConstraint(check.withValidated(false)));
      log.accept(
          "some rows of table %s violate the check constraint %s, which is now NOT VALID"
              .formatted(TableVerifier.formatName(editor.getCatalog(), table), check.name()));
    }
  }

  private static @Nullable Index findCurrent(Catalog catalog, Index index) {
    Index current = catalog.find(Index.class, index.oid());
    return current != null && current.storageId() == index.storageId() ? current : null;
  }

  /** Unique indexes come first, because they slow down writers until they are verified. */
  private static List<Index> listIndexes(Catalog catalog, IndexState state) {
    return catalog.list(Table.class).stream()
        .flatMap(table -> table.indexes().stream())
        .filter(index -> catalog.getUpgradeState().getIndexState(index) == state)
        .sorted(Comparator.comparing(index -> !index.isUnique()))
        .toList();
  }

  private static List<Table> listUnverifiedTables(Catalog catalog) {
    return catalog.list(Table.class).stream()
        .filter(table -> catalog.getUpgradeState().needsRepair(table.oid()))
        .toList();
  }
}
