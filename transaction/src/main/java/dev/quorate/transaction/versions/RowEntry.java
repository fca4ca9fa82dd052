package dev.quorate.transaction.versions;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.quorate.transaction.ColumnMasks;
import dev.quorate.transaction.Key;
import dev.quorate.transaction.locks.Lock;
import org.jspecify.annotations.Nullable;

/**
 * The lock and the recent versions of one key. An entry exists only while it has either. The chain
 * runs from newest to oldest; uncommitted versions, all of one transaction, come first.
 */
public final class RowEntry extends Lock {
  /** Stands for a value that nobody has read. */
  public static final byte[] UNKNOWN = new byte[0];

  /** Written under the monitor, and read without it. */
  public volatile @Nullable Version newest;

  /** The value before the oldest version of the chain. */
  @GuardedBy("this")
  private byte @Nullable [] baseValue = UNKNOWN;

  /** No spilled commit up to this one has made {@link #baseValue} obsolete. */
  @GuardedBy("this")
  private long baseSequence;

  RowEntry(Key key) {
    super(key);
  }

  @Override
  @GuardedBy("this")
  protected boolean hasData() {
    return newest != null;
  }

  @Override
  @GuardedBy("this")
  protected boolean hasUncommittedNonKeyUpdate() {
    Version first = null;
    for (Version version = newest;
        version != null && !version.commit.isLinked();
        version = version.older) {
      first = version;
    }
    return first != null && !first.isExclusive;
  }

  /** Returns whether a transaction that is still open has written the key. */
  public boolean hasUncommittedWrite() {
    Version version = newest;
    return version != null && !version.commit.isLinked();
  }

  @SuppressWarnings("ReferenceEquality") // UNKNOWN differs from an empty value only by identity.
  static boolean isUnknown(byte @Nullable [] value) {
    return value == UNKNOWN;
  }

  /** Returns the newest version in the chain that is committed up to {@code newestVisible}. */
  @Nullable Version findCommitted(Commit newestVisible) {
    long sequence = newestVisible.sequence;
    Version version = newest;
    while (version != null && version.commit.sequence > sequence) {
      version = version.older;
    }
    return version;
  }

  /** Returns {@link #UNKNOWN} too if one of {@code spilled} may have replaced the value. */
  synchronized byte @Nullable [] getBaseValue(SpilledCommits spilled) {
    return spilled.findWriter(key.bytes, baseSequence) == 0 ? baseValue : UNKNOWN;
  }

  /** {@code value} reflects the spilled commits up to {@code sequence}. */
  synchronized void offerBaseValue(byte @Nullable [] value, long sequence) {
    if (isUnknown(baseValue)) {
      baseValue = value;
      baseSequence = sequence;
    }
  }

  /** Adds an uncommitted version. The caller's transaction holds a write lock. */
  synchronized Version push(
      Commit commit, int index, long changedMask, byte @Nullable [] value, SpilledCommits spilled) {
    Version older = newest;
    byte[] oldValue =
        older == null
            ? getBaseValue(spilled)
            : spilled.findWriter(key.bytes, older.commit.sequence) == 0 ? older.value() : UNKNOWN;
    long mask = oldValue == null ? ColumnMasks.ALL : changedMask;
    Version version = new Version(this, commit, index, mask, oldValue, value);
    version.isExclusive = isHeldExclusively();
    if (older != null) {
      version.older = older;
      older.newer = version;
    }
    newest = version;
    return version;
  }

  /** Removes the newest version, which is uncommitted. */
  synchronized void pop(Version version) {
    Version older = version.older;
    if (older != null) {
      older.newer = null;
    }
    newest = older;
  }

  /** Removes the oldest version, which has been applied. */
  @GuardedBy("this")
  void prune(Version version) {
    baseValue = version.value();
    baseSequence = version.commit.sequence;
    if (version.newer == null) {
      newest = null;
    } else {
      version.newer.older = null;
      version.newer = null;
    }
  }
}
