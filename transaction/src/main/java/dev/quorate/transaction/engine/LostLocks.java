package dev.quorate.transaction.engine;

import dev.quorate.transaction.CoordinatedTransaction;
import dev.quorate.transaction.ReservedKeys;
import dev.quorate.transaction.apply.Change;
import dev.quorate.transaction.locks.LockHistory;
import dev.quorate.transaction.locks.LockOwner;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Knows when the transactions that may be replayed in this term lost their locks: with the previous
 * term, or in this one with their session's channel. A transaction is named by its session and
 * start time, which a replay keeps. It is thread-safe.
 */
final class LostLocks {
  private record Revocation(long startMicros, int epoch) {}

  private final long term;
  private final long previousTerm;
  private final int previousTermEpoch;
  private final Consumer<Change> committer;
  private final Map<Integer, Revocation> revocationsByProcessId = new ConcurrentHashMap<>();

  /**
   * The previous coordinator may have revoked the locks of transactions that started up to then.
   */
  private final long previousRevokedStartMicros;

  private long maxRevokedStartMicros = Long.MIN_VALUE;

  /**
   * @param previousTerm the term of the event before this term's opening event, or 0 if unknown
   * @param storedRevocation the value of {@link ReservedKeys#LOCK_REVOCATION}: a term, and the
   *     latest start time of a transaction whose locks were revoked in it
   */
  LostLocks(
      long term,
      long previousTerm,
      byte @Nullable [] storedRevocation,
      LockHistory history,
      Consumer<Change> committer) {
    this.term = term;
    this.previousTerm = previousTerm;
    this.committer = committer;
    previousTermEpoch = previousTerm == 0 ? LockHistory.UNKNOWN_EPOCH : history.endEpoch();
    ByteBuffer stored = storedRevocation == null ? null : ByteBuffer.wrap(storedRevocation);
    previousRevokedStartMicros =
        stored != null && stored.getLong() == previousTerm ? stored.getLong() : Long.MIN_VALUE;
  }

  /**
   * Precedes the release of {@code locks}, so that the log has it before any later holder's commit.
   */
  synchronized void recordRevocation(LockOwner locks, long startMicros) {
    // An interrupted replay has the earlier loss still to check.
    revocationsByProcessId.merge(
        locks.getGroup().processId,
        new Revocation(startMicros, locks.markLost()),
        (earlier, later) -> earlier.startMicros() == startMicros ? earlier : later);
    if (startMicros > maxRevokedStartMicros) {
      maxRevokedStartMicros = startMicros;
      byte[] value = ByteBuffer.allocate(2 * Long.BYTES).putLong(term).putLong(startMicros).array();
      committer.accept(Change.put(ReservedKeys.LOCK_REVOCATION, value));
    }
  }

  /** See {@link CoordinatedTransaction#isExclusionIntact}. */
  boolean isExclusionIntact(LockOwner locks, long startMicros, long grantingTerm) {
    int processId = locks.getGroup().processId;
    if (locks.mayHaveOtherHolderAfter(findLastHeldEpoch(processId, startMicros, grantingTerm))) {
      return false;
    }
    revocationsByProcessId.remove(processId);
    return true;
  }

  private int findLastHeldEpoch(int processId, long startMicros, long grantingTerm) {
    if (grantingTerm == previousTerm && startMicros > previousRevokedStartMicros) {
      return previousTermEpoch;
    }
    Revocation revocation = grantingTerm == term ? revocationsByProcessId.get(processId) : null;
    return revocation != null && revocation.startMicros() == startMicros
        ? revocation.epoch()
        : LockHistory.UNKNOWN_EPOCH;
  }
}
