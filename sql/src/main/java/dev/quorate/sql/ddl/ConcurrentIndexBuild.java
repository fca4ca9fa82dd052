package dev.quorate.sql.ddl;

import dev.quorate.sql.ast.DdlStatement;
import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.catalog.CatalogStore;
import dev.quorate.sql.catalog.ClusterVersion;
import dev.quorate.sql.catalog.Index;
import dev.quorate.sql.catalog.Relation;
import dev.quorate.sql.catalog.Table;
import dev.quorate.sql.codec.KeySpace;
import dev.quorate.sql.dml.IndexWriter;
import dev.quorate.sql.dml.TableExpressions;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.runtime.ProgressRegistry;
import dev.quorate.sql.runtime.SideTransactions;
import dev.quorate.sql.table.TableLayout;
import dev.quorate.transaction.ColumnMasks;
import dev.quorate.transaction.KeyCursor;
import dev.quorate.transaction.LockMode;
import dev.quorate.transaction.TableLockMode;
import dev.quorate.transaction.Transaction;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * CREATE INDEX CONCURRENTLY, as a series of short transactions.
 *
 * <p>The first adds the index as invalid, and every later writer maintains it. The build waits for
 * the earlier writers, which may change a row and leave its entry. The next transactions delete
 * such entries, and then add those of the existing rows, each under its row's lock. A batch skips
 * locked rows, which are then handled one by one. No transaction waits while it holds a row lock,
 * so no writer can deadlock with the build. The last marks the index valid. As in PostgreSQL, a
 * build that fails leaves the invalid index. REINDEX CONCURRENTLY resumes it at its {@link
 * BuildPosition}.
 */
final class ConcurrentIndexBuild {
  private static final int BATCH_ROW_COUNT = 1000;
  private static final byte[] ZERO_BYTE = {0};

  /** A row to index or, if {@code entryKey} is not null, whose entry may be stale. */
  private record Task(byte[] rowKey, byte @Nullable [] entryKey) {}

  /** A task that needs a lock on {@code key}, which another transaction holds. */
  private record BlockedTask(Task task, byte[] key, LockMode mode) {}

  /** The result of one batch. {@code nextKey} is where to go on, or null at the end. */
  private record Progress(byte @Nullable [] nextKey, List<BlockedTask> blockedTasks) {}

  private final ExecutionContext context;
  private final CatalogStore store;
  private final Index index;
  private final ProgressRegistry.Task progressTask;

  private ConcurrentIndexBuild(
      ExecutionContext context,
      CatalogStore store,
      Index index,
      ProgressRegistry.Task progressTask) {
    this.progressTask = progressTask;
    this.context = context;
    this.store = store;
    this.index = index;
  }

  static void run(
      ExecutionContext context, CatalogStore store, DdlStatement.CreateIndex statement) {
    prepareStatement(context);
    Table known = context.createResolver().resolveTable(statement.table());
    if (context.getCatalog().isMember(context.getCurrentRole(), known.acl().ownerOid())) {
      // A schema change can fail a statement that cannot run again, such as a long COPY.
      context.getTransaction().awaitTableWriters(known.oid());
    }
    Optional<Index> created =
        changeSchema(
            context,
            store,
            ddl -> {
              Table table =
                  ddl.lockOwnedTable(statement.table(), TableLockMode.SHARE_UPDATE_EXCLUSIVE);
              Optional<Index> index = Optional.ofNullable(IndexDdl.define(ddl, table, statement));
              index.ifPresent(defined -> ddl.editor.put(table.withIndex(defined.withValid(false))));
              if (ddl.getCatalog().getClusterVersion().isAtLeast(ClusterVersion.V4)) {
                index.ifPresent(defined -> BuildPosition.START.write(ddl.transaction, defined));
              }
              DefinitionCheck.checkChanges(ddl);
              ddl.editor.publish();
              ddl.editor.checkGrowth();
              return index;
            });
    created.ifPresent(index ->
        buildFrom(context, store, index, BuildPosition.START, "CREATE INDEX CONCURRENTLY"));
  }

  /** Continues the build that has left the index of {@code statement} invalid. */
  static void resume(ExecutionContext context, CatalogStore store, DdlStatement.Reindex statement) {
    Relation target =
        changeSchema(
            context,
            store,
            ddl ->
                (Relation)
                    Objects.requireNonNull(
                        ObjectLookup.findOwned(ddl, statement.kind(), statement.name(), false)));
    BuildPosition position =
        target instanceof Index index
            ? SideTransactions.run(
                    context, side -> Optional.ofNullable(BuildPosition.read(side, index)))
                .orElse(null)
            : null;
    if (position == null) {
      throw SqlException.unsupported(
          "REINDEX CONCURRENTLY of anything but an interrupted concurrent build");
    }
    prepareStatement(context);
    buildFrom(context, store, (Index) target, position, "REINDEX CONCURRENTLY");
  }

