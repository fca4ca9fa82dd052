package dev.quorate.sql.dml;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.sql.TestDatabase;
import dev.quorate.sql.TestSession;
import dev.quorate.transaction.Isolation;
import dev.quorate.transaction.SequenceState;
import dev.quorate.transaction.Transaction;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RowIdTest {
  @ParameterizedTest
  @ValueSource(strings = {"SERIALIZABLE", "READ COMMITTED"})
  void insertSkipsRowIdsThatAreStored(String isolation, @TempDir Path directory) {
    try (TestDatabase database = new TestDatabase(directory);
        TestSession session = database.connect()) {
      session.execute(
          "CREATE TABLE audit_log (message int); INSERT INTO audit_log VALUES (1), (2)");
      long tableOid = Long.parseLong(session.query("SELECT 'audit_log'::regclass::oid").getFirst());
      Transaction rewind = database.getStorage().begin(Isolation.READ_COMMITTED);
      rewind.runStatement(() -> {
        rewind.setSequenceState(tableOid, new SequenceState(1, false));
        return null;
      });
      rewind.commit().join();

      session.execute(
          "BEGIN ISOLATION LEVEL " + isolation + "; INSERT INTO audit_log VALUES (3); COMMIT");

      assertThat(session.query("TABLE audit_log")).containsExactly("1", "2", "3");
    }
  }
}
