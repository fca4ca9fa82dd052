package dev.quorate.storage.rows;

import dev.quorate.storage.log.DurableFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.stream.Stream;

/**
 * Holds a node's row store in a numbered subdirectory. The highest number is current, so one rename
 * installs a checkpoint, while readers of the previous store finish undisturbed.
 */
public final class RowStoreDirectory {
  private final Path root;
  private final long memoryBytes;
  private volatile long generation = 1;

  public RowStoreDirectory(Path root, long memoryBytes) {
    this.root = root;
    this.memoryBytes = memoryBytes;
  }

  /** Opens the current store, creating it if there is none, and deletes superseded ones. */
  public RowStore open() throws IOException {
    Files.createDirectories(root);
    List<Long> generations;
    try (Stream<Path> children = Files.list(root)) {
      generations =
          children
              .map(child -> child.getFileName().toString())
              .filter(name -> name.matches("[0-9]+"))
              .map(Long::valueOf)
              .toList();
    }
    generation = generations.stream().max(Long::compare).orElse(1L);
    generations.forEach(this::deleteIfSuperseded);
    return openCurrent();
  }

  /** Moves the synced {@code checkpoint}, on the same file system, into position and opens it. */
  public RowStore install(Path checkpoint) throws IOException {
    long next = generation + 1;
    Files.move(checkpoint, getPath(next), StandardCopyOption.ATOMIC_MOVE);
    generation = next;
    return openCurrent();
  }

  private RowStore openCurrent() throws IOException {
    long opened = generation;
    Files.createDirectories(getPath(opened));
    DurableFiles.syncPath(root);
    return RowStore.open(getPath(opened), memoryBytes, () -> deleteIfSuperseded(opened));
  }

  private void deleteIfSuperseded(long candidate) {
    if (candidate == generation) {
      return;
    }
    try {
      DurableFiles.deleteRecursively(getPath(candidate));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Path getPath(long number) {
    return root.resolve(Long.toString(number));
  }
}
