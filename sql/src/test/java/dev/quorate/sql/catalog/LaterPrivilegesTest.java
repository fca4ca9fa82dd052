package dev.quorate.sql.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.sql.DatabaseTest;
import dev.quorate.sql.TestSession;
import dev.quorate.transaction.Isolation;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A privilege is withdrawn while a transaction that has used it is open. */
class LaterPrivilegesTest extends DatabaseTest {
  private static final String READ_ONLY = "BEGIN READ ONLY";

  /** The grant, a query that needs it, and its withdrawal. */
  private static final List<String> CASES =
      List.of(
          "GRANT SELECT ON salary TO analyst | TABLE salary | REVOKE SELECT ON salary FROM analyst",
          "GRANT SELECT ON salary TO PUBLIC | TABLE salary | REVOKE SELECT ON salary FROM PUBLIC",
          "GRANT SELECT (amount) ON salary TO analyst | TABLE salary | REVOKE SELECT (amount) ON salary FROM analyst",
          "GRANT pg_read_all_data TO analyst | TABLE salary | REVOKE pg_read_all_data FROM analyst",
          "ALTER ROLE analyst SUPERUSER | TABLE salary | ALTER ROLE analyst NOSUPERUSER",
          "ALTER TABLE salary OWNER TO analyst | TABLE salary | CREATE ROLE heir; ALTER TABLE salary OWNER TO heir",
          "GRANT SELECT ON report TO analyst | TABLE report | REVOKE SELECT ON report FROM analyst",
          "GRANT SELECT ON salary TO analyst | SELECT sum_salary() | REVOKE SELECT ON salary FROM analyst",
          "GRANT SELECT ON salary TO analyst | SELECT sum_salary() | REVOKE EXECUTE ON FUNCTION sum_salary FROM PUBLIC",
          "GRANT SELECT ON counter TO analyst | TABLE counter | REVOKE SELECT ON counter FROM analyst",
          "GRANT USAGE ON SCHEMA hidden TO analyst | TABLE hidden.note | REVOKE USAGE ON SCHEMA hidden FROM analyst");

  @BeforeEach
  void createSchema() {
    session.execute(
        """
        CREATE ROLE analyst LOGIN;
        CREATE TABLE salary AS SELECT 7 AS amount;
        CREATE VIEW report AS TABLE salary;
        CREATE SEQUENCE counter;
        CREATE SCHEMA hidden;
        CREATE TABLE hidden.note (id int);
        CREATE TABLE journal (id int);
        GRANT ALL ON hidden.note, journal TO PUBLIC;
        CREATE FUNCTION sum_salary() RETURNS bigint LANGUAGE plpgsql STABLE
          AS 'BEGIN RETURN (SELECT sum(amount) FROM salary); END'
        """);
  }

  static Stream<Arguments> listWithdrawals() {
    return Stream.of(READ_ONLY, "BEGIN", "BEGIN; INSERT INTO journal VALUES (1)")
        .flatMap(begin ->
            CASES.stream()
                .map(line -> line.split(" \\| ", -1))
                .map(fields -> Arguments.of(begin, fields[0], fields[1], fields[2])));
  }

