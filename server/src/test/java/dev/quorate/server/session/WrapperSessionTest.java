package dev.quorate.server.session;

import static dev.quorate.server.session.TestCluster.assertSqlState;
import static dev.quorate.server.session.TestCluster.execute;
import static dev.quorate.server.session.TestCluster.queryValue;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.Writer;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Statement;
import java.sql.Types;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;

/** What a node refuses for the JDBC wrapper. {@code JdbcWrapperIT} has the wrapper's part. */
class WrapperSessionTest extends WireSessionTest {
  @Test
  void autocommitQueryCommitsNoWriteThatItsTextHides() throws IOException, SQLException {
    client.query(
        """
        CREATE TABLE audit (id int); CREATE SEQUENCE ticket;
        CREATE FUNCTION next() RETURNS int LANGUAGE sql AS 'INSERT INTO audit VALUES (1) RETURNING 1';
        CREATE FUNCTION pg_audit() RETURNS int LANGUAGE sql AS 'SELECT next()';
        CREATE FUNCTION check_access() RETURNS int STABLE LANGUAGE plpgsql
          AS $$BEGIN RETURN (next()); EXCEPTION WHEN OTHERS THEN RETURN 0; END$$;
        CREATE VIEW audited_view AS SELECT id, next() FROM item;
        CREATE VIEW stable_view AS SELECT check_access() FROM generate_series(1, 3)\
        """);
    try (Connection connection = connectAsWrapper();
        Statement statement = connection.createStatement()) {
      for (String sql :
          List.of(
              "TABLE stable_view",
              "SELECT nextval('ticket'), * FROM audited_view",
              "SELECT * FROM audited_view FOR UPDATE",
              "SELECT next()",
              "SELECT pg_audit()")) {
        for (int rowLimit = 0; rowLimit <= 1; rowLimit++) {
          statement.setMaxRows(rowLimit);
          assertSqlState("25P01", () -> statement.execute(sql));
          assertThat(queryValue(connection, "SELECT count(*) FROM audit")).as(sql).isEqualTo("0");
        }
      }
    }
  }

  @Test
  void statementsThatHideNoWriteAreNotRefused() throws IOException, SQLException {
    client.query(
        """
        CREATE FUNCTION get_stable() RETURNS int STABLE LANGUAGE plpgsql AS $$BEGIN RETURN 1; END$$;
        CREATE FUNCTION get_volatile() RETURNS int LANGUAGE plpgsql AS $$BEGIN RETURN 1; END$$;
        CREATE VIEW stable_view AS SELECT get_stable() FROM item;
        CREATE VIEW volatile_view AS SELECT get_volatile() FROM item\
        """);
    try (Connection connection = connectAsWrapper()) {
      assertThat(queryValue(connection, "TABLE stable_view")).isEqualTo("1");
      assertThat(queryValue(connection, "SELECT get_volatile()")).isEqualTo("1");
      execute(connection, "CREATE SEQUENCE counter");
      assertThat(
              queryValue(
                  connection, "SELECT setval('counter', max(get_volatile)) FROM volatile_view"))
          .isEqualTo("1");
      assertThat(
              connection
                  .unwrap(PGConnection.class)
                  .getCopyAPI()
                  .copyOut("COPY (TABLE volatile_view) TO STDOUT", Writer.nullWriter()))
          .isEqualTo(1);
      execute(connection, "CREATE TEMP TABLE scratch (id int)");
      execute(connection, "DISCARD ALL");
    }
  }

  @Test
  void refusalAfterExecutionRestoresSessionLockCounts() throws IOException, SQLException {
    client.query(
        """
        CREATE TABLE access_log (id int);
        CREATE FUNCTION log_access() RETURNS int LANGUAGE sql AS 'INSERT INTO access_log VALUES (1) RETURNING 1';
        CREATE FUNCTION get_logged() RETURNS int STABLE LANGUAGE plpgsql AS $$BEGIN RETURN log_access(); END$$;
        CREATE VIEW logged_view AS SELECT get_logged()\
        """);
    try (Connection connection = connectAsWrapper()) {
      execute(connection, "SELECT pg_advisory_lock(1)");
      assertSqlState(
          "25P01",
          () ->
              execute(
                  connection,
                  "SELECT pg_advisory_lock(1), pg_try_advisory_lock(2), * FROM logged_view"));

      assertThat(queryValue(connection, "SELECT pg_advisory_unlock(2)")).isEqualTo("f");
      assertThat(queryValue(connection, "SELECT pg_advisory_unlock(1)")).isEqualTo("t");
      assertThat(queryValue(connection, "SELECT pg_advisory_unlock(1)")).isEqualTo("f");
    }
  }

