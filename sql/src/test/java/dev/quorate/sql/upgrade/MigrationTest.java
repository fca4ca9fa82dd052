package dev.quorate.sql.upgrade;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import dev.quorate.sql.TestDatabase;
import dev.quorate.sql.TestSession;
import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.catalog.ClusterVersion;
import dev.quorate.sql.catalog.Table;
import dev.quorate.sql.codec.KeySpace;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.transaction.Isolation;
import dev.quorate.transaction.KeyCursor;
import dev.quorate.transaction.Transaction;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The data of an earlier release is simulated by changing an expression in the catalog after its
 * results were stored: {@code btrim(name)} becomes {@code lower(name)}.
 */
@ParameterizedClass
@EnumSource(
    value = ClusterVersion.class,
    names = {"V1", "V2", "V3"})
class MigrationTest {
  private static final String LOOKUP =
      "SELECT id FROM person WHERE lower(name) = 'ann' ORDER BY id";

  @Parameter ClusterVersion initialVersion;
  private TestDatabase database;
  private TestSession session;

  @BeforeEach
  void createTable(@TempDir Path directory) {
    database = new TestDatabase(directory, initialVersion);
    session = database.connect();
    session.execute(
        """
        CREATE TABLE person (id int PRIMARY KEY, name %s);
        INSERT INTO person VALUES (1, 'Ann'), (2, ' bob');
        INSERT INTO person SELECT id, 'p' || id FROM generate_series(100, 600) id
        """
            // From version 2 on, these functions of text are known to be unchanged.
            .formatted(initialVersion == ClusterVersion.V1 ? "text" : "bpchar"));
  }

