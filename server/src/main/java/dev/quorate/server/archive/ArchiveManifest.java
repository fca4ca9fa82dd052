package dev.quorate.server.archive;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.quorate.server.Json;
import dev.quorate.storage.log.CorruptDataException;
import dev.quorate.storage.log.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.CRC32C;

/**
 * The contents of {@code archive.json}. Without it, a lost last file would look like the end.
 *
 * @param lastLsn the last synced event; 0 while the archive is empty
 * @param lastCommitMicros the time of the last commit that has one, or of the archive's creation
 */
public record ArchiveManifest(
    String archiveId, String clusterId, long lastLsn, long lastTerm, long lastCommitMicros) {
  static final String FILE_NAME = "archive.json";

  /** Covers the manifest, the log files and the encoding of their events. */
  private static final int FORMAT_VERSION = 1;

  private record Envelope(int formatVersion, long checksum, ArchiveManifest manifest) {}

  static ArchiveManifest read(Path directory) throws IOException {
    if (!Files.isDirectory(directory)) {
      throw new IOException("the archive " + directory + " does not exist, or is not a directory");
    }
    Path file = directory.resolve(FILE_NAME);
    if (!Files.exists(file)) {
      throw new IOException(directory + " is not a complete archive: it has no " + FILE_NAME);
    }
    String text = new String(Files.readAllBytes(file), UTF_8);
    Envelope envelope;
    try {
      envelope = Json.parse(text, Envelope.class);
    } catch (IOException e) {
      throw new IOException("the archive is damaged: " + file + " is truncated or malformed", e);
    }
    if (envelope.formatVersion() != FORMAT_VERSION) {
      throw new IOException(
          "%s has format version %d; this release reads %d"
              .formatted(file, envelope.formatVersion(), FORMAT_VERSION));
    }
    if (envelope.manifest() == null
        || envelope.manifest().computeChecksum() != envelope.checksum()) {
      throw new CorruptDataException("the archive is damaged: checksum mismatch in " + file);
    }
    return envelope.manifest();
  }

  void write(Path directory) throws IOException {
    DurableFiles.replaceText(
        directory.resolve(FILE_NAME),
        Json.format(new Envelope(FORMAT_VERSION, computeChecksum(), this)) + "\n");
  }

  private long computeChecksum() {
    CRC32C checksum = new CRC32C();
    checksum.update(
        (archiveId + " " + clusterId + " " + lastLsn + " " + lastTerm + " " + lastCommitMicros)
            .getBytes(UTF_8));
    return checksum.getValue();
  }
}
