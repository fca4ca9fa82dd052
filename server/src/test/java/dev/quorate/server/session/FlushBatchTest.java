package dev.quorate.server.session;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Queue;
import org.junit.jupiter.api.Test;

class FlushBatchTest {
  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private final FlushBatch batch = new FlushBatch(tasks::add);
  private int flushCount;

  @Test
  void fullBatchLeavesAtOnceAndTheRestInOneTask() {
    for (int index = 0; index < FlushBatch.MAX_SIZE + 2; index++) {
      batch.addFlush(() -> flushCount++);
    }
    assertThat(flushCount).isEqualTo(FlushBatch.MAX_SIZE);

    tasks.remove().run();
    assertThat(flushCount).isEqualTo(FlushBatch.MAX_SIZE + 2);
    assertThat(tasks).isEmpty();
    batch.addFlush(() -> flushCount++);
    assertThat(tasks).hasSize(1);
  }
}
