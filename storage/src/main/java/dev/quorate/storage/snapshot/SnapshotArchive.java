package dev.quorate.storage.snapshot;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.quorate.storage.log.CorruptDataException;
import dev.quorate.storage.log.DurableFiles;
import dev.quorate.storage.rows.RowStoreException;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.zip.CRC32C;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileReader;

/**
 * The files of a row store checkpoint as one byte stream.
 *
 * <pre>
 * int format version, int file count, long total bytes
 * for each file: UTF name, long size, contents, int CRC32C of the contents
 * </pre>
 */
public final class SnapshotArchive {
  private static final int FORMAT_VERSION = 1;

  /**
   * All versions have one layout. A backup has its cluster version, so that older releases refuse
   * it.
   */
  private static final int MAX_FORMAT_VERSION = 5;

  private static final int CHUNK_BYTES = 256 << 10;

  /** Bounds the dirty pages that a sync of the log can be made to wait for. */
  private static final long SYNC_INTERVAL_BYTES = 8 << 20;

  static {
    RocksDB.loadLibrary();
  }

  private SnapshotArchive() {}

  /** Observes a copy. It may sleep to limit the rate, or throw to cancel. */
  @FunctionalInterface
  public interface ProgressListener {
    void onProgress(long copiedBytes, long totalBytes) throws IOException;
  }

  /**
   * Writes the files in {@code directory}, and flushes {@code target}. It deletes each file once it
   * is written: a checkpoint's links keep the space of the files that compaction has replaced.
   *
   * @throws CorruptDataException if one of them is damaged
   */
  public static void moveToArchive(Path directory, OutputStream target, ProgressListener listener)
      throws IOException {
    moveToArchive(directory, target, listener, FORMAT_VERSION);
  }

  /**
   * Writes and deletes the files in {@code directory}. Releases that lack {@code clusterVersion}
   * refuse the archive.
   */
  public static void moveToArchive(
      Path directory, OutputStream target, ProgressListener listener, int clusterVersion)
      throws IOException {
    List<Path> files = DurableFiles.listDirectory(directory);
    long totalBytes = 0;
    for (Path file : files) {
      totalBytes += Files.size(file);
    }
    DataOutputStream output = new DataOutputStream(target);
    output.writeInt(clusterVersion);
    output.writeInt(files.size());
    output.writeLong(totalBytes);
    byte[] chunk = new byte[CHUNK_BYTES];
    long copiedBytes = 0;
    for (Path file : files) {
      verifyTable(file);
      output.writeUTF(file.getFileName().toString());
      output.writeLong(Files.size(file));
      CRC32C checksum = new CRC32C();
      try (InputStream contents = Files.newInputStream(file)) {
        for (int size; (size = readChunk(file, contents, chunk)) > 0; ) {
          checksum.update(chunk, 0, size);
          output.write(chunk, 0, size);
          copiedBytes += size;
          listener.onProgress(copiedBytes, totalBytes);
        }
      }
      output.writeInt((int) checksum.getValue());
      Files.delete(file);
    }
    output.flush();
  }

  private static int readChunk(Path file, InputStream contents, byte[] chunk)
      throws CorruptDataException {
    try {
      return contents.read(chunk);
    } catch (IOException e) {
      throw new CorruptDataException("cannot read " + file + ": " + e.getMessage());
    }
  }

  /**
   * Extracts into {@code directory}, and returns the CRC32C of each file by name. A file gets its
   * name only when it is verified and synced.
   */
  public static Map<String, Integer> extractArchive(
      InputStream source, Path directory, ProgressListener listener) throws IOException {
    DataInputStream input = new DataInputStream(source);
    int version = input.readInt();
    if (version < FORMAT_VERSION || version > MAX_FORMAT_VERSION) {
      throw new IOException(
          "the snapshot has format version "
              + version
              + "; this release reads "
              + MAX_FORMAT_VERSION);
    }
    int fileCount = input.readInt();
    long totalBytes = input.readLong();
    DurableFiles.createDirectory(directory);
    Map<String, Integer> checksums = new LinkedHashMap<>();
    long copiedBytes = 0;
    for (int index = 0; index < fileCount; index++) {
      String name = input.readUTF();
      if (!name.matches("\\w[\\w.-]*")) {
        throw new CorruptDataException("invalid file name in the snapshot: " + name);
      }
      long size = input.readLong();
      long previousBytes = copiedBytes;
      Path file = directory.resolve(name + ".partial");
      int checksum =
          extractFile(
              input,
              file,
              size,
              (bytes, _) -> listener.onProgress(previousBytes + bytes, totalBytes));
      if (checksum != input.readInt()) {
        throw new CorruptDataException("checksum mismatch in snapshot file " + name);
      }
      Files.move(file, directory.resolve(name));
      checksums.put(name, checksum);
      copiedBytes += size;
    }
    DurableFiles.syncPath(directory);
    return checksums;
  }

  /** Copies {@code size} bytes to the new {@code file}, syncs it, and returns their CRC32C. */
  public static int extractFile(InputStream source, Path file, long size, ProgressListener listener)
      throws IOException {
    DataInputStream input = new DataInputStream(source);
    byte[] chunk = new byte[CHUNK_BYTES];
    CRC32C checksum = new CRC32C();
    try (FileChannel channel = FileChannel.open(file, CREATE_NEW, WRITE)) {
      for (long offset = 0; offset < size; ) {
        int chunkSize = (int) Math.min(CHUNK_BYTES, size - offset);
        input.readFully(chunk, 0, chunkSize);
        checksum.update(chunk, 0, chunkSize);
        DurableFiles.writeFully(channel, ByteBuffer.wrap(chunk, 0, chunkSize), offset);
        offset += chunkSize;
        if (offset % SYNC_INTERVAL_BYTES == 0) {
          channel.force(false);
        }
        listener.onProgress(offset, size);
      }
      channel.force(true);
    }
    return (int) checksum.getValue();
  }

  public static boolean isTableFile(Path file) {
    return file.toString().endsWith(".sst");
  }

  /** Checks the block checksums, so that damage on this disk never spreads to a copy. */
  public static void verifyTable(Path file) throws IOException {
    if (isTableFile(file)) {
      try (Options options = new Options();
          SstFileReader reader = new SstFileReader(options)) {
        reader.open(file.toString());
        reader.verifyChecksum();
      } catch (RocksDBException e) {
        String message = "cannot verify " + file + ": " + e.getMessage();
        throw RowStoreException.isDamage(e)
            ? new CorruptDataException(message)
            : new IOException(message, e);
      }
    }
  }
}
