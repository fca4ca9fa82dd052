package dev.quorate.server.session;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordedEvent;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RowSpoolTest extends WireSessionTest {
  private static final String DECLARE =
      "DECLARE c SCROLL CURSOR WITH HOLD FOR SELECT n, repeat('x', 1000) FROM generate_series(1, 3000) n";

  @Test
  void readsSpilledRowsOnAWorker(@TempDir Path directory) throws IOException {
    client.query(DECLARE);
    assertAccessOnWorkers(
        "jdk.FileRead", "FETCH ABSOLUTE 2000 FROM c; MOVE ALL c; MOVE BACKWARD ALL c", directory);
  }

  @Test
  void writesSpilledRowsOnAWorker(@TempDir Path directory) throws IOException {
    assertAccessOnWorkers("jdk.FileWrite", DECLARE, directory);
  }

  @Test
  void returnsSpilledRowsInBothDirections() throws IOException {
    client.query(DECLARE);
    List<String> rows = IntStream.rangeClosed(1, 3000).mapToObj(n -> "D(" + n + ",)").toList();
    assertThat(client.query("FETCH ALL c").replace("x", ""))
        .isEqualTo("T " + String.join(" ", rows) + " C(FETCH 3000) Z(I)");
    assertThat(client.query("FETCH BACKWARD ALL c").replace("x", ""))
        .isEqualTo("T " + String.join(" ", rows.reversed()) + " C(FETCH 3000) Z(I)");
  }

  @Test
  void fetchWithARowLimitKeepsItsSpilledRows() throws IOException {
    client.query(DECLARE);
    List<String> rows = IntStream.rangeClosed(2, 3000).mapToObj(n -> "D(" + n + ",)").toList();
    assertThat(
            client
                .parse("", "FETCH ALL c")
                .bind("", "")
                .execute("", 1)
                .execute("", 0)
                .sync()
                .replace("x", ""))
        .isEqualTo("1 2 D(1,) s " + String.join(" ", rows) + " C(FETCH 2999) Z(I)");
  }

  private void assertAccessOnWorkers(String eventName, String sql, Path directory)
      throws IOException {
    Path file = directory.resolve("accesses.jfr");
    try (Recording recording = new Recording()) {
      // JDK 25 records a positional write only if the read event is enabled too.
      recording.enable("jdk.FileRead");
      recording.enable(eventName).withoutThreshold().withStackTrace().with("throttle", "off");
      recording.start();
      client.query(sql);
      recording.dump(file);
    }

    assertThat(RecordingFile.readAllEvents(file))
        .filteredOn(event -> event.getEventType().getName().equals(eventName))
        .filteredOn(RowSpoolTest::isAccessOfSpool)
        .isNotEmpty()
        .extracting(event -> event.getThread().getJavaName())
        .allMatch(name -> name.startsWith("sql-worker-"));
  }

  private static boolean isAccessOfSpool(RecordedEvent event) {
    return event.getStackTrace() != null
        && event.getStackTrace().getFrames().stream()
            .anyMatch(
                frame -> frame.getMethod().getType().getName().equals(RowSpool.class.getName()));
  }
}
