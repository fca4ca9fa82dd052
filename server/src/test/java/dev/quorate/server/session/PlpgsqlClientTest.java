package dev.quorate.server.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import java.nio.file.Path;
import java.sql.CallableStatement;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.sql.Types;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What pgjdbc gets from PL/pgSQL through a follower. */
@Timeout(60)
class PlpgsqlClientTest {
  @AutoClose private TestCluster cluster;
  @AutoClose private Connection connection;
  @AutoClose private Statement statement;

  @BeforeEach
  void connect(@TempDir Path directory) throws Exception {
    cluster = new TestCluster(directory);
    connection = cluster.connect(TestCluster.FOLLOWER);
    statement = connection.createStatement();
  }

  private SQLException catchError(String sql) {
    return catchThrowableOfType(SQLException.class, () -> statement.execute(sql));
  }

  @Test
  void noticesPrecedeAnErrorWithItsFields() throws SQLException {
    SQLException error =
        catchError(
            "DO $$ BEGIN RAISE NOTICE 'first'; RAISE 'second' USING ERRCODE = 'LG001', HINT = 'third'; END $$");

    assertThat(statement.getWarnings().getMessage()).isEqualTo("first");
    assertThat(error.getSQLState()).isEqualTo("LG001");
    assertThat(error.getMessage())
        .contains(
            "second", "Hint: third", "Where: PL/pgSQL function inline_code_block line 1 at RAISE");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "LOOP END LOOP",
        "LOOP COMMIT; END LOOP",
        "COMMIT; PERFORM count(*) FROM generate_series(1, 1e6) a, generate_series(1, 1e6) b",
        "COMMIT; PERFORM pg_sleep(600)"
      })
  void statementTimeoutEndsEndlessCode(String body) throws SQLException {
    statement.execute("SET statement_timeout = 200");

    assertThat(catchError("DO $$ BEGIN " + body + "; END $$").getSQLState()).isEqualTo("57014");
  }

  @Test
  void driverReadsARefcursorResult() throws SQLException {
    statement.execute(
        """
        CREATE FUNCTION list_halves() RETURNS refcursor LANGUAGE plpgsql AS $$
        DECLARE halves refcursor;
        BEGIN OPEN halves FOR SELECT n / 2.0::float8 AS half FROM generate_series(1, 2) n; RETURN halves; END $$
        """);
    connection.setAutoCommit(false);

    try (CallableStatement call = connection.prepareCall("{? = call list_halves()}")) {
      call.registerOutParameter(1, Types.REF_CURSOR);
      call.execute();
      ResultSet rows = (ResultSet) call.getObject(1);
      assertThat(rows.next() ? rows.getObject("half") : null).isEqualTo(0.5);
      assertThat(rows.next() ? rows.getObject("half") : null).isEqualTo(1.0);
      assertThat(rows.next()).isFalse();
    }
  }
}
