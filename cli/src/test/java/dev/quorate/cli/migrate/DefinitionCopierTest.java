package dev.quorate.cli.migrate;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class DefinitionCopierTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE USER MAPPING FOR \"it's\" SERVER bank OPTIONS (password 'hunter2')",
        "CREATE SERVER bank FOREIGN DATA WRAPPER remote OPTIONS (token 'hunter2')",
        "ALTER ROLE bank WITH NOINHERIT PASSWORD E'hunter2'",
        "ALTER ROLE bank SET app.secret TO 'hunter2'",
        "CREATE FUNCTION bank() RETURNS int LANGUAGE plperl AS $$ login(password => 'hunter2') $$"
      })
  void refusalNamesTheObjectWithoutItsPassword(String statement) {
    assertThat(DefinitionCopier.describeRefusal(statement, "syntax error at \"'hunter2'\""))
        .contains("bank", "syntax error")
        .doesNotContain("hunter2");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "GRANT SELECT%s,UPDATE ON TABLE \"a,MAINTAIN\" TO b",
        "ALTER DEFAULT PRIVILEGES FOR ROLE a IN SCHEMA b GRANT SELECT%s ON TABLES TO c"
      })
  void grantKeepsItsOtherPrivilegesWithoutMaintain(String template) {
    assertThat(DefinitionCopier.removeMaintainPrivilege(template.formatted(",MAINTAIN")))
        .isEqualTo(template.formatted(""));
  }
}
