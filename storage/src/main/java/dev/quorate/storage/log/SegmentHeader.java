package dev.quorate.storage.log;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The first bytes of a segment file. They lie within one sector, so they are replaced atomically.
 *
 * <pre>
 * offset  0  int   magic
 *         4  int   format version
 *         8  long  nonce
 *        16  long  first LSN
 *        24  long  previous term
 *        32  long  CRC32C of the preceding bytes
 * </pre>
 *
 * @param nonce a random number that starts each frame, so that the frames of a recycled file's
 *     earlier use are invalid
 * @param firstLsn 0 in a spare segment
 * @param previousTerm the term of the event before {@code firstLsn}
 */
record SegmentHeader(long nonce, long firstLsn, long previousTerm) {
  static final int BYTES = 40;

  private static final int MAGIC = 0x514c4f47; // "QLOG"
  private static final int FORMAT_VERSION = 1;
  private static final int CHECKSUM_OFFSET = 32;
  private static final SecureRandom RANDOM = new SecureRandom();

  static SegmentHeader createSpare() {
    return new SegmentHeader(RANDOM.nextLong() | 1, 0, 0);
  }

  /** Returns null if the header of {@code file} is damaged. */
  static @Nullable SegmentHeader readFrom(Path file) throws IOException {
    try (FileChannel channel = FileChannel.open(file)) {
      if (channel.size() < BYTES) {
        return null;
      }
      ByteBuffer bytes = ByteBuffer.allocate(BYTES);
      DurableFiles.readOrZeroFill(channel, bytes, 0);
      if (bytes.getInt() != MAGIC || bytes.getLong(CHECKSUM_OFFSET) != computeChecksum(bytes)) {
        return null;
      }
      int version = bytes.getInt();
      if (version != FORMAT_VERSION) {
        throw new IOException(
            file + " has format version " + version + "; this release reads " + FORMAT_VERSION);
      }
      return new SegmentHeader(bytes.getLong(), bytes.getLong(), bytes.getLong());
    }
  }

  boolean isSpare() {
    return firstLsn == 0;
  }

  void writeTo(FileChannel channel) throws IOException {
    ByteBuffer bytes = ByteBuffer.allocate(BYTES);
    bytes.putInt(MAGIC).putInt(FORMAT_VERSION).putLong(nonce);
    bytes.putLong(firstLsn).putLong(previousTerm).putLong(computeChecksum(bytes));
    DurableFiles.writeFully(channel, bytes.flip(), 0);
  }

  private static long computeChecksum(ByteBuffer bytes) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes.slice(0, CHECKSUM_OFFSET));
    return checksum.getValue();
  }
}
