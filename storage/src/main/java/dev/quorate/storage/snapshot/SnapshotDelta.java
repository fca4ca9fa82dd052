package dev.quorate.storage.snapshot;

import dev.quorate.storage.log.DurableFiles;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.UUID;

/**
 * Reduces a checkpoint to the files that a receiver lacks. Table files are immutable, so those from
 * an interrupted transfer or an older checkpoint need not be sent again.
 *
 * <p>The receiver writes a listing of its table files, and the sender a listing of those that the
 * checkpoint shares. A listing is a UTF name and a UTF fingerprint for each file, then an empty
 * name.
 */
public final class SnapshotDelta {
  /**
   * A table file ends with its properties, which include the random ID of the RocksDB session that
   * wrote it. A name and a size alone recur on other nodes, and after a disk is restored.
   */
  private static final int FINGERPRINT_BYTES = 8 << 10;

  private SnapshotDelta() {}

  /** On the receiver: lists the table files in {@code directory}. */
  public static void writeListing(Path directory, DataOutputStream output) throws IOException {
    for (Path file : DurableFiles.listDirectory(directory)) {
      if (SnapshotArchive.isTableFile(file)) {
        writeEntry(file, computeFingerprint(file), output);
      }
    }
    writeEnd(output);
  }

  /** Returns the fingerprint of each listed file by name. */
  public static Map<String, String> readListing(DataInputStream input) throws IOException {
    Map<String, String> fingerprints = new HashMap<>();
    for (String name = input.readUTF(); !name.isEmpty(); name = input.readUTF()) {
      fingerprints.put(name, input.readUTF());
    }
    return fingerprints;
  }

  /**
   * On the sender: deletes from {@code checkpoint} the files that the receiver has, and lists them.
   */
  public static void removeSharedFiles(
      Path checkpoint, Map<String, String> receiverListing, DataOutputStream output)
      throws IOException {
    for (Path file : DurableFiles.listDirectory(checkpoint)) {
      String fingerprint = receiverListing.get(file.getFileName().toString());
      if (fingerprint != null && fingerprint.equals(computeFingerprint(file))) {
        writeEntry(file, fingerprint, output);
        Files.delete(file);
      }
    }
    writeEnd(output);
  }

  /**
   * On the receiver: deletes all other files, so {@code directory} never exceeds one checkpoint.
   */
  public static void retainSharedFiles(Path directory, Map<String, String> sharedListing)
      throws IOException {
    for (Path file : DurableFiles.listDirectory(directory)) {
      if (!sharedListing.containsKey(file.getFileName().toString())) {
        Files.delete(file);
      }
    }
  }

  private static void writeEntry(Path file, String fingerprint, DataOutputStream output)
      throws IOException {
    output.writeUTF(file.getFileName().toString());
    output.writeUTF(fingerprint);
  }

  private static void writeEnd(DataOutputStream output) throws IOException {
    output.writeUTF("");
    output.flush();
  }

  private static String computeFingerprint(Path file) throws IOException {
    try (FileChannel channel = FileChannel.open(file)) {
      long size = channel.size();
      ByteBuffer tail = ByteBuffer.allocate((int) Math.min(size, FINGERPRINT_BYTES));
      DurableFiles.readOrZeroFill(channel, tail, size - tail.capacity());
      return size + ":" + UUID.nameUUIDFromBytes(tail.array());
    }
  }
}
