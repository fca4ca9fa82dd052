package dev.quorate.transaction.apply;

import dev.quorate.storage.rows.DiskPolicy;
import dev.quorate.storage.rows.RowSnapshot;
import dev.quorate.transaction.ReservedKeys;
import java.nio.ByteBuffer;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The terms in which an earlier cluster may have committed transactions that these rows lack. The
 * absence of a commit record proves no abort there.
 *
 * <p>The value exists from cluster version 4. It is a list of ranges, each a first and an end term.
 */
public final class LostTerms {
  private LostTerms() {}

  /** Returns {@code stored} with the terms from {@code firstTerm} to before {@code endTerm}. */
  public static byte[] addRange(byte @Nullable [] stored, long firstTerm, long endTerm) {
    byte[] ranges = Objects.requireNonNullElse(stored, new byte[0]);
    return ByteBuffer.allocate(ranges.length + 2 * Long.BYTES)
        .put(ranges)
        .putLong(firstTerm)
        .putLong(endTerm)
        .array();
  }

  static boolean containsTerm(RowSnapshot rows, long term, DiskPolicy policy) {
    byte[] stored = rows.get(ReservedKeys.LOST_TERMS, policy);
    ByteBuffer ranges = ByteBuffer.wrap(Objects.requireNonNullElse(stored, new byte[0]));
    while (ranges.hasRemaining()) {
      long firstTerm = ranges.getLong();
      long endTerm = ranges.getLong();
      if (term >= firstTerm && term < endTerm) {
        return true;
      }
    }
    return false;
  }
}
