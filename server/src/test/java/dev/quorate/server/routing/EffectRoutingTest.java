package dev.quorate.server.routing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.server.simulation.ClientConnection;
import dev.quorate.server.simulation.ScriptedClusterTest;
import org.junitpioneer.jupiter.cartesian.CartesianTest;

/** An effect that a statement's text does not show occurs exactly once, or the statement fails. */
class EffectRoutingTest extends ScriptedClusterTest {
  private static final String DRAW = "SELECT nextval('counter')";
  private static final String FUNCTION =
      "CREATE FUNCTION evaluate() RETURNS text RETURN %s::text; ";
  private static final String TRY_LOCK = "SELECT pg_try_advisory_xact_lock(1)";

  /** An expression with an effect, and a query whose reply shows that the effect has occurred. */
  enum HiddenEffect {
    SEQUENCE_DRAW("nextval('counter')", DRAW, "D(3)"),
    SEQUENCE_CHANGE("setval('counter', 70)", DRAW, "D(71)"),
    SEQUENCE_READ(
        "set_config('test.value', (pg_sequence_last_value('counter') = 1 OR current_setting('transaction_read_only')::bool)::text, false)",
        "SHOW test.value",
        "D(true)"),
    TRANSACTION_LOCK("pg_try_advisory_xact_lock(1)", TRY_LOCK, "D(f)"),
    SESSION_LOCK(
        "pg_try_advisory_lock(1)", "SELECT pg_advisory_unlock(1), pg_advisory_unlock(1)", "D(t,f)"),
    TRANSACTION_ID(
        "set_config('test.value', txid_current()::text, false)",
        "SELECT txid_current() = current_setting('test.value')::int8",
        "D(t)"),
    SETTING("set_config('test.value', 'set', false)", "SHOW test.value", "D(set)"),
    ROW_WRITE(
        "quorate_set_idempotency_key('key')",
        "COMMIT; SELECT quorate_idempotency_status('key')",
        "D(committed)"),
    ROW_LOCK(
        "(SELECT id FROM locked FOR UPDATE)", "SELECT FROM locked FOR UPDATE NOWAIT", "E(55P03)");

    final String expression;
    final String probeSql;
    final String expectedProbeReply;

    HiddenEffect(String expression, String probeSql, String expectedProbeReply) {
      this.expression = expression;
      this.probeSql = probeSql;
      this.expectedProbeReply = expectedProbeReply;
    }

    boolean changesRows() {
      return this == ROW_WRITE || this == ROW_LOCK;
    }

    boolean isTransactionLock() {
      return this == TRANSACTION_LOCK || this == ROW_LOCK;
    }
  }

  /** The statements that put a transaction on a route. */
  enum Start {
    AUTOCOMMIT("SELECT"),
    FIRST_STATEMENT("BEGIN"),
    LOCAL("BEGIN; TABLE item"),
    FORWARDED("BEGIN; SET LOCAL quorate.local_execution = off; TABLE item"),
    READ_COMMITTED("BEGIN ISOLATION LEVEL READ COMMITTED; TABLE item"),
    READ_COMMITTED_AFTER_LOCK("BEGIN ISOLATION LEVEL READ COMMITTED; TABLE item FOR UPDATE"),
    STALE("BEGIN; TABLE item"),
    READ_ONLY_FIRST_STATEMENT("BEGIN READ ONLY"),
    READ_ONLY("BEGIN READ ONLY; TABLE item"),
    READ_ONLY_READ_COMMITTED("BEGIN READ ONLY, ISOLATION LEVEL READ COMMITTED; TABLE item");

    final String sql;

    Start(String sql) {
      this.sql = sql;
    }

    boolean isReadOnly() {
      return sql.contains("READ ONLY");
    }
  }

  /** A view named hidden, which evaluates an expression. */
  enum Wrapper {
    VIEW("CREATE VIEW hidden AS SELECT %s::text AS value"),
    VOLATILE_FUNCTION(FUNCTION + "CREATE VIEW hidden AS SELECT evaluate()"),
    /** The declaration is wrong, so only the nested statement shows the effect. */
    STABLE_FUNCTION(
        FUNCTION
            + "CREATE FUNCTION delegate() RETURNS text STABLE RETURN evaluate(); CREATE VIEW hidden AS SELECT delegate()");

    final String format;

