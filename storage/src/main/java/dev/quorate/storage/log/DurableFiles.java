package dev.quorate.storage.log;

import java.io.EOFException;
import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** File operations that are complete, or durable, when they return. */
public final class DurableFiles {
  static final int PAGE_BYTES = 4096;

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

  /**
   * Fills {@code target}, whose position is 0, with zeros for each page that the disk fails to
   * read. An unreadable sector then fails the caller's checksum, and is repaired as corruption is.
   *
   * @return false if a page was unreadable
   */
  public static boolean readOrZeroFill(FileChannel channel, ByteBuffer target, long offset)
      throws IOException {
    boolean readable = tryRead(channel, target.duplicate(), offset);
    for (int start = 0, size; !readable && start < target.limit(); start += size) {
      size = (int) Math.min(target.limit() - start, PAGE_BYTES - (offset + start) % PAGE_BYTES);
      if (!tryRead(channel, target.slice(start, size), offset + start)) {
        target.put(start, new byte[size]);
      }
    }
    return readable;
  }

  private static boolean tryRead(FileChannel channel, ByteBuffer target, long offset)
      throws IOException {
    try {
      readFully(channel, target, offset);
      return true;
    } catch (EOFException | ClosedChannelException e) {
      throw e;
    } catch (IOException e) {
      return false;
    }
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

  /**
   * Takes the exclusive lock on {@code file} that gives its directory to one process, until the
   * returned channel is closed. {@code option} says whether the file is created.
   */
  public static FileChannel lockFile(Path file, OpenOption option) throws IOException {
    FileChannel channel = FileChannel.open(file, option, StandardOpenOption.WRITE);
    try {
      if (channel.tryLock() == null) {
        throw new IOException(getParent(file) + " is in use by another process");
      }
      return channel;
    } catch (OverlappingFileLockException e) {
      channel.close();
      throw new IOException(getParent(file) + " is in use by this process", e);
    } catch (IOException e) {
      channel.close();
      throw e;
    }
  }

  public static void renameDurably(Path source, Path target) throws IOException {
    Files.move(source, target, StandardCopyOption.ATOMIC_MOVE);
    syncPath(getParent(target));
  }

  /** Replaces the contents of {@code file} atomically, through a sibling with the suffix .tmp. */
  public static void replaceText(Path file, String text) throws IOException {
    Path temporaryFile = Files.writeString(file.resolveSibling(file.getFileName() + ".tmp"), text);
    syncPath(temporaryFile);
    renameDurably(temporaryFile, file);
  }

  /** Returns the entries of {@code directory}, sorted by name. */
  public static List<Path> listDirectory(Path directory) throws IOException {
    try (Stream<Path> entries = Files.list(directory)) {
      return entries.sorted().toList();
    }
  }

  /** Returns the size of the files under {@code path}. They may be deleted meanwhile. */
  public static long sumFileSizes(Path path) {
    File[] entries = path.toFile().listFiles();
    return entries == null
        ? path.toFile().length()
        : Arrays.stream(entries).mapToLong(entry -> sumFileSizes(entry.toPath())).sum();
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
