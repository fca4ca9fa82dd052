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

  /** An empty chunk ends a stream. The client learns of a failure from the incomplete archive. */
  private final Map<String, BlockingQueue<byte[]>> chunksByBackupId = new ConcurrentHashMap<>();

  BackupStreams(DataDirectory directory, LocalReplica replica) {
    this.directory = directory;
    this.replica = replica;
  }

  /**
   * Takes a checkpoint, and returns the ID under which it is read. With a {@code clientListing},
   * the stream lists the files that the client has, and then omits them; see {@link SnapshotDelta}.
   */
  synchronized String startBackup(byte @Nullable [] clientListing) {
    if (chunksByBackupId.size() >= MAX_STREAM_COUNT) {
      throw new AdminException(MAX_STREAM_COUNT + " backups are already running on this node");
    }
    String backupId = UUID.randomUUID().toString();
    BlockingQueue<byte[]> chunks = new SynchronousQueue<>();
    chunksByBackupId.put(backupId, chunks);
    Thread.ofPlatform()
        .name("backup")
        .daemon()
        .start(() -> produceChunks(backupId, clientListing, chunks));
    return backupId;
  }

  /** Returns the next chunk of the archive, or null at its end. */
  byte @Nullable [] readChunk(String backupId) {
    BlockingQueue<byte[]> chunks = chunksByBackupId.get(backupId);
    try {
      byte[] chunk = chunks == null ? null : chunks.poll(IDLE_TIMEOUT_SECONDS, SECONDS);
      if (chunk == null) {
        throw new AdminException("the backup is not running on this node; see the node's log");
      }
      if (chunk.length == 0) {
        chunksByBackupId.remove(backupId);
      }
      return chunk.length == 0 ? null : chunk;
    } catch (InterruptedException e) {
      throw new AdminException("interrupted while reading a backup");
    }
  }

  private void produceChunks(
      String backupId, byte @Nullable [] clientListing, BlockingQueue<byte[]> chunks) {
    Path checkpoint = directory.createTemporaryPath("backup");
    try {
      try {
        LOGGER.info(
            "serving a backup at LSN {}",
            replica.getDatabase().createCheckpoint(checkpoint).appliedLsn());
        OutputStream output = new BufferedOutputStream(new ChunkOutput(chunks), CHUNK_BYTES);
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
      offerChunk(chunks, new byte[0]);
    } catch (IOException | RowStoreException e) {
      LOGGER.warn("a backup failed: {}", e.getMessage());
      chunksByBackupId.remove(backupId);
      var _ = chunks.offer(new byte[0]);
    }
  }

  private static void offerChunk(BlockingQueue<byte[]> chunks, byte[] chunk) throws IOException {
    try {
      if (!chunks.offer(chunk, IDLE_TIMEOUT_SECONDS, SECONDS)) {
        throw new IOException("the client read nothing for " + IDLE_TIMEOUT_SECONDS + " s");
      }
    } catch (InterruptedException e) {
      throw new InterruptedIOException("interrupted while serving a backup");
    }
  }

  private static final class ChunkOutput extends OutputStream {
    private final BlockingQueue<byte[]> chunks;

    ChunkOutput(BlockingQueue<byte[]> chunks) {
      this.chunks = chunks;
    }

    @Override
    public void write(int value) throws IOException {
      offerChunk(chunks, new byte[] {(byte) value});
    }

    @Override
    public void write(byte[] source, int offset, int length) throws IOException {
      offerChunk(chunks, Arrays.copyOfRange(source, offset, offset + length));
    }
  }
}
