package dev.quorate.sql.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.quorate.sql.TestDatabase;
import dev.quorate.sql.TestSession;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SideTransactionsTest {
  @Test
  void commitsNothingInALaterTermThanItsStatement(@TempDir Path directory) {
    try (TestDatabase database = new TestDatabase(directory);
        TestSession session = database.connect()) {
      session.execute("CREATE TABLE t (k int)");
      database.setSideTransactionListener(database.getStorage()::restartTerm);

      assertThatThrownBy(() -> session.execute("CREATE INDEX CONCURRENTLY ON t (k)"))
          .hasMessageContaining("the coordinator changed");
      assertThat(session.query("SELECT indexname FROM pg_indexes WHERE tablename = 't'")).isEmpty();
    }
  }
}
