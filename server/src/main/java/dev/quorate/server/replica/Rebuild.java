package dev.quorate.server.replica;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.quorate.replication.Member;
import dev.quorate.server.peer.PeerStreams;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * A laggard's side of a rebuild: it repeats {@link SnapshotFetch} until it has a checkpoint that
 * the log continues. Each fetch reuses the files of the last, so a failure costs at most one file
 * and what compaction has rewritten. One thread at a time calls it. See journal/rejoin.md.
 */
final class Rebuild {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);
  private static final long RETRY_DELAY_MILLIS = 1_000;

  /** Each attempt makes the source flush its rows and link all of its files. */
  private static final long DISK_FULL_DELAY_MILLIS = 10_000;

  /** Longer than a pause or an election, and shorter than the channel's own timeout. */
  private static final long SOURCE_TIMEOUT_MILLIS = 3_000;

  private static final Duration CANCEL_TIMEOUT = Duration.ofSeconds(10);

  /** {@code replayLsn} is 0 while no checkpoint is being fetched. */
  record State(long replayLsn, boolean complete) {}

  private final DataDirectory directory;
  private final StagedSnapshot staged;
  private final PeerStreams streams;
  private final SourceSelector selector;
  private volatile @Nullable SnapshotFetch fetch;
  private volatile String waitDescription = "waiting for a source of a snapshot";
  private long stagedBytes;
  private long sourceSeenMillis;
  private long nextFetchMillis = getNowMillis();

  Rebuild(DataDirectory directory, PeerStreams streams) {
    this.directory = directory;
    this.streams = streams;
    staged = new StagedSnapshot(directory);
    selector = new SourceSelector(staged.readSourceId());
    stagedBytes = staged.getSizeBytes();
    selector.recordProgress(staged.getCopyMillis(), getNowMillis());
  }

  /** Starts, supervises or replaces the fetch, and returns within about the poll interval. */
  State advance(long clusterId, List<Integer> candidateIds) throws IOException {
    SnapshotFetch current = fetch != null ? fetch : startFetchIfDue(clusterId, candidateIds);
    if (current == null) {
      LockSupport.parkNanos(POLL_INTERVAL.toNanos());
      return new State(0, false);
    }
    if (candidateIds.contains(current.sourceId)) {
      sourceSeenMillis = getNowMillis();
    } else if (getNowMillis() - sourceSeenMillis > SOURCE_TIMEOUT_MILLIS) {
      current.cancel();
    }
    boolean ended = current.awaitEnd(POLL_INTERVAL);
    Exception failure = current.getFailure();
    if (ended && failure != null) {
      handleFailure(current, failure);
    }
    return new State(current.getReplayLsn(), ended && failure == null);
  }

  private @Nullable SnapshotFetch startFetchIfDue(long clusterId, List<Integer> candidateIds) {
    long nowMillis = getNowMillis();
    int sourceId =
        nowMillis < nextFetchMillis
            ? Member.NO_NODE
            : selector.selectSource(candidateIds, nowMillis);
    if (sourceId == Member.NO_NODE) {
      return null;
    }
    SnapshotFetch started = new SnapshotFetch(sourceId, clusterId, directory, staged);
    fetch = started;
    started.start(streams);
    return started;
  }

  private void handleFailure(SnapshotFetch failed, Exception failure) {
    waitDescription =
        "waiting to resume a snapshot from node %d: %s"
            .formatted(
                failed.sourceId,
                Objects.requireNonNullElse(failure.getMessage(), "the channel closed"));
    boolean diskFull = failure instanceof ReceiveProgress.NoSpaceException;
    long previousBytes = stagedBytes;
    stagedBytes = staged.getSizeBytes();
    if (stagedBytes > previousBytes || diskFull) {
      selector.recordProgress(staged.getCopyMillis(), getNowMillis());
    } else {
      selector.recordFailure();
    }
    nextFetchMillis = getNowMillis() + (diskFull ? DISK_FULL_DELAY_MILLIS : RETRY_DELAY_MILLIS);
    fetch = null;
  }

  /** Makes the next fetch update the complete checkpoint, which the log no longer continues. */
  void requestNewerCheckpoint() {
    stagedBytes = staged.getSizeBytes();
    selector.recordProgress(staged.getCopyMillis(), getNowMillis());
    nextFetchMillis = getNowMillis() + POLL_INTERVAL.toMillis();
    fetch = null;
  }

  /** Moves the complete checkpoint to {@code target}, which ends this rebuild. */
  void moveCheckpointTo(Path target) throws IOException {
    Files.move(staged.getFilesDirectory(), target);
    staged.delete();
  }

  /** Any thread may call it. */
  String describeProgress() {
    SnapshotFetch current = fetch;
    String progress = current == null ? null : current.describeProgress();
    return progress != null ? progress : waitDescription;
  }

  /** Stops the fetch, and keeps the staged files. Any thread may call it. */
  void stop() throws IOException {
    SnapshotFetch current = fetch;
    if (current != null) {
      current.cancel();
      current.awaitEnd(CANCEL_TIMEOUT);
    }
  }

  private static long getNowMillis() {
    return NANOSECONDS.toMillis(System.nanoTime());
  }
}
