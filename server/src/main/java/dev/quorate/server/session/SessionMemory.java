package dev.quorate.server.session;

import dev.quorate.server.execution.StatementMemory;
import dev.quorate.sql.SqlStatement;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the heap that all sessions of a node retain between messages: prepared statements,
 * parameter values and the unread rows of cursors. A statement that sessions share through the
 * engine's cache counts once. It is thread-safe.
 */
final class SessionMemory {
  /** What a session's own entry for a statement or a portal takes, with its description. */
  private static final int REFERENCE_BYTES = 256;

  /** What the syntax tree and the plan of even the shortest statement take. */
  private static final int MIN_STATEMENT_BYTES = 2 << 10;

  /** Memory that one prepared statement or portal has reserved. */
  record Reservation(@Nullable SqlStatement statement, long ownBytes) {}

  private final long limitBytes;
  private final AtomicLong usedBytes = new AtomicLong();
  private final ConcurrentHashMap<SqlStatement, Integer> referenceCounts =
      new ConcurrentHashMap<>();

  SessionMemory(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  /**
   * Reserves memory for a reference to {@code statement} and {@code valueBytes}, or throws 53200.
   */
  Reservation reserve(@Nullable SqlStatement statement, long valueBytes) {
    Reservation reservation = addReference(statement, REFERENCE_BYTES + valueBytes);
    if (usedBytes.get() > limitBytes) {
      release(reservation);
      throw new SqlException(
              SqlState.OUT_OF_MEMORY,
              "the prepared statements and portals of this node have reached their limit of %d MB"
                  .formatted(limitBytes >> 20))
          .with(SqlException.Field.HINT, "Deallocate statements, or close cursors.");
    }
    return reservation;
  }

  /** Moves {@code reservation} to {@code statement}, which has the same text. It never fails. */
  Reservation transfer(Reservation reservation, @Nullable SqlStatement statement) {
    release(reservation);
    return addReference(statement, reservation.ownBytes());
  }

  void release(Reservation reservation) {
    SqlStatement statement = reservation.statement();
    boolean isLast =
        statement != null
            && referenceCounts.computeIfPresent(
                    statement, (_, count) -> count == 1 ? null : count - 1)
                == null;
    releaseBytes(reservation.ownBytes() + (isLast ? estimateBytes(statement) : 0));
  }

  /** Reserves memory for rows, which may take only the first half since they can go to a file. */
  boolean tryReserveRows(long sizeBytes) {
    if (usedBytes.addAndGet(sizeBytes) > limitBytes / 2) {
      releaseBytes(sizeBytes);
      return false;
    }
    return true;
  }

  void releaseBytes(long sizeBytes) {
    usedBytes.addAndGet(-sizeBytes);
  }

  long getUsedBytes() {
    return usedBytes.get();
  }

  private Reservation addReference(@Nullable SqlStatement statement, long ownBytes) {
    boolean isFirst = statement != null && referenceCounts.merge(statement, 1, Integer::sum) == 1;
    usedBytes.addAndGet(ownBytes + (isFirst ? estimateBytes(statement) : 0));
    return new Reservation(statement, ownBytes);
  }

  private static long estimateBytes(@Nullable SqlStatement statement) {
    return statement == null
        ? 0
        : MIN_STATEMENT_BYTES + StatementMemory.estimateBytes(statement.getText());
  }
}
