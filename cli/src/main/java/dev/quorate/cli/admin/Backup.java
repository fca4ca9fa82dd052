package dev.quorate.cli.admin;

import dev.quorate.server.Json;
import dev.quorate.server.NodeStatus;
import dev.quorate.server.replica.DataDirectory;
import dev.quorate.storage.log.CorruptDataException;
import dev.quorate.storage.log.DurableFiles;
import dev.quorate.storage.snapshot.SnapshotArchive;
import dev.quorate.transaction.apply.AppliedState;
import dev.quorate.transaction.engine.Database;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;

/** A backup directory: a checkpoint of the rows in {@code rows/}, and {@code manifest.json}. */
record Backup(Path directory, Manifest manifest) {
  /** The format version of a backup is the version of its cluster. */
  private static final int MAX_FORMAT_VERSION = 2;

  private static final String MANIFEST_FILE = "manifest.json";
  private static final String ROWS_DIRECTORY = "rows";

  /** Describes a backup; {@code fileChecksums} holds the CRC32C of each file by name. */
  record Manifest(
      int formatVersion,
      String clusterId,
      String startedAt,
      long lsn,
      long term,
      Map<String, Integer> fileChecksums) {}

  /** Extracts {@code archive}, reads every file back, and only then writes the manifest. */
  static Backup create(Path directory, NodeStatus source, Instant startedAt, InputStream archive)
      throws IOException {
    Path rows = directory.resolve(ROWS_DIRECTORY);
    Map<String, Integer> checksums =
        SnapshotArchive.extractArchive(
            archive, rows, new ProgressPrinter().createListener("copied"));
    AppliedState state = Database.readCheckpointState(rows);
    Manifest manifest =
        new Manifest(
            Objects.requireNonNullElse(source.clusterVersion(), 1),
            String.valueOf(source.clusterId()),
            startedAt.toString(),
            state.appliedLsn(),
            state.appliedTerm(),
            new TreeMap<>(checksums));
    Backup backup = new Backup(directory, manifest);
    backup.verifyContents();
    Path temporaryFile = directory.resolve(MANIFEST_FILE + ".tmp");
    DurableFiles.syncPath(Files.writeString(temporaryFile, Json.format(manifest) + "\n"));
    DurableFiles.renameDurably(temporaryFile, directory.resolve(MANIFEST_FILE));
    return backup;
  }

  static Backup open(Path directory) throws IOException {
    if (!Files.isDirectory(directory)) {
      throw new IOException("the backup " + directory + " does not exist, or is not a directory");
    }
    Path file = directory.resolve(MANIFEST_FILE);
    if (!Files.exists(file)) {
      throw new IOException(directory + " is not a complete backup: it has no " + MANIFEST_FILE);
    }
    String text = new String(Files.readAllBytes(file), StandardCharsets.UTF_8);
    Manifest manifest;
    try {
      manifest = Json.parse(text, Manifest.class);
    } catch (IOException e) {
      throw new IOException("the backup is damaged: " + file + " is truncated or malformed", e);
    }
    if (manifest.formatVersion() < 1 || manifest.formatVersion() > MAX_FORMAT_VERSION) {
      throw new IOException(
          "%s has format version %d; this release reads 1 to %d"
              .formatted(file, manifest.formatVersion(), MAX_FORMAT_VERSION));
    }
    if (manifest.fileChecksums() == null) {
      throw new CorruptDataException("the backup is damaged: " + file + " lists no files");
    }
    return new Backup(directory, manifest);
  }

  /** Checks every file against the manifest. */
  void verifyContents() throws IOException {
    readFiles("verified", (_, contents, _) -> contents.transferTo(OutputStream.nullOutputStream()));
    AppliedState state = Database.readCheckpointState(directory.resolve(ROWS_DIRECTORY));
    if (state.appliedLsn() != manifest.lsn() || state.appliedTerm() != manifest.term()) {
      throw new CorruptDataException("the rows in " + directory + " do not match the manifest");
    }
  }

  /** Copies the checkpoint into the new directory {@code target}, checking every file. */
  void copyRows(Path target) throws IOException {
    DurableFiles.createDirectory(target);
    readFiles(
        "restored",
        (name, contents, size) ->
            SnapshotArchive.extractFile(contents, target.resolve(name), size, (_, _) -> {}));
    DurableFiles.syncPath(target);
  }

  private interface FileConsumer {
    void consumeFile(Path name, InputStream contents, long size) throws IOException;
  }

  private void readFiles(String verb, FileConsumer consumer) throws IOException {
    ProgressPrinter progress = new ProgressPrinter();
    int fileCount = 0;
    for (Map.Entry<String, Integer> entry : manifest.fileChecksums().entrySet()) {
      Path name = Path.of(entry.getKey()).getFileName();
      Path file = directory.resolve(ROWS_DIRECTORY).resolve(name);
      if (Files.notExists(file)) {
        throw new CorruptDataException("the backup is damaged: " + file + " is missing");
      }
      CRC32C checksum = new CRC32C();
      try (InputStream contents = new CheckedInputStream(Files.newInputStream(file), checksum)) {
        consumer.consumeFile(name, contents, Files.size(file));
      }
      if ((int) checksum.getValue() != entry.getValue()) {
        throw new CorruptDataException("the backup is damaged: checksum mismatch in " + file);
      }
      progress.printProgress(
          verb + " " + ++fileCount + " of " + manifest.fileChecksums().size() + " files");
    }
  }

  String describeContents() {
    return "cluster %s at LSN %d, taken %s"
        .formatted(manifest.clusterId(), manifest.lsn(), manifest.startedAt());
  }

  /** Refuses a target that holds anything, so that no command overwrites data. */
  static void checkEmpty(Path directory) throws IOException {
    if (Files.exists(directory) && !DataDirectory.listEntryNames(directory).isEmpty()) {
      throw new IOException(
          directory + " is not empty; use a new directory. An interrupted run cannot be resumed");
    }
  }
}
