package dev.quorate.transaction.versions;

import dev.quorate.transaction.ColumnMasks;
import dev.quorate.transaction.apply.Change;
import org.jspecify.annotations.Nullable;

/**
 * One write to a key. It joins the key's chain when it is made, and becomes visible, together with
 * its transaction's other writes, when {@link #commit} gets a sequence number.
 */
public final class Version implements Change {
  final RowEntry entry;
  final Commit commit;

  /** The position among its transaction's changes. */
  public final int index;

  final long changedMask;

  /** The value before the write; {@link RowEntry#UNKNOWN} if the writer never read it. */
  final byte @Nullable [] oldValue;

  private final byte[] key;
  private final byte @Nullable [] value;

  /** The key that this deletion gave the row, if it moved it. It is set before the commit. */
  byte @Nullable [] movedKey;

  /** Whether the writer held an exclusive lock, as for a change of a unique key. */
  boolean isExclusive;

  /** Written under the entry's monitor, and read without it. */
  volatile @Nullable Version older;

  /** Guarded by the entry's monitor. */
  @Nullable Version newer;

  Version(
      RowEntry entry,
      Commit commit,
      int index,
      long changedMask,
      byte @Nullable [] oldValue,
      byte @Nullable [] value) {
    this.entry = entry;
    this.commit = commit;
    this.index = index;
    this.changedMask = changedMask;
    this.oldValue = oldValue;
    this.key = entry.key.bytes;
    this.value = value;
  }

  @Override
  public Kind kind() {
    return value == null ? Kind.DELETE : Kind.PUT;
  }

  @Override
  public byte[] key() {
    return key;
  }

  @Override
  public byte @Nullable [] value() {
    return value;
  }

  boolean conflictsWith(long readMask) {
    return (changedMask & (readMask | ColumnMasks.EXISTENCE)) != 0;
  }
}
