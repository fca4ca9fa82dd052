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
import java.util.List;
import java.util.Map;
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

  private void addRows(
      LockInfo lock,
      LockTargets.Type type,
      Map<String, String> modeNames,
      @Nullable Long tableOid,
      AdvisoryLocks.@Nullable Key advisory) {
    Long databaseOid = tableOid == null ? null : databaseOidsByTableOid.get(tableOid.intValue());
    for (String mode : lock.mode().split(", ", -1)) {
      rows.add(
          new Object[] {
            type.getLabel(),
            advisory == null ? databaseOid : (Object) (long) advisory.databaseOid(),
            tableOid,
            null,
            null,
            null,
            null,
            advisory == null ? null : advisory.value() >>> Integer.SIZE,
            advisory == null ? null : Integer.toUnsignedLong((int) advisory.value()),
            advisory == null ? null : (Object) (long) advisory.argumentCount(),
            lock.processId() + "/" + lock.transactionId(),
            lock.processId() == 0 ? null : (Object) (long) lock.processId(),
            modeNames.getOrDefault(mode, mode),
            lock.granted(),
            false,
            null
          });
    }
  }
}
