package dev.quorate.transaction.engine;

import dev.quorate.storage.rows.RowSnapshot;
import dev.quorate.transaction.CoordinatedTransaction;
import dev.quorate.transaction.ReservedKeys;
import dev.quorate.transaction.TermLog;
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

  /**
   * Sessions share the key of their logged revocations if their process IDs are equal modulo this.
   */
  private static final int BUCKET_COUNT = 256;

  private final TermLog log;
  private final long term;
  private final long previousTerm;
  private final int previousTermEpoch;
  private final Consumer<Change> committer;
  private final Map<Integer, Revocation> revocationsByProcessId = new ConcurrentHashMap<>();

  /** By bucket, the transactions whose locks this term has revoked. */
  private final RevokedTransactions[] revoked = new RevokedTransactions[BUCKET_COUNT];

  /** The stored form of the same for the previous term, or null if it revoked none. */
  private final byte[] @Nullable [] previousRevoked = new byte[BUCKET_COUNT][];

  /**
   * {@code previousTerm} is that of the event before this term's opening event, or 0 if unknown.
   */
  LostLocks(
      TermLog log,
      long previousTerm,
      RowSnapshot rows,
      LockHistory history,
      Consumer<Change> committer) {
    this.log = log;
    term = log.getTerm();
    this.previousTerm = previousTerm;
    this.committer = committer;
    previousTermEpoch = previousTerm == 0 ? LockHistory.UNKNOWN_EPOCH : history.endEpoch();
    for (int bucket = 0; bucket < BUCKET_COUNT; bucket++) {
      byte[] stored = rows.get(ReservedKeys.forLockRevocation(bucket));
      if (stored != null && ByteBuffer.wrap(stored).getLong() == previousTerm) {
        previousRevoked[bucket] = stored;
      }
      revoked[bucket] = new RevokedTransactions();
    }
  }

  /** Precedes the release of {@code locks} after the loss of their session's channel. */
  synchronized void recordRevocation(LockOwner locks, long startMicros) {
    // An interrupted replay has the earlier loss still to check.
    revocationsByProcessId.merge(
        locks.getGroup().processId,
        new Revocation(startMicros, locks.markLost()),
        (earlier, later) -> earlier.startMicros() == startMicros ? earlier : later);
    logRevocation(locks, startMicros);
  }

  /**
   * Precedes the release of {@code locks}, so that the log has it before a later holder's commit.
   */
  synchronized void logRevocation(LockOwner locks, long startMicros) {
    int bucket = locks.getGroup().processId % BUCKET_COUNT;
    if (revoked[bucket].add(locks.getGroup(), startMicros)) {
      committer.accept(
          Change.put(
              ReservedKeys.forLockRevocation(bucket),
              revoked[bucket].encode(term, log.acceptsRevocationLists())));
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
    byte[] stored = previousRevoked[processId % BUCKET_COUNT];
    if (grantingTerm == previousTerm
        && (stored == null || !RevokedTransactions.mayContain(stored, processId, startMicros))) {
      return previousTermEpoch;
    }
    Revocation revocation = grantingTerm == term ? revocationsByProcessId.get(processId) : null;
    return revocation != null && revocation.startMicros() == startMicros
        ? revocation.epoch()
        : LockHistory.UNKNOWN_EPOCH;
  }
}
