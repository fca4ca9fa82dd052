package dev.quorate.server.session;

import dev.quorate.sql.SqlStatement;
import dev.quorate.sql.binder.PlanSize;
import dev.quorate.transaction.MemoryBudget;
import dev.quorate.transaction.MemoryReservation;
import dev.quorate.transaction.MemoryUse;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Reserves the heap that all sessions of a node retain between messages: prepared statements,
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

  private final MemoryReservation retained;
  private final MemoryReservation rows;
  private final Map<SqlStatement, Integer> referenceCounts = new HashMap<>();

  SessionMemory(MemoryBudget budget) {
    retained = budget.createReservation(MemoryUse.SESSIONS, null);
    rows = budget.createReservation(MemoryUse.SPILLABLE, null);
  }

  /**
   * Reserves memory for a reference to {@code statement} and {@code valueBytes}, or throws 53200.
   */
  synchronized Reservation reserve(@Nullable SqlStatement statement, long valueBytes) {
    long ownBytes = REFERENCE_BYTES + valueBytes;
    retained.resize(retained.getSizeBytes() + countAddedBytes(statement, ownBytes));
    return addReference(statement, ownBytes);
  }

  /** Moves {@code reservation} to {@code statement}, which has the same text. It never fails. */
  synchronized Reservation transfer(Reservation reservation, @Nullable SqlStatement statement) {
    release(reservation);
    retained.forceResize(
        retained.getSizeBytes() + countAddedBytes(statement, reservation.ownBytes()));
    return addReference(statement, reservation.ownBytes());
  }

  synchronized void release(Reservation reservation) {
    SqlStatement statement = reservation.statement();
    boolean isLast =
        statement != null
            && referenceCounts.computeIfPresent(
                    statement, (_, count) -> count == 1 ? null : count - 1)
                == null;
    retained.forceResize(
        retained.getSizeBytes() - reservation.ownBytes() - (isLast ? estimateBytes(statement) : 0));
  }

  /** Reserves memory for rows that can go to a file instead. */
  synchronized boolean tryReserveRows(long sizeBytes) {
    return rows.tryResize(rows.getSizeBytes() + sizeBytes);
  }

  synchronized void releaseRows(long sizeBytes) {
    rows.forceResize(rows.getSizeBytes() - sizeBytes);
  }

  /**
   * Replaces {@code oldBytes} of rows that must be in memory by {@code newBytes}, or throws 53200.
   */
  synchronized void resizeLoadedRows(long oldBytes, long newBytes) {
    retained.resize(retained.getSizeBytes() - oldBytes + newBytes);
  }

  synchronized long getUsedBytes() {
    return retained.getSizeBytes() + rows.getSizeBytes();
  }

  private long countAddedBytes(@Nullable SqlStatement statement, long ownBytes) {
    return ownBytes + (referenceCounts.containsKey(statement) ? 0 : estimateBytes(statement));
  }

  private Reservation addReference(@Nullable SqlStatement statement, long ownBytes) {
    if (statement != null) {
      referenceCounts.merge(statement, 1, Integer::sum);
    }
    return new Reservation(statement, ownBytes);
  }

  private static long estimateBytes(@Nullable SqlStatement statement) {
    return statement == null
        ? 0
        : MIN_STATEMENT_BYTES + PlanSize.estimateBytes(statement.getText());
  }
}
