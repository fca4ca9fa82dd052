package dev.quorate.server.replica;

import dev.quorate.replication.Configuration;
import dev.quorate.replication.EventStatus;
import dev.quorate.replication.LogEvent;
import dev.quorate.replication.LogRange;
import dev.quorate.replication.Member;
import dev.quorate.replication.TransactionIds;
import dev.quorate.sql.catalog.ClusterVersion;
import dev.quorate.storage.log.SegmentedLog;
import dev.quorate.transaction.apply.AppliedState;
import dev.quorate.transaction.apply.Payload;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Makes a stopped replica the only voter of a new cluster, with every commit record in its log. See
 * journal/disaster-recovery.md.
 */
public final class DisasterRecovery {
  private static final int READ_BYTES = 1 << 20;
  private static final int SCAN_EVENT_COUNT = 1 << 10;

  /** A commit record; {@code micros} may be {@link Payload#NO_TIME}. */
  public record Commit(long transactionId, long lsn, long micros) {}

  /**
   * What a new cluster would start from.
   *
   * @param endLsn the last event that the rows or the log hold
   * @param lastCommit null if the retained log has none
   * @param highestTerm the highest term that the node knows
   * @param lastOpenedTerm the highest term whose opening event is known to be committed. That
   *     decided every transaction of an earlier term.
   */
  public record Plan(
      long endLsn, @Nullable Commit lastCommit, long highestTerm, long lastOpenedTerm) {}

  private DisasterRecovery() {}

  /** Changes no more than a start of the node would. */
  public static Plan createPlan(DataDirectory directory) throws IOException {
    if (directory.readNodeId() == Member.NO_NODE) {
      throw new IOException(
          "the file " + DataDirectory.NODE_FILE + " in " + directory.getRoot() + " has no node ID");
    }
    Plan plan =
        OfflineDisk.readStorage(
            directory,
            (metadata, database, log) -> scanLog(log, database.getAppliedState(), metadata.term()));
    if (plan.endLsn() == 0) {
      throw new IOException(directory.getRoot() + " has no data; use another replica, or a backup");
    }
    return plan;
  }

  /** Reads backward to the last commit record, but no old segment that may be damaged. */
  private static Plan scanLog(SegmentedLog log, AppliedState state, long currentTerm)
      throws IOException {
    Commit lastCommit = null;
    long lastOpenedTerm = state.appliedTerm();
    long toLsn = log.getLastLsn();
    while (lastCommit == null && toLsn >= log.getFirstLsn()) {
      long fromLsn = Math.max(log.getFirstLsn(), toLsn - SCAN_EVENT_COUNT + 1);
      LogRange unverified;
      while (fromLsn <= toLsn && (unverified = log.findUnverifiedRange(fromLsn)) != null) {
        fromLsn = unverified.lastLsn() + 1;
      }
      if (fromLsn > toLsn) {
        break;
      }
      OfflineDisk.EventSource source = openSource(log, fromLsn, toLsn);
      for (List<LogEvent> batch = source.readBatch();
          !batch.isEmpty();
          batch = source.readBatch()) {
        for (LogEvent event : batch) {
          // A coordinator logs no transaction before its opening event is committed.
          if (event.getTransactionId() != TransactionIds.NONE) {
            lastOpenedTerm = Math.max(lastOpenedTerm, event.getTerm());
          }
          if (event.getStatus() == EventStatus.COMMITTED) {
            lastCommit =
                new Commit(
                    event.getTransactionId(),
                    event.getLsn(),
                    Payload.getCommitMicros(event.getPayload()));
          }
        }
      }
      toLsn = fromLsn - 1;
    }
    long highestTerm =
        Math.max(currentTerm, Math.max(state.appliedTerm(), log.getEndPosition().term()));
    // Damage can cut the log below the rows, whose last commit is then a later one.
    return log.getLastLsn() < state.appliedLsn()
        ? new Plan(state.appliedLsn(), null, highestTerm, lastOpenedTerm)
        : new Plan(log.getLastLsn(), lastCommit, highestTerm, lastOpenedTerm);
  }

  /**
   * Returns the new cluster ID. The log's tail may be uncommitted, so it is applied to a copy of
   * the rows, and a failure until then leaves a valid member of the old cluster.
   */
  public static long createCluster(DataDirectory directory, Plan plan) throws IOException {
    int nodeId = directory.readNodeId();
    long clusterId = new SecureRandom().nextLong(1, Long.MAX_VALUE);
    long term = OfflineDisk.chooseFirstTerm(plan.highestTerm(), clusterId);
    directory.clearTemporaryDirectory();
    Path checkpoint =
        OfflineDisk.readStorage(
            directory,
            (_, database, log) -> {
              Path copy = directory.createTemporaryPath("recovery");
              long replayLsn = database.createCheckpoint(copy).replayLsn();
              OfflineDisk.replayLog(directory, copy, openSource(log, replayLsn, log.getLastLsn()));
              return copy;
            });

    directory.markRecoveryIncomplete();
    // An earlier release would report the lost transactions as aborted.
    OfflineDisk.raiseFormatVersion(directory, ClusterVersion.V4.getNumber());
    Configuration configuration =
        new Configuration(clusterId, List.of(new Member(nodeId, "", true)));
    OfflineDisk.initializeNode(
        directory, nodeId, checkpoint, configuration, plan.lastOpenedTerm(), term, term);
    // The first start would otherwise wait for the planned members in --cluster.
    TrustMark.create(directory);
    directory.markRecoveryComplete();
    return clusterId;
  }

  private static OfflineDisk.EventSource openSource(SegmentedLog log, long fromLsn, long toLsn) {
    return new OfflineDisk.EventSource() {
      private long nextLsn = fromLsn;

      @Override
      public List<LogEvent> readBatch() throws IOException {
        List<LogEvent> events =
            nextLsn > toLsn ? List.of() : log.readEvents(nextLsn, toLsn, READ_BYTES);
        nextLsn += events.size();
        return events;
      }
    };
  }
}
