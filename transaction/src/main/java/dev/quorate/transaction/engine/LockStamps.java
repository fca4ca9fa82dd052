package dev.quorate.transaction.engine;

import dev.quorate.transaction.Key;
import dev.quorate.transaction.apply.DeletionStamps;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.zip.CRC32C;

/**
 * Remembers, in constant memory, the last commit that held each key's lock. A replay learns from it
 * whether a deferred lock was contended, which a row does not show if its bytes are unchanged. It
 * is thread-safe.
 */
final class LockStamps {
  private static final int SLOT_COUNT = 1 << 19;
  private static final int FINGERPRINT_BITS = 23;
  private static final long FINGERPRINT_MASK = (1L << FINGERPRINT_BITS) - 1;

  /** Several seconds of commits. The LSN of an older commit is known only by an upper bound. */
  private static final int LSN_COUNT = 1 << 16;

  private static final int REVOCATION_SLOT_COUNT = 1 << 12;

  /** By the hash of a key, a commit's sequence number above a second hash of the key. */
  private final AtomicLongArray stamps = new AtomicLongArray(SLOT_COUNT);

  /** By sequence number modulo the length, the LSNs of the applied commits. */
  private final AtomicLongArray commitLsns = new AtomicLongArray(LSN_COUNT);

  /** By the hash of a key, the last commit that logged a revocation of its lock. */
  private final AtomicLongArray revocationStamps = new AtomicLongArray(REVOCATION_SLOT_COUNT);

  private final DeletionStamps deletions;
  private final long termStartLsn;
  private volatile long appliedSequence;

  LockStamps(DeletionStamps deletions, long termStartLsn) {
    this.deletions = deletions;
    this.termStartLsn = termStartLsn;
  }

  /** Returns an LSN that precedes every commit to come. */
  long getAppliedLsn() {
    long sequence = appliedSequence;
    return sequence == 0 ? termStartLsn : commitLsns.get((int) (sequence % LSN_COUNT));
  }

  /** Follows each commit record of the term, in order, on the apply thread. */
  void addAppliedCommit(long lsn) {
    long sequence = appliedSequence + 1;
    commitLsns.lazySet((int) (sequence % LSN_COUNT), lsn);
    appliedSequence = sequence;
  }

  /** Records that the commit {@code sequence} holds the lock of {@code key}. */
  void addStamp(Key key, long sequence) {
    stamps.accumulateAndGet(
        getSlot(key), (sequence << FINGERPRINT_BITS) | computeFingerprint(key), Math::max);
  }

  /** Records that the commit {@code sequence} logs the revocation of the lock of {@code key}. */
  void addRevocationStamp(Key key, long sequence) {
    revocationStamps.accumulateAndGet(getRevocationSlot(key), sequence, Math::max);
  }

  /**
   * Returns an upper bound of the sequence numbers of the commits that have held or revoked the
   * lock of {@code key}, or 0 if all of them are applied.
   */
  long findPendingHolder(Key key) {
    long sequence =
        Math.max(
            stamps.get(getSlot(key)) >> FINGERPRINT_BITS,
            revocationStamps.get(getRevocationSlot(key)));
    return sequence > appliedSequence ? sequence : 0;
  }

  /** Returns false only if no commit after {@code lsn} has held the lock of {@code key}. */
  boolean mayBeLockedAfter(Key key, long lsn) {
    long sequence = stamps.get(getSlot(key)) >> FINGERPRINT_BITS;
    return sequence > appliedSequence
        || (sequence > 0 && commitLsns.get((int) (sequence % LSN_COUNT)) > lsn);
  }

  /**
   * Returns whether a commit after {@code lsn} seems to have held {@code key}, which is absent. One
   * of an earlier term, or whose stamp was replaced, is known by its deletion of the key.
   */
  boolean hasHolderAfter(Key key, long lsn) {
    return (lsn < termStartLsn || mayBeLockedAfter(key, lsn))
        && (findOwnStamp(key) != 0 || deletions.findUpperBound(key) > lsn);
  }

  /** Returns the last commit that held the lock of {@code key}, or 0 if none is remembered. */
  long findOwnStamp(Key key) {
    long stamp = stamps.get(getSlot(key));
    return (stamp & FINGERPRINT_MASK) == computeFingerprint(key) ? stamp >> FINGERPRINT_BITS : 0;
  }

  private static int getSlot(Key key) {
    return key.hashCode() & (SLOT_COUNT - 1);
  }

  private static int getRevocationSlot(Key key) {
    return key.hashCode() & (REVOCATION_SLOT_COUNT - 1);
  }

  private static long computeFingerprint(Key key) {
    CRC32C checksum = new CRC32C();
    checksum.update(key.bytes);
    return checksum.getValue() & FINGERPRINT_MASK;
  }
}
