package dev.quorate.server.replica;

import dev.quorate.replication.LogEvent;
import dev.quorate.replication.LogRange;
import dev.quorate.replication.SnapshotDescriptor;
import dev.quorate.replication.protocol.RecoveredLog;
import dev.quorate.server.CloseStack;
import dev.quorate.server.NodeConfig;
import dev.quorate.storage.log.CorruptDataException;
import dev.quorate.storage.log.SegmentedLog;
import dev.quorate.transaction.ReadIndex;
import dev.quorate.transaction.engine.Database;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A data directory after the start has read its log. An open transaction can hold hundreds of
 * gigabytes of log, so one pass verifies it, indexes it and rebuilds the applier's buffers.
 */
record RecoveredStorage(ReplicaStorage storage, RecoveredLog log) {
  private static final Logger LOGGER = LoggerFactory.getLogger(RecoveredStorage.class);
  static final Path MEMORY_DIRECTORY = Path.of("/dev/shm");

  static RecoveredStorage open(
      NodeConfig config, DataDirectory directory, ReadIndex readIndex, CloseStack resources)
      throws IOException {
    MetadataStore metadata =
        resources.add(new MetadataStore(directory, MEMORY_DIRECTORY, config.nodeId()));
    for (boolean defersVerification = true; ; defersVerification = false) {
      CloseStack attempt = resources.add(new CloseStack());
      Database database =
          attempt.add(
              Database.open(directory.getRowsDirectory(), config.offHeapBytes(), readIndex));
      SegmentedLog log =
          attempt.add(
              ReplicaStorage.openLog(
                  directory,
                  database.getAppliedState(),
                  defersVerification,
                  metadata::recordLostEvents));
      try {
        return new RecoveredStorage(
            new ReplicaStorage(directory, database, log, metadata), readLog(config, database, log));
      } catch (CorruptDataException e) {
        if (!defersVerification) {
          throw e;
        }
        LOGGER.warn("verifying the whole log: {}", e.getMessage());
        // The applier may have events that the repaired log will lack, so it is opened again too.
        attempt.close();
      }
    }
  }

  private static RecoveredLog readLog(NodeConfig config, Database database, SegmentedLog log)
      throws IOException {
    SnapshotDescriptor store = database.getAppliedState().toDescriptor();
    RecoveredLog recovered = new RecoveredLog(store, config.replicaSettings());
    // Only the applied event proves that the ones before it are committed.
    boolean replays =
        store.replayLsn() <= store.appliedLsn() && log.containsEvent(store.getAppliedPosition());
    for (long lsn = log.getFirstLsn(); lsn <= log.getLastLsn(); ) {
      LogRange range = log.findUnverifiedRange(lsn);
      if (range != null && range.lastLsn() < store.replayLsn()) {
        recovered.add(range);
        lsn = range.lastLsn() + 1;
        continue;
      }
      // A read ends with its segment.
      List<LogEvent> events = log.readEvents(lsn, log.getLastLsn(), Integer.MAX_VALUE);
      events.forEach(recovered::add);
      recovered.addPadding(log.getPaddingBytesAfter(events.getLast().getLsn()));
      if (replays) {
        database.apply(
            events.subList(
                Math.clamp(store.replayLsn() - lsn, 0, events.size()),
                Math.clamp(store.appliedLsn() + 1 - lsn, 0, events.size())));
      }
      lsn += events.size();
    }
    if (replays) {
      recovered.markReplayed();
    }
    return recovered;
  }
}
