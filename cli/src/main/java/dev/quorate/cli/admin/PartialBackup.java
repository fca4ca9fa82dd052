package dev.quorate.cli.admin;

import dev.quorate.storage.log.CorruptDataException;
import dev.quorate.storage.log.DurableFiles;
import dev.quorate.storage.snapshot.SnapshotArchive;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import org.jspecify.annotations.Nullable;

/**
 * The table files that an interrupted backup has copied. The next run takes a new checkpoint of the
 * same node, and keeps those that it still has.
 *
 * @param fileChecksums the CRC32C of each file by name
 */
record PartialBackup(Map<String, Integer> fileChecksums) {
  /**
   * Has the ID of the source until the backup is complete. It is a hint: fingerprints decide reuse.
   */
  static final String SOURCE_FILE = "source-node";

  static boolean exists(Path directory) {
    String[] names = directory.resolve(Backup.ROWS_DIRECTORY).toFile().list();
    return names != null
        && Arrays.stream(names).map(Path::of).anyMatch(SnapshotArchive::isTableFile);
  }

  static @Nullable Integer readSourceId(Path directory) {
    try {
      return Integer.valueOf(Files.readString(directory.resolve(SOURCE_FILE)));
    } catch (IOException | NumberFormatException _) {
      return null;
    }
  }

  /** Deletes all but the undamaged table files of {@code directory}. */
  static PartialBackup open(Path directory) throws IOException {
    Files.deleteIfExists(directory.resolve(Backup.MANIFEST_FILE));
    ProgressPrinter progress = new ProgressPrinter();
    Map<String, Integer> checksums = new TreeMap<>();
    for (Path file : DurableFiles.listDirectory(directory.resolve(Backup.ROWS_DIRECTORY))) {
      if (SnapshotArchive.isTableFile(file) && isUndamaged(file)) {
        CRC32C checksum = new CRC32C();
        try (InputStream contents = new CheckedInputStream(Files.newInputStream(file), checksum)) {
          contents.transferTo(OutputStream.nullOutputStream());
        }
        checksums.put(file.getFileName().toString(), (int) checksum.getValue());
        progress.printProgress("checked " + checksums.size() + " files of the interrupted run");
      } else {
        Files.delete(file);
      }
    }
    return new PartialBackup(checksums);
  }

  private static boolean isUndamaged(Path file) throws IOException {
    try {
      SnapshotArchive.verifyTable(file);
      return true;
    } catch (CorruptDataException _) {
      return false;
    }
  }
}
