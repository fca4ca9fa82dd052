package dev.quorate.server.replica;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.quorate.replication.Member;
import dev.quorate.storage.log.DurableFiles;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;

/** The files of a snapshot that have arrived so far, and their source. Both survive a restart. */
final class StagedSnapshot {
  private final Path root;

  StagedSnapshot(DataDirectory directory) {
    root = directory.getSnapshotDirectory();
  }

  Path getFilesDirectory() {
    return root.resolve("files");
  }

  long getSizeBytes() {
    return DurableFiles.sumFileSizes(getFilesDirectory());
  }

  boolean exists() {
    return Files.exists(root);
  }

  /** Returns {@link Member#NO_NODE} if it is unknown. It is a hint: fingerprints decide reuse. */
  int readSourceId() {
    try {
      return Integer.parseInt(Files.readString(root.resolve("source"), ISO_8859_1));
    } catch (IOException | NumberFormatException e) {
      return Member.NO_NODE;
    }
  }

  void prepareForSource(int sourceId) throws IOException {
    DurableFiles.createDirectory(getFilesDirectory());
    if (readSourceId() != sourceId) {
      Files.writeString(root.resolve("source"), Integer.toString(sourceId));
    }
  }

  /** Returns the time from the choice of the source to the last write of a staged file. */
  long getCopyMillis() {
    long startMillis = root.resolve("source").toFile().lastModified();
    File[] files = getFilesDirectory().toFile().listFiles();
    return files == null || startMillis == 0
        ? 0
        : Arrays.stream(files)
            .mapToLong(file -> file.lastModified() - startMillis)
            .reduce(0, Math::max);
  }

  void delete() throws IOException {
    DurableFiles.deleteRecursively(root);
  }
}
