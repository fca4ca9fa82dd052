package dev.quorate.server.diagnostics;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class SlowStatementLogTest {
  private static SlowStatementLog.Event createEvent(String sql) {
    return new SlowStatementLog.Event(500_001, "app", "psql", 7, 1_500_000, "57014", sql);
  }

  @Test
  void stalledOutputDropsLinesAndReportsTheirCount() throws InterruptedException {
    CompletableFuture<Void> resumption = new CompletableFuture<>();
    BlockingQueue<String> lines = new LinkedBlockingQueue<>();
    try (SlowStatementLog log =
        new SlowStatementLog(line -> {
          resumption.join();
          lines.add(line);
        })) {
      for (int index = 0; index < 2_000; index++) {
        log.add(createEvent("SELECT\n1"));
      }
      resumption.complete(null);

      int loggedCount = 0;
      String line = lines.take();
      assertThat(line)
          .isEqualTo(
              "duration: 1.500 ms pid=500001 user=\"app\" application_name=\"psql\" query_id=7"
                  + " sqlstate=57014 statement: \"SELECT\\n1\"");
      for (; line.startsWith("duration"); line = lines.take()) {
        loggedCount++;
      }
      assertThat(line).startsWith(2_000 - loggedCount + " slow statements were not logged");
    }
  }
}
