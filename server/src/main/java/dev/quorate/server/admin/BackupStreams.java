package dev.quorate.server.admin;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.quorate.server.replica.DamagedRowsException;
import dev.quorate.server.replica.DataDirectory;
import dev.quorate.server.replica.FreeSpaceGuard;
import dev.quorate.server.replica.LocalReplica;
import dev.quorate.storage.log.CorruptDataException;
import dev.quorate.storage.log.DurableFiles;
import dev.quorate.storage.rows.RowStoreException;
import dev.quorate.storage.snapshot.SnapshotArchive;
import dev.quorate.storage.snapshot.SnapshotDelta;
import java.io.BufferedOutputStream;
import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.SynchronousQueue;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves checkpoints of this node's rows as archives, which a client reads in chunks. A checkpoint
 * is hard links, so it costs no copy; it is deleted when it has been read or abandoned.
 */
final class BackupStreams {
  private static final Logger LOGGER = LoggerFactory.getLogger(BackupStreams.class);
  private static final int CHUNK_BYTES = 1 << 20;
  private static final int MAX_STREAM_COUNT = 4;
  private static final int IDLE_TIMEOUT_SECONDS = 60;

  private final DataDirectory directory;
  private final LocalReplica replica;

  private final Map<String, Stream> streamsByBackupId = new ConcurrentHashMap<>();
  private volatile IntPredicate isSessionOpen = _ -> true;

  BackupStreams(DataDirectory directory, LocalReplica replica) {
    this.directory = directory;
    this.replica = replica;
  }

  /** {@code isSessionOpen} tests the process ID of a session of this node. */
  void setSessionTest(IntPredicate isSessionOpen) {
    this.isSessionOpen = isSessionOpen;
  }

  /**
   * Takes a checkpoint, and returns the ID under which it is read. With a {@code clientListing},
   * the stream lists the files that the client has, and then omits them; see {@link SnapshotDelta}.
   */
  synchronized String startBackup(int processId, byte @Nullable [] clientListing) {
    if (streamsByBackupId.size() >= MAX_STREAM_COUNT) {
      // Another session can continue a stream, so an abandoned one stays until its slot is needed.
      streamsByBackupId.values().removeIf(stream -> !isSessionOpen.test(stream.processId));
    }
    if (streamsByBackupId.size() >= MAX_STREAM_COUNT) {
      throw new AdminException(MAX_STREAM_COUNT + " backups are already running on this node");
    }
    String backupId = UUID.randomUUID().toString();
    Stream stream = new Stream(backupId, processId);
    streamsByBackupId.put(backupId, stream);
    Thread.ofPlatform().name("backup").daemon().start(() -> produceChunks(stream, clientListing));
    return backupId;
  }

  /** Returns the next chunk of the archive, or null at its end. */
  byte @Nullable [] readChunk(int processId, String backupId) {
    Stream stream = streamsByBackupId.get(backupId);
    try {
      byte[] chunk = stream == null ? null : stream.pollChunk(processId);
      if (chunk == null) {
        throw new AdminException("the backup is not running on this node; see the node's log");
      }
      if (chunk.length == 0) {
        streamsByBackupId.remove(backupId);
      }
      return chunk.length == 0 ? null : chunk;
    } catch (InterruptedException e) {
      throw new AdminException("interrupted while reading a backup");
    }
  }

  private void produceChunks(Stream stream, byte @Nullable [] clientListing) {
    Path checkpoint = directory.createTemporaryPath("backup");
    try {
      try {
        LOGGER.info(
            "serving a backup at LSN {}",
            replica.getDatabase().createCheckpoint(checkpoint).appliedLsn());
        OutputStream output = new BufferedOutputStream(stream, CHUNK_BYTES);
        if (clientListing != null) {
          SnapshotDelta.removeSharedFiles(
              checkpoint,
              SnapshotDelta.readListing(
                  new DataInputStream(new ByteArrayInputStream(clientListing))),
              new DataOutputStream(output));
        }
        FreeSpaceGuard guard = new FreeSpaceGuard(directory::getUsableBytes);
        // The command writes the manifest, and an older one would label the rows as its own.
        SnapshotArchive.moveToArchive(
            checkpoint,
            output,
            (bytes, _) -> guard.checkSpace(bytes),
            replica.getClusterVersion().getNumber());
      } catch (CorruptDataException e) {
        replica.reportFailure(new DamagedRowsException(String.valueOf(e.getMessage())));
        throw e;
      } finally {
        DurableFiles.deleteRecursively(checkpoint);
      }
      stream.offerChunk(new byte[0]);
    } catch (IOException | RowStoreException e) {
      LOGGER.warn("a backup failed: {}", e.getMessage());
      streamsByBackupId.remove(stream.backupId);
      var _ = stream.chunks.offer(new byte[0]);
    }
  }

  private final class Stream extends OutputStream {
    final String backupId;

    /** An empty chunk ends a stream. The client learns of a failure from the incomplete archive. */
    final BlockingQueue<byte[]> chunks = new SynchronousQueue<>();

    /** The session that has last used it. */
    volatile int processId;

    Stream(String backupId, int processId) {
      this.backupId = backupId;
      this.processId = processId;
    }

    byte @Nullable [] pollChunk(int readerProcessId) throws InterruptedException {
      processId = readerProcessId;
      return chunks.poll(IDLE_TIMEOUT_SECONDS, SECONDS);
    }

    void offerChunk(byte[] chunk) throws IOException {
      try {
        for (int seconds = 1; !chunks.offer(chunk, 1, SECONDS); seconds++) {
          if (seconds == IDLE_TIMEOUT_SECONDS || !streamsByBackupId.containsKey(backupId)) {
            throw new IOException("the client read nothing for " + seconds + " s");
          }
        }
      } catch (InterruptedException e) {
        throw new InterruptedIOException("interrupted while serving a backup");
      }
    }

    @Override
    public void write(int value) throws IOException {
      offerChunk(new byte[] {(byte) value});
    }

    @Override
    public void write(byte[] source, int offset, int length) throws IOException {
      offerChunk(Arrays.copyOfRange(source, offset, offset + length));
    }
  }
}
