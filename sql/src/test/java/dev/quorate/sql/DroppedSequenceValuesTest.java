package dev.quorate.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DroppedSequenceValuesTest {
  @Test
  void sessionForgetsOnlyTheValuesOfSequencesThatAreGone(@TempDir Path directory) {
    try (TestDatabase database = new TestDatabase(directory);
        TestSession session = database.connect()) {
      session.execute(
          "CREATE SEQUENCE kept; CREATE TEMP SEQUENCE own; SELECT nextval('kept'), nextval('own')");
      for (int count = 0; count < 20; count++) {
        session.execute("CREATE SEQUENCE s; SELECT nextval('s'); DROP SEQUENCE s");
      }
      session.execute("BEGIN; DROP SEQUENCE own; DROP SEQUENCE kept; CREATE TABLE t (); ROLLBACK");
      assertThat(session.query("SELECT currval('kept'), currval('own')")).containsExactly("1|1");
      assertThat(session.getState().getSequenceValues().toArray()).hasSizeLessThan(10);
    }
  }
}
