package dev.quorate.sql.ddl;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.sql.DatabaseTest;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RowSecurityTest extends DatabaseTest {
  private static final String READ = "SELECT * FROM account";

  /** Runs a dump as psql does, which continues after an error. */
  @BeforeEach
  void restoreDump() {
    session.execute(
        """
        CREATE ROLE keeper;
        CREATE ROLE tenant IN ROLE pg_read_all_data;
        CREATE TABLE account (name text PRIMARY KEY);
        ALTER TABLE account OWNER TO keeper;
        INSERT INTO account VALUES ('tenant'), ('other');
        CREATE VIEW tenant_view AS SELECT * FROM account;
        ALTER VIEW tenant_view OWNER TO tenant
        """);
    assertThat(session.getSqlState("CREATE POLICY own ON account USING (name = CURRENT_USER)"))
        .isEqualTo("0A000");
    session.execute(
        "ALTER TABLE account ENABLE ROW LEVEL SECURITY; GRANT ALL ON account TO tenant");
    database.switchEngine();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        READ,
        "SELECT count(*) FROM tenant_view",
        "SELECT EXISTS (TABLE account)",
        "COPY account TO STDOUT",
        "COPY account FROM STDIN",
        "INSERT INTO account VALUES ('new')",
        "UPDATE account SET name = 'x'",
        "DELETE FROM account",
        "MERGE INTO account USING (VALUES (1)) AS source ON true WHEN MATCHED THEN DELETE"
      })
  void deniesEveryRowToAGrantee(String sql) {
    session.execute("SET ROLE tenant");

    assertThat(session.getSqlState(sql)).isEqualTo("42501");
  }

  @Test
  void appliesToTheOwnerOnlyIfForcedAndNeverToASuperuser() {
    session.execute("SET ROLE keeper");
    assertThat(session.query(READ)).hasSize(2);
    session.execute("ALTER TABLE ONLY account FORCE ROW LEVEL SECURITY");
    assertThat(session.getSqlState(READ)).isEqualTo("42501");
    session.execute("RESET ROLE");
    assertThat(session.query(READ)).hasSize(2);
    assertThat(
            session.query(
                "SELECT relrowsecurity, relforcerowsecurity FROM pg_class WHERE relname = 'account'"))
        .containsExactly("t|t");

    session.execute("SET ROLE keeper; ALTER TABLE account NO FORCE ROW LEVEL SECURITY");
    assertThat(session.query(READ)).hasSize(2);
  }

  @Test
  void survivesOtherChangesUntilTheOwnerDisablesIt() {
    String disable = "ALTER TABLE account DISABLE ROW LEVEL SECURITY";
    session.execute(
        "DROP VIEW tenant_view; ALTER TABLE account OWNER TO quorate, ALTER name TYPE varchar(9); SET ROLE tenant");
    assertThat(session.getSqlState(READ)).isEqualTo("42501");
    assertThat(session.getSqlState(disable)).isEqualTo("42501");

    session.execute("RESET ROLE; " + disable + "; SET ROLE tenant");
    assertThat(session.query(READ)).hasSize(2);
  }
}