  private static void prepareStatement(ExecutionContext context) {
    // Until its session knows of this, a failover or a switchover runs the statement again.
    context.startUnrepeatableEffect();
    // The statement then logs a commit of its own, which makes the side transactions durable.
    context.getTransaction().revealId();
  }

  private static void buildFrom(
      ExecutionContext context,
      CatalogStore store,
      Index index,
      BuildPosition position,
      String command) {
    try (ProgressRegistry.Task task =
        ProgressRegistry.startTask(context, command, index.tableOid(), index.oid())) {
      new ConcurrentIndexBuild(context, store, index, task).fillAndValidate(position);
    }
  }

  private static <T> T changeSchema(
      ExecutionContext context, CatalogStore store, Function<DdlContext, T> change) {
    return SideTransactions.run(
        context,
        side -> {
          DdlContext ddl = new DdlContext(context, side, store, false);
          T result = change.apply(ddl);
          ddl.editor.publish();
          store.prepareCommit(side);
          return result;
        });
  }

  private void fillAndValidate(BuildPosition start) {
    if (start.scansIndex()) {
      progressTask.startPhase(ProgressRegistry.WAITING_PHASE, 0);
      context.getTransaction().awaitTableWriters(index.tableOid());
      runPass(start);
    }
    runPass(start.scansIndex() ? BuildPosition.FIRST_ROW : start);
    changeSchema(
        context,
        store,
        ddl -> {
          Index valid = getCurrentIndex(ddl.getCatalog()).withValid(true);
          ddl.editor.put(ddl.getTable(index.tableOid()).withIndex(valid));
          BuildPosition.delete(ddl.transaction, index.storageId());
          return valid;
        });
  }

  /** Visits the index's entries or the table's rows, from {@code start} on. */
  private void runPass(BuildPosition start) {
    boolean scansIndex = start.scansIndex();
    progressTask.startPhase(
        scansIndex
            ? ProgressRegistry.INDEX_VALIDATION_PHASE
            : ProgressRegistry.TABLE_VALIDATION_PHASE,
        SideTransactions.run(context, side -> new Batch(side).estimateKeyCount(start)));
    byte[] nextSuffix = start.keySuffix();
    while (nextSuffix != null) {
      byte[] startSuffix = nextSuffix;
      Progress progress =
          SideTransactions.run(context, side -> new Batch(side).scanFrom(scansIndex, startSuffix));
      Deque<BlockedTask> blockedTasks = new ArrayDeque<>(progress.blockedTasks());
      while (!blockedTasks.isEmpty()) {
        BlockedTask blocked = blockedTasks.removeFirst();
        blockedTasks.addAll(
            SideTransactions.run(context, side -> new Batch(side).resumeTask(blocked)));
      }
      progressTask.addRows(BATCH_ROW_COUNT);
      nextSuffix = progress.nextKey() == null ? null : TableLayout.toLocator(progress.nextKey());
    }
  }

  private Index getCurrentIndex(Catalog catalog) {
    Index current = catalog.find(Index.class, index.oid());
    if (current == null) {
      throw new SqlException(
          SqlState.UNDEFINED_OBJECT,
          "index \"" + index.name() + "\" was dropped while it was being built");
    }
    return current;
  }

  /** One transaction of the build. */
  private final class Batch {
    private final Transaction transaction;
    private final ExecutionContext execution;
    private final Table table;
    private final TableLayout layout;
    private final IndexWriter writer;
    private final int[] positions;
    private final List<BlockedTask> blockedTasks = new ArrayList<>();

    /** Whether TRUNCATE or a rewrite has given the index new storage, which is complete. */
    private final boolean isRebuilt;

    Batch(Transaction transaction) {
      this.transaction = transaction;
      transaction.lockTable(index.tableOid(), TableLockMode.WRITE);
      Catalog catalog = store.getCatalog(transaction, context.getCatalog().getDatabaseOid());
      execution = context.withTransaction(transaction, catalog);
      Index current = getCurrentIndex(catalog);
      isRebuilt = current.storageId() != index.storageId();
      table = catalog.get(Table.class, index.tableOid());
      layout = new TableLayout(table);
      writer = new IndexWriter(new TableExpressions(execution, table), current);
      positions = writer.getColumns().stream().toArray();
    }

