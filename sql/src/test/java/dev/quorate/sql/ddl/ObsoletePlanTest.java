package dev.quorate.sql.ddl;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.sql.DatabaseTest;
import dev.quorate.sql.TestDatabase;
import dev.quorate.sql.TestSession;
import dev.quorate.sql.catalog.ClusterVersion;
import dev.quorate.transaction.control.MemoryLimits;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Another transaction changes the schema between a statement's planning and its last row. */
class ObsoletePlanTest extends DatabaseTest {
  private static final List<String> ISOLATION_LEVELS = List.of("SERIALIZABLE", "READ COMMITTED");
  private static final String PARTITIONED_TABLE =
      """
      CREATE TABLE scan (id int NOT NULL, note text) PARTITION BY RANGE (id);
      CREATE TABLE scan_1 PARTITION OF scan FOR VALUES FROM (0) TO (5000);
      CREATE TABLE scan_2 PARTITION OF scan FOR VALUES FROM (5000) TO (9000) PARTITION BY RANGE (id);
      CREATE TABLE scan_2a PARTITION OF scan_2 FOR VALUES FROM (5000) TO (9000);
      INSERT INTO scan SELECT id, repeat('x', 1000) FROM generate_series(0, 5099) id;
      CREATE TABLE cutoff AS SELECT 10000 AS id
      """;
  private static final String QUERY = "SELECT * FROM scan WHERE id < (SELECT id FROM cutoff)";

  /** A snapshot then catches up after few writes. */
  @Override
  protected TestDatabase createDatabase(Path directory) {
    MemoryLimits limits = MemoryLimits.forHeap(Runtime.getRuntime().maxMemory());
    return new TestDatabase(
        directory,
        ClusterVersion.NEWEST,
        new MemoryLimits(limits.transactionBytes(), limits.budget(), 1 << 20, Duration.ofHours(1)));
  }

  private static Stream<Arguments> combine(List<String> first, List<String> second) {
    return ISOLATION_LEVELS.stream()
        .flatMap(level ->
            first.stream()
                .flatMap(left -> second.stream().map(right -> Arguments.of(level, left, right))));
  }

  static Stream<Arguments> listLoads() {
    return combine(
        List.of(
            "CREATE TABLE archive AS ",
            "CREATE MATERIALIZED VIEW archive AS ",
            "CREATE TABLE archive (LIKE scan); INSERT INTO archive "),
        List.of("ALTER TABLE scan_2a ADD PRIMARY KEY (id)"));
  }

