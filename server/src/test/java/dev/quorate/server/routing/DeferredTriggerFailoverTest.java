package dev.quorate.server.routing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.server.simulation.ClientConnection;
import dev.quorate.server.simulation.ScriptedClusterTest;
import java.util.function.Consumer;
import org.junitpioneer.jupiter.cartesian.CartesianTest;

/** The coordinator fails at each point of a commit whose deferred trigger has other effects. */
class DeferredTriggerFailoverTest extends ScriptedClusterTest {
  private static final long DELAY_STEP_MICROS = 200;

  /** How a transaction reaches its commit. */
  enum Route {
    AUTOCOMMIT("%s"),
    LOCAL("BEGIN; SET LOCAL quorate.local_execution = always; %s; COMMIT"),
    FORWARDED("BEGIN; SET LOCAL quorate.local_execution = off; %s; COMMIT");

    final String format;

    Route(String format) {
      this.format = format;
    }
  }

  private ClientConnection session;

  @CartesianTest
  void sessionHasTheStateOfTheCommittedTrigger(
      @CartesianTest.Enum Route route,
      @CartesianTest.Values(booleans = {false, true}) boolean keepsTail) {
    createTrigger(
        """
        INSERT INTO invoice DEFAULT VALUES;
        PERFORM set_config('app.count', (current_setting('app.count')::int + 1)::text, false);
        TRUNCATE last_count;
        INSERT INTO last_count SELECT count(*) FROM shipment
        """);
    failOverAtEachDelay(
        route,
        keepsTail,
        reply -> {
          assertThat(reply).startsWith("C(");
          assertThat(
                  session.query(
                      """
                      SELECT count = (SELECT count(*) FROM shipment), count = current_setting('app.count')::int,
                          currval('invoice_id_seq') = (SELECT max(id) FROM invoice) FROM last_count
                      """))
              .startsWith("D(t,t,t)");
        });
  }

  @CartesianTest
  void unrepeatableEffectOccursAtMostOnce(@CartesianTest.Enum Route route) {
    createTrigger("PERFORM setval('counter', (SELECT last_value + 1 FROM counter))");
    failOverAtEachDelay(
        route,
        true,
        reply -> {
          assertThat(session.query("ROLLBACK; SELECT last_value FROM counter"))
              .matches(reply.equals("E(40001)") ? "D.[12].*" : "D.2.*");
          session.query("SELECT setval('counter', 1)");
        });
  }

  private void createTrigger(String body) {
    session = connect(FOLLOWER);
    session.query(
        """
        CREATE TABLE shipment (weight int);
        CREATE TABLE invoice (id serial);
        CREATE TEMP TABLE last_count (count int);
        CREATE SEQUENCE counter;
        SET app.count = 0;
        CREATE FUNCTION finish() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN %s; RETURN NULL; END $$;
        CREATE CONSTRAINT TRIGGER finish AFTER INSERT ON shipment INITIALLY DEFERRED
          FOR EACH ROW EXECUTE FUNCTION finish()
        """
            .formatted(body));
  }

  private void failOverAtEachDelay(Route route, boolean keepsTail, Consumer<String> check) {
    boolean isAnswered = false;
    for (long delayMicros = 0; !isAnswered; delayMicros += DELAY_STEP_MICROS) {
      var pending = session.sendQuery(route.format.formatted("INSERT INTO shipment VALUES (1)"));
      cluster.loop.runFor(delayMicros);
      isAnswered = pending.isDone();
      failOver(keepsTail);
      check.accept(session.awaitLastReply(pending));
    }
  }
}