    long estimateKeyCount(BuildPosition start) {
      int storageId = start.scansIndex() ? index.storageId() : table.storageId();
      return transaction.estimateKeyCount(
          TableLayout.concatenate(KeySpace.DATA.getPrefix(storageId), start.keySuffix()),
          KeySpace.DATA.getPrefix(storageId + 1));
    }

    Progress scanFrom(boolean scansIndex, byte[] startSuffix) {
      new BuildPosition(scansIndex, startSuffix).update(transaction, index);
      int storageId = scansIndex ? index.storageId() : table.storageId();
      try (KeyCursor cursor =
          transaction.scanWithoutValidation(
              TableLayout.concatenate(KeySpace.DATA.getPrefix(storageId), startSuffix),
              KeySpace.DATA.getPrefix(storageId + 1),
              false)) {
        for (int keyCount = 1; !isRebuilt && cursor.next(); keyCount++) {
          byte[] key = cursor.getKey();
          if (scansIndex) {
            runTask(new Task(layout.toRowKey(cursor.getValue()), key), null);
          } else {
            runTask(new Task(key, null), cursor.getValue());
          }
          if (keyCount == BATCH_ROW_COUNT) {
            return new Progress(TableLayout.concatenate(key, ZERO_BYTE), blockedTasks);
          }
        }
      }
      return new Progress(null, blockedTasks);
    }

    /** Waits for the lock of {@code blocked}, and returns the task if another lock blocks it. */
    List<BlockedTask> resumeTask(BlockedTask blocked) {
      if (!isRebuilt) {
        transaction.getForUpdate(blocked.key(), blocked.mode(), ColumnMasks.NONE);
        runTask(blocked.task(), null);
      }
      return blockedTasks;
    }

    /** {@code scannedValue} is the row as the batch's scan read it, if it did. */
    private void runTask(Task task, byte @Nullable [] scannedValue) {
      byte[] rowKey = task.rowKey();
      if (!tryLock(task, rowKey, LockMode.SHARE)) {
        return;
      }
      byte[] value =
          scannedValue == null
              ? transaction.getForUpdate(rowKey, LockMode.SHARE, ColumnMasks.NONE)
              : transaction.lockAndReread(rowKey, scannedValue, LockMode.SHARE, ColumnMasks.NONE);
      byte[] locator = TableLayout.toLocator(rowKey);
      Object[] row = new Object[table.columns().size()];
      List<IndexWriter.Entry> entries = List.of();
      if (value != null) {
        layout.getRowCodec().decodeColumns(value, positions, row, 0);
        entries =
            execution
                .getSecurity()
                .runRestricted(table, () -> writer.computeEntries(execution, row, locator));
      }
      byte[] entryKey = task.entryKey();
      if (entryKey == null) {
        entries.forEach(entry -> addEntry(task, entry, row, locator));
      } else if (entries.stream().noneMatch(entry -> Arrays.equals(entry.key(), entryKey))) {
        deleteEntry(task, entryKey, locator);
      }
    }

    private void addEntry(Task task, IndexWriter.Entry entry, Object[] row, byte[] locator) {
      if (entry.isUnique()) {
        if (!tryLock(task, entry.key(), LockMode.UPDATE)) {
          return;
        }
        byte[] existing = transaction.getForUpdate(entry.key(), LockMode.UPDATE, ColumnMasks.NONE);
        if (existing != null && !Arrays.equals(existing, locator)) {
          throw execution
              .getSecurity()
              .runRestricted(table, () -> writer.createBuildError(execution, row));
        }
      }
      transaction.put(entry.key(), locator, ColumnMasks.ALL);
    }

    /** Another row may have taken a unique {@code key} since the scan. */
    private void deleteEntry(Task task, byte[] key, byte[] locator) {
      if (tryLock(task, key, LockMode.EXCLUSIVE)
          && Arrays.equals(
              locator, transaction.getForUpdate(key, LockMode.EXCLUSIVE, ColumnMasks.NONE))) {
        transaction.delete(key);
      }
    }

    private boolean tryLock(Task task, byte[] key, LockMode mode) {
      boolean isLocked = transaction.tryLock(key, mode);
      if (!isLocked) {
        blockedTasks.add(new BlockedTask(task, key, mode));
      }
      return isLocked;
    }
  }
}
