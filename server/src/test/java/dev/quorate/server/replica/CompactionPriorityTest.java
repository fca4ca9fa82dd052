package dev.quorate.server.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.quorate.server.os.ThreadPolicy;
import dev.quorate.sql.executor.SchedulerStatistics;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(30)
class CompactionPriorityTest {
  private static final String THREAD_NAME = "test-compaction";
  private static final int POLICY_FIELD_INDEX = 40;
  private static final long LONG_INTERVAL_NANOS = Duration.ofHours(1).toNanos();

  private final CompactionPriority priority = new CompactionPriority(THREAD_NAME);
  private volatile boolean isStopped;
  private long nowNanos = System.nanoTime();

  @BeforeEach
  void checkPermission() {
    assumeTrue(ThreadPolicy.isReversible());
  }

  @AfterEach
  void stopThreads() {
    isStopped = true;
    priority.close();
  }

  @Test
  void sleepingThreadStaysIdleUntilTheClose() throws IOException {
    Path thread = startThread(THREAD_NAME, () -> LockSupport.parkNanos(1_000_000_000));
    Path otherThread = startThread("test-other", () -> LockSupport.parkNanos(1_000_000_000));
    for (int count = 0; count < 4; count++) {
      checkAfter(LONG_INTERVAL_NANOS);
    }
    checkAfter(0);
    assertThat(isIdle(otherThread)).isFalse();
    // A check that met the thread between two sleeps would have restored its policy.
    if (!isIdle(thread)) {
      checkAfter(CompactionPriority.NORMAL_DURATION_NANOS);
    }
    assertThat(isIdle(thread)).isTrue();
    priority.close();
    assertThat(isIdle(thread)).isFalse();
  }

  @Test
  void starvedThreadGetsItsNormalPolicyForAWhile() throws IOException {
    Path thread = startThread(THREAD_NAME, Thread::onSpinWait);
    checkAfter(0);
    assertThat(isIdle(thread)).isTrue();
    // The thread is runnable throughout, and runs for almost none of the reported interval.
    while (isIdle(thread)) {
      checkAfter(LONG_INTERVAL_NANOS);
    }
    checkAfter(CompactionPriority.NORMAL_DURATION_NANOS - 1);
    assertThat(isIdle(thread)).isFalse();
    checkAfter(1);
    assertThat(isIdle(thread)).isTrue();
  }

  private void checkAfter(long intervalNanos) {
    nowNanos += intervalNanos;
    priority.checkThreads(nowNanos);
  }

  private Path startThread(String name, Runnable step) {
    CompletableFuture<Path> directory = new CompletableFuture<>();
    Thread.ofPlatform()
        .name(name)
        .daemon()
        .start(() -> {
          try {
            directory.complete(SchedulerStatistics.CURRENT_THREAD.toRealPath());
          } catch (IOException e) {
            directory.completeExceptionally(e);
          }
          while (!isStopped) {
            step.run();
          }
        });
    return directory.join();
  }

  private static boolean isIdle(Path thread) throws IOException {
    return Files.readString(thread.resolve("stat")).split(" ", -1)[POLICY_FIELD_INDEX].equals("5");
  }
}
