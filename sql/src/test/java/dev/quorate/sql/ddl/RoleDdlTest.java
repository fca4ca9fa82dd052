package dev.quorate.sql.ddl;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.quorate.sql.DatabaseTest;
import dev.quorate.sql.TestDatabase;
import dev.quorate.sql.TestSession;
import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.catalog.ClusterVersion;
import dev.quorate.sql.settings.LoginSettings;
import dev.quorate.sql.settings.SessionSettings;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RoleDdlTest extends DatabaseTest {
  @Test
  void storesASaltedVerifierAndAcceptsOneAsThePassword() {
    session.execute("CREATE USER first PASSWORD 'secret'; CREATE USER second PASSWORD 'secret'");
    String verifier = readCatalog().findRole("first").passwordVerifier();
    assertThat(verifier)
        .startsWith("SCRAM-SHA-256$4096:")
        .isNotEqualTo(readCatalog().findRole("second").passwordVerifier());

    session.execute("ALTER ROLE second PASSWORD '" + verifier + "'");
    assertThat(readCatalog().findRole("second").passwordVerifier()).isEqualTo(verifier);
  }

  @Test
  void createRoleDoesNotLeadToSuperuser() {
    session.execute("CREATE USER manager CREATEROLE; CREATE USER deputy IN ROLE quorate");
    try (TestSession manager = database.connect("manager")) {
      assertThat(manager.getSqlState("CREATE USER clerk IN ROLE pg_read_all_data"))
          .isEqualTo("00000");
      for (String sql :
          new String[] {
            "ALTER ROLE manager SUPERUSER",
            "GRANT quorate TO manager",
            "GRANT deputy TO manager",
            "ALTER ROLE deputy PASSWORD 'known'",
            "SET SESSION AUTHORIZATION quorate",
            "SELECT set_config('session_authorization', 'quorate', false)"
          }) {
        assertThat(manager.getSqlState(sql)).as(sql).isEqualTo("42501");
      }
      assertThat(manager.query("SELECT current_user")).containsExactly("manager");
    }
  }

  @Test
  void dumpedOwnerStandsForTheBootstrapRole() {
    assertThat(session.execute("CREATE TABLE t (a int); ALTER TABLE t OWNER TO postgres").notices)
        .hasSize(1);
    assertThat(session.getSqlState("ALTER TABLE t OWNER TO missing")).isEqualTo("42704");
  }

  @Test
  void onlyASuperuserCanDisableLoggingAtLogin() {
    session.execute("CREATE USER clerk");

    assertThat(logInWithoutLogging("quorate").current().get("log_statement")).isEqualTo("none");
    assertThatThrownBy(() -> logInWithoutLogging("clerk"))
        .hasMessage("permission denied to set parameter \"Log_Statement\"");
  }

  private SessionSettings logInWithoutLogging(String user) {
    Catalog catalog = readCatalog();
    return LoginSettings.create(
        catalog, catalog.findRole(user), Map.of(), Map.of("Log_Statement", "none"), _ -> {});
  }

  @Test
  void onlyASuperuserCanDisableForeignKeys() {
    session.execute(
        """
        CREATE USER loader IN ROLE pg_write_all_data;
        CREATE TABLE tree (id int PRIMARY KEY, parent_id int REFERENCES tree)
        """);
    String orphan = "INSERT INTO tree VALUES (1, 2)";
    try (TestSession loader = database.connect("loader")) {
      assertThat(loader.getSqlState("SET session_replication_role = replica")).isEqualTo("42501");
      assertThat(
              loader.getSqlState("SELECT set_config('session_replication_role', 'replica', false)"))
          .isEqualTo("42501");
      assertThat(loader.getSqlState(orphan)).isEqualTo("23503");
    }
  }

  @Test
  void startupParameterFromAnEarlierReleaseCannotDisableForeignKeys(@TempDir Path directory) {
    try (TestDatabase mixed = new TestDatabase(directory, ClusterVersion.V3);
        TestSession owner = mixed.connect()) {
      owner.execute(
          """
          CREATE USER loader IN ROLE pg_write_all_data;
          CREATE TABLE tree (id int PRIMARY KEY, parent_id int REFERENCES tree)
          """);
      String orphan = "INSERT INTO tree VALUES (1, 2)";
      try (TestSession loader = mixed.connect("loader")) {
        assertThat(loader.getSqlState(orphan)).isEqualTo("23503");
        // A node of that release does not check the parameter, and the plan is already cached.
        loader
            .getState()
            .setSessionSettings(
                SessionSettings.create("loader", Map.of("session_replication_role", "replica")));
        assertThat(loader.getSqlState(orphan)).isEqualTo("42501");
      }
    }
  }

  @Test
  void definerFunctionOfASuperuserCanDisableForeignKeys() {
    session.execute(
        """
        CREATE USER loader;
        CREATE TABLE tree (id int PRIMARY KEY, parent_id int REFERENCES tree);
        GRANT INSERT ON tree TO loader;
        CREATE FUNCTION load_orphan() RETURNS void SECURITY DEFINER LANGUAGE sql AS $$
          SELECT set_config('session_replication_role', 'replica', true);
          INSERT INTO tree VALUES (1, 2)
        $$
        """);
    try (TestSession loader = database.connect("loader")) {
      assertThat(loader.getSqlState("SELECT load_orphan()")).isEqualTo("00000");
      assertThat(loader.getSqlState("INSERT INTO tree VALUES (3, 4)")).isEqualTo("23503");
    }
  }
}
