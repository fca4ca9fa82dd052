package dev.quorate.server.replica;

import dev.quorate.storage.snapshot.SnapshotArchive;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Describes an incoming archive, and refuses one that does not fit on the disk. It deletes
 * quarantined rows only as fast as their replacement needs the space.
 */
final class ReceiveProgress implements SnapshotArchive.ProgressListener {
  /** The receiver's failure, which another source would not cure. */
  static final class NoSpaceException extends IOException {
    private static final long serialVersionUID = 1;

    NoSpaceException(long neededBytes, long usableBytes) {
      super(
          ("it needs %d MiB more, and the disk has %d MiB free; free some space, or restart this"
                  + " node with an empty data directory")
              .formatted(neededBytes >> 20, usableBytes >> 20));
    }
  }

  /** Above the free space at which a node stops, with room for the log. */
  private static final long RESERVE_BYTES = 256 << 20;

  private final LongSupplier usableBytes;
  private final Queue<Path> quarantinedFiles;
  private final int sourceId;
  private final long reusedBytes;
  private volatile @Nullable String description;

  ReceiveProgress(
      LongSupplier usableBytes, List<Path> quarantinedFiles, int sourceId, long reusedBytes) {
    this.usableBytes = usableBytes;
    this.quarantinedFiles = new ArrayDeque<>(quarantinedFiles);
    this.sourceId = sourceId;
    this.reusedBytes = reusedBytes;
  }

  @Override
  public void onProgress(long copiedBytes, long totalBytes) throws IOException {
    if (description == null) {
      long availableBytes =
          usableBytes.getAsLong()
              + quarantinedFiles.stream().mapToLong(file -> file.toFile().length()).sum();
      if (availableBytes < totalBytes - copiedBytes) {
        throw new NoSpaceException(totalBytes - copiedBytes, availableBytes);
      }
    }
    while (!quarantinedFiles.isEmpty() && usableBytes.getAsLong() < RESERVE_BYTES) {
      Files.deleteIfExists(quarantinedFiles.remove());
    }
    description =
        "receiving a snapshot from node %d: %d of %d MiB"
            .formatted(
                sourceId, (reusedBytes + copiedBytes) >> 20, (reusedBytes + totalBytes) >> 20);
  }

  /** Returns null before the first bytes. */
  @Nullable String getDescription() {
    return description;
  }
}