  @Test
  void writeOfADomainCheckInALiteralIsRefused() throws IOException, SQLException {
    createLoggedDomain();
    client.query("SET quorate.refuse_hidden_writes = on");
    try (Connection connection = connectAsWrapper()) {
      for (String sql :
          List.of(
              "SELECT '{a}'::logged_text[]",
              "SELECT '(1,a)'::logged_pair FROM item WHERE id = 1")) {
        assertSqlState("25P01", () -> execute(connection, sql));
        // A simple query is first tried with parameters in place of its literals.
        for (int index = 0; index < 3; index++) {
          assertThat(client.query(sql)).contains("25P01");
        }
        assertThat(queryValue(connection, "SELECT count(*) FROM check_log")).isEqualTo("0");

        // The wrapper's second attempt must not find a plan that has already run the check.
        execute(connection, "BEGIN");
        execute(connection, sql);
        assertThat(queryValue(connection, "SELECT count(*) FROM check_log")).as(sql).isEqualTo("1");
        execute(connection, "ROLLBACK");
      }
    }
  }

  @Test
  void writeOfADomainCheckInAParameterIsRefused() throws IOException, SQLException {
    createLoggedDomain();
    try (Connection connection = connectAsWrapper();
        PreparedStatement query = connection.prepareStatement("SELECT ?::logged_text[]")) {
      query.setObject(1, "{a}", Types.OTHER);

      assertSqlState("25P01", query::execute);
      assertThat(queryValue(connection, "SELECT count(*) FROM check_log")).isEqualTo("0");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT '{a}'::logged_text[]",
        "SELECT '(1,a)'::logged_pair FROM generate_series(1, 5000)",
        "SELECT '(2020-01-01,a)'::logged_event",
        "SELECT '{a}'::logged_text[] FROM item WHERE false",
        "INSERT INTO tagged VALUES (1, '{a}')",
        "UPDATE tagged SET tags = '{a}' WHERE id = 1",
        "SELECT get_tags()",
        "CREATE TEMP TABLE copied ON COMMIT DROP AS SELECT '{a}'::logged_text[]",
        "DECLARE tags CURSOR FOR SELECT '{a}'::logged_text[]"
      })
  void eachStatementRunsTheDomainCheckOfItsLiteral(String sql) throws IOException, SQLException {
    createLoggedDomain();
    client.query(
        """
        CREATE TYPE logged_event AS (time timestamptz, name logged_text);
        CREATE TABLE tagged (id int, tags logged_text[]); CREATE INDEX ON tagged (id) WHERE id > 0;
        CREATE FUNCTION get_tags() RETURNS logged_text[] LANGUAGE plpgsql AS $$BEGIN RETURN '{a}'::logged_text[]; END$$\
        """);
    int expectedCount = 0;
    for (String queryMode : List.of("simple", "extended")) {
      for (String start : List.of("BEGIN", "BEGIN; INSERT INTO tagged VALUES (2)")) {
        try (Connection connection =
            cluster.connect(nodeId, "user=quorate&preferQueryMode=" + queryMode)) {
          for (int index = 0; index < 2; index++) {
            execute(connection, start);
            execute(connection, sql);
            execute(connection, "COMMIT");

            assertThat(queryValue(connection, "SELECT count(*) FROM check_log"))
                .as("%s, %s", queryMode, start)
                .isEqualTo(Integer.toString(++expectedCount));
          }
        }
      }
    }
  }

  @Test
  void cachedPlanAppliesADomainCheckThatReadsATable() throws IOException {
    client.query(
        """
        CREATE FUNCTION is_item(int) RETURNS bool STABLE LANGUAGE sql AS 'SELECT $1 IN (SELECT id FROM item)';
        CREATE DOMAIN item_id AS int CHECK (is_item(VALUE));
        """);
    String sql = "SELECT '{1}'::item_id[]; SELECT 1";
    assertThat(client.query(sql)).doesNotContain("E(");
    client.query("DELETE FROM item");

    assertThat(client.query(sql)).contains("E(23514)");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT * FROM pg_catalog.jsonb_to_record('{\"a\": \"b\"}') AS t(a logged_text)",
        "SELECT * FROM pg_catalog.json_to_recordset('[{\"a\": \"b\"}]') AS t(a logged_text)",
        "SELECT pg_catalog.json_populate_recordset(NULL::logged_pair, '[{\"name\": \"b\"}]')"
      })
  void writeOfADomainCheckInAJsonRecordIsRefused(String sql) throws IOException, SQLException {
    createLoggedDomain();
    try (Connection connection = connectAsWrapper()) {
      assertSqlState("25P01", () -> execute(connection, sql));
      assertThat(queryValue(connection, "SELECT count(*) FROM check_log")).isEqualTo("0");
    }
  }

  private void createLoggedDomain() throws IOException {
    client.query(
        """
        CREATE TABLE check_log (id int);
        CREATE FUNCTION log_check() RETURNS bool LANGUAGE sql AS 'INSERT INTO check_log VALUES (1) RETURNING true';
        CREATE DOMAIN logged_text AS text CHECK (log_check());
        CREATE TYPE logged_pair AS (id int, name logged_text)\
        """);
  }

  private Connection connectAsWrapper() throws SQLException {
    return cluster.connect(nodeId, "user=quorate&options=-c%20quorate.refuse_hidden_writes=on");
  }
}