  @ParameterizedTest
  @MethodSource("listWithdrawals")
  void nextStatementLacksThePrivilege(String begin, String grant, String query, String withdrawal) {
    session.execute(grant);
    try (TestSession analyst = database.connect("analyst")) {
      beginTransaction(analyst, begin);
      analyst.execute("TABLE journal");
      analyst.execute(query);
      // The write keeps the snapshot from moving.
      applyChange("INSERT INTO journal VALUES (2); " + withdrawal);

      assertThat(analyst.getSqlState(query)).isEqualTo("42501");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {READ_ONLY, "BEGIN"})
  void rowsAndSystemTablesKeepTheSnapshot(String begin) {
    session.execute(
        "GRANT SELECT ON salary TO analyst; CREATE ROLE retired; ALTER VIEW report OWNER TO retired");
    String query =
        "SELECT amount, relacl::text, (SELECT count(*) FROM pg_roles) FROM salary, pg_class WHERE relname = 'salary'";
    try (TestSession analyst = database.connect("analyst")) {
      analyst.execute("CREATE TEMPORARY TABLE scratch AS SELECT 1 AS id");
      beginTransaction(analyst, begin);
      List<String> expectedRows = analyst.query(query);
      applyChange(
          """
          UPDATE salary SET amount = 8;
          DROP OWNED BY retired;
          DROP ROLE retired;
          CREATE ROLE retired;
          CREATE ROLE auditor;
          GRANT SELECT ON salary TO auditor;
          ALTER TABLE journal ENABLE ROW LEVEL SECURITY
          """);

      assertThat(analyst.query(query)).isEqualTo(expectedRows);
      assertThat(analyst.query("TABLE scratch")).hasSize(1);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {READ_ONLY, "BEGIN"})
  void droppedRoleCannotContinue(String begin) {
    try (TestSession analyst = database.connect("analyst")) {
      beginTransaction(analyst, begin);
      analyst.execute("TABLE journal");
      applyChange("DROP ROLE analyst");

      assertThat(analyst.getSqlState("TABLE journal")).isEqualTo("22023");
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "analyst | GRANT SELECT ON salary TO staff",
        "PUBLIC | GRANT SELECT ON salary TO analyst",
        "analyst | GRANT SELECT (amount) ON salary TO analyst"
      })
  void privilegeThatAnotherGrantReplacesIsKept(String grantee, String replacement) {
    session.execute(
        "CREATE ROLE staff; GRANT staff TO analyst; GRANT SELECT ON salary TO " + grantee);
    try (TestSession analyst = database.connect("analyst")) {
      beginTransaction(analyst, READ_ONLY);
      analyst.execute("TABLE salary");
      applyChange("REVOKE SELECT ON salary FROM " + grantee + "; " + replacement);

      assertThat(analyst.query("TABLE salary")).containsExactly("7");
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          CREATE POLICY everyone ON salary USING (true); CREATE POLICY low ON salary AS RESTRICTIVE TO staff, intern USING (amount < 8) | REVOKE staff FROM analyst; GRANT intern TO analyst | 40001
          CREATE POLICY own ON salary TO staff USING (true) | GRANT intern TO analyst; ALTER POLICY own ON salary TO intern; REVOKE staff FROM analyst | 40001
          ALTER ROLE analyst BYPASSRLS | CREATE POLICY own ON salary USING (true); ALTER ROLE analyst NOBYPASSRLS | 40001
          ALTER TABLE salary OWNER TO analyst | ALTER TABLE salary OWNER TO intern | 40001
          ALTER TABLE salary OWNER TO analyst | ALTER TABLE salary OWNER TO staff | 00000
          CREATE POLICY own ON salary USING (true) | REVOKE staff FROM analyst | 00000
          GRANT intern TO staff; CREATE POLICY own ON salary TO intern USING (true) | GRANT intern TO analyst; REVOKE staff FROM analyst | 00000
          """)
  void statementHasThePoliciesOfItsSnapshotOrFails(String setup, String change, String expected) {
    session.execute(
        """
        CREATE ROLE staff; CREATE ROLE intern; GRANT staff TO analyst;
        INSERT INTO salary VALUES (8);
        GRANT SELECT ON salary TO PUBLIC;
        ALTER TABLE salary ENABLE ROW LEVEL SECURITY;
        """
            + setup);
    try (TestSession analyst = database.connect("analyst")) {
      beginTransaction(analyst, READ_ONLY);
      List<String> expectedRows = analyst.query("TABLE salary");
      applyChange(change);

      assertThat(analyst.getSqlState("TABLE salary")).isEqualTo(expected);
      if (expected.equals("00000")) {
        assertThat(analyst.query("TABLE salary")).isNotEmpty().isEqualTo(expectedRows);
      }
    }
  }

  /** A setup, a change, a statement, and its result in a snapshot from before the change. */
  static Stream<Arguments> listFilterChanges() {
    return """
    ALTER TABLE salary DISABLE ROW LEVEL SECURITY | ALTER TABLE salary ENABLE ROW LEVEL SECURITY | TABLE salary | 40001
    ALTER TABLE salary OWNER TO analyst | ALTER TABLE salary FORCE ROW LEVEL SECURITY | TABLE salary | 40001
    SELECT | ALTER POLICY own ON salary USING (false) | TABLE salary | 40001
    SELECT | ALTER POLICY own ON salary USING (false) | SELECT sum_salary() | 40001
    SELECT | ALTER POLICY own ON salary TO staff | TABLE salary | 40001
    SELECT | DROP POLICY own ON salary | TABLE salary | 40001
    SELECT | CREATE POLICY low ON salary AS RESTRICTIVE USING (false) | TABLE salary | 40001
    ALTER VIEW report OWNER TO staff | DROP POLICY own ON salary | TABLE report | 40001
    SELECT | CREATE OR REPLACE VIEW report AS TABLE salary LIMIT 0 | TABLE report | 40001
    SELECT | ALTER VIEW report SET (security_invoker = true) | TABLE report | 40001
    ALTER ROLE analyst BYPASSRLS | CREATE OR REPLACE VIEW report AS TABLE salary LIMIT 0 | TABLE report | 00000
    CREATE FUNCTION is_open() RETURNS bool RETURN true; ALTER POLICY own ON salary USING (is_open()) | CREATE OR REPLACE FUNCTION is_open() RETURNS bool RETURN false | TABLE salary | 40001
    CREATE FUNCTION is_open() RETURNS bool RETURN true; ALTER POLICY own ON salary USING (is_open()) | DROP POLICY own ON salary; CREATE OR REPLACE FUNCTION is_open() RETURNS bool RETURN false; CREATE POLICY own ON salary USING (is_open()) | TABLE salary | 40001
    CREATE VIEW access AS SELECT 7 AS code; GRANT SELECT ON access TO PUBLIC; ALTER POLICY own ON salary USING (amount IN (TABLE access)) | CREATE OR REPLACE VIEW access AS SELECT 0 AS code | TABLE salary | 40001
    CREATE FUNCTION is_open() RETURNS bool RETURN true; CREATE POLICY other ON salary TO staff USING (is_open()) | CREATE OR REPLACE FUNCTION is_open() RETURNS bool RETURN false | TABLE salary | 00000
    CREATE VIEW summary AS TABLE report; GRANT SELECT ON summary TO PUBLIC | CREATE OR REPLACE VIEW report AS TABLE salary LIMIT 0 | TABLE summary | 40001
    CREATE FUNCTION is_open() RETURNS bool RETURN true; CREATE OR REPLACE VIEW report AS SELECT * FROM salary WHERE is_open() | CREATE OR REPLACE FUNCTION is_open() RETURNS bool RETURN false | TABLE report | 40001
    SELECT | CREATE OR REPLACE VIEW report AS TABLE salary | TABLE report | 00000
    SELECT | ALTER VIEW report RENAME TO summary | TABLE report | 00000
    SELECT | DROP POLICY own ON salary | TABLE report | 00000
    SELECT | DROP POLICY own ON salary | TABLE journal | 00000
    ALTER TABLE salary OWNER TO analyst | DROP POLICY own ON salary | TABLE salary | 00000
    SELECT | DROP POLICY own ON salary; CREATE POLICY same ON salary USING (amount > 0) | TABLE salary | 00000
    SELECT | CREATE POLICY everyone ON salary USING (true) | TABLE salary | 00000
    SELECT | CREATE POLICY low ON salary AS RESTRICTIVE TO staff USING (false) | TABLE salary | 00000
    SELECT | CREATE POLICY low ON salary AS RESTRICTIVE FOR DELETE USING (false) | TABLE salary | 00000
    SELECT | ALTER POLICY own ON salary WITH CHECK (false) | TABLE salary | 00000
    SELECT | DROP POLICY own ON salary; ALTER TABLE salary DISABLE ROW LEVEL SECURITY | TABLE salary | 00000
    """
        .lines()
        .map(line -> line.split(" \\| ", -1))
        .flatMap(fields ->
            Stream.of(READ_ONLY, "BEGIN")
                .map(begin -> Arguments.of(begin, fields[0], fields[1], fields[2], fields[3])));
  }

  @ParameterizedTest
  @MethodSource("listFilterChanges")
  void statementFailsIfALaterFilterMayHideItsRows(
      String begin, String setup, String change, String query, String expectedState) {
    session.execute(
        """
        CREATE ROLE staff;
        GRANT SELECT ON salary, report TO PUBLIC;
        ALTER TABLE salary ENABLE ROW LEVEL SECURITY;
        CREATE POLICY own ON salary USING (amount > 0);
        """
            + setup);
    try (TestSession analyst = database.connect("analyst")) {
      beginTransaction(analyst, begin);
      analyst.execute("TABLE journal");
      analyst.execute(query);
      // The write keeps the snapshot from moving.
      applyChange("INSERT INTO journal VALUES (2); " + change);

      assertThat(analyst.getSqlState(query)).isEqualTo(expectedState);
    }
  }

  @Test
  @ExpectedToFail("A snapshot keeps the bodies of the functions that no policy or view calls")
  void replacedFunctionHidesItsRowsFromAnOpenTransaction() {
    String definition =
        "CREATE OR REPLACE FUNCTION list_salaries() RETURNS SETOF salary SECURITY DEFINER LANGUAGE sql AS ";
    session.execute(definition + "'TABLE salary'");
    try (TestSession analyst = database.connect("analyst")) {
      beginTransaction(analyst, READ_ONLY);
      analyst.execute("TABLE journal");
      applyChange("INSERT INTO journal VALUES (2); " + definition + "'TABLE salary LIMIT 0'");

      assertThat(analyst.query("SELECT list_salaries()")).isEmpty();
    }
  }

  /** Each change relies on a definition that the snapshot lacks. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE salary ENABLE ROW LEVEL SECURITY; GRANT SELECT ON salary TO analyst",
        "ALTER TABLE salary ENABLE ROW LEVEL SECURITY; GRANT pg_read_all_data TO analyst",
        "CREATE OR REPLACE VIEW report AS TABLE salary LIMIT 0; ALTER VIEW report OWNER TO quorate"
      })
  void laterGrantDoesNotApplyToEarlierDefinitions(String change) {
    session.execute("GRANT SELECT ON report TO PUBLIC; ALTER VIEW report OWNER TO analyst");
    try (TestSession analyst = database.connect("analyst")) {
      beginTransaction(analyst, READ_ONLY);
      analyst.execute("TABLE journal");
      applyChange(change);

      assertThat(analyst.getSqlState("TABLE report")).isEqualTo("42501");
    }
  }

  /** A {@code READ ONLY} transaction runs on the replica, as in the server. */
  private void beginTransaction(TestSession analyst, String begin) {
    if (begin.equals(READ_ONLY)) {
      analyst.setTransactionDecorator(writer -> {
        var _ = writer.rollback();
        return database.getStorage().beginReadOnly(Isolation.SERIALIZABLE);
      });
    }
    analyst.execute(begin);
  }

  private void applyChange(String script) {
    session.execute(script);
    // A read waits until the replica has applied every commit.
    session.execute("TABLE journal");
  }
}
