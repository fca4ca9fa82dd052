package dev.quorate.server.admin;

import dev.quorate.sql.builtin.AdvisoryLocks;
import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.catalog.Relation;
import dev.quorate.sql.catalog.Table;
import dev.quorate.sql.codec.KeySpace;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.runtime.VirtualTable;
import dev.quorate.sql.system.LockTargets;
import dev.quorate.transaction.LockInfo;
import dev.quorate.transaction.ReservedKeys;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * {@code pg_locks}. As in PostgreSQL, it shows no key of a row, and a row lock only while awaited.
 */
final class PostgresLockView {
  private static final int OID = 15_904;
  private static final String COLUMNS =
      "locktype text, database oid, relation oid, page int4, tuple int2, virtualxid text,"
          + " transactionid xid, classid oid, objid oid, objsubid int2, virtualtransaction text,"
          + " pid int4, mode text, granted bool, fastpath bool, waitstart timestamptz";

  private static final int DATABASE_INDEX = 1;
  private static final int RELATION_INDEX = 2;
  private static final int TRANSACTION_ID_INDEX = 6;
  private static final int CLASS_ID_INDEX = 7;
  private static final Map<String, String> TABLE_MODES =
      Map.of(
          "ACCESS_SHARE", "AccessShareLock",
          "ROW_SHARE", "RowShareLock",
          "INTENT_WRITE", "RowExclusiveLock",
          "SHARE_UPDATE_EXCLUSIVE", "ShareUpdateExclusiveLock",
          "SHARE", "ShareLock",
          "SHARE_ROW_EXCLUSIVE", "ShareRowExclusiveLock",
          "ROW_ACCESS_EXCLUSIVE", "ExclusiveLock",
          "EXCLUSIVE", "AccessExclusiveLock");
  private static final Map<String, String> ROW_MODES =
      Map.of(
          "KEY_SHARE", "AccessShareLock",
          "SHARE", "RowShareLock",
          "UPDATE", "ExclusiveLock",
          "EXCLUSIVE", "AccessExclusiveLock");
  private static final Map<String, String> ADVISORY_MODES =
      Map.of("SHARE", "ShareLock", "EXCLUSIVE", "ExclusiveLock");

  private final Map<Integer, Long> databaseOidsByTableOid = new HashMap<>();
  private final Map<Integer, Long> tableOidsByStorageId = new HashMap<>();
  private final Set<Long> listedTransactionIds = new HashSet<>();
  private final List<Object[]> rows = new ArrayList<>();

  private PostgresLockView(Catalog catalog) {
    for (Catalog database : catalog.listDatabaseCatalogs()) {
      for (Table table : database.list(Table.class)) {
        databaseOidsByTableOid.put(table.oid(), (long) database.getDatabaseOid());
        table.getStorageIds().forEach(id -> tableOidsByStorageId.put(id, (long) table.oid()));
      }
    }
  }

  static Relation createRelation(AdminRouter router) {
    return VirtualTable.createPublic(
        OID, "pg_locks", COLUMNS, context -> listRows(context, router));
  }

  private static List<Object[]> listRows(ExecutionContext context, AdminRouter router) {
    context.requireBlocking();
    context.forbidReplay();
    PostgresLockView view = new PostgresLockView(context.getCatalog());
    try {
      for (LockInfo lock :
          router.sendToCoordinator(new AdminRequest.ListLocks(), LockInfo[].class)) {
        view.addLock(lock);
      }
    } catch (AdminException e) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, String.valueOf(e.getMessage()));
    }
    return view.rows;
  }

  private void addLock(LockInfo lock) {
    LockTargets.Type type = LockTargets.Type.of(lock.key());
    // The owner of an advisory lock may be a session.
    if (type != LockTargets.Type.ADVISORY && listedTransactionIds.add(lock.transactionId())) {
      addTransactionRow(lock);
    }
    switch (type) {
      case RELATION ->
          addRows(lock, type, TABLE_MODES, (long) ReservedKeys.findLockedTableId(lock.key()), null);
      case TUPLE -> {
        if (!lock.granted()) {
          addRows(
              lock, type, ROW_MODES, tableOidsByStorageId.get(KeySpace.getId(lock.key())), null);
        }
      }
      case ADVISORY ->
          addRows(lock, type, ADVISORY_MODES, null, AdvisoryLocks.Key.decode(lock.key()));
      case IDEMPOTENCY_KEY, OBJECT -> {}
    }
  }

  /** A transaction holds the lock of its own ID, by which a query finds its other locks. */
  private void addTransactionRow(LockInfo lock) {
    Object[] row = createRow(lock, "transactionid", "ExclusiveLock", true);
    row[TRANSACTION_ID_INDEX] = Integer.toUnsignedLong((int) lock.transactionId());
    rows.add(row);
  }

  private void addRows(
      LockInfo lock,
      LockTargets.Type type,
      Map<String, String> modeNames,
      @Nullable Long tableOid,
      AdvisoryLocks.@Nullable Key advisory) {
    Long databaseOid = tableOid == null ? null : databaseOidsByTableOid.get(tableOid.intValue());
    for (String mode : lock.mode().split(", ", -1)) {
      Object[] row =
          createRow(lock, type.getLabel(), modeNames.getOrDefault(mode, mode), lock.granted());
      row[DATABASE_INDEX] = databaseOid;
      row[RELATION_INDEX] = tableOid;
      if (advisory != null) {
        row[DATABASE_INDEX] = (long) advisory.databaseOid();
        row[CLASS_ID_INDEX] = advisory.value() >>> Integer.SIZE;
        row[CLASS_ID_INDEX + 1] = Integer.toUnsignedLong((int) advisory.value());
        row[CLASS_ID_INDEX + 2] = (long) advisory.argumentCount();
      }
      rows.add(row);
    }
  }

  /** Returns a row in which the columns that identify the locked object are null. */
  private static Object[] createRow(LockInfo lock, String type, String mode, boolean granted) {
    return new Object[] {
      type,
      null,
      null,
      null,
      null,
      null,
      null,
      null,
      null,
      null,
      lock.processId() + "/" + lock.transactionId(),
      lock.processId() == 0 ? null : (Object) (long) lock.processId(),
      mode,
      granted,
      false,
      null
    };
  }
}
