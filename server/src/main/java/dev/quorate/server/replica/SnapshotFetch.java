package dev.quorate.server.replica;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.quorate.server.peer.ChannelKind;
import dev.quorate.server.peer.PeerStreams;
import dev.quorate.storage.snapshot.SnapshotArchive;
import dev.quorate.storage.snapshot.SnapshotDelta;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One attempt, on its own thread, to make the staged files equal to a new checkpoint of one source.
 *
 * <pre>
 * receiver: FETCH, cluster ID, the listing of its table files
 * source:   the checkpoint's replay LSN, the listing of the shared files, an archive of the others
 * </pre>
 */
final class SnapshotFetch {
  private static final Logger LOGGER = LoggerFactory.getLogger(SnapshotFetch.class);

  final int sourceId;

  private final long clusterId;
  private final DataDirectory directory;
  private final StagedSnapshot staged;
  private final CompletableFuture<Void> ended = new CompletableFuture<>();
  private volatile long replayLsn;
  private volatile @Nullable ReceiveProgress progress;
  private volatile @Nullable Exception failure;
  private volatile @Nullable InputStream openInput;
  private volatile boolean cancelled;

  SnapshotFetch(int sourceId, long clusterId, DataDirectory directory, StagedSnapshot staged) {
    this.sourceId = sourceId;
    this.clusterId = clusterId;
    this.directory = directory;
    this.staged = staged;
  }

  void start(PeerStreams streams) {
    Thread.ofPlatform()
        .name("snapshot-fetch")
        .daemon()
        .start(() -> {
          try {
            streams.exchange(sourceId, ChannelKind.SNAPSHOT, this::fetchFiles);
          } catch (IOException | RuntimeException e) {
            LOGGER.warn("cannot fetch a snapshot from node {}: {}", sourceId, e.toString());
            failure = e;
          }
          ended.complete(null);
        });
  }

  private void fetchFiles(int peerId, InputStream source, OutputStream target) throws IOException {
    openInput = source;
    if (cancelled) {
      throw new IOException("the fetch was cancelled");
    }
    DataInputStream input = new DataInputStream(source);
    DataOutputStream output = new DataOutputStream(target);
    Path files = staged.getFilesDirectory();
    staged.prepareForSource(peerId);
    SnapshotRequest.FETCH.writeTo(output);
    output.writeLong(clusterId);
    SnapshotDelta.writeListing(files, output);
    replayLsn = input.readLong();
    SnapshotDelta.retainSharedFiles(files, SnapshotDelta.readListing(input));
    long reusedBytes = staged.getSizeBytes();
    LOGGER.info("fetching a snapshot from node {}, reusing {} MiB", peerId, reusedBytes >> 20);
    ReceiveProgress listener =
        new ReceiveProgress(
            directory::getUsableBytes, directory.listQuarantinedRowFiles(), peerId, reusedBytes);
    progress = listener;
    SnapshotArchive.extractArchive(input, files, listener);
  }

  /** Returns where the checkpoint needs the log from, or 0 before the source has answered. */
  long getReplayLsn() {
    return replayLsn;
  }

  @Nullable String describeProgress() {
    ReceiveProgress current = progress;
    return current == null ? null : current.getDescription();
  }

  @Nullable Exception getFailure() {
    return failure;
  }

  /** Returns whether the attempt has ended, with or without a failure. */
  boolean awaitEnd(Duration timeout) {
    var _ = ended.copy().completeOnTimeout(null, timeout.toMillis(), MILLISECONDS).join();
    return ended.isDone();
  }

  void cancel() throws IOException {
    cancelled = true;
    InputStream input = openInput;
    if (input != null) {
      input.close();
    }
  }
}
