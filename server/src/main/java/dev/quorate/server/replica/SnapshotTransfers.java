package dev.quorate.server.replica;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.quorate.replication.SnapshotDescriptor;
import dev.quorate.server.peer.ChannelKind;
import dev.quorate.server.peer.PeerStreams;
import dev.quorate.storage.log.CorruptDataException;
import dev.quorate.storage.log.DurableFiles;
import dev.quorate.storage.rows.RowStoreException;
import dev.quorate.storage.snapshot.SnapshotArchive;
import dev.quorate.transaction.engine.Database;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends checkpoints of the row store to laggards, and receives them. A received one is staged and
 * verified, offered to the state machine, and then switched in by one rename on the apply thread.
 *
 * <p>On the channel: the sender's request byte, the receiver's consent, the archive, and the
 * receiver's completion byte.
 */
final class SnapshotTransfers {
  private static final Logger LOGGER = LoggerFactory.getLogger(SnapshotTransfers.class);

  /** Several times the log's rate at full load, so that a laggard gains on it. */
  private static final long BYTES_PER_SECOND = 256 << 20;

  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);
  private static final long INSTALL_TIMEOUT_SECONDS = 600;

  private final DataDirectory directory;
  private final Database database;
  private final PeerStreams streams;
  private final ProtocolThread protocolThread;
  private final ApplyThread applyThread;
  private final Semaphore receivePermit = new Semaphore(1);
  private final AtomicReference<@Nullable InputStream> latestInput = new AtomicReference<>();
  private volatile @Nullable String receiveProgress;

  SnapshotTransfers(
      DataDirectory directory,
      Database database,
      PeerStreams streams,
      ProtocolThread protocolThread,
      ApplyThread applyThread) {
    this.directory = directory;
    this.database = database;
    this.streams = streams;
    this.protocolThread = protocolThread;
    this.applyThread = applyThread;
  }

  void startAccepting() {
    streams.setHandler(ChannelKind.SNAPSHOT, this::receiveSnapshot);
  }

  /** Describes the transfer that this node is receiving, if any. */
  @Nullable String getReceiveProgress() {
    return receiveProgress;
  }

  void startSending(int followerId) {
    Thread.ofPlatform()
        .name("snapshot-sender-" + followerId)
        .daemon()
        .start(() -> {
          try {
            streams.exchange(followerId, ChannelKind.SNAPSHOT, this::sendSnapshot);
          } catch (IOException | RuntimeException e) {
            LOGGER.warn("cannot send a snapshot to node {}: {}", followerId, e.toString());
            LockSupport.parkNanos(RETRY_DELAY.toNanos());
          } finally {
            protocolThread.submitInput(replica -> replica.onSnapshotTransferEnded(followerId));
          }
        });
  }

  private void sendSnapshot(int followerId, InputStream input, OutputStream output)
      throws IOException {
    writeSignal(output);
    readSignal(input, "it is not ready for a snapshot");
    Path checkpoint = directory.createTemporaryPath("checkpoint");
    try {
      long appliedLsn = database.createCheckpoint(checkpoint).appliedLsn();
      LOGGER.info("sending a snapshot at LSN {} to node {}", appliedLsn, followerId);
      RateLimiter limiter = new RateLimiter(BYTES_PER_SECOND);
      SnapshotArchive.writeArchive(checkpoint, output, (bytes, _) -> limiter.awaitTotal(bytes));
    } catch (CorruptDataException e) {
      protocolThread.fail(new DamagedRowsException(String.valueOf(e.getMessage())));
      throw e;
    } finally {
      DurableFiles.deleteRecursively(checkpoint);
    }
    readSignal(input, "it did not accept the snapshot");
  }

  private void receiveSnapshot(int senderId, InputStream input, OutputStream output)
      throws IOException {
    readSignal(input, "it sent no request");
    // The previous sender is a deposed coordinator, or has given up, and may never close its end.
    InputStream previousInput = latestInput.getAndSet(input);
    if (previousInput != null) {
      previousInput.close();
    }
    receivePermit.acquireUninterruptibly();
    Path staged = directory.createTemporaryPath("snapshot");
    try {
      writeSignal(output);
      long startNanos = System.nanoTime();
      SnapshotArchive.extractArchive(
          input, staged, (bytes, totalBytes) -> checkProgress(senderId, bytes, totalBytes));
      SnapshotDescriptor descriptor = Database.readCheckpointState(staged).toDescriptor();
      if (installSnapshot(staged, descriptor)) {
        LOGGER.info(
            "installed a snapshot at LSN {} from node {} in {} ms",
            descriptor.appliedLsn(),
            senderId,
            Duration.ofNanos(System.nanoTime() - startNanos).toMillis());
      }
      writeSignal(output);
    } catch (RowStoreException e) {
      throw new IOException("the snapshot is unusable: " + e.getMessage(), e);
    } finally {
      receiveProgress = null;
      receivePermit.release();
      DurableFiles.deleteRecursively(staged);
    }
  }

  private void checkProgress(int senderId, long bytes, long totalBytes) throws IOException {
    if (receiveProgress == null && directory.getUsableBytes() < totalBytes - bytes) {
      throw new IOException("the disk has no space for a snapshot of " + totalBytes + " bytes");
    }
    receiveProgress =
        "receiving a snapshot from node %d: %d of %d MiB"
            .formatted(senderId, bytes >> 20, totalBytes >> 20);
  }

  private boolean installSnapshot(Path staged, SnapshotDescriptor descriptor) {
    CompletableFuture<Boolean> installed = new CompletableFuture<>();
    protocolThread.submitInput(replica -> {
      if (!replica.offerSnapshot(descriptor)) {
        installed.complete(false);
        return;
      }
      applyThread.submitTask(() -> {
        database.installCheckpoint(staged);
        protocolThread.submitInput(current -> {
          applyThread.reportProgress(current);
          current.onSnapshotInstalled();
          installed.complete(true);
        });
      });
    });
    return installed.orTimeout(INSTALL_TIMEOUT_SECONDS, SECONDS).join();
  }

  private static void writeSignal(OutputStream output) throws IOException {
    output.write(1);
    output.flush();
  }

  private static void readSignal(InputStream input, String explanation) throws IOException {
    if (input.read() != 1) {
      throw new IOException("the peer closed the channel: " + explanation);
    }
  }
}
