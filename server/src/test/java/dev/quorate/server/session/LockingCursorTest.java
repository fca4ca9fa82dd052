package dev.quorate.server.session;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** DDL waits for a READ COMMITTED cursor that has yet to lock the rows of a partition. */
class LockingCursorTest extends WireSessionTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE job_2 ALTER id SET DEFAULT 3",
        "ALTER TABLE job_2 RENAME TO old_job",
        "TRUNCATE job_2",
        "COMMENT ON TABLE job_2 IS 'second'",
        "GRANT SELECT ON job_2 TO PUBLIC",
        "ANALYZE job_2"
      })
  void cursorOutlivesAChangeOfALaterPartition(String change) throws IOException {
    client.query(
        """
        CREATE TABLE job (id int PRIMARY KEY) PARTITION BY LIST (id);
        CREATE TABLE job_1 PARTITION OF job FOR VALUES IN (1);
        CREATE TABLE job_2 PARTITION OF job FOR VALUES IN (2);
        INSERT INTO job VALUES (1), (2)
        """);
    client.query(
        "BEGIN ISOLATION LEVEL READ COMMITTED; DECLARE jobs CURSOR FOR TABLE job FOR UPDATE");
    assertThat(client.query("FETCH jobs")).contains("D(1)");
    assertThat(queryInOtherSession("SET lock_timeout = 50; " + change))
        .containsPattern("^C\\(SET\\) (C|E\\(55P03)");

    assertThat(client.query("FETCH ALL jobs; COMMIT")).contains("D(2)", "C(COMMIT)");
  }
}