  @ParameterizedTest
  @MethodSource("listLoads")
  void loadNeverOmitsAPartitionThatIsRewrittenMeanwhile(String level, String load, String change) {
    session.execute(PARTITIONED_TABLE);
    AtomicBoolean hasChanged = new AtomicBoolean();
    database.setSideTransactionListener(() -> {
      if (!hasChanged.getAndSet(true)) {
        other.execute(change);
        other.execute(
            "CREATE TABLE busy AS SELECT repeat('x', 1000) FROM generate_series(1, 1000)");
        other.execute("SELECT count(*) FROM busy");
      }
    });

    String state =
        session.getSqlState("BEGIN ISOLATION LEVEL " + level + "; " + load + QUERY + "; COMMIT");

    assertThat(hasChanged).isTrue();
    assertThat(
            state.equals("00000") ? other.query("SELECT count(*) FROM archive").getFirst() : state)
        .isIn("5100", level.equals("SERIALIZABLE") ? "40001" : "5100");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          5101  | CREATE TABLE scan_3 PARTITION OF scan DEFAULT; INSERT INTO scan VALUES (9500)
          5100  | ALTER TABLE scan_2a ADD PRIMARY KEY (id)
          42501 | REVOKE SELECT ON scan FROM analyst
          42501 | REVOKE SELECT ON cutoff FROM reader
          """)
  void bulkInsertIsPlannedInTheSchemaWhoseRowsItReads(String expected, String change) {
    other.execute(PARTITIONED_TABLE);
    try (TestSession analyst =
        connectAnalyst("GRANT SELECT ON scan TO analyst; GRANT SELECT ON cutoff TO reader")) {
      analyst.execute("BEGIN; CREATE TABLE archive (id int, note text)");
      other.execute(change);
      // The long text ends the first attempt before it takes a lock.
      String state =
          analyst.getSqlState(
              "INSERT INTO archive "
                  + QUERY
                  + " AND note IS DISTINCT FROM '"
                  + "y".repeat(20_000)
                  + "'");

      assertThat(
              state.equals("00000")
                  ? analyst.query("SELECT count(*) FROM archive").getFirst()
                  : state)
          .isEqualTo(expected);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"pg_advisory_xact_lock(1)", "create_table()"})
  void functionDoesNotMoveAStatementPastTheRevocationOfItsPrivilege(String call) {
    other.execute(
        """
        CREATE TABLE salary (note text);
        CREATE FUNCTION create_table() RETURNS void LANGUAGE plpgsql AS 'BEGIN CREATE TABLE scratch (); END'
        """);
    try (TestSession analyst = connectAnalyst("GRANT SELECT ON salary TO analyst")) {
      analyst.execute("BEGIN; TABLE salary LIMIT 0");
      other.execute("REVOKE SELECT ON salary FROM analyst; INSERT INTO salary VALUES ('secret')");

      assertThat(analyst.getSqlState("SELECT " + call + "::text UNION ALL TABLE salary"))
          .isEqualTo("42501");
    }
  }

  private TestSession connectAnalyst(String grants) {
    other.execute(
        """
        CREATE ROLE reader;
        CREATE ROLE analyst LOGIN IN ROLE reader;
        GRANT CREATE ON SCHEMA public TO analyst
        """);
    other.execute(grants);
    return database.connect("analyst");
  }

  static Stream<Arguments> listCascades() {
    return combine(
        List.of("UPDATE parcel SET note = 'seen'", "PERFORM FROM parcel FOR UPDATE", "NULL"),
        List.of(
            "CREATE INDEX ON parcel (shipment_id)",
            "ALTER TABLE parcel ADD weight float DEFAULT random()"));
  }

  @ParameterizedTest
  @MethodSource("listCascades")
  void cascadeUsesTheDefinitionThatATriggerHasLocked(
      String level, String triggerStatement, String change) {
    session.execute(
        """
        CREATE TABLE shipment (id int PRIMARY KEY);
        CREATE TABLE parcel (id int PRIMARY KEY, shipment_id int REFERENCES shipment ON UPDATE CASCADE, note text);
        INSERT INTO shipment VALUES (1);
        INSERT INTO parcel VALUES (1, 1, '');
        CREATE FUNCTION mark_parcels() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
          PERFORM count(*) FROM generate_series(1, 5000);
          PERFORM pg_advisory_xact_lock(1);
          %s;
          RETURN NEW;
        END $$;
        CREATE TRIGGER marks BEFORE UPDATE ON shipment FOR EACH ROW EXECUTE FUNCTION mark_parcels()
        """
            .formatted(triggerStatement));

    assertThat(runAcrossChange(level, "UPDATE shipment SET id = 11", change)).isEqualTo("00000");
    assertThat(session.query("SELECT shipment_id FROM parcel WHERE id = 1")).containsExactly("11");
    assertThat(session.query("SELECT id FROM parcel WHERE shipment_id = 11")).containsExactly("1");
  }

  static Stream<Arguments> listRowVariableChanges() {
    return combine(
        List.of(
            "SELECT * INTO locked FROM account",
            "FOR locked IN SELECT * FROM account LOOP END LOOP",
            "EXECUTE 'TABLE account' INTO locked"),
        List.of("ALTER TABLE account DROP legacy_code"));
  }

  @ParameterizedTest
  @MethodSource("listRowVariableChanges")
  void rowVariableHasTheFieldsOfTheRowThatItGets(String level, String assignment, String change) {
    session.execute(
        """
        CREATE TABLE account (legacy_code int, balance int, credit_limit int);
        INSERT INTO account VALUES (7, 100, 5000);
        CREATE FUNCTION deposit() RETURNS void LANGUAGE plpgsql AS $$
        DECLARE locked account%%ROWTYPE;
        BEGIN
          PERFORM count(*) FROM generate_series(1, 5000);
          PERFORM pg_advisory_xact_lock(1);
          %s;
          UPDATE account SET balance = locked.balance + 10;
        END $$
        """
            .formatted(assignment));

    assertThat(runAcrossChange(level, "SELECT deposit()", change)).isEqualTo("00000");
    assertThat(session.query("SELECT balance FROM account")).containsExactly("110");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          00000 | CREATE TABLE unrelated ()
          00000 | ANALYZE cutoff
          40001 | CREATE INDEX ON scan_2a (id)
          40001 | CREATE INDEX CONCURRENTLY ON scan_2a (id)
          40001 | ALTER TABLE scan_2a ADD CHECK (id > 5000) NOT VALID
          40001 | TRUNCATE scan_2a
          """)
  void writeThatCannotRerunFailsOnlyForAChangeOfItsNextPartition(
      String expectedState, String change) {
    session.execute(PARTITIONED_TABLE + "; CREATE SEQUENCE counter");
    String insert =
        """
        INSERT INTO scan VALUES (setval('counter', 1), ''), (5000, pg_advisory_xact_lock(1)::text)
        """;

    assertThat(runAcrossChange("READ COMMITTED", insert, change)).isEqualTo(expectedState);
  }