    Wrapper(String format) {
      this.format = format;
    }
  }

  @CartesianTest
  void effectOfAView(
      @CartesianTest.Enum Wrapper wrapper,
      @CartesianTest.Enum HiddenEffect effect,
      @CartesianTest.Enum Start start) {
    ClientConnection session = startTransaction(start, wrapper.format.formatted(effect.expression));
    String reply = session.query("TABLE hidden");

    if (start.isReadOnly() && (effect.changesRows() || effect.probeSql.equals(DRAW))) {
      assertRefused(reply, "25006");
    } else if (start == Start.STALE && effect.changesRows()) {
      assertRefused(reply, "40001");
    } else {
      assertThat(reply).endsWith("C(SELECT 1)");
      assertOccurred(session, effect, start);
    }
  }

  /** A default cannot have a subquery, and so no locking clause. */
  @CartesianTest
  void effectOfADefault(
      @CartesianTest.Enum(mode = CartesianTest.Enum.Mode.EXCLUDE, names = "ROW_LOCK")
          HiddenEffect effect,
      @CartesianTest.Enum(mode = CartesianTest.Enum.Mode.MATCH_ALL, names = "(?!READ_ONLY_).*")
          Start start) {
    ClientConnection session =
        startTransaction(
            start,
            "CREATE TABLE hidden (id int PRIMARY KEY, value text DEFAULT "
                + effect.expression
                + "::text)");
    assertInsertHasEffect(session, effect, start);
  }

  @CartesianTest
  void effectOfATrigger(
      @CartesianTest.Enum HiddenEffect effect,
      @CartesianTest.Enum(mode = CartesianTest.Enum.Mode.MATCH_ALL, names = "(?!READ_ONLY_).*")
          Start start) {
    ClientConnection session =
        startTransaction(
            start,
            """
            CREATE TABLE hidden (id int PRIMARY KEY, value text);
            CREATE FUNCTION fill() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.value := %s::text; RETURN NEW; END $$;
            CREATE TRIGGER fill BEFORE INSERT ON hidden FOR EACH ROW EXECUTE FUNCTION fill()
            """
                .formatted(effect.expression));
    assertInsertHasEffect(session, effect, start);
  }

  private void assertInsertHasEffect(ClientConnection session, HiddenEffect effect, Start start) {
    String reply = session.query("INSERT INTO hidden VALUES (1)");

    if (start.isReadOnly() || start == Start.STALE) {
      assertRefused(reply, start.isReadOnly() ? "25006" : "40001");
    } else {
      assertThat(reply).isEqualTo("C(INSERT 0 1)");
      assertOccurred(session, effect, start);
      assertThat(queryInOtherSession("SELECT count(value) FROM hidden")).startsWith("D(1)");
    }
  }

  private ClientConnection startTransaction(Start start, String definition) {
    ClientConnection session = connect(FOLLOWER);
    session.query(
        """
        CREATE TABLE item AS SELECT 1 AS id;
        CREATE TABLE locked AS SELECT 1 AS id;
        CREATE SEQUENCE counter;
        SET quorate.local_execution = always
        """);
    assertThat(session.query(definition)).startsWith("C(CREATE");
    session.query(DRAW);
    session.query(start.sql);
    if (start == Start.STALE) {
      queryInOtherSession("UPDATE item SET id = 2");
      session.query("SELECT pg_sleep(0)");
    }
    return session;
  }

  private void assertRefused(String reply, String sqlState) {
    assertThat(reply).isEqualTo("E(" + sqlState + ")");
    assertThat(queryInOtherSession(DRAW)).startsWith("D(2)");
    cluster.assertIdle();
  }

  private void assertOccurred(ClientConnection session, HiddenEffect effect, Start start) {
    String probeReply =
        effect.isTransactionLock()
            ? queryInOtherSession(effect.probeSql)
            : session.query(effect.probeSql);
    if (start == Start.AUTOCOMMIT
        && (effect.isTransactionLock() || effect == HiddenEffect.TRANSACTION_ID)) {
      assertThat(probeReply).endsWith("C(SELECT 1)").doesNotContain(effect.expectedProbeReply);
    } else {
      assertThat(probeReply).contains(effect.expectedProbeReply);
    }
    assertThat(session.query("COMMIT")).endsWith("C(COMMIT)");
    cluster.assertIdle();
  }
}
