package dev.quorate.server.replica;

import dev.quorate.replication.Configuration;
import dev.quorate.replication.IncarnationVector;
import dev.quorate.replication.LogEvent;
import dev.quorate.replication.LogPosition;
import dev.quorate.replication.Member;
import dev.quorate.replication.Metadata;
import dev.quorate.replication.TransactionIds;
import dev.quorate.storage.log.DurableFiles;
import dev.quorate.storage.log.RecordFile;
import dev.quorate.storage.log.SegmentedLog;
import dev.quorate.transaction.apply.AppliedState;
import dev.quorate.transaction.engine.Database;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.UserPrincipal;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;

/** Operations on the data directory of a node that is not running. */
public final class OfflineDisk {
  private static final long ROW_STORE_BYTES = 64 << 20;
  private static final long REPLAY_ROW_STORE_BYTES = 512 << 20;
  private static final int READ_BATCH_BYTES = 4 << 20;

  /**
   * A new cluster skips between one and two times this many terms. The original may have held
   * further elections, and the transaction IDs of those terms must not be reused.
   */
  public static final int TERM_GAP = 1 << 15;

  private OfflineDisk() {}

  /** Returns the term in which cluster {@code clusterId} continues rows of {@code lastTerm}. */
  public static long chooseFirstTerm(long lastTerm, long clusterId) throws IOException {
    long term = lastTerm + TERM_GAP + Math.floorMod(clusterId >> Integer.SIZE, TERM_GAP);
    if (term > TransactionIds.MAX_TERM - TERM_GAP) {
      throw new IOException("term " + lastTerm + " leaves no terms for a new cluster; use pg_dump");
    }
    return term;
  }

  /**
   * What a data directory holds. After a snapshot or a cut of the log, the rows can be ahead of it.
   */
  public record Summary(long clusterId, long term, LogPosition logEnd, LogPosition appliedEnd) {
    /** Returns the position by which the survivors of a disaster rank. */
    public LogPosition getDataEnd() {
      return logEnd.compareTo(appliedEnd) >= 0 ? logEnd : appliedEnd;
    }
  }

  /** Opens the storage as a start would, and reads its positions. */
  public static Summary readSummary(DataDirectory directory) throws IOException {
    return readStorage(
        directory,
        (metadata, database, log) -> {
          AppliedState state = database.getAppliedState();
          return new Summary(
              metadata.clusterId(),
              metadata.term(),
              log.getEndPosition(),
              new LogPosition(state.appliedTerm(), state.appliedLsn()));
        });
  }

  /** Reads a node's storage, whose log continues its rows. */
  @FunctionalInterface
  interface StorageReader<T> {
    T read(Metadata metadata, Database database, SegmentedLog log) throws IOException;
  }

  static <T> T readStorage(DataDirectory directory, StorageReader<T> reader) throws IOException {
    int nodeId = directory.readNodeId();
    try (RecordFile file = RecordFile.open(directory.getMetadataFile());
        Database database = openDatabase(directory);
        SegmentedLog log =
            ReplicaStorage.openLog(
                directory,
                database.getAppliedState(),
                /* defersNeededSegments= */ false,
                () -> {
                  if (nodeId != Member.NO_NODE) {
                    MetadataStore.recordLostEvents(file, nodeId);
                  }
                })) {
      return reader.read(MetadataStore.readMetadata(file), database, log);
    }
  }

