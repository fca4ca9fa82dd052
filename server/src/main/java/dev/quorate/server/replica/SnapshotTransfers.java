package dev.quorate.server.replica;

import dev.quorate.replication.Replica;
import dev.quorate.replication.ReplicaStatus;
import dev.quorate.replication.ReplicaStatus.FollowerStatus;
import dev.quorate.server.peer.ChannelKind;
import dev.quorate.server.peer.PeerStreams;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Dispatches snapshot channels, and runs the coordinator's side of a transfer. The coordinator only
 * names the sources and holds the log; the files come from a follower if there is one.
 *
 * <pre>
 * coordinator: REBUILD
 * repeated until the checkpoint is complete and its log is held:
 *   coordinator: cluster ID, count, the IDs of the possible sources, best first
 *   laggard:     the replay LSN of the checkpoint that it fetches or 0, whether it is complete
 *   coordinator: whether the log from that LSN is held
 * laggard: a signal byte, after the installation
 * </pre>
 */
final class SnapshotTransfers implements Closeable {
  private static final Logger LOGGER = LoggerFactory.getLogger(SnapshotTransfers.class);
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

  private final PeerStreams streams;
  private final ProtocolThread protocolThread;
  private final SnapshotSource source;
  private final SnapshotReceiver receiver;

  SnapshotTransfers(
      ReplicaStorage storage,
      PeerStreams streams,
      ProtocolThread protocolThread,
      ApplyThread applyThread,
      long bytesPerSecond) {
    this.streams = streams;
    this.protocolThread = protocolThread;
    source = new SnapshotSource(storage, protocolThread, bytesPerSecond);
    receiver = new SnapshotReceiver(storage, streams, protocolThread, applyThread);
  }

  void startAccepting() {
    streams.setHandler(ChannelKind.SNAPSHOT, this::handleRequest);
  }

  private void handleRequest(int peerId, InputStream rawInput, OutputStream rawOutput)
      throws IOException {
    DataInputStream input = new DataInputStream(rawInput);
    DataOutputStream output = new DataOutputStream(rawOutput);
    SnapshotRequest request = SnapshotRequest.readFrom(input);
    if (request == SnapshotRequest.FETCH) {
      source.sendMissingFiles(peerId, input, output);
    } else {
      receiver.receiveSnapshot(input, output);
    }
  }

  /** Describes the transfer that this node is receiving, if any. */
  @Nullable String getReceiveProgress() {
    return receiver.describeProgress();
  }

  void deleteUnneededFiles() {
    receiver.deleteUnneededFiles();
  }

  void startSending(int followerId) {
    Thread.ofPlatform()
        .name("snapshot-sender-" + followerId)
        .daemon()
        .start(() -> {
          try {
            streams.exchange(followerId, ChannelKind.SNAPSHOT, this::runTransfer);
          } catch (IOException | RuntimeException e) {
            LOGGER.warn("cannot send a snapshot to node {}: {}", followerId, e.toString());
            LockSupport.parkNanos(RETRY_DELAY.toNanos());
          } finally {
            protocolThread.submitInput(replica -> replica.onSnapshotTransferEnded(followerId));
          }
        });
  }

  private void runTransfer(int followerId, InputStream input, OutputStream output)
      throws IOException {
    SnapshotRequest.REBUILD.writeTo(output);
    directRebuild(followerId, new DataInputStream(input), new DataOutputStream(output));
    readSignal(input, "it did not accept the snapshot");
  }

  private void directRebuild(int followerId, DataInputStream input, DataOutputStream output)
      throws IOException {
    for (boolean installable = false; !installable; ) {
      ReplicaStatus status = protocolThread.submitCall(Replica::getStatus).join();
      if (status.followers().stream().noneMatch(follower -> follower.nodeId() == followerId)) {
        throw new IOException("it is no longer a follower of this node");
      }
      List<Integer> sourceIds = listSourceIds(status);
      output.writeLong(status.clusterId());
      output.writeInt(sourceIds.size());
      for (int sourceId : sourceIds) {
        output.writeInt(sourceId);
      }
      output.flush();
      long replayLsn = input.readLong();
      boolean complete = input.readBoolean();
      boolean logHeld =
          replayLsn > 0
              && protocolThread
                  .submitCall(replica -> replica.holdLogForSnapshot(followerId, replayLsn))
                  .join();
      output.writeBoolean(logHeld);
      output.flush();
      installable = complete && logHeld;
    }
  }

  /** Lists the followers whose rows the log continues, the most current first, then this node. */
  private static List<Integer> listSourceIds(ReplicaStatus status) {
    Stream<Integer> followerIds =
        status.followers().stream()
            .filter(follower ->
                follower.responsive()
                    && follower.source() != ReplicaStatus.Source.SNAPSHOT
                    && follower.appliedLsn() + 1 >= status.firstLsn())
            .sorted(Comparator.comparingLong(FollowerStatus::appliedLsn).reversed())
            .map(FollowerStatus::nodeId);
    return Stream.concat(followerIds, Stream.of(status.nodeId())).toList();
  }

  static void writeSignal(OutputStream output) throws IOException {
    output.write(1);
    output.flush();
  }

  private static void readSignal(InputStream input, String explanation) throws IOException {
    if (input.read() != 1) {
      throw new IOException("the peer closed the channel: " + explanation);
    }
  }

  @Override
  public void close() throws IOException {
    receiver.close();
  }
}
