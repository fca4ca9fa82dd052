package dev.quorate.server.session;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordedEvent;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

class RowSpoolTest extends WireSessionTest {
  @Test
  @ExpectedToFail(
      value = "an event loop reads a cursor's spilled rows",
      withExceptions = AssertionError.class)
  void readsSpilledRowsOnAWorker(@TempDir Path directory) throws IOException {
    client.query(
        "DECLARE c CURSOR WITH HOLD FOR SELECT repeat('x', 1000) FROM generate_series(1, 3000)");
    Path file = directory.resolve("reads.jfr");
    try (Recording recording = new Recording()) {
      recording.enable("jdk.FileRead").withoutThreshold().withStackTrace();
      recording.start();
      client.query("FETCH ABSOLUTE 2000 FROM c");
      recording.dump(file);
    }

    assertThat(RecordingFile.readAllEvents(file))
        .filteredOn(RowSpoolTest::isReadOfSpool)
        .extracting(event -> event.getThread().getJavaName())
        .allMatch(name -> name.startsWith("sql-worker-"));
  }

  private static boolean isReadOfSpool(RecordedEvent event) {
    return event.getStackTrace() != null
        && event.getStackTrace().getFrames().stream()
            .anyMatch(
                frame -> frame.getMethod().getType().getName().equals(RowSpool.class.getName()));
  }
}
