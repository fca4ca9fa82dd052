package dev.quorate.cli.admin;

import dev.quorate.cli.local.StatusClient;
import dev.quorate.replication.LogEvent;
import dev.quorate.server.NodeStatus;
import dev.quorate.server.admin.BackupStatus;
import dev.quorate.server.archive.ArchiveManifest;
import dev.quorate.server.archive.ArchiveWriter;
import dev.quorate.server.archive.CommitTimes;
import dev.quorate.server.archive.EventDigest;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies the committed log to an archive, from a follower if one has it. Committed events are the
 * same on every node, so after an {@link SQLException} it continues from any other. An {@link
 * IOException} needs the operator, and ends it.
 */
final class Archiver implements Closeable {
  private static final Logger LOGGER = LoggerFactory.getLogger(Archiver.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  private static final Duration SYNC_INTERVAL = Duration.ofMillis(500);
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(500);
  private static final Duration PROGRESS_INTERVAL = Duration.ofMinutes(1);
  private static final Duration NETWORK_TIMEOUT = Duration.ofSeconds(10);

  /** Each report is a commit, so the archive of an idle cluster also shows that it is current. */
  private static final Duration REPORT_INTERVAL = Duration.ofSeconds(2);

  /** After a smaller chunk, the archiver is nearly current and waits for a larger one. */
  private static final int BACKLOG_CHUNK_BYTES = 256 << 10;

  private static final long MAX_LOOKBACK_EVENTS = 1_000_000;

  private final Path directory;
  private final ClusterOptions cluster;

  /** A host that fails moves to the end. */
  private final List<String> hosts;

  private @Nullable ArchiveWriter writer;
  private long knownSchemaVersion = -1;

  Archiver(Path directory, ClusterOptions cluster) {
    this.directory = directory;
    this.cluster = cluster;
    hosts = new ArrayList<>(cluster.hosts);
  }

  /** Runs until the process is stopped. */
  void run() throws IOException, SQLException, InterruptedException {
    String lastFailure = "";
    while (true) {
      try {
        String host = chooseHost();
        Collections.rotate(hosts, -1 - hosts.indexOf(host));
        try (AdminConnection connection = connect(host)) {
          lastFailure = "";
          copyLog(connection);
        }
      } catch (SQLException e) {
        // A first connection that fails is more likely a wrong option than an outage.
        if (writer == null && ArchiveWriter.findArchiveId(directory) == null) {
          throw e;
        }
        String failure = String.valueOf(e.getMessage());
        if (!failure.equals(lastFailure)) {
          LOGGER.warn("archiving is interrupted, and will be retried: {}", failure);
          lastFailure = failure;
        }
        if (writer != null) {
          writer.syncEvents();
        }
        Thread.sleep(RETRY_INTERVAL);
      }
    }
  }

  private AdminConnection connect(String host) throws SQLException {
    return cluster.connectToHost(host, NETWORK_TIMEOUT);
  }

  /**
   * Returns a follower that has the last archived event, or else the coordinator. An empty archive
   * prefers a node that has its reported start, but can use any.
   */
  private String chooseHost() throws IOException, SQLException {
    String coordinatorHost = null;
    String trimmedHost = null;
    SQLException failure = null;
    List<String> failedHosts = new ArrayList<>();
    for (String host : hosts) {
      try (AdminConnection connection = connect(host)) {
        NodeStatus status = connection.fetchStatus();
        long lastLsn = openWriter(connection, status).getManifest().lastLsn();
        if (lastLsn == 0
            && getReportedNextLsn(connection.fetchBackupStatus()) < status.firstLsn()) {
          trimmedHost = host;
        } else if (lastLsn == 0
            || status.firstLsn() <= lastLsn
            || hasCopiedEvent(connection, lastLsn)) {
          if (!StatusClient.isCoordinator(status)) {
            return host;
          }
          coordinatorHost = host;
        }
      } catch (SQLException e) {
        failure = e;
        failedHosts.add(host);
      }
    }
    if (coordinatorHost != null) {
      return coordinatorHost;
    }
    if (trimmedHost != null) {
      return trimmedHost;
    }
    // A host may stay down for good, so a majority that lacks the event ends the archive.
    if (failure != null && failedHosts.size() * 2 >= hosts.size()) {
      throw failure;
    }
    throw new IOException(
        "no node in --hosts still has LSN %d, so %s cannot be continued%s. Run `quorate archive release`, start an archive in a new directory, and take a backup"
            .formatted(
                Objects.requireNonNull(writer).getManifest().lastLsn(),
                directory,
                failedHosts.isEmpty()
                    ? ""
                    : ", unless one of the unreachable hosts " + failedHosts + " has it"));
  }

  /** A rebuilt node copies the events before its own log from its peers. */
  private static boolean hasCopiedEvent(AdminConnection connection, long lsn)
      throws IOException, SQLException {
    try {
      return !connection.readEvents(lsn).isEmpty();
    } catch (SQLException e) {
      if (!"55000".equals(e.getSQLState())) {
        throw e;
      }
      return false;
    }
  }

  /** Checks that the node's cluster is the archive's, and has no other archive. */
  private ArchiveWriter openWriter(AdminConnection connection, NodeStatus status)
      throws IOException, SQLException {
    BackupStatus.ArchivePosition position = connection.fetchBackupStatus().archive();
    if (position != null && !position.archiveId().equals(ArchiveWriter.findArchiveId(directory))) {
      throw new IOException(
          "the cluster is archived to another directory than %s, up to %s. To replace that archive, stop its archiver and run `quorate archive release`"
              .formatted(directory, CommitTimes.formatTime(position.lastCommitMicros())));
    }
    if (writer == null) {
      writer = ArchiveWriter.open(directory, String.valueOf(status.clusterId()));
    }
    if (!writer.getManifest().clusterId().equals(status.clusterId())) {
      throw new IOException(
          "%s is the archive of cluster %s, but node %d belongs to cluster %s; use a new directory"
              .formatted(
                  directory,
                  writer.getManifest().clusterId(),
                  status.nodeId(),
                  status.clusterId()));
    }
    return writer;
  }

  /** Returns when the source has become the coordinator, which should be spared this work. */
  private void copyLog(AdminConnection connection)
      throws IOException, SQLException, InterruptedException {
    NodeStatus source = connection.fetchStatus();
    ArchiveWriter output = openWriter(connection, source);
    long nextLsn = findNextLsn(connection, source, output);
    reportPosition(connection, output.syncEvents(), nextLsn);
    LOGGER.info("archiving from node {} ({}) at LSN {}", source.nodeId(), source.role(), nextLsn);
    IntervalTimer syncTimer = new IntervalTimer(SYNC_INTERVAL);
    IntervalTimer reportTimer = new IntervalTimer(REPORT_INTERVAL);
    IntervalTimer progressTimer = new IntervalTimer(PROGRESS_INTERVAL);
    while (true) {
      List<LogEvent> events = connection.readEvents(nextLsn);
      try {
        if (!events.isEmpty()) {
          storeTableNames(connection);
        }
      } finally {
        // The names need a quorum, and these may be the last events of a cluster that has lost it.
        output.appendEvents(events);
      }
      nextLsn += events.size();
      if (syncTimer.restartIfElapsed()) {
        output.syncEvents();
      }
      if (reportTimer.restartIfElapsed()) {
        ArchiveManifest synced = output.syncEvents();
        reportPosition(connection, synced, nextLsn);
        NodeStatus status = connection.fetchStatus();
        if (StatusClient.isCoordinator(status)
            && (status.term() != source.term() || hasFollowerJoined(source, status))) {
          return;
        }
        if (progressTimer.restartIfElapsed()) {
          LOGGER.info(
              "archived up to LSN {} of {}, at {}",
              synced.lastLsn(),
              status.commitLsn(),
              CommitTimes.formatTime(synced.lastCommitMicros()));
        }
      }
      if (events.stream().mapToLong(LogEvent::getEncodedSize).sum() < BACKLOG_CHUNK_BYTES) {
        Thread.sleep(POLL_INTERVAL);
      }
    }
  }

  private static boolean hasFollowerJoined(NodeStatus before, NodeStatus after) {
    return Objects.requireNonNullElse(after.replicaMargin(), 0)
        > Objects.requireNonNullElse(before.replicaMargin(), 0);
  }

  private long findNextLsn(AdminConnection connection, NodeStatus source, ArchiveWriter output)
      throws IOException, SQLException {
    ArchiveManifest manifest = output.getManifest();
    if (manifest.lastLsn() == 0) {
      BackupStatus status = connection.fetchBackupStatus();
      long reportedLsn = getReportedNextLsn(status);
      if (status.archive() != null && reportedLsn >= source.firstLsn()) {
        // The backups since that report rely on it.
        return reportedLsn;
      }
      BackupStatus.LastBackup backup = status.lastBackup();
      if (backup != null && backup.replayLsn() >= source.firstLsn()) {
        LOGGER.info(
            "the archive continues the backup of {}", CommitTimes.formatTime(backup.startMicros()));
        return backup.replayLsn();
      }
      LOGGER.warn("the archive continues no existing backup; run `quorate backup` now");
      return chooseFirstLsn(source.firstLsn(), status.replayLsn());
    }
    // The cluster may have other events at these LSNs after `quorate recover --trust-disk`, and
    // even in the same term after a second restore with the same --cluster-id.
    for (EventDigest archived : output.readTailDigests()) {
      if (archived.lsn() < Math.min(source.firstLsn(), manifest.lastLsn())) {
        continue;
      }
      List<LogEvent> events = connection.readEvents(archived.lsn());
      if (events.isEmpty()) {
        throw new SQLException(
            "node " + source.nodeId() + " has not applied LSN " + archived.lsn());
      }
      if (!EventDigest.of(events.getFirst()).equals(archived)) {
        throw new IOException(
            "the cluster and %s have different histories: their events at LSN %d differ. Run `quorate archive release`, start an archive in a new directory, and take a backup"
                .formatted(directory, archived.lsn()));
      }
    }
    return manifest.lastLsn() + 1;
  }

  /** Returns the {@code nextLsn} of the last {@link #reportPosition}, or the maximum if none. */
  private static long getReportedNextLsn(BackupStatus status) {
    BackupStatus.ArchivePosition position = status.archive();
    return position == null ? Long.MAX_VALUE : position.lastLsn() + 1;
  }

  /**
   * A new archive begins before {@code replayLsn}, since a backup may be running, or come from a
   * node that lags. It omits the older half of a trimmed log, which may be trimmed despite a hold.
   */
  private static long chooseFirstLsn(long logFirstLsn, long replayLsn) {
    long minLsn = logFirstLsn == 1 ? 1 : (logFirstLsn + replayLsn) / 2;
    return Math.max(minLsn, replayLsn - MAX_LOOKBACK_EVENTS);
  }

  /** Lets the nodes trim their logs before {@code nextLsn}. Everything before it must be synced. */
  private void reportPosition(AdminConnection connection, ArchiveManifest synced, long nextLsn)
      throws SQLException {
    connection.callFunction(
        "quorate_record_archive", synced.archiveId(), nextLsn - 1, synced.lastCommitMicros());
  }

  /** Precedes the appending of events, so that each archived one can be listed by table. */
  private void storeTableNames(AdminConnection connection) throws IOException, SQLException {
    long schemaVersion = connection.fetchBackupStatus().schemaVersion();
    if (schemaVersion != knownSchemaVersion) {
      connection.fetchTableNames().mergeInto(directory);
      knownSchemaVersion = schemaVersion;
    }
  }

  @Override
  public void close() throws IOException {
    if (writer != null) {
      writer.close();
    }
  }
}
