package dev.quorate.transaction.versions;

import dev.quorate.transaction.Key;
import dev.quorate.transaction.locks.LockOwner;
import dev.quorate.transaction.locks.LockTable;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The {@link RowEntry}s of one term. One lookup finds both the lock and the versions of a key. */
public final class RowTable extends LockTable<RowEntry> {
  private static final int STAMP_COUNT = 1 << 19;

  /**
   * By the hash of a key, an LSN at or after every pruned write of that key. It extends the history
   * to the whole term in constant memory; a collision only costs a read. Prunes run one at a time.
   */
  private final AtomicLongArray writeStamps = new AtomicLongArray(STAMP_COUNT);

  public final SpilledCommits spilledCommits = new SpilledCommits();

  public RowTable(Supplier<Stream<LockOwner>> openOwners) {
    super(openOwners);
  }

  @Override
  protected RowEntry createEntry(Key key) {
    return new RowEntry(key);
  }

  /** Locks {@code key} for {@code owner}, which must belong to this table, waiting if needed. */
  public RowEntry acquire(LockOwner owner, Key key, int mode) {
    return (RowEntry) owner.acquire(key, mode);
  }

  /**
   * Returns true only if no one has written {@code key} since {@code lsn}, which is of this term.
   *
   * @param entry the key's entry, if it has one
   */
  public boolean isUnchangedSince(Key key, @Nullable RowEntry entry, long lsn) {
    // In this order, because a version is stamped before it leaves its chain.
    return (entry == null || entry.newest == null)
        && writeStamps.get(getStampIndex(key)) <= lsn
        && !spilledCommits.mayHaveCommitAfter(lsn);
  }

  /** Saves a read of a locked {@code entry}, if it still has {@code value} of {@code lsn}. */
  public void offerValue(RowEntry entry, byte @Nullable [] value, long lsn) {
    // Read first, so that a spilled commit that the check misses makes the value obsolete.
    long spilledSequence = spilledCommits.getLastSequence();
    if (isUnchangedSince(entry.key, entry, lsn)) {
      entry.offerBaseValue(value, spilledSequence);
    }
  }

  /** Removes {@code version}, which the row store holds as of {@code appliedLsn}. */
  void prune(Version version, long appliedLsn) {
    writeStamps.lazySet(getStampIndex(version.entry.key), appliedLsn);
    synchronized (version.entry) {
      version.entry.prune(version);
      removeIfUnused(version.entry);
    }
  }

  private static int getStampIndex(Key key) {
    return key.hashCode() & (STAMP_COUNT - 1);
  }
}
