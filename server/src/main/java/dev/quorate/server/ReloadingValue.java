package dev.quorate.server;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A value that is loaded again whenever the contents of its files change. It polls, because a
 * directory watch misses the replacement of a symbolic link's target. Thread-safe.
 */
public final class ReloadingValue<T> implements Supplier<T>, AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReloadingValue.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

  private final String description;
  private final List<Path> files;
  private final Supplier<T> loader;
  private volatile T value;
  private volatile boolean isClosed;

  /** Only the first call of {@code loader} may fail the caller. A later failure keeps the value. */
  public ReloadingValue(String description, List<Path> files, Supplier<T> loader) {
    this.description = description;
    this.files = files;
    this.loader = loader;
    List<ByteBuffer> contents = readFiles();
    value = loader.get();
    if (!files.isEmpty()) {
      Thread.ofPlatform().name("reloader").daemon().start(() -> pollFiles(contents));
    }
  }

  public static <T> ReloadingValue<T> createConstant(T value) {
    return new ReloadingValue<>("a constant", List.of(), () -> value);
  }

  @Override
  public T get() {
    return value;
  }

  @Override
  public void close() {
    isClosed = true;
  }

  private void pollFiles(List<ByteBuffer> initialContents) {
    List<ByteBuffer> previous = initialContents;
    for (; !isClosed; LockSupport.parkNanos(POLL_INTERVAL.toNanos())) {
      // Read before the loader does, so that a change in between causes another reload.
      List<ByteBuffer> contents = readFiles();
      if (!contents.equals(previous)) {
        previous = contents;
        try {
          value = loader.get();
          LOGGER.info("reloaded {} from {}", description, files);
        } catch (RuntimeException e) {
          LOGGER.warn(
              "cannot reload {}, so the previous version stays in use: {}",
              description,
              e.getMessage());
        }
      }
    }
  }

  private List<ByteBuffer> readFiles() {
    List<ByteBuffer> contents = new ArrayList<>();
    for (Path file : files) {
      try {
        contents.add(ByteBuffer.wrap(Files.readAllBytes(file)));
      } catch (IOException _) {
        // The loader reports the reason.
        contents.add(ByteBuffer.allocate(0));
      }
    }
    return contents;
  }
}
