package dev.quorate.storage.log;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.CRC32C;

/**
 * A small record that is replaced atomically and durably, in place, so that a full disk cannot
 * block a vote. The file holds two copies, written and synced in turn: a crash tears at most one,
 * and damage to either one loses nothing.
 *
 * <pre>
 * offset  0  int   CRC32C of the following bytes, up to the end of the record
 *         4  int   format version
 *         8  int   record size
 *        12        record
 * </pre>
 */
public final class RecordFile implements Closeable {
  private static final int FIRST_FORMAT_VERSION = 1;

  /** All versions have one layout. A higher one only makes earlier releases refuse the file. */
  private static final int FORMAT_VERSION = 5;

  private static final int HEADER_BYTES = 12;
  private static final int COPY_BYTES = 16 << 10;
  private static final int COPY_COUNT = 2;

  private final Path file;
  private final FileChannel channel;
  private int formatVersion = FIRST_FORMAT_VERSION;

  private RecordFile(Path file, FileChannel channel) {
    this.file = file;
    this.channel = channel;
  }

  /** Opens {@code file}, which is created with an empty record if it does not exist. */
  public static RecordFile open(Path file) throws IOException {
    if (!Files.exists(file)) {
      Path temporaryFile = file.resolveSibling(file.getFileName() + ".tmp");
      try (RecordFile created =
          new RecordFile(temporaryFile, FileChannel.open(temporaryFile, CREATE, WRITE))) {
        created.writeRecord(new byte[0]);
      }
      DurableFiles.renameDurably(temporaryFile, file);
    }
    return new RecordFile(file, FileChannel.open(file, READ, WRITE));
  }

  /**
   * Returns the newest intact copy. The caller writes it back before it relies on its durability.
   *
   * @throws CorruptDataException if both copies are damaged
   */
  public synchronized byte[] readRecord() throws IOException {
    for (long copy = 0; copy < COPY_COUNT && channel.size() >= (copy + 1) * COPY_BYTES; copy++) {
      ByteBuffer bytes = ByteBuffer.allocate(COPY_BYTES);
      DurableFiles.readOrZeroFill(channel, bytes, copy * COPY_BYTES);
      int checksum = bytes.getInt();
      int version = bytes.getInt();
      int size = bytes.getInt();
      if (size < 0 || size > bytes.remaining() || checksum != computeChecksum(bytes, size)) {
        continue;
      }
      if (version < FIRST_FORMAT_VERSION || version > FORMAT_VERSION) {
        throw new IOException(
            file + " has format version " + version + "; this release reads " + FORMAT_VERSION);
      }
      formatVersion = version;
      byte[] record = new byte[size];
      bytes.get(record);
      return record;
    }
    throw new CorruptDataException("both copies in " + file + " are damaged");
  }

  /** Durably marks the file as one that releases without {@code version} must not use. */
  public synchronized void raiseFormatVersion(int version) throws IOException {
    if (version > FORMAT_VERSION) {
      throw new IllegalArgumentException("version " + version + " exceeds " + FORMAT_VERSION);
    }
    byte[] record;
    try {
      record = readRecord();
    } catch (CorruptDataException _) {
      formatVersion = Math.max(formatVersion, version); // The write that repairs the file marks it.
      return;
    }
    if (formatVersion < version) {
      formatVersion = version;
      writeRecord(record);
    }
  }

  public synchronized void writeRecord(byte[] record) throws IOException {
    ByteBuffer bytes = ByteBuffer.allocate(COPY_BYTES);
    bytes.putInt(0).putInt(formatVersion).putInt(record.length).put(record);
    bytes.putInt(0, computeChecksum(bytes, record.length));
    for (long copy = 0; copy < COPY_COUNT; copy++) {
      DurableFiles.writeFully(channel, bytes.clear(), copy * COPY_BYTES);
      channel.force(false);
    }
  }

  private static int computeChecksum(ByteBuffer bytes, int recordSize) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes.slice(Integer.BYTES, HEADER_BYTES - Integer.BYTES + recordSize));
    return (int) checksum.getValue();
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }
}
