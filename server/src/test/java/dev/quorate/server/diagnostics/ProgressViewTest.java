package dev.quorate.server.diagnostics;

import static dev.quorate.server.session.TestCluster.COORDINATOR;
import static dev.quorate.server.session.TestCluster.FOLLOWER;
import static dev.quorate.server.session.TestCluster.execute;
import static dev.quorate.server.session.TestCluster.queryColumn;
import static dev.quorate.server.session.TestCluster.startInBackground;
import static dev.quorate.server.session.TestCluster.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.server.session.TestCluster;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.List;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;

@Timeout(60)
class ProgressViewTest {
  private TestCluster cluster;
  private Connection worker;
  private Connection monitor;

  @BeforeEach
  void startCluster(@TempDir Path directory) throws Exception {
    cluster = new TestCluster(directory);
    worker = cluster.connect(COORDINATOR);
    monitor = cluster.connect(FOLLOWER);
    execute(worker, "CREATE TABLE item (id int PRIMARY KEY)");
  }

  @AfterEach
  void stopCluster() throws Exception {
    worker.close();
    monitor.close();
    cluster.close();
  }

  @Test
  void copyShowsItsCountsToItsOwnRoleOnly() throws Exception {
    String query =
        "SELECT concat_ws('|', datname, relid::regclass, command, bytes_processed, tuples_processed, tuples_excluded) FROM pg_stat_progress_copy";
    execute(monitor, "CREATE ROLE clerk");
    CopyIn copy =
        worker.unwrap(PGConnection.class).getCopyAPI().copyIn("COPY item FROM STDIN WHERE id <> 2");
    copy.writeToCopy("1\n2\n3\n".getBytes(UTF_8), 0, 6);
    copy.flushCopy();

    waitUntil(() -> queryColumn(monitor, query).equals(List.of("quorate|item|COPY FROM|6|2|1")));
    execute(monitor, "SET ROLE clerk");
    assertThat(queryColumn(monitor, query)).containsExactly("quorate");
    copy.endCopy();
    assertThat(queryColumn(monitor, query)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "CREATE INDEX, building index: scanning table",
    "CREATE INDEX CONCURRENTLY, index validation: scanning table"
  })
  void buildShowsItsPhaseAndRows(String command, String expectedPhase) throws Exception {
    String query =
        "SELECT concat_ws('|', relid::regclass, command, phase, tuples_done > 0, blocks_done <= blocks_total) FROM pg_stat_progress_create_index";
    execute(
        worker,
        """
        INSERT INTO item SELECT generate_series(1, 20000);
        CREATE FUNCTION wait_at_end(id int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS
          'BEGIN IF id = 20000 THEN PERFORM pg_sleep(30); END IF; RETURN id; END'
        """);
    Future<?> build =
        startInBackground(() -> execute(worker, command + " ON item (wait_at_end(id))"));

    waitUntil(() ->
        queryColumn(monitor, query)
            .equals(List.of("item|" + command + "|" + expectedPhase + "|t|t")));
    worker.unwrap(PGConnection.class).cancelQuery();
    waitUntil(build::isDone);
    assertThat(queryColumn(monitor, query)).isEmpty();
  }
}
