package dev.quorate.server.routing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.server.simulation.ClientConnection;
import dev.quorate.server.simulation.ScriptedClusterTest;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A statement that runs again and locks other rows stores no value from before their locks. */
class RerunValueOrderTest extends ScriptedClusterTest {
  private ClientConnection holder;
  private ClientConnection session;

  @BeforeEach
  void createSchema() {
    holder = connect(2);
    session = connect(FOLLOWER);
    holder.query(
        """
        CREATE SEQUENCE change;
        CREATE TABLE stock (id int PRIMARY KEY, is_ready boolean, version int8 DEFAULT nextval('change'));
        CREATE FUNCTION upsert() RETURNS void LANGUAGE plpgsql AS $$ BEGIN LOOP
          UPDATE stock SET version = nextval('change') WHERE id = 1;
          EXIT WHEN FOUND;
          BEGIN INSERT INTO stock VALUES (1); EXIT; EXCEPTION WHEN unique_violation THEN NULL; END;
        END LOOP; END $$;
        SET quorate.local_execution = off
        """);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          READ COMMITTED | off    | SELECT upsert()
          SERIALIZABLE   | off    | SELECT upsert()
          SERIALIZABLE   | always | SELECT upsert()
          SERIALIZABLE   | always | MERGE INTO stock USING (VALUES (1)) s (id) ON stock.id = s.id WHEN MATCHED THEN UPDATE SET version = nextval('change') WHEN NOT MATCHED THEN INSERT VALUES (1)
          """)
  void updateDoesNotGetTheValueOfADiscardedInsertion(String isolation, String mode, String sql) {
    holder.query("BEGIN ISOLATION LEVEL READ COMMITTED; INSERT INTO stock VALUES (1)");
    session.query("SET quorate.local_execution = " + mode);
    var pending =
        session.sendQuery("BEGIN ISOLATION LEVEL %s; %s; COMMIT".formatted(isolation, sql));
    cluster.loop.runFor(REQUEST_MICROS);
    holder.query("UPDATE stock SET version = nextval('change'); COMMIT");

    assertThat(session.awaitLastReply(pending)).isEqualTo("C(COMMIT)");
    assertThat(holder.query("SELECT version > currval('change') FROM stock")).startsWith("D(t)");
    assertThat(session.query("SELECT version = currval('change') FROM stock")).startsWith("D(t)");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rerunKeepsItsValuesOnlyForTheSameRows(boolean addsRow) {
    holder.query("INSERT INTO stock VALUES (1, false, 0), (2, true, 0), (3, true, 0)");
    holder.query("BEGIN; UPDATE stock SET version = -1 WHERE id = 3");
    var pending = session.sendQuery("UPDATE stock SET version = nextval('change') WHERE is_ready");
    cluster.loop.runFor(REQUEST_MICROS);
    queryInOtherSession(
        "UPDATE stock SET is_ready = %s, version = nextval('change') WHERE id = 1"
            .formatted(addsRow));
    holder.query("COMMIT");
    session.awaitLastReply(pending);

    assertThat(session.query("SELECT version FROM stock ORDER BY id"))
        .startsWith(addsRow ? "D(4) D(5) D(6)" : "D(2) D(1) D(3)");
  }
}
