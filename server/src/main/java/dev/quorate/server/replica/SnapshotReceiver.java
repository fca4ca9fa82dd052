package dev.quorate.server.replica;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.quorate.replication.SnapshotDescriptor;
import dev.quorate.server.peer.PeerStreams;
import dev.quorate.storage.log.DurableFiles;
import dev.quorate.storage.rows.RowStoreException;
import dev.quorate.transaction.engine.Database;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Receives a snapshot at the request of the latest coordinator. It is staged and verified, offered
 * to the state machine, and then switched in by one rename on the apply thread.
 */
final class SnapshotReceiver implements Closeable {
  private static final Logger LOGGER = LoggerFactory.getLogger(SnapshotReceiver.class);
  private static final long INSTALL_TIMEOUT_SECONDS = 600;

  private final ReplicaStorage storage;
  private final PeerStreams streams;
  private final ProtocolThread protocolThread;
  private final ApplyThread applyThread;
  private final Semaphore permit = new Semaphore(1);
  private final AtomicReference<@Nullable InputStream> latestInput = new AtomicReference<>();
  private volatile Supplier<@Nullable String> progressSupplier = () -> null;

  /** It outlives a coordinator's channel, so a failover does not interrupt it. Needs the permit. */
  private volatile @Nullable Rebuild rebuild;

  /** The end of the log at the start, or when a coordinator last found it too short. */
  private long staleLastLsn;

  SnapshotReceiver(
      ReplicaStorage storage,
      PeerStreams streams,
      ProtocolThread protocolThread,
      ApplyThread applyThread) {
    this.storage = storage;
    this.streams = streams;
    this.protocolThread = protocolThread;
    this.applyThread = applyThread;
    staleLastLsn = storage.log().getLastLsn();
  }

  @Nullable String describeProgress() {
    return progressSupplier.get();
  }

  /** Serves a REBUILD request, whose messages {@link SnapshotTransfers} describes. */
  void receiveSnapshot(DataInputStream input, DataOutputStream output) throws IOException {
    // The previous channel is a deposed coordinator's, or abandoned, and may never close.
    InputStream previousInput = latestInput.getAndSet(input);
    if (previousInput != null) {
      previousInput.close();
    }
    permit.acquireUninterruptibly();
    DataDirectory directory = storage.directory();
    Path checkpoint = directory.createTemporaryPath("snapshot");
    try {
      runRebuild(input, output, checkpoint);
      // The verified snapshot replaces them, and catching up may need their space.
      for (Path file : directory.listQuarantinedRowFiles()) {
        Files.deleteIfExists(file);
      }
      installSnapshot(checkpoint);
      SnapshotTransfers.writeSignal(output);
    } catch (RowStoreException e) {
      throw new IOException("the snapshot is unusable: " + e.getMessage(), e);
    } finally {
      progressSupplier = () -> null;
      staleLastLsn = storage.log().getLastLsn();
      permit.release();
      DurableFiles.deleteRecursively(checkpoint);
    }
  }

  private void runRebuild(DataInputStream input, DataOutputStream output, Path checkpoint)
      throws IOException {
    Rebuild current = rebuild != null ? rebuild : new Rebuild(storage.directory(), streams);
    rebuild = current;
    progressSupplier = current::describeProgress;
    while (true) {
      long clusterId = input.readLong();
      List<Integer> candidateIds = new ArrayList<>();
      for (int remainingCount = input.readInt(); remainingCount > 0; remainingCount--) {
        candidateIds.add(input.readInt());
      }
      Rebuild.State state = current.advance(clusterId, candidateIds);
      output.writeLong(state.replayLsn());
      output.writeBoolean(state.complete());
      output.flush();
      boolean logHeld = input.readBoolean();
      if (state.complete() && logHeld) {
        rebuild = null;
        current.moveCheckpointTo(checkpoint);
        return;
      } else if (state.complete()) {
        LOGGER.info("the log from LSN {} was not held; updating the snapshot", state.replayLsn());
        current.requestNewerCheckpoint();
      }
    }
  }

  private void installSnapshot(Path checkpoint) {
    SnapshotDescriptor descriptor = Database.readCheckpointState(checkpoint).toDescriptor();
    CompletableFuture<Void> ended = new CompletableFuture<>();
    protocolThread.submitInput(replica -> {
      if (!replica.offerSnapshot(descriptor)) {
        ended.complete(null);
        return;
      }
      applyThread.submitTask(() -> {
        storage.log().markResetPending();
        storage.database().installCheckpoint(checkpoint);
        protocolThread.submitInput(current -> {
          applyThread.reportProgress(current);
          current.onSnapshotInstalled();
          ended.complete(null);
        });
      });
    });
    ended.orTimeout(INSTALL_TIMEOUT_SECONDS, SECONDS).join();
  }

  /** Deletes the staged files once the log has grown: a coordinator had the missing events. */
  void deleteUnneededFiles() {
    if (!permit.tryAcquire()) {
      return;
    }
    try {
      StagedSnapshot staged = new StagedSnapshot(storage.directory());
      if (storage.log().getLastLsn() > staleLastLsn && (rebuild != null || staged.exists())) {
        close();
        rebuild = null;
        staged.delete();
      }
    } catch (IOException e) {
      LOGGER.warn("cannot delete a partial snapshot: {}", e.toString());
    } finally {
      permit.release();
    }
  }

  @Override
  public void close() throws IOException {
    Rebuild current = rebuild;
    if (current != null) {
      current.stop();
    }
  }
}
