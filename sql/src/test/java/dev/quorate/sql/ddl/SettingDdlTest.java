package dev.quorate.sql.ddl;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.sql.DatabaseTest;
import dev.quorate.sql.TestSession;
import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.settings.LoginSettings;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The effect of stored settings on logins. {@code role-settings.sql} has the statements' rules. */
class SettingDdlTest extends DatabaseTest {
  private final List<String> warnings = new ArrayList<>();

  @BeforeEach
  void createRoles() {
    session.execute("CREATE ROLE team; CREATE USER app IN ROLE team");
  }

  @Test
  void mostSpecificValueApplies() {
    List<String> scopes =
        List.of("ROLE app IN DATABASE quorate", "ROLE app", "DATABASE quorate", "ROLE ALL");
    scopes.forEach(scope -> session.execute("ALTER %s SET my.scope = '%1$s'".formatted(scope)));
    session.execute("ALTER ROLE team SET my.scope = 'not inherited'");
    database.failOver();
    assertThat(queryAfterLogin(Map.of("my.scope", "startup"), "SHOW my.scope"))
        .containsExactly("startup");
    for (String scope : scopes) {
      assertThat(queryAfterLogin(Map.of(), "SET my.scope = 'x'; RESET ALL; SHOW my.scope"))
          .containsExactly(scope);
      session.execute("ALTER " + scope + " RESET my.scope");
    }
    assertThat(queryAfterLogin(Map.of(), "SELECT current_setting('my.scope', true) IS NULL"))
        .containsExactly("t");
  }

  @Test
  void unusableRoleIsIgnoredWithAWarning() {
    session.execute("ALTER ROLE app SET role = team");
    assertThat(queryAfterLogin(Map.of(), "SELECT current_user")).containsExactly("team");
    session.execute("REVOKE team FROM app");
    assertThat(queryAfterLogin(Map.of(), "SELECT current_user")).containsExactly("app");
    session.execute("DROP ROLE team");
    assertThat(queryAfterLogin(Map.of(), "SELECT current_user")).containsExactly("app");
    assertThat(warnings).containsExactly("42501", "22023");
  }

  @Test
  void superuserCanLetARoleSkipForeignKeys() {
    session.execute(
        """
        CREATE TABLE tree (id int PRIMARY KEY, parent_id int REFERENCES tree);
        GRANT ALL ON tree TO app;
        ALTER ROLE app SET session_replication_role = replica
        """);
    assertThat(queryAfterLogin(Map.of(), "INSERT INTO tree VALUES (1, 2) RETURNING id"))
        .containsExactly("1");
  }

  @Test
  void refusesValuesThatWouldFillASession() {
    assertThat(session.getSqlState("ALTER ROLE ALL SET my.text = '" + "x".repeat(70_000) + "'"))
        .isEqualTo("54000");
  }

  private List<String> queryAfterLogin(Map<String, String> startupValues, String sql) {
    Catalog catalog = readCatalog();
    try (TestSession app = database.connect("app")) {
      app.getState()
          .setSessionSettings(
              LoginSettings.create(
                  catalog,
                  catalog.findRole("app"),
                  Map.of(),
                  startupValues,
                  warning -> warnings.add(warning.getState().getCode())));
      return app.query(sql);
    }
  }
}
