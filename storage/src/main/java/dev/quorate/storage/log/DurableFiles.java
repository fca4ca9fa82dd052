package dev.quorate.storage.log;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** File operations that are complete, or durable, when they return. */
public final class DurableFiles {
  private DurableFiles() {}

  public static void writeFully(FileChannel channel, ByteBuffer source, long offset)
      throws IOException {
    while (source.hasRemaining()) {
      offset += channel.write(source, offset);
    }
  }

  /** Fills the remainder of {@code target} from {@code offset}, and flips it. */
  public static ByteBuffer readFully(FileChannel channel, ByteBuffer target, long offset)
      throws IOException {
    while (target.hasRemaining()) {
      int byteCount = channel.read(target, offset);
      if (byteCount < 0) {
        throw new EOFException("unexpected end of file at offset " + offset);
      }
      offset += byteCount;
    }
    return target.flip();
  }

  /** Syncs a file or a directory. */
  public static void syncPath(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      channel.force(true);
    }
  }

  /** Creates a directory and any missing parents, and syncs each new directory entry. */
  public static void createDirectory(Path directory) throws IOException {
    if (!Files.isDirectory(directory)) {
      createDirectory(getParent(directory));
      Files.createDirectories(directory);
      syncPath(getParent(directory));
    }
  }

  public static void renameDurably(Path source, Path target) throws IOException {
    Files.move(source, target, StandardCopyOption.ATOMIC_MOVE);
    syncPath(getParent(target));
  }

  /** Returns the entries of {@code directory}, sorted by name. */
  public static List<Path> listDirectory(Path directory) throws IOException {
    try (Stream<Path> entries = Files.list(directory)) {
      return entries.sorted().toList();
    }
  }

  public static void deleteRecursively(Path root) throws IOException {
    if (Files.exists(root)) {
      try (Stream<Path> paths = Files.walk(root)) {
        for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
          Files.delete(path);
        }
      }
    }
  }

  private static Path getParent(Path path) {
    return Objects.requireNonNull(path.toAbsolutePath().getParent());
  }
}
