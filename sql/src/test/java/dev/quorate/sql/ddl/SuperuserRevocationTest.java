package dev.quorate.sql.ddl;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.sql.DatabaseTest;
import dev.quorate.sql.TestSession;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An open transaction cannot administer the cluster with the privileges of its snapshot. */
class SuperuserRevocationTest extends DatabaseTest {
  private static final String ADMINISTER = "SELECT quorate_free_temporary_storage(0, 0)";

  @ParameterizedTest
  @CsvSource({
    "DROP ROLE operator, 22023",
    "DROP ROLE administrators, 22023",
    "ALTER ROLE administrators NOSUPERUSER, 42501",
    "REVOKE administrators FROM operator, 42501"
  })
  void revocationAppliesToAnOpenTransaction(String revocation, String expectedState) {
    session.execute(
        "CREATE ROLE administrators SUPERUSER; CREATE USER operator IN ROLE administrators");
    try (TestSession operator = database.connect("operator")) {
      operator.execute("SET ROLE administrators; BEGIN; " + ADMINISTER);
      session.execute(revocation);

      assertThat(operator.getSqlState(ADMINISTER)).isEqualTo(expectedState);
    }
  }

  @ParameterizedTest
  @CsvSource({"DROP ROLE operator, 22023", "ALTER ROLE operator NOSUPERUSER, 42501"})
  void revocationAppliesToATableThatWasAlreadyWritten(String revocation, String expectedState) {
    session.execute("CREATE USER operator SUPERUSER; CREATE TABLE ledger (id int PRIMARY KEY)");
    try (TestSession operator = database.connect("operator")) {
      operator.execute("BEGIN; INSERT INTO ledger VALUES (1)");
      session.execute(revocation);

      assertThat(operator.getSqlState("DELETE FROM ledger")).isEqualTo(expectedState);
    }
  }

  @Test
  void uncommittedRoleOfTheSameTransactionIsASuperuser() {
    session.execute("BEGIN; CREATE ROLE administrators SUPERUSER; SET ROLE administrators");

    assertThat(session.getSqlState(ADMINISTER)).isEqualTo("00000");
  }
}
