package dev.quorate.sql.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.sql.TestDatabase;
import dev.quorate.sql.TestSession;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

class CounterRowsTest {
  @Test
  @ExpectedToFail("The attempt on an event loop is discarded, but its counts stay")
  void discardedAttemptIsNotCounted(@TempDir Path directory) {
    try (TestDatabase database = new TestDatabase(directory);
        TestSession session = database.connect()) {
      session.execute("CREATE TABLE item (id int PRIMARY KEY); INSERT INTO item VALUES (0)");
      session.execute("INSERT INTO item SELECT generate_series(1, 1000)");

      assertThat(session.query("SELECT n_tup_ins FROM pg_stat_user_tables"))
          .containsExactly("1001");
    }
  }

  @Test
  void eachKindOfAccessIsCounted(@TempDir Path directory) {
    try (TestDatabase database = new TestDatabase(directory);
        TestSession session = database.connect()) {
      for (String sql :
          """
          CREATE TABLE parent (id int PRIMARY KEY)
          CREATE TABLE item (id int PRIMARY KEY, code int, tags int[], parent_id int REFERENCES parent, unused int)
          CREATE INDEX by_code ON item (code)
          CREATE INDEX by_tags ON item USING gin (tags)
          CREATE INDEX by_parent ON item (parent_id)
          CREATE INDEX by_unused ON item (unused)
          INSERT INTO parent VALUES (1), (2)
          DO $$ BEGIN INSERT INTO item SELECT i, i, ARRAY[i], 1, 0 FROM generate_series(1, 300) i; END $$
          ANALYZE item
          SELECT * FROM item WHERE code BETWEEN 1 AND 3
          SELECT code FROM item WHERE code BETWEEN 1 AND 4
          SELECT * FROM item WHERE tags @> '{7}'
          SELECT * FROM item WHERE unused + 1 = 0
          SELECT * FROM item ORDER BY id LIMIT 5
          UPDATE item SET unused = 1 WHERE id = 1
          DELETE FROM item WHERE id IN (2, 3)
          DELETE FROM parent WHERE id = 2
          """
              .lines()
              .toList()) {
        session.execute(sql);
      }
      assertThat(
              session.query(
                  "SELECT concat_ws(' ', indexrelname, idx_scan, idx_tup_read, idx_tup_fetch) FROM pg_stat_user_indexes WHERE relname = 'item' ORDER BY 1"))
          .containsExactly(
              "by_code 2 7 3",
              "by_parent 1 0 0",
              "by_tags 1 1 1",
              "by_unused 0 0 0",
              "item_pkey 3 8 8");
      assertThat(
              session.query(
                  "SELECT concat_ws(' ', seq_scan, seq_tup_read, idx_scan, idx_tup_fetch, n_tup_ins, n_tup_upd, n_tup_del) FROM pg_stat_user_tables WHERE relname = 'item'"))
          .containsExactly("1 300 7 12 300 1 2");
    }
  }
}
