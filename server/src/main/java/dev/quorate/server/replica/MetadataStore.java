package dev.quorate.server.replica;

import dev.quorate.replication.Configuration;
import dev.quorate.replication.HighWaterMark;
import dev.quorate.replication.MalformedDataException;
import dev.quorate.replication.Metadata;
import dev.quorate.storage.log.CorruptDataException;
import dev.quorate.storage.log.RecordFile;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The protocol's state beside the log: the metadata on disk, and the high-water mark in memory. */
final class MetadataStore implements Closeable {
  private static final Logger LOGGER = LoggerFactory.getLogger(MetadataStore.class);

  /** Another node's directory may be missing only because it is being restored. */
  private static final int MAX_ORPHANED_MARK_COUNT = 64;

  private final RecordFile file;
  private final Path memoryDirectory;
  private final Path dataDirectory;
  private final int nodeId;
  private Metadata initialMetadata;
  private @Nullable HighWaterMark initialMark;
  private @Nullable HighWaterMark foreignMark;

  /** Found when an empty disk learned its cluster ID; the state machine may not have read it. */
  private @Nullable HighWaterMark earlierDiskMark;

  private boolean hasForeignMarkFile;
  private @Nullable HighWaterMarkFile markFile;
  private volatile long clusterId;

  MetadataStore(DataDirectory directory, Path memoryDirectory, int nodeId) throws IOException {
    this.memoryDirectory = memoryDirectory;
    this.nodeId = nodeId;
    dataDirectory = directory.getRoot().toRealPath();
    file = RecordFile.open(directory.getMetadataFile());
    initialMetadata = readMetadata(file);
    clusterId = initialMetadata.clusterId();
    if (clusterId != Configuration.NO_CLUSTER) {
      markFile = new HighWaterMarkFile(memoryDirectory, dataDirectory, clusterId, nodeId);
      // A restored node that has never run has lost nothing, even if its cluster ID is reused.
      if (initialMetadata.incarnations().getIncarnation(nodeId) != 0) {
        foreignMark = decodeMark(markFile.readForeignMark());
      }
    }
    // The file stays until the state machine replaces the mark, so that a failed start keeps it.
    hasForeignMarkFile = foreignMark != null;
    if (!hasForeignMarkFile) {
      HighWaterMarkFile.deleteOrphanedFiles(memoryDirectory, MAX_ORPHANED_MARK_COUNT);
      initialMark = markFile == null ? null : decodeMark(markFile.loadMark());
    }
  }

  private static @Nullable HighWaterMark decodeMark(byte @Nullable [] mark) {
    try {
      return mark == null ? null : HighWaterMark.decode(ByteBuffer.wrap(mark));
    } catch (MalformedDataException e) {
      LOGGER.warn("ignoring the high-water mark: {}", e.getMessage());
      return null;
    }
  }

  static Metadata readMetadata(RecordFile file) throws IOException {
    try {
      byte[] record = file.readRecord();
      if (record.length == 0) {
        return Metadata.EMPTY;
      }
      Metadata metadata = Metadata.decode(ByteBuffer.wrap(record));
      file.writeRecord(record); // The previous process may have ended before its sync.
      return metadata;
    } catch (CorruptDataException e) {
      LOGGER.error("{}; this node recovers from its peers", e.getMessage());
      return Metadata.EMPTY;
    }
  }

  /** Records durably, before the state machine starts, that the log is about to lose events. */
  void recordLostEvents() {
    initialMetadata = recordLostEvents(file, nodeId);
  }

  /** Like {@link #recordLostEvents()}, and returns the new contents of {@code file}. */
  static Metadata recordLostEvents(RecordFile file, int nodeId) {
    try {
      Metadata metadata = readMetadata(file).withLostEvents(nodeId);
      file.writeRecord(metadata.encode());
      return metadata;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  Metadata getInitialMetadata() {
    return initialMetadata;
  }

  @Nullable HighWaterMark getInitialMark() {
    return initialMark;
  }

  @Nullable HighWaterMark getForeignMark() {
    return foreignMark;
  }

  /** Returns this node's mark in {@code markClusterId}, without joining that cluster. */
  @Nullable HighWaterMark readMark(long markClusterId) {
    try {
      return decodeMark(
          new HighWaterMarkFile(memoryDirectory, dataDirectory, markClusterId, nodeId)
              .readAnyMark());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  long getClusterId() {
    return clusterId;
  }

  /**
   * Notes, on the protocol thread, the cluster that this node belongs to. Returns true if it is
   * new; then any mark that an earlier disk of this node left becomes an unproven one.
   */
  boolean joinCluster(long joinedClusterId) {
    if (joinedClusterId == clusterId || joinedClusterId == Configuration.NO_CLUSTER) {
      return false;
    }
    clusterId = joinedClusterId;
    markFile = new HighWaterMarkFile(memoryDirectory, dataDirectory, joinedClusterId, nodeId);
    try {
      earlierDiskMark = decodeMark(markFile.readAnyMark());
      if (earlierDiskMark == null) {
        markFile.deleteFile();
      } else {
        markFile.replaceFile(earlierDiskMark.toUnproven(null).encode());
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    hasForeignMarkFile = false;
    return true;
  }

  /** Blocks until {@code metadata} is durable. */
  void writeMetadata(Metadata metadata) throws IOException {
    file.writeRecord(metadata.encode());
  }

  void raiseFormatVersion(int version) throws IOException {
    file.raiseFormatVersion(version);
  }

  /** Stores the mark, on the protocol thread. A node without a cluster keeps none. */
  void storeMark(HighWaterMark mark) {
    if (markFile == null) {
      return;
    }
    if (mark.proven()) {
      earlierDiskMark = null;
    }
    byte[] record = (earlierDiskMark == null ? mark : mark.toUnproven(earlierDiskMark)).encode();
    if (!hasForeignMarkFile) {
      markFile.storeMark(record);
      return;
    }
    try {
      markFile.replaceFile(record);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    hasForeignMarkFile = false;
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
