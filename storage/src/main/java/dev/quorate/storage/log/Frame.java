package dev.quorate.storage.log;

import dev.quorate.replication.LogEvent;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The events of one write and sync, all of one term. A frame with no events is only a sync mark.
 *
 * <pre>
 * offset  0  long  the segment's nonce
 *         8  int   CRC32C of all following bytes
 *        12  int   size, this header and the padding included
 *        16  long  term
 *        24  int   event count
 *        28        events, then zeros up to a multiple of 8 bytes
 * </pre>
 */
record Frame(long term, int eventCount, ByteBuffer eventBytes) {
  static final int HEADER_BYTES = 28;
  static final int ALIGNMENT = Long.BYTES;

  private static final int CHECKSUM_OFFSET = 8;
  private static final int SIZE_OFFSET = 12;
  private static final int TERM_OFFSET = 16;
  private static final int COUNT_OFFSET = 24;

  static int computeSize(int eventBytes) {
    return Math.ceilDiv(HEADER_BYTES + eventBytes, ALIGNMENT) * ALIGNMENT;
  }

  /** Encodes a frame into {@code target}, whose position is 0. */
  static void encode(ByteBuffer target, long nonce, long term, List<LogEvent> events) {
    target.putLong(nonce).putInt(0).putInt(0).putLong(term).putInt(events.size());
    for (LogEvent event : events) {
      target.put(event.getEncodedBytes());
    }
    while (target.position() % ALIGNMENT != 0) {
      target.put((byte) 0);
    }
    int size = target.position();
    target.putInt(SIZE_OFFSET, size).putInt(CHECKSUM_OFFSET, computeChecksum(target, 0, size));
  }

  /** Returns the frame at the position of {@code source} and skips it, or null if it is invalid. */
  static @Nullable Frame decode(ByteBuffer source, long nonce) {
    int start = source.position();
    if (source.remaining() < HEADER_BYTES || source.getLong(start) != nonce) {
      return null;
    }
    int size = source.getInt(start + SIZE_OFFSET);
    if (size < HEADER_BYTES
        || size > source.remaining()
        || source.getInt(start + CHECKSUM_OFFSET) != computeChecksum(source, start, size)) {
      return null;
    }
    source.position(start + size);
    return new Frame(
        source.getLong(start + TERM_OFFSET),
        source.getInt(start + COUNT_OFFSET),
        source.slice(start + HEADER_BYTES, size - HEADER_BYTES));
  }

  /** Returns whether any frame starts after the invalid one at the position of {@code source}. */
  static boolean hasSuccessor(ByteBuffer source, long nonce) {
    int lastOffset = source.limit() - Long.BYTES;
    for (int offset = source.position() + ALIGNMENT; offset <= lastOffset; offset += ALIGNMENT) {
      if (source.getLong(offset) == nonce) {
        return true;
      }
    }
    return false;
  }

  private static int computeChecksum(ByteBuffer buffer, int start, int size) {
    CRC32C checksum = new CRC32C();
    checksum.update(buffer.slice(start + SIZE_OFFSET, size - SIZE_OFFSET));
    return (int) checksum.getValue();
  }
}
