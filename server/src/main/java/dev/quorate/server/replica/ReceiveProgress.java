package dev.quorate.server.replica;

import dev.quorate.storage.snapshot.SnapshotArchive;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Describes an incoming archive, and refuses one that does not fit on the disk. */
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

  private final DataDirectory directory;
  private final int sourceId;
  private final long reusedBytes;
  private volatile @Nullable String description;

  ReceiveProgress(DataDirectory directory, int sourceId, long reusedBytes) {
    this.directory = directory;
    this.sourceId = sourceId;
    this.reusedBytes = reusedBytes;
  }

  @Override
  public void onProgress(long copiedBytes, long totalBytes) throws NoSpaceException {
    if (description == null && directory.getUsableBytes() < totalBytes - copiedBytes) {
      throw new NoSpaceException(totalBytes - copiedBytes, directory.getUsableBytes());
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
