package dev.quorate.transaction.spill;

import dev.quorate.transaction.apply.Change;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * One write of a key, which is a deletion if {@code value} is null.
 *
 * @param olderAddress that of the transaction's previous write of the key, or {@link
 *     SpillIndex#NONE}
 */
@SuppressWarnings("ArrayRecordComponent") // Writes are never compared with each other.
public record SpilledWrite(byte[] key, byte @Nullable [] value, long address, long olderAddress)
    implements Change {
  private static final int HEADER_BYTES = 2 * Long.BYTES + 1;

  @Override
  public Kind kind() {
    return value == null ? Kind.DELETE : Kind.PUT;
  }

  /** Returns the position among its transaction's changes. */
  public int getPosition() {
    return SpillIndex.getPosition(address);
  }

  int getEncodedSize() {
    return HEADER_BYTES + (value == null ? 0 : value.length);
  }

  ByteBuffer encodeTo(ByteBuffer buffer) {
    buffer.putLong(address).putLong(olderAddress).put((byte) (value == null ? 0 : 1));
    return value == null ? buffer : buffer.put(value);
  }

  /** Reads the remainder of {@code buffer}. */
  static SpilledWrite decode(byte[] key, ByteBuffer buffer) {
    long address = buffer.getLong();
    long olderAddress = buffer.getLong();
    byte[] value = buffer.get() == 0 ? null : new byte[buffer.remaining()];
    if (value != null) {
      buffer.get(value);
    }
    return new SpilledWrite(key, value, address, olderAddress);
  }
}
