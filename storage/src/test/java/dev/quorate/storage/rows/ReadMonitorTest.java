package dev.quorate.storage.rows;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.Pipe;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class ReadMonitorTest {
  private static final int INTERVAL_MILLIS = 10;

  private ReadMonitor monitor = new ReadMonitor();
  private final CompletableFuture<Void> readEnd = new CompletableFuture<>();

  @AfterEach
  void endRead() {
    readEnd.complete(null);
  }

  @ParameterizedTest
  @ValueSource(strings = {"io", "missing"})
  void reportsTheAgeOfASleepingReadUntilItEnds(String ioFileName) throws Exception {
    monitor = new ReadMonitor(ioFileName);
    Pipe pipe = Pipe.open();
    Thread reader = startRead(() -> pipe.source().read(ByteBuffer.allocate(1)));
    long previousMillis;
    long stallMillis = 0;
    do {
      previousMillis = stallMillis;
      stallMillis = sampleStallMillis();
    } while (stallMillis < 5 * INTERVAL_MILLIS);
    assertThat(stallMillis).isEqualTo(previousMillis + INTERVAL_MILLIS);

    pipe.sink().close();
    reader.join();
    pipe.source().close();
    assertThat(sampleStallMillis()).isZero();
  }

  @Test
  void ignoresAReadThatComputesOrWaitsForACore() throws InterruptedException {
    startRead(() -> {
      while (!readEnd.isDone()) {
        Thread.onSpinWait();
      }
      return null;
    });
    long stallMillis = 0;
    // A safepoint puts the thread to sleep, until its use of CPU time shows that it runs again.
    for (int count = 0; count < 50 || (stallMillis > 0 && count < 3_000); count++) {
      Thread.sleep(INTERVAL_MILLIS);
      stallMillis = monitor.sampleStallMillis(1);
    }

    assertThat(stallMillis).isZero();
  }

  @Test
  void ignoresACallWhoseSlowReadsComplete() throws Exception {
    Pipe pipe = Pipe.open();
    Semaphore completedReads = new Semaphore(0);
    startRead(() -> {
      try (Pipe.SourceChannel source = pipe.source()) {
        while (source.read(ByteBuffer.allocate(1)) > 0) {
          completedReads.release();
        }
      }
      return null;
    });

    try (Pipe.SinkChannel sink = pipe.sink()) {
      for (int count = 0; count < 20; count++) {
        sink.write(ByteBuffer.allocate(1));
        completedReads.acquire();
        assertThat(sampleStallMillis()).isLessThanOrEqualTo(INTERVAL_MILLIS);
      }
    }
  }

  @Test
  void restartsTheAgeAfterAWakeupIfTheIoCountersAreUnreadable() throws Exception {
    monitor = new ReadMonitor("missing");
    Pipe pipe = Pipe.open();
    startRead(() -> {
      try (Pipe.SourceChannel source = pipe.source()) {
        source.read(ByteBuffer.allocate(1));
        return source.read(ByteBuffer.allocate(1));
      }
    });

    try (Pipe.SinkChannel sink = pipe.sink()) {
      while (sampleStallMillis() < 5 * INTERVAL_MILLIS) {
        Thread.onSpinWait();
      }
      sink.write(ByteBuffer.allocate(1));
      long stallMillis = sampleStallMillis();
      for (int count = 0; count < 1_000 && stallMillis > INTERVAL_MILLIS; count++) {
        stallMillis = sampleStallMillis();
      }
      assertThat(stallMillis).isLessThanOrEqualTo(INTERVAL_MILLIS);
    }
  }

  @Test
  void reportsASleepingLookupInAScratchStore(@TempDir Path directory) throws Exception {
    Pipe pipe = Pipe.open();
    DiskPolicy hungDisk =
        new DiskPolicy() {
          @Override
          public boolean mayReadDisk() {
            try {
              return pipe.source().read(ByteBuffer.allocate(1)) < 0;
            } catch (IOException e) {
              throw new UncheckedIOException(e);
            }
          }

          @Override
          public void requireDiskAccess() {
            // Always satisfied.
          }
        };
    try (RowStore store = RowStore.open(directory, 0);
        ScratchStore scratch = store.openScratchStore();
        var _ = pipe.source()) {
      monitor = store.getReadMonitor();
      Thread reader = Thread.ofPlatform().start(() -> scratch.get(new byte[1], hungDisk));
      long stallMillis = 0;
      for (int count = 0; count < 3_000 && stallMillis < 5 * INTERVAL_MILLIS; count++) {
        stallMillis = sampleStallMillis();
      }
      pipe.sink().close();
      reader.join();
      assertThat(stallMillis).isGreaterThanOrEqualTo(5 * INTERVAL_MILLIS);
    }
  }

  private Thread startRead(Callable<?> read) {
    CompletableFuture<Void> started = new CompletableFuture<>();
    Thread reader =
        Thread.ofPlatform()
            .start(
                new FutureTask<>(() -> {
                  try (var _ = monitor.startRead()) {
                    started.complete(null);
                    return read.call();
                  }
                }));
    started.join();
    return reader;
  }

  private long sampleStallMillis() throws InterruptedException {
    Thread.sleep(INTERVAL_MILLIS);
    return monitor.sampleStallMillis(INTERVAL_MILLIS);
  }
}
