package dev.quorate.transaction.apply;

import io.airlift.compress.v3.lz4.Lz4JavaCompressor;
import io.airlift.compress.v3.lz4.Lz4JavaDecompressor;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The changes of a large payload, as their size (4), the size of their LZ4 block (4), that block,
 * and padding. See journal/bulk-loads.md.
 *
 * <p>The limits on unapplied events, which bound a takeover, count bytes of the log. The padding
 * keeps a byte from costing the applier more than it does for uncompressed narrow rows.
 */
final class CompressedChanges {
  private static final int MIN_BYTES_PER_CHANGE = 20;
  private static final int MAX_RATIO = 8;
  private static final int MIN_INPUT_BYTES = 16 << 10;

  /** A larger payload holds a wide row, whose copies no memory budget would cover. */
  private static final int MAX_INPUT_BYTES = 1 << 20;

  private CompressedChanges() {}

  /**
   * Returns the header of {@code payload} and its encoded changes, or null if that saves little.
   */
  static byte @Nullable [] tryEncode(byte[] payload, int headerBytes, int changeCount) {
    int inputBytes = payload.length - headerBytes;
    int minBytes = Math.max(changeCount * MIN_BYTES_PER_CHANGE, inputBytes / MAX_RATIO);
    int maxBytes = inputBytes / 4 * 3;
    if (inputBytes < MIN_INPUT_BYTES || inputBytes > MAX_INPUT_BYTES || minBytes > maxBytes) {
      return null;
    }
    Lz4JavaCompressor compressor = new Lz4JavaCompressor();
    byte[] block = new byte[compressor.maxCompressedLength(inputBytes)];
    int blockBytes = compressor.compress(payload, headerBytes, inputBytes, block, 0, block.length);
    if (blockBytes > maxBytes) {
      return null;
    }
    return ByteBuffer.allocate(headerBytes + 2 * Integer.BYTES + Math.max(blockBytes, minBytes))
        .put(payload, 0, headerBytes)
        .putInt(inputBytes)
        .putInt(blockBytes)
        .put(block, 0, blockBytes)
        .array();
  }

  /** Returns the changes that are encoded at the position of {@code input}. */
  static ByteBuffer decode(ByteBuffer input) {
    byte[] changes = new byte[input.getInt()];
    byte[] block = new byte[input.getInt()];
    input.get(block);
    new Lz4JavaDecompressor().decompress(block, 0, block.length, changes, 0, changes.length);
    return ByteBuffer.wrap(changes);
  }
}