  /**
   * Makes a node of a new cluster out of {@code checkpoint}, which moves into {@code directory}.
   * The cluster starts in {@code term}, so transactions that were undecided in the checkpoint have
   * no effect. From {@code firstLostTerm} on, their outcome is unknown. Only {@code currentTerm},
   * after which the elections continue, may differ between nodes.
   */
  public static void initializeNode(
      DataDirectory directory,
      int nodeId,
      Path checkpoint,
      Configuration configuration,
      long firstLostTerm,
      long term,
      long currentTerm)
      throws IOException {
    long lsn = Database.readCheckpointState(checkpoint).appliedLsn() + 1;
    Database.writeCheckpointState(
        checkpoint,
        new AppliedState(lsn, term, lsn + 1, term, lsn, configuration.encode()),
        firstLostTerm);
    directory.claimForNode(nodeId);
    try (RecordFile file = RecordFile.open(directory.getMetadataFile())) {
      file.writeRecord(
          new Metadata(
                  configuration.clusterId(),
                  currentTerm,
                  Member.NO_NODE,
                  IncarnationVector.EMPTY,
                  false)
              .encode());
    }
    try (Database database = openDatabase(directory)) {
      database.installCheckpoint(checkpoint);
    }
    DurableFiles.syncPath(directory.getRoot());
  }

  /** Supplies consecutive committed events in batches; an empty batch is the end. */
  @FunctionalInterface
  public interface EventSource {
    List<LogEvent> readBatch() throws IOException;
  }

  /**
   * Applies the events of {@code source}, which start at the replay LSN of {@code checkpoint}, to
   * that checkpoint. It must be in the temporary directory of {@code directory}.
   */
  public static void replayLog(DataDirectory directory, Path checkpoint, EventSource source)
      throws IOException {
    Path rows = directory.createTemporaryPath("replay");
    try (Database database = openDatabase(rows, REPLAY_ROW_STORE_BYTES)) {
      database.installCheckpoint(checkpoint);
      for (List<LogEvent> batch = source.readBatch();
          !batch.isEmpty();
          batch = source.readBatch()) {
        database.apply(batch);
      }
      database.createCheckpoint(checkpoint);
    }
    DurableFiles.deleteRecursively(rows);
  }

  /** Reads an {@link EventSource}, which is valid during the call. */
  @FunctionalInterface
  public interface LogReader {
    void read(EventSource source) throws IOException;
  }

  /** Passes a node's log from LSN 1 to the last applied event, or throws if it has been trimmed. */
  public static void readWholeLog(DataDirectory directory, LogReader reader) throws IOException {
    readStorage(
        directory,
        (_, database, log) -> {
          if (log.getFirstLsn() != 1) {
            throw new IOException(
                "the log of %s starts at LSN %d, expected 1; record it with a larger --log-retention"
                    .formatted(directory.getRoot(), log.getFirstLsn()));
          }
          long lastLsn = database.getAppliedState().appliedLsn();
          AtomicLong nextLsn = new AtomicLong(1);
          reader.read(() -> {
            List<LogEvent> events = log.readEvents(nextLsn.get(), lastLsn, READ_BATCH_BYTES);
            nextLsn.addAndGet(events.size());
            return events;
          });
          return lastLsn;
        });
  }

  /** Makes the releases that lack {@code clusterVersion} refuse {@code directory}. */
  public static void raiseFormatVersion(DataDirectory directory, int clusterVersion)
      throws IOException {
    try (RecordFile file = RecordFile.open(directory.getMetadataFile())) {
      file.raiseFormatVersion(clusterVersion);
    }
  }

  /** Returns the user of the node. The root of a mounted volume may have another owner. */
  public static UserPrincipal getOwner(Path root) throws IOException {
    return Files.getOwner(root.resolve(DataDirectory.NODE_FILE));
  }

  public static boolean isDataDirectory(Path root) {
    return Files.exists(root.resolve(DataDirectory.NODE_FILE));
  }

  private static Database openDatabase(DataDirectory directory) throws IOException {
    return openDatabase(directory.getRowsDirectory(), ROW_STORE_BYTES);
  }

  /** Opens or creates a replica that can apply events, but not serve reads. */
  public static Database openDatabase(Path rows, long memoryBytes) throws IOException {
    return Database.open(
        rows,
        memoryBytes,
        () -> CompletableFuture.failedFuture(new IllegalStateException("the node is offline")));
  }
}
