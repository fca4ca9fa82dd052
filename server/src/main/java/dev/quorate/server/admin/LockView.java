package dev.quorate.server.admin;

import dev.quorate.sql.catalog.Column;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.system.LockTargets;
import dev.quorate.sql.type.Types;
import dev.quorate.storage.rows.Keys;
import dev.quorate.transaction.LockInfo;
import dev.quorate.transaction.StatementMemory;
import java.util.ArrayList;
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

  /** Once the listed keys have this many bytes, a longer key is cut to its table prefix. */
  private static final int MAX_TOTAL_KEY_BYTES = 8 << 20;

  private static final int MAX_SHORT_KEY_BYTES = 64;
  private static final int BYTES_PER_LOCK = 100;

  private LockView() {}

  /** Returns the answer to {@link AdminRequest.ListLocks}. */
  static LockInfo[] encodeLocks(List<LockInfo> locks) {
    return limitKeyBytes(locks).toArray(LockInfo[]::new);
  }

  private static List<LockInfo> limitKeyBytes(List<LockInfo> locks) {
    List<LockInfo> limited = new ArrayList<>(locks.size());
    long totalKeyBytes = 0;
    for (LockInfo lock : locks) {
      totalKeyBytes += lock.key().length;
      limited.add(
          totalKeyBytes <= MAX_TOTAL_KEY_BYTES || lock.key().length <= MAX_SHORT_KEY_BYTES
              ? lock
              : new LockInfo(
                  Arrays.copyOf(lock.key(), Keys.TABLE_PREFIX_BYTES),
                  lock.transactionId(),
                  lock.mode(),
                  lock.granted(),
                  lock.processId()));
    }
    return limited;
  }

  /** Creates each row as it is read, because the text of a key is larger than the key. */
  static Iterable<Object[]> listRows(ExecutionContext context, AdminRouter router) {
    LockInfo[] locks = router.sendToCoordinator(new AdminRequest.ListLocks(), LockInfo[].class);
    LockTargets targets = new LockTargets(context);
    StatementMemory.reserveStructure((long) locks.length * BYTES_PER_LOCK);
    return () ->
        Arrays.stream(locks)
            .map(lock -> createRow(lock, targets.describeKey(lock.key())))
            .iterator();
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
