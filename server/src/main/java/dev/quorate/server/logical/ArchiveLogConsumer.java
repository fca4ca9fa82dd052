package dev.quorate.server.logical;

import dev.quorate.replication.LogEvent;
import dev.quorate.server.replica.LocalReplica;
import dev.quorate.sql.catalog.ClusterVersion;
import java.io.IOException;
import java.time.Duration;
import java.util.List;

/**
 * The log archive's need for the log. Unlike a slot, an archive that cannot continue stays recorded
 * until an operator releases it, so a node does not wait for events that every peer has trimmed.
 */
final class ArchiveLogConsumer implements LogCopier.Consumer {
  private static final Duration RETRY_DELAY = Duration.ofSeconds(10);

  private final LocalReplica replica;
  private final PeerLogs peers;
  private final Runnable positionLoader;
  private long nextAttemptNanos = System.nanoTime();

  /** {@code positionLoader} sets the archive's hold on the log from the rows. */
  ArchiveLogConsumer(SlotRegistry registry, Runnable positionLoader) {
    this.positionLoader = positionLoader;
    replica = registry.replica;
    peers = new PeerLogs(registry.transport);
  }

  @Override
  public String getName() {
    return "the archive";
  }

  @Override
  public void reloadPosition() {
    positionLoader.run();
    nextAttemptNanos = System.nanoTime();
  }

  @Override
  public long findRestartLsn() {
    return Math.max(1, replica.getLogHold().getArchiveLsn());
  }

  @Override
  public List<LogEvent> fetchEvents(long fromLsn) throws IOException {
    if (System.nanoTime() - nextAttemptNanos < 0
        || !replica.getClusterVersion().isAtLeast(ClusterVersion.V4)) {
      return List.of();
    }
    PeerLogs.Result result = peers.fetchEvents(fromLsn);
    if (result.isTrimmedEverywhere()) {
      nextAttemptNanos = System.nanoTime() + RETRY_DELAY.toNanos();
    } else if (result.events().isEmpty()) {
      throw new IOException("no reachable node has the log from LSN " + fromLsn);
    }
    return result.events();
  }
}
