package dev.quorate.transaction.versions;

import dev.quorate.transaction.Key;
import dev.quorate.transaction.locks.LockOwner;
import dev.quorate.transaction.locks.LockTable;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** The {@link RowEntry}s of one term. One lookup finds both the lock and the versions of a key. */
public final class RowTable extends LockTable<RowEntry> {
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

  void prune(Version version) {
    synchronized (version.entry) {
      version.entry.prune(version);
      removeIfUnused(version.entry);
    }
  }
}
