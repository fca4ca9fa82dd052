package dev.quorate.sql.ddl;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.sql.TestSession;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A role is dropped while another session has a temporary relation. */
class TemporaryRoleDependencyTest extends dev.quorate.sql.DatabaseTest {
  private static final String CREATE = "SET ROLE importer; CREATE TEMP TABLE scratch (id int)";

  @BeforeEach
  void createRole() {
    session.execute("CREATE ROLE importer");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          SET ROLE importer; CREATE TEMP SEQUENCE counter | 2BP01
          CREATE TEMP TABLE scratch (id int); GRANT SELECT (id) ON scratch TO importer | 2BP01
          CREATE TEMP TABLE scratch (); ALTER TABLE scratch OWNER TO importer | 2BP01
          SET ROLE importer; CREATE TEMP TABLE scratch () / DROP TABLE scratch | 00000
          SET ROLE importer; CREATE TEMP TABLE scratch () ON COMMIT DROP | 00000
          BEGIN; SET ROLE importer; CREATE TEMP TABLE scratch () / ROLLBACK | 00000
          SET ROLE importer; CREATE TEMP TABLE scratch (); RESET ROLE; ALTER TABLE scratch OWNER TO quorate | 00000
          """)
  void roleCanBeDroppedUnlessARelationHasIt(String script, String expectedState) {
    List.of(script.split(" / ", -1)).forEach(other::execute);

    assertThat(session.getSqlState("DROP ROLE importer")).isEqualTo(expectedState);
  }

  @ParameterizedTest
  @ValueSource(strings = {"DROP OWNED BY importer", "REASSIGN OWNED BY importer TO quorate"})
  void roleCanBeDroppedAfterItsObjectsAreReleased(String release) {
    other.execute(CREATE);
    session.execute(release);

    assertThat(session.getSqlState("DROP ROLE importer")).isEqualTo("00000");
    other.execute("RESET ROLE; CREATE TEMP TABLE later ()");
  }

  @ParameterizedTest
  @ValueSource(strings = {"DROP OWNED BY importer", "REASSIGN OWNED BY importer TO quorate"})
  void releaseCoversOnlyItsOwnDatabase(String release) {
    session.execute("CREATE DATABASE billing");
    try (TestSession owner = database.connectTo("billing", "quorate");
        TestSession operator = database.connectTo("billing", "quorate")) {
      owner.execute(CREATE);
      session.execute(release);
      assertThat(session.getSqlState("DROP ROLE importer")).isEqualTo("2BP01");

      operator.execute(release);
      assertThat(session.getSqlState("DROP ROLE importer")).isEqualTo("00000");
    }
  }

  @Test
  void openCreationDelaysOnlyTheDrop() {
    session.execute("BEGIN; " + CREATE);
    other.execute("SET lock_timeout = 1");
    other.execute("ALTER ROLE importer PASSWORD 'secret'; GRANT pg_monitor TO importer");
    other.execute("RESET lock_timeout");
    CompletableFuture<String> state = startBlocked("DROP ROLE importer");
    session.execute("COMMIT");

    assertThat(state.join()).isEqualTo("2BP01");
  }

  @Test
  void creationThatWaitedForTheDropFails() {
    session.execute("BEGIN; DROP ROLE importer");
    CompletableFuture<String> state = startBlocked(CREATE);
    session.execute("COMMIT");

    assertThat(state.join()).isEqualTo("42704");
  }

  @Test
  void uncommittedRoleCanOwnARelation() {
    session.execute("CREATE ROLE loader; SET ROLE loader; CREATE TEMP TABLE scratch ()");

    assertThat(other.getSqlState("DROP ROLE loader")).isEqualTo("2BP01");
  }
}