  @AfterEach
  void closeDatabase() {
    session.close();
    database.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE INDEX stale ON person (btrim(name))",
        "CREATE UNIQUE INDEX stale ON person (btrim(name))",
        "CREATE INDEX stale ON person (id) WHERE btrim(name) = 'ann'"
      })
  void queriesIgnoreAnIndexUntilItIsRepaired(String definition) {
    createStaleIndex(definition);
    assertThat(findProblems()).singleElement().asString().contains("public.stale", "differ");
    database.raiseClusterVersion();
    assertThat(session.query(LOOKUP)).containsExactly("1");
    assertThat(usesIndex()).isFalse();

    database.migrate();
    assertThat(usesIndex()).isTrue();
    assertThat(session.query(LOOKUP)).containsExactly("1");
    assertThat(findProblems()).isEmpty();
    assertThat(listNotices()).isEmpty();
  }

  @Test
  void enforcesUniquenessBeforeTheRepair() {
    createStaleIndex("CREATE UNIQUE INDEX stale ON person (btrim(name))");
    database.raiseClusterVersion();
    assertThat(session.getSqlState("INSERT INTO person VALUES (3, 'ANN')")).isEqualTo("23505");
    assertThat(session.getSqlState("UPDATE person SET name = 'ANN' WHERE id = 2"))
        .isEqualTo("23505");
    assertThat(
            session.query(
                "INSERT INTO person VALUES (3, 'ANN') ON CONFLICT (lower(name)) DO UPDATE SET name = 'aNN' RETURNING id"))
        .containsExactly("1");
    // The stale entry of row 2 has this key.
    session.execute("INSERT INTO person VALUES (4, 'Bob')");
    session.execute(
        "BEGIN; DELETE FROM person WHERE id = 1; INSERT INTO person VALUES (5, 'ANN'); COMMIT");
    assertThat(session.getSqlState("INSERT INTO person VALUES (6, 'x'), (7, 'X')"))
        .isEqualTo("23505");

    database.raiseClusterVersion();
    database.migrate();
    assertThat(findProblems()).isEmpty();
    assertThat(usesIndex()).isTrue();
    assertThat(session.query(LOOKUP)).containsExactly("5");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void reportsAndKeepsDuplicates(int deletedId) {
    session.execute("INSERT INTO person VALUES (3, 'ANN')");
    createStaleIndex("CREATE UNIQUE INDEX stale ON person (btrim(name))");
    database.raiseClusterVersion();
    database.migrate();
    database.failOver();
    assertThat(listNotices())
        .singleElement()
        .asString()
        .contains("public.stale")
        .doesNotContain("ann");
    assertThat(findProblems())
        .singleElement()
        .asString()
        .contains("public.stale", "Key (lower(name))=(ann) is duplicated", "REINDEX");
    assertThat(session.query(LOOKUP)).containsExactly("1", "3");
    assertThat(session.query("SELECT count(*) FROM pg_index WHERE NOT indisvalid"))
        .containsExactly("1");
    assertThat(session.getSqlState("REINDEX INDEX stale")).isEqualTo("23505");

    session.execute("DELETE FROM person WHERE id = " + deletedId);
    assertThat(session.getSqlState("INSERT INTO person VALUES (4, 'aNN')")).isEqualTo("23505");
    session.execute("REINDEX INDEX stale");
    assertThat(findProblems()).isEmpty();
    assertThat(listNotices()).isEmpty();
    assertThat(usesIndex()).isTrue();
  }

  @Test
  void rowWhoseEntryCannotBeComputedIsReportedAndCanBeDeleted() {
    session.execute("CREATE INDEX stale ON person ((10 / (id - 0)))");
    replaceInExpressions("- 0", "- 2");
    database.raiseClusterVersion();
    database.migrate();
    assertThat(listNotices()).singleElement().asString().contains("public.stale");
    assertThat(findProblems()).singleElement().asString().contains("division by zero");
    session.execute("DELETE FROM person WHERE id = 2; REINDEX INDEX stale");
    assertThat(findProblems()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
  void repairSurvivesConcurrentWritesAndAFailover(int seed) {
    session.execute("UPDATE person SET name = upper(name) WHERE id < 140");
    createStaleIndex("CREATE UNIQUE INDEX stale ON person (btrim(name))");
    database.raiseClusterVersion();
    Random random = new Random(seed);
    int failingNumber = random.nextInt(1, 60);
    AtomicInteger transactionCount = new AtomicInteger();
    AtomicBoolean isWriting = new AtomicBoolean();
    database.setSideTransactionListener(() -> {
      if (isWriting.compareAndSet(false, true)) {
        assertThat(session.getSqlState(createRandomWrite(random))).isIn("00000", "23505");
        isWriting.set(false);
        if (transactionCount.incrementAndGet() == failingNumber) {
          throw new CancellationException();
        }
      }
    });
    assertThatThrownBy(database::migrate).isInstanceOf(CancellationException.class);
    database.failOver();
    database.migrate();
    assertThat(listNotices()).isEmpty();
    assertThat(findProblems()).isEmpty();
    assertThat(session.query("SELECT count(*) - count(DISTINCT lower(name)) FROM person"))
        .containsExactly("0");
  }

  @Test
  void recomputesGeneratedColumnsAndKeepsRowsThatWouldViolateAConstraint() {
    session.execute(
        """
        ALTER TABLE person ADD folded text GENERATED ALWAYS AS (btrim(name)) STORED UNIQUE;
        INSERT INTO person VALUES (0, 'BOB'), (3, 'ANN')
        """);
    replaceInExpressions("btrim", "lower");
    assertThat(findProblems()).singleElement().asString().contains("public.person", "4 rows");
    database.raiseClusterVersion();
    assertThat(database.migrate())
        .satisfiesExactly(
            line -> assertThat(line).contains("recomputed", "3 rows"),
            line -> assertThat(line).contains("duplicate key"));
    assertThat(session.query("SELECT folded FROM person WHERE id < 100 ORDER BY id"))
        .containsExactly("bob", "ann", " bob", "ANN");
    assertThat(findProblems()).singleElement().asString().contains("1 rows");
    assertThat(listNotices()).isEmpty();
  }

  @Test
  void checkThatRowsNoLongerSatisfyIsReportedAndBecomesNotValid() {
    session.execute(
        "ALTER TABLE person ADD CONSTRAINT changed CHECK (btrim(name) !~ 'ann'), ADD CONSTRAINT kept CHECK (name !~ 'x')");
    replaceInExpressions("btrim", "lower");
    assertThat(findProblems()).singleElement().asString().contains("public.person", "changed");
    database.raiseClusterVersion();
    assertThat(database.migrate()).singleElement().asString().contains("changed", "NOT VALID");
    assertThat(session.query("SELECT conname FROM pg_constraint WHERE NOT convalidated"))
        .containsExactly("changed");
    assertThat(listNotices()).isEmpty();
  }

  @Test
  void checkOfAFloatsTextIsNotVerifiedWithOtherSettings() {
    session.execute("ALTER TABLE person ADD rate float8 CHECK (length(rate::text) < 10)");
    session.execute("SET extra_float_digits = 0");
    session.execute("UPDATE person SET rate = 0.1::float8 + 0.2::float8");
    session.execute("RESET extra_float_digits");
    assertThat(findProblems()).isEmpty();

    session.execute("ALTER TABLE person ADD CONSTRAINT changed CHECK (rate < 1234)");
    replaceInExpressions("1234", "0");
    assertThat(findProblems()).singleElement().asString().contains("changed");
  }

  @Test
  void generatedColumnThatNoLongerBindsIsReportedAndCanBeDropped() {
    session.execute("ALTER TABLE person ADD age int GENERATED ALWAYS AS (abs(id)) STORED");
    replaceInExpressions("abs(id)", "to_hex(id)");
    database.raiseClusterVersion();
    database.migrate();
    assertThat(findProblems())
        .singleElement()
        .asString()
        .contains("public.person", "no longer valid");

    session.execute("ALTER TABLE person DROP age");
    assertThat(findProblems()).isEmpty();
  }

  /** GREATEST has the type that earlier releases gave to NULLIF, and here the same values. */
  @Test
  void generatedNullIfKeepsItsTypeThroughAnUpgrade() {
    assumeFalse(initialVersion.isAtLeast(ClusterVersion.V3));
    session.execute(
        """
        ALTER TABLE person ADD born date DEFAULT '2000-01-02';
        ALTER TABLE person ADD age interval GENERATED ALWAYS AS (%1$s - date '2000-01-01') STORED,
          ADD CHECK (%1$s - born = interval '0'),
          ADD delay interval DEFAULT greatest(current_date, timestamp '1970-01-01') - current_date;
        CREATE UNIQUE INDEX ON person ((%1$s)) WHERE %1$s - date '2000-01-01' > interval '1 day'
        """
            .formatted("greatest(born, timestamp '1970-01-01')"));
    replaceInExpressions("GREATEST", "NULLIF");
    String update =
        "UPDATE person SET born = '2000-01-0%d', delay = DEFAULT WHERE id = %d RETURNING age, delay";
    assertThat(session.query(update.formatted(3, 1))).containsExactly("2 days|00:00:00");

    database.raiseClusterVersion();
    database.migrate();
    assertThat(session.getSqlState(update.formatted(3, 2))).isEqualTo("23505");
    assertThat(session.query(update.formatted(4, 2))).containsExactly("3 days|00:00:00");
    assertThat(findProblems()).isEmpty();
    assertThat(session.query("SELECT NULLIF(born, localtimestamp) FROM person WHERE id = 1"))
        .containsExactly("2000-01-03");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT greatest(day, moment) - day FROM event",
        "SELECT greatest(greatest(day + 1, moment), moment::timestamptz)::text FROM event",
        "SELECT greatest(day, moment)::text FROM event GROUP BY greatest(event.day, moment)",
        "SELECT array_agg(DISTINCT greatest(day, moment) ORDER BY greatest(day, moment))::text FROM event",
        "SELECT DISTINCT (SELECT greatest(day, moment)::text) FROM event ORDER BY (SELECT greatest(day, moment)::text)",
        "SELECT greatest(day, moment) || (SELECT greatest(day, moment)::text FROM (VALUES (2, 1)) v (day, moment)) FROM event"
      })
  void nullIfOfAViewKeepsItsTypeThroughAnUpgrade(String query) {
    assumeFalse(initialVersion.isAtLeast(ClusterVersion.V3));
    session.execute(
        "CREATE VIEW event (day, moment) AS SELECT date '2000-01-02', timestamp '1970-01-01'");
    session.execute("CREATE VIEW report AS " + query);
    List<String> expected = session.query("TABLE report");
    int oid = Integer.parseInt(session.query("SELECT 'report'::regclass::oid").getFirst());
    CatalogRecords.replaceText(database, oid, "GREATEST", "NULLIF");
    assertThat(session.query("TABLE report")).isEqualTo(expected);

    database.raiseClusterVersion();
    assertThat(session.query("TABLE report")).isEqualTo(expected);
  }

  @Test
  void failedBuildStaysInvalidThroughAnUpgrade() {
    String query = "SELECT indisvalid FROM pg_index WHERE indexrelid = 'failed'::regclass";
    assertThat(
            session.getSqlState(
                "CREATE UNIQUE INDEX CONCURRENTLY failed ON person (left(name, 1))"))
        .isEqualTo("23505");
    database.raiseClusterVersion();
    assertThat(session.query(query)).containsExactly("f");
    database.migrate();
    assertThat(session.query(query)).containsExactly("f");
  }

  @Test
  void viewThatNoLongerBindsCanStillBeDumped() {
    session.execute("CREATE VIEW period AS SELECT interval '1 day' AS length");
    CatalogRecords.replaceText(
        database,
        Integer.parseInt(session.query("SELECT 'period'::regclass::oid").getFirst()),
        "1 day",
        "1 2");
    TestSession.Result result = session.execute("SELECT pg_get_viewdef('period')");
    assertThat(result.formatRows()).singleElement().asString().contains("'1 2'");
    assertThat(result.notices).singleElement().asString().contains("period", "no longer valid");
  }

  @Test
  void verifierFindsAMissingEntryOfAPlainIndex() {
    session.execute("CREATE INDEX plain ON person (name)");
    assertThat(findProblems()).isEmpty();
    int storageId = read(context -> getTable(context.getCatalog()).indexes().getLast().storageId());
    commitChange(transaction -> {
      try (KeyCursor cursor =
          transaction.scanWithoutValidation(
              KeySpace.DATA.getPrefix(storageId), KeySpace.DATA.getEnd(), false)) {
        assertThat(cursor.next()).isTrue();
        transaction.delete(cursor.getKey());
      }
    });
    assertThat(findProblems())
        .containsExactly(
            "index public.plain: its 502 entries differ from the 503 that the rows give");
  }

  @Test
  void writersOfAStaleIndexShareOneScanInEachTerm() {
    createStaleIndex("CREATE UNIQUE INDEX stale ON person (btrim(name))");
    database.raiseClusterVersion();
    AtomicInteger scanCount = new AtomicInteger();
    database.setSideTransactionListener(scanCount::incrementAndGet);
    session.execute("INSERT INTO person SELECT id, 'Q' || id FROM generate_series(1000, 1099) id");
    assertThat(session.getSqlState("INSERT INTO person VALUES (3, 'ANN')")).isEqualTo("23505");
    assertThat(session.getSqlState("INSERT INTO person VALUES (3, 'q1000')")).isEqualTo("23505");
    session.execute("UPDATE person SET id = 4 WHERE id = 1");
    assertThat(session.getSqlState("INSERT INTO person VALUES (3, 'ANN')")).isEqualTo("23505");
    assertThat(scanCount).hasValue(1);

    database.failOver();
    assertThat(session.getSqlState("INSERT INTO person VALUES (3, ' BOB')")).isEqualTo("23505");
    assertThat(scanCount).hasValue(2);
  }

  @Test
  void enforcesUniquenessWithMoreStaleRowsThanAreListed() {
    session.execute(
        "INSERT INTO person SELECT id, repeat('Q', 1000) || id FROM generate_series(1000, 18000) id");
    createStaleIndex("CREATE UNIQUE INDEX stale ON person (btrim(name))");
    database.raiseClusterVersion();
    AtomicInteger scanCount = new AtomicInteger();
    database.setSideTransactionListener(scanCount::incrementAndGet);
    session.execute(
        "INSERT INTO person SELECT id, 'r' || id FROM generate_series(20000, 20099) id");
    assertThat(scanCount).hasValue(1);
    assertThat(session.getSqlState("INSERT INTO person VALUES (3, repeat('q', 1000) || 18000)"))
        .isEqualTo("23505");
    assertThat(scanCount).hasValue(2);
  }

  private static String createRandomWrite(Random random) {
    int id = random.nextInt(100, 140);
    int other = random.nextInt(100, 140);
    return switch (random.nextInt(4)) {
      case 0 -> "DELETE FROM person WHERE id = " + id;
      case 1 -> "INSERT INTO person VALUES (%d, 'P%d')".formatted(id, other);
      case 2 -> "UPDATE person SET name = 'p%d' WHERE id = %d".formatted(other, id);
      default -> "UPDATE person SET id = %d WHERE id = %d".formatted(other, id);
    };
  }

  private void createStaleIndex(String definition) {
    session.execute(definition);
    replaceInExpressions("btrim", "lower");
  }

  private void replaceInExpressions(String oldText, String newText) {
    CatalogRecords.replaceText(
        database, read(context -> getTable(context.getCatalog()).oid()), oldText, newText);
  }

  private void commitChange(Consumer<Transaction> change) {
    Transaction transaction = database.getStorage().begin(Isolation.READ_COMMITTED);
    transaction.runStatement(() -> {
      change.accept(transaction);
      return null;
    });
    transaction.commit().join();
  }

  private boolean usesIndex() {
    return session.query("EXPLAIN " + LOOKUP).toString().contains("stale");
  }

  private List<String> findProblems() {
    return CatalogRecords.findProblems(database, "person");
  }

  private List<String> listNotices() {
    return read(context -> Migration.listNotices(context.getCatalog()));
  }

  private static Table getTable(Catalog catalog) {
    return (Table) catalog.findRelation(Catalog.PUBLIC_SCHEMA_OID, "person");
  }

  private <T> T read(Function<ExecutionContext, T> query) {
    Transaction reader = database.getStorage().getDatabase().beginReadOnly(Isolation.SERIALIZABLE);
    try {
      return reader.runStatement(
          () -> query.apply(database.getEngine().createContext(session.getState(), reader)));
    } finally {
      var _ = reader.rollback();
    }
  }
}
