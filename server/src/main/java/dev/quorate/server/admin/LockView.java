package dev.quorate.server.admin;

import dev.quorate.sql.catalog.ClusterVersion;
import dev.quorate.sql.catalog.Column;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.system.LockTargets;
import dev.quorate.sql.type.Types;
import dev.quorate.transaction.LockInfo;
import java.util.Arrays;
import java.util.List;

/** The rows of {@code quorate_locks}. */
final class LockView {
  static final List<Column> COLUMNS =
      List.of(
          Column.of("transaction_id", Types.INT8),
          Column.of("key", Types.BYTEA),
          Column.of("mode", Types.TEXT),
          Column.of("granted", Types.BOOL),
          Column.of("pid", Types.INT4),
          Column.of("locktype", Types.TEXT),
          Column.of("relation", Types.REGCLASS),
          Column.of("index_name", Types.NAME),
          Column.of("key_text", Types.TEXT));

  /** The peer format of {@link ClusterVersion#V1}, whose readers reject any other field. */
  private record V1LockInfo(byte[] key, long transactionId, String mode, boolean granted) {}

  private LockView() {}

  /** Returns the answer to {@link AdminRequest.ListLocks}. */
  static Object encodeLocks(List<LockInfo> locks, ClusterVersion version) {
    return version.isAtLeast(ClusterVersion.V2)
        ? locks.toArray(LockInfo[]::new)
        : locks.stream()
            .map(lock ->
                new V1LockInfo(lock.key(), lock.transactionId(), lock.mode(), lock.granted()))
            .toArray();
  }

  static List<Object[]> listRows(ExecutionContext context, AdminRouter router) {
    LockInfo[] locks = router.sendToCoordinator(new AdminRequest.ListLocks(), LockInfo[].class);
    LockTargets targets = new LockTargets(context);
    return Arrays.stream(locks)
        .map(lock -> createRow(lock, targets.describeKey(lock.key())))
        .toList();
  }

  private static Object[] createRow(LockInfo lock, LockTargets.Target target) {
    return new Object[] {
      lock.transactionId(),
      lock.key(),
      lock.mode(),
      lock.granted(),
      lock.processId() == 0 ? null : (Object) (long) lock.processId(),
      target.type().getLabel(),
      target.relation() == null ? null : (Object) (long) target.relation().oid(),
      target.index() == null ? null : target.index().name(),
      target.keyText()
    };
  }
}
