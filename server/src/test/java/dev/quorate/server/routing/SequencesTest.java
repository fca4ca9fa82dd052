package dev.quorate.server.routing;

import static dev.quorate.server.session.TestCluster.execute;
import static dev.quorate.server.session.TestCluster.queryColumn;
import static dev.quorate.server.session.TestCluster.queryValue;
import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.server.session.TestCluster;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** What two sessions see of one sequence. The expected values are PostgreSQL's. */
@Timeout(60)
@ParameterizedClass
@ValueSource(ints = {TestCluster.COORDINATOR, TestCluster.FOLLOWER})
class SequencesTest {
  private static final String NEXT_VALUE = "SELECT nextval('ids')";

  @Parameter int nodeId;

  private TestCluster cluster;
  private Connection session;
  private Connection other;

  @BeforeEach
  void connect(@TempDir Path directory) throws Exception {
    cluster = new TestCluster(directory);
    session = cluster.connect(nodeId);
    other = cluster.connect(nodeId);
  }

  @AfterEach
  void close() throws SQLException {
    session.close();
    other.close();
    cluster.close();
  }

  @Test
  void lastValueIsTheLastOneDrawn() throws SQLException {
    execute(other, "CREATE SEQUENCE ids; CREATE VIEW last_id AS SELECT last_value FROM ids");
    execute(other, "SELECT nextval('ids'), nextval('ids')");
    for (String read :
        List.of(
            "SELECT last_value FROM ids",
            "TABLE last_id",
            "SELECT last_value FROM pg_sequences",
            "SELECT pg_sequence_last_value('ids')")) {
      assertThat(queryValue(session, read)).as(read).isEqualTo("2");
      execute(session, "BEGIN; SELECT 1");
      assertThat(queryValue(session, read)).as(read).isEqualTo("2");
      execute(session, "COMMIT");
    }
  }

  @Test
  void eachSessionDrawsFromItsOwnCache() throws SQLException {
    execute(session, "CREATE SEQUENCE ids CACHE 10");
    assertThat(queryValue(session, NEXT_VALUE)).isEqualTo("1");
    assertThat(queryValue(other, NEXT_VALUE)).isEqualTo("11");
    assertThat(queryValue(session, NEXT_VALUE)).isEqualTo("2");
    assertThat(queryValue(other, "SELECT last_value FROM ids")).isEqualTo("20");
    execute(session, "DISCARD SEQUENCES");
    assertThat(queryValue(session, NEXT_VALUE)).isEqualTo("21");
    execute(session, "SELECT setval('ids', 100, false)");
    assertThat(queryValue(session, NEXT_VALUE)).isEqualTo("100");
    assertThat(queryValue(other, NEXT_VALUE)).isEqualTo("12");
    execute(session, "ALTER SEQUENCE ids CACHE 2");
    assertThat(queryValue(other, NEXT_VALUE)).isEqualTo("110");
    assertThat(queryValue(session, NEXT_VALUE)).isEqualTo("112");
  }

  @Test
  void cacheEndsAtTheLimitOfACycle() throws SQLException {
    execute(session, "CREATE SEQUENCE ids MAXVALUE 5 CYCLE CACHE 3; " + NEXT_VALUE);
    assertThat(queryColumn(other, NEXT_VALUE + " FROM generate_series(1, 6)"))
        .containsExactly("4", "5", "1", "2", "3", "4");
    assertThat(queryColumn(session, NEXT_VALUE + " FROM generate_series(1, 4)"))
        .containsExactly("2", "3", "1", "2");
  }

  @Test
  void cacheLargerThanAReservationIsDurable() throws SQLException {
    execute(session, "CREATE TABLE entry (id int GENERATED ALWAYS AS IDENTITY (CACHE 10000))");
    String insert = "INSERT INTO entry DEFAULT VALUES RETURNING id";
    execute(session, "SET quorate.local_execution = always; BEGIN");
    assertThat(queryValue(session, insert)).isEqualTo("1");
    assertThat(queryValue(other, insert)).isEqualTo("10001");
    assertThat(queryValue(session, insert)).isEqualTo("2");
    execute(session, "COMMIT");
    // A read-only transaction sees the logged position, at which the next term would start.
    execute(session, "BEGIN READ ONLY");
    assertThat(queryValue(session, "SELECT last_value FROM entry_id_seq")).isEqualTo("20000");
  }
}
