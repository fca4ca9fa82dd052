package dev.quorate.server.replica;

import dev.quorate.storage.log.CorruptDataException;
import dev.quorate.storage.log.DurableFiles;
import dev.quorate.storage.snapshot.SnapshotArchive;
import dev.quorate.storage.snapshot.SnapshotDelta;
import dev.quorate.transaction.apply.AppliedState;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends checkpoints of this node's rows, at a limited rate. The rate doubles whenever a receiver
 * returns to update a complete checkpoint, since the rows may change faster than they are sent.
 */
final class SnapshotSource {
  private static final Logger LOGGER = LoggerFactory.getLogger(SnapshotSource.class);

  private final ReplicaStorage storage;
  private final ProtocolThread protocolThread;
  private final long bytesPerSecond;
  private final Map<Integer, Long> updateRatesByReceiver = new ConcurrentHashMap<>();

  SnapshotSource(ReplicaStorage storage, ProtocolThread protocolThread, long bytesPerSecond) {
    this.storage = storage;
    this.protocolThread = protocolThread;
    this.bytesPerSecond = bytesPerSecond;
  }

  /** Answers a {@link SnapshotFetch}. */
  void sendMissingFiles(int receiverId, DataInputStream input, DataOutputStream output)
      throws IOException {
    long clusterId = input.readLong();
    if (clusterId != storage.metadata().getClusterId()) {
      throw new IOException("this node has no rows of cluster %016x".formatted(clusterId));
    }
    Map<String, String> receiverListing = SnapshotDelta.readListing(input);
    if (receiverListing.isEmpty()) {
      updateRatesByReceiver.remove(receiverId);
    }
    long rate = updateRatesByReceiver.getOrDefault(receiverId, bytesPerSecond);
    sendCheckpoint(receiverId, rate, output, receiverListing);
    updateRatesByReceiver.put(receiverId, 2 * Math.min(rate, Long.MAX_VALUE / 2));
  }

  private void sendCheckpoint(
      int receiverId, long rate, DataOutputStream output, Map<String, String> receiverListing)
      throws IOException {
    DataDirectory directory = storage.directory();
    Path checkpoint = directory.createTemporaryPath("checkpoint");
    try {
      AppliedState state = storage.database().createCheckpoint(checkpoint);
      LOGGER.info("sending a snapshot at LSN {} to node {}", state.appliedLsn(), receiverId);
      output.writeLong(state.replayLsn());
      output.flush();
      SnapshotDelta.removeSharedFiles(checkpoint, receiverListing, output);
      RateLimiter limiter = new RateLimiter(rate);
      // The checkpoint keeps the files that compaction replaces. A new one releases them.
      FreeSpaceGuard guard = new FreeSpaceGuard(directory::getUsableBytes);
      SnapshotArchive.moveToArchive(
          checkpoint,
          output,
          (bytes, _) -> {
            guard.checkSpace(bytes);
            limiter.awaitTotal(bytes);
          });
    } catch (CorruptDataException e) {
      protocolThread.fail(new DamagedRowsException(String.valueOf(e.getMessage())));
      throw e;
    } finally {
      DurableFiles.deleteRecursively(checkpoint);
    }
  }
}
