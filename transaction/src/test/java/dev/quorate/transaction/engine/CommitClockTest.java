package dev.quorate.transaction.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.replication.EventStatus;
import dev.quorate.transaction.apply.Payload;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CommitClockTest extends TransactionFixture {
  private static final int COMMIT_COUNT = 4_000;

  @Test
  void timesOfConcurrentCommitsFollowTheLog() {
    List<Long> times = new CopyOnWriteArrayList<>();
    database.getDatabase().enableCommitTimes();
    database.setEventListener(event -> {
      if (event.getStatus() == EventStatus.COMMITTED) {
        times.add(Payload.getCommitMicros(event.getPayload()));
      }
    });
    try (ExecutorService executor = Executors.newFixedThreadPool(16)) {
      IntStream.range(0, COMMIT_COUNT).forEach(id -> executor.execute(() -> commitValue(id, id)));
    }

    assertThat(times).hasSize(COMMIT_COUNT).doesNotContain(Payload.NO_TIME).isSorted();
  }
}
