package dev.quorate.server.session;

import static dev.quorate.server.session.TestCluster.assertSqlState;
import static dev.quorate.server.session.TestCluster.execute;
import static dev.quorate.server.session.TestCluster.queryValue;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.Writer;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import org.junit.jupiter.api.Test;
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

  private Connection connectAsWrapper() throws SQLException {
    return cluster.connect(nodeId, "user=quorate&options=-c%20quorate.refuse_hidden_writes=on");
  }
}
