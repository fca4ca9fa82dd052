package dev.quorate.cli.admin;

import dev.quorate.server.Json;
import dev.quorate.server.NodeStatus;
import dev.quorate.server.archive.LogArchive;
import dev.quorate.server.replica.DataDirectory;
import dev.quorate.storage.log.CorruptDataException;
import dev.quorate.storage.log.DurableFiles;
import dev.quorate.storage.rows.RowStore;
import dev.quorate.storage.rows.RowStoreException;
import dev.quorate.storage.snapshot.SnapshotArchive;
import dev.quorate.storage.snapshot.SnapshotDelta;
import dev.quorate.transaction.ReservedKeys;
import dev.quorate.transaction.apply.AppliedState;
import dev.quorate.transaction.engine.Database;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import org.jspecify.annotations.Nullable;

/** A backup directory: a checkpoint of the rows in {@code rows/}, and {@code manifest.json}. */
record Backup(Path directory, Manifest manifest) {
  /** The format version of a backup is the version of its cluster. */
  static final int MAX_FORMAT_VERSION = 5;

  static final String MANIFEST_FILE = "manifest.json";
  static final String ROWS_DIRECTORY = "rows";

  /**
   * Describes a backup.
   *
   * @param nodeId the source, whose files a later backup can share; earlier releases wrote none
   * @param fileChecksums the CRC32C of each file by name
   */
  record Manifest(
      int formatVersion,
      String clusterId,
      @Nullable Integer nodeId,
      String startedAt,
      long lsn,
      long term,
      Map<String, Integer> fileChecksums) {}

  /**
   * Extracts {@code archive}, reads every file back, and only then writes the manifest. With a
   * {@code base} or a {@code partial} backup, which exclude each other, the archive starts with the
   * listing of the files that it shares with that.
   */
  static Backup create(
      Path directory,
      NodeStatus source,
      Instant startedAt,
      InputStream archive,
      @Nullable Backup base,
      @Nullable PartialBackup partial)
      throws IOException {
    Path rows = directory.resolve(ROWS_DIRECTORY);
    Map<String, Integer> checksums = new TreeMap<>();
    if (base != null) {
      checksums.putAll(
          base.linkFiles(SnapshotDelta.readListing(new DataInputStream(archive)).keySet(), rows));
    } else if (partial != null) {
      Map<String, String> shared = SnapshotDelta.readListing(new DataInputStream(archive));
      SnapshotDelta.retainSharedFiles(rows, shared);
      checksums.putAll(partial.fileChecksums());
      checksums.keySet().retainAll(shared.keySet());
    }
    long reusedBytes = DurableFiles.sumFileSizes(rows);
    checksums.putAll(
        SnapshotArchive.extractArchive(
            archive, rows, new ProgressPrinter().createListener("copied")));
    if (base != null || partial != null) {
      System.out.printf(
          "Reused %,d bytes of %s, and copied %,d%n",
          reusedBytes,
          base == null ? "the interrupted run" : base.directory,
          DurableFiles.sumFileSizes(rows) - reusedBytes);
    }
    AppliedState state = Database.readCheckpointState(rows);
    Manifest manifest =
        new Manifest(
            Objects.requireNonNullElse(source.clusterVersion(), 1),
            String.valueOf(source.clusterId()),
            source.nodeId(),
            startedAt.toString(),
            state.appliedLsn(),
            state.appliedTerm(),
            checksums);
    Backup backup = new Backup(directory, manifest);
    try {
      backup.verifyContents();
    } catch (CorruptDataException e) {
      throw base == null
          ? e
          : new IOException(
              e.getMessage() + ". The file may come from " + base.directory + "; omit --base", e);
    }
    DurableFiles.replaceText(directory.resolve(MANIFEST_FILE), Json.format(manifest) + "\n");
    return backup;
  }

  /**
   * Returns the listing of the table files in the backup {@code directory} that {@link
   * SnapshotDelta} defines.
   */
  static byte[] encodeListing(Path directory) throws IOException {
    ByteArrayOutputStream listing = new ByteArrayOutputStream();
    SnapshotDelta.writeListing(directory.resolve(ROWS_DIRECTORY), new DataOutputStream(listing));
    return listing.toByteArray();
  }

  /** Hard links keep each backup complete, so that any of them can be deleted or copied alone. */
  private Map<String, Integer> linkFiles(Set<String> names, Path target) throws IOException {
    DurableFiles.createDirectory(target);
    Map<String, Integer> checksums = new TreeMap<>(manifest.fileChecksums());
    checksums.keySet().retainAll(names);
    for (String name : names) {
      if (!checksums.containsKey(name)) {
        throw new CorruptDataException(
            "the backup is damaged: the manifest of " + directory + " lacks " + name);
      }
      Path fileName = Path.of(name).getFileName();
      try {
        Files.createLink(
            target.resolve(fileName), directory.resolve(ROWS_DIRECTORY).resolve(fileName));
      } catch (FileSystemException e) {
        throw new IOException(
            "--base needs both backups on one file system with hard links: " + e.getMessage(), e);
      }
    }
    return checksums;
  }

  static boolean isEntryName(String name) {
    return Set.of(ROWS_DIRECTORY, MANIFEST_FILE, MANIFEST_FILE + ".tmp", PartialBackup.SOURCE_FILE)
        .contains(name);
  }

  static Backup open(Path directory) throws IOException {
    if (!Files.isDirectory(directory)) {
      throw new IOException("the backup " + directory + " does not exist, or is not a directory");
    }
    DataDirectory.checkComplete(directory);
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
    AppliedState state = readState();
    if (state.appliedLsn() != manifest.lsn() || state.appliedTerm() != manifest.term()) {
      throw new CorruptDataException("the rows in " + directory + " do not match the manifest");
    }
  }

  AppliedState readState() throws IOException {
    try {
      return Database.readCheckpointState(directory.resolve(ROWS_DIRECTORY));
    } catch (RowStoreException e) {
      throw new IOException("the backup " + directory + " is damaged: " + e.getMessage(), e);
    }
  }

  /** Opens the log archive in {@code archiveDirectory}, which must continue this backup. */
  LogArchive openArchive(Path archiveDirectory) throws IOException {
    LogArchive archive = LogArchive.open(archiveDirectory, new ProgressPrinter()::printProgress);
    AppliedState state = readState();
    archive.checkContinues(manifest.clusterId(), state.replayLsn(), manifest.lsn());
    archive.checkHistory(
        state,
        RowStore.getFromCheckpoint(directory.resolve(ROWS_DIRECTORY), ReservedKeys.LOG_ARCHIVE));
    return archive;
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
}
