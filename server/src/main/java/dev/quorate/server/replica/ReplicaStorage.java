package dev.quorate.server.replica;

import dev.quorate.replication.Configuration;
import dev.quorate.replication.Member;
import dev.quorate.replication.Startup;
import dev.quorate.server.NodeConfig;
import dev.quorate.storage.log.DurableFiles;
import dev.quorate.storage.log.SegmentedLog;
import dev.quorate.transaction.apply.AppliedState;
import dev.quorate.transaction.engine.Database;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The open contents of a data directory, and what the state machine starts from. */
record ReplicaStorage(
    DataDirectory directory, Database database, SegmentedLog log, MetadataStore metadata) {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReplicaStorage.class);
  private static final int SEGMENT_BYTES = 16 << 20;

  /** Runs {@code lossRecorder} before it cuts a damaged log, and not for a torn tail. */
  static SegmentedLog openLog(
      DataDirectory directory,
      AppliedState state,
      boolean defersNeededSegments,
      Runnable lossRecorder)
      throws IOException {
    return SegmentedLog.open(
        directory.getLogDirectory(),
        directory.getQuarantineDirectory(),
        SEGMENT_BYTES,
        state.replayLsn() - 1,
        state.termBeforeReplay(),
        defersNeededSegments,
        damage -> {
          LOGGER.error("the log is damaged and will be repaired from peers: {}", damage);
          lossRecorder.run();
        });
  }

  void deleteQuarantine() {
    try {
      DurableFiles.deleteRecursively(directory.getQuarantineDirectory());
    } catch (IOException e) {
      LOGGER.warn("cannot delete {}: {}", directory.getQuarantineDirectory(), e.toString());
    }
  }

  Startup createStartup(NodeConfig config) throws IOException {
    // An empty address means "as in --cluster", which may differ between nodes, as behind NAT.
    List<Member> members =
        config.cluster().keySet().stream().map(nodeId -> new Member(nodeId, "", true)).toList();
    Startup.Mode mode = config.bootstrap() ? Startup.Mode.BOOTSTRAP : Startup.Mode.NORMAL;
    return new Startup(
        config.nodeId(),
        new Configuration(Configuration.NO_CLUSTER, members),
        TrustMark.consume(directory, RecoveredStorage.MEMORY_DIRECTORY)
            ? Startup.Mode.TRUST_DISK
            : mode,
        metadata.getInitialMetadata(),
        metadata.getInitialMark(),
        metadata.getForeignMark(),
        System.currentTimeMillis(),
        new SecureRandom().nextLong());
  }
}
