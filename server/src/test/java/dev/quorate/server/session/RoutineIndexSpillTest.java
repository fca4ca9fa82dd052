package dev.quorate.server.session;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;

class RoutineIndexSpillTest extends WireSessionTest {
  private static final String HAS_SPILLED =
      "SELECT temp_files > 0 FROM pg_stat_database WHERE datname = current_database()";

  @Test
  void longScanSpillsOnlyTheRowsThatItHasReturned() throws IOException {
    // Each row gets two entries, which are 10,000 entries apart.
    client.query(
        """
        CREATE TABLE setting AS SELECT 0 AS shift;
        CREATE FUNCTION shift(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT $1 + shift FROM setting';
        CREATE TABLE page (id int PRIMARY KEY, score int);
        CREATE INDEX ON page (shift(score));
        INSERT INTO page SELECT id, id FROM generate_series(1, 10000) id;
        UPDATE setting SET shift = 100000;
        UPDATE page SET score = score + 1;
        SET work_mem = '64kB'
        """);
    String query =
        "SELECT count(*), sum(id) FROM (SELECT id FROM page WHERE abs(id) > %d ORDER BY shift(score) LIMIT (SELECT 50000)) rows";
    assertThat(client.query("EXPLAIN " + query.formatted(0)))
        .contains("Index Scan using page_shift_idx");

    assertThat(client.query(query.formatted(9999))).contains("D(1,10000)");
    assertThat(client.query(HAS_SPILLED)).contains("D(f)");
    assertThat(client.query(query.formatted(0))).contains("D(10000,50005000)");
    assertThat(client.query(HAS_SPILLED)).contains("D(t)");
  }
}
