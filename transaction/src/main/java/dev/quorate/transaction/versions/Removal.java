package dev.quorate.transaction.versions;

import java.util.Arrays;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/** A committed write by which a row left a key. */
public final class Removal {
  static final Comparator<Removal> WRITE_ORDER =
      Comparator.<Removal>comparingLong(removal -> removal.sequence)
          .thenComparingInt(removal -> removal.index);

  static final Comparator<Removal> KEY_ORDER =
      Comparator.<Removal, byte[]>comparing(removal -> removal.key, Arrays::compareUnsigned)
          .thenComparing(WRITE_ORDER);

  final byte[] key;
  final byte @Nullable [] movedKey;

  /** That of its commit. */
  final long sequence;

  /** The position among its transaction's changes. */
  final int index;

  Removal(byte[] key, byte @Nullable [] movedKey, long sequence, int index) {
    this.key = key;
    this.movedKey = movedKey;
    this.sequence = sequence;
    this.index = index;
  }

  /** Returns the row's key after this write, or null if the row has ended. */
  public byte @Nullable [] getMovedKey() {
    return movedKey;
  }

  /** Returns whether both are the same write, or both are null. */
  public static boolean isSameWrite(@Nullable Removal left, @Nullable Removal right) {
    return left == null ? right == null : right != null && WRITE_ORDER.compare(left, right) == 0;
  }
}