  @Test
  void rewriteThatFirstUsesASequenceAfterItsLoadOutlastsAnUnrelatedSchemaChange() {
    session.execute("CREATE TABLE item AS SELECT generate_series(1, 20000) AS id");
    AtomicBoolean hasChanged = new AtomicBoolean();
    database.setSideTransactionListener(() -> {
      if (!hasChanged.getAndSet(true)) {
        other.execute("CREATE TABLE unrelated ()");
      }
    });

    assertThat(session.getSqlState("ALTER TABLE item ALTER id TYPE text, ADD number serial"))
        .isEqualTo("00000");
  }

  @ParameterizedTest
  @ValueSource(strings = {"depot_id int REFERENCES depot", "depot_id int, id serial"})
  void copyOutlastsAnUnrelatedSchemaChange(String columns) {
    assertCopyOutlastsAnUnrelatedSchemaChange(columns);
  }

  @Test
  void copyThatUsesAnotherSequenceOutlastsAnUnrelatedSchemaChange() {
    session.execute("CREATE SEQUENCE counter");
    assertCopyOutlastsAnUnrelatedSchemaChange("depot_id int, id int DEFAULT nextval('counter')");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          SERIALIZABLE | CREATE TABLE unrelated () | 00000
          SERIALIZABLE | CREATE TABLE unrelated (); UPDATE total SET amount = 10 | 00000
          SERIALIZABLE | CREATE INDEX ON audit (id) | 40001
          SERIALIZABLE | ALTER TABLE audit ADD CHECK (id > 1) | 40001
          SERIALIZABLE | TRUNCATE audit | 40001
          SERIALIZABLE | ALTER SEQUENCE counter RESTART 5 | 40001
          SERIALIZABLE | REVOKE INSERT ON audit FROM PUBLIC | 40001
          READ COMMITTED | CREATE TABLE unrelated (); UPDATE total SET amount = 10 | 00000
          READ COMMITTED | ALTER TABLE audit ADD CHECK (id > 1) | 23514
          READ COMMITTED | ALTER SEQUENCE counter RESTART 5 | 40001
          """)
  void copyWithAWritingTriggerFailsOnlyForARelatedChange(
      String level, String change, String expectedState) {
    session.execute(
        """
        CREATE SEQUENCE counter;
        CREATE TABLE gate AS SELECT 1 AS id;
        CREATE FUNCTION pass_gate() RETURNS int LANGUAGE sql AS 'SELECT id FROM gate FOR UPDATE';
        CREATE TABLE parcel (note text, id int DEFAULT pass_gate() * nextval('counter'));
        CREATE TABLE audit (id int);
        GRANT INSERT ON audit TO PUBLIC;
        CREATE TABLE total (id int PRIMARY KEY, amount int);
        INSERT INTO total VALUES (1, 0);
        CREATE FUNCTION record_parcel() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN
          INSERT INTO audit VALUES (NEW.id);
          UPDATE total SET amount = amount + 1 WHERE id = 1;
          RETURN NEW;
        END$$;
        CREATE TRIGGER recorder BEFORE INSERT ON parcel FOR EACH ROW EXECUTE FUNCTION record_parcel()
        """);
    try (TestSession holder = database.connect()) {
      holder.execute("BEGIN; SELECT pass_gate()");
      other.execute("BEGIN ISOLATION LEVEL " + level);
      CompletableFuture<String> state =
          runInBackground(() ->
              TestSession.getSqlStateOf(() -> {
                var _ = other.copyIn("COPY parcel (note) FROM STDIN", new byte[] {'x', '\n'});
                other.execute("COMMIT");
              }));
      waitUntilBlocked(state);
      session.execute(change);
      holder.execute("ROLLBACK");

      assertThat(state.join()).isEqualTo(expectedState);
    }
    if (expectedState.equals("00000")) {
      assertThat(session.query("SELECT audit.id, amount FROM audit, total"))
          .containsExactly(change.contains("UPDATE") ? "1|11" : "1|1");
    }
  }

  @Test
  void copyOutlastsAnUnrelatedGrant() {
    session.execute("CREATE SEQUENCE counter");
    assertCopyOutlastsChange(
        "depot_id int, id int DEFAULT nextval('counter')", "GRANT SELECT ON depot TO PUBLIC");
  }

  @Test
  @ExpectedToFail("A plan does not record the privileges that it needs")
  void copyOutlastsAnUnrelatedRevoke() {
    session.execute(
        "CREATE SEQUENCE counter; CREATE TABLE unrelated (); GRANT SELECT ON unrelated TO PUBLIC");
    assertCopyOutlastsChange(
        "depot_id int, id int DEFAULT nextval('counter')", "REVOKE ALL ON unrelated FROM PUBLIC");
  }

  private void assertCopyOutlastsAnUnrelatedSchemaChange(String columns) {
    assertCopyOutlastsChange(columns, "CREATE TABLE unrelated ()");
  }

  private void assertCopyOutlastsChange(String columns, String change) {
    session.execute("CREATE TABLE depot (id int PRIMARY KEY); INSERT INTO depot VALUES (1)");
    session.execute(
        "CREATE TABLE parcel (note text DEFAULT pg_advisory_xact_lock(1)::text, " + columns + ")");
    session.execute("SELECT pg_advisory_lock(1)");
    CompletableFuture<String> tag =
        runInBackground(
            () -> other.copyIn("COPY parcel (depot_id) FROM STDIN", new byte[] {'1', '\n'}).tag);
    waitUntilBlocked(tag);
    session.execute(change);
    session.execute("SELECT pg_advisory_unlock(1)");

    assertThat(tag.join()).isEqualTo("COPY 1");
  }

  @Test
  void loadOutlastsAnUnrelatedSchemaChange() {
    session.execute(PARTITIONED_TABLE);
    AtomicBoolean hasChanged = new AtomicBoolean();
    database.setSideTransactionListener(() -> {
      if (!hasChanged.getAndSet(true)) {
        other.execute(
            "CREATE TABLE busy AS SELECT repeat('x', 1000) FROM generate_series(1, 1000)");
      }
    });

    assertThat(session.execute("CREATE TABLE archive AS " + QUERY).tag).isEqualTo("SELECT 5100");
  }

  /**
   * Commits {@code change} while {@code sql} waits for advisory lock 1, and returns its SQLSTATE.
   */
  private String runAcrossChange(String level, String sql, String change) {
    session.execute("SELECT pg_advisory_lock(1)");
    CompletableFuture<String> state =
        startBlocked("BEGIN ISOLATION LEVEL " + level + "; " + sql + "; COMMIT");
    session.execute(change + "; SELECT pg_advisory_unlock(1)");
    return state.join();
  }
}
