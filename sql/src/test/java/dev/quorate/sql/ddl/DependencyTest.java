package dev.quorate.sql.ddl;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.sql.DatabaseTest;
import dev.quorate.sql.catalog.CatalogEditor;
import dev.quorate.sql.catalog.CatalogStore;
import dev.quorate.sql.catalog.Constraint;
import dev.quorate.sql.catalog.Index;
import dev.quorate.sql.catalog.Table;
import dev.quorate.sql.codec.KeySpace;
import dev.quorate.transaction.Isolation;
import dev.quorate.transaction.Transaction;
import java.util.List;
import java.util.Random;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No schema change may leave a definition that a new process cannot load or bind. */
class DependencyTest extends DatabaseTest {
  /** Each # becomes a random digit. */
  private static final List<String> RANDOM_STATEMENTS =
      """
      CREATE TYPE e# AS ENUM ('a')
      DROP TYPE e# CASCADE
      DROP TYPE e#
      ALTER TYPE e# RENAME TO e#
      ALTER TYPE e# ADD VALUE 'b#'
      CREATE TABLE t# (id int PRIMARY KEY, c0 e#, c1 text)
      DROP TABLE t# CASCADE
      ALTER TABLE t# RENAME TO t#
      ALTER TABLE t# ADD c# _e# DEFAULT '{a}'
      ALTER TABLE t# ADD c# text DEFAULT '{a}'::_e#
      ALTER TABLE t# DROP c# CASCADE
      ALTER TABLE t# RENAME c# TO c#
      ALTER TABLE t# ALTER c# TYPE text
      ALTER TABLE t0 ADD CHECK ((t0).c# IS NULL OR t0 IS NULL OR true)
      ALTER TABLE t1 ADD CHECK (ROW(t1.*, t1) IS NULL OR (coalesce(t1, t1)).c# IS NULL OR true)
      CREATE INDEX ON t0 (((t0).c#))
      CREATE INDEX ON t1 (((t1.*).c#)) WHERE t1 IS NOT NULL
      CREATE INDEX ON t# (coalesce(c#, NULL))
      CREATE VIEW v# AS SELECT '{a}'::_e# AS x
      CREATE VIEW v# AS SELECT 'e#[]'::regtype AS x
      CREATE VIEW v# AS SELECT (t).c# AS x FROM t# t
      CREATE VIEW v# AS SELECT x FROM v#
      DROP VIEW v# CASCADE
      """
          .lines()
          .toList();

  @BeforeEach
  void createSchema() {
    session.execute(
        """
        CREATE TYPE state AS ENUM ('open');
        CREATE TABLE parcel (id int PRIMARY KEY, state state);
        INSERT INTO parcel VALUES (1, 'open')
        """);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "VIEW dependent AS SELECT '{open}'::_state",
        "VIEW dependent AS SELECT '{open}'::_state::text",
        "VIEW dependent AS SELECT 'state'::regtype",
        "INDEX dependent ON parcel (((parcel).state))",
        "INDEX dependent ON parcel (((parcel.*).state IS NULL))",
        "INDEX dependent ON parcel (((coalesce(parcel, parcel)).state))",
        "INDEX dependent ON parcel (((ROW(parcel.*)).f2))"
      })
  void enumIsDroppedWithItsDependents(String definition) {
    session.execute("CREATE " + definition);
    session.execute("DROP TYPE state CASCADE");
    database.failOver();

    assertThat(session.query("SELECT *, to_regclass('dependent') IS NULL FROM parcel"))
        .containsExactly("1|t");
  }

  @Test
  void expressionsOfTheWholeRowSurviveRenames() {
    session.execute(
        """
        ALTER TABLE parcel ADD CHECK (parcel IS NOT NULL);
        CREATE UNIQUE INDEX ON parcel (((parcel).state));
        ALTER TABLE parcel RENAME state TO parcel;
        ALTER TABLE parcel RENAME TO box
        """);

    assertThat(session.getSqlState("INSERT INTO box VALUES (2, NULL)")).isEqualTo("23514");
    assertThat(session.getSqlState("INSERT INTO box VALUES (2, 'open')")).isEqualTo("23505");
  }

  @Test
  void indexOfTheWholeRowFollowsItsColumns() {
    session.execute(
        """
        CREATE UNIQUE INDEX ON parcel (state) WHERE parcel IS NOT NULL;
        ALTER TABLE parcel ADD weight int
        """);

    assertThat(session.getSqlState("INSERT INTO parcel VALUES (2, 'open', 5)")).isEqualTo("00000");
    assertThat(
            session.getSqlState(
                "ALTER TABLE parcel ADD g bool GENERATED ALWAYS AS (parcel IS NULL) STORED"))
        .isEqualTo("42P17");
  }

  @Test
  void renameDoesNotReadUnrelatedExpressions() throws InterruptedException {
    Thread creator =
        Thread.ofPlatform()
            .stackSize(64 << 20)
            .start(() ->
                session.execute(
                    "CREATE TABLE total (a int CHECK (" + "a + ".repeat(900) + "a >= 0))"));
    creator.join();
    Thread renamer =
        Thread.ofPlatform()
            .stackSize(200 << 10)
            .start(() -> session.execute("ALTER TABLE parcel RENAME TO box"));
    renamer.join();

    assertThat(session.query("SELECT to_regclass('total'), to_regclass('box')"))
        .containsExactly("total|box");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void newProcessUsesEveryRelationAfterEachRandomChange(int seed) {
    Random random = new Random(seed);
    int successCount = 0;
    for (int step = 0; step < 600; step++) {
      String sql = RANDOM_STATEMENTS.get(random.nextInt(RANDOM_STATEMENTS.size()));
      while (sql.contains("#")) {
        sql = sql.replaceFirst("#", Integer.toString(random.nextInt(3)));
      }
      String sqlState = session.getSqlState(sql);
      if (sql.endsWith("CASCADE") || sql.contains("RENAME")) {
        assertThat(sqlState).as(sql).isNotEqualTo("2BP01");
      }
      if (!sqlState.equals("00000")) {
        continue;
      }
      successCount++;
      database.failOver();
      for (String name :
          session.query("SELECT relname FROM pg_class WHERE relname ~ '^[tv][0-9]$'")) {
        String use =
            name.startsWith("t")
                ? "INSERT INTO %s VALUES (%d)".formatted(name, step)
                : "TABLE " + name;
        assertThat(session.getSqlState(use)).as("%s after %s", use, sql).isEqualTo("00000");
      }
    }
    assertThat(successCount).isGreaterThan(50);
  }

  @ParameterizedTest
  @ValueSource(strings = {"ROW(parcel.*) IS NOT NULL", "parcel IS NOT NULL"})
  void addedColumnLeavesNoStaleEntryInAnIndexOfVersion2(String predicate) {
    session.execute("CREATE UNIQUE INDEX ON parcel (state) WHERE " + predicate);
    storePredicate(predicate);
    session.execute("ALTER TABLE parcel ADD parcel text; DELETE FROM parcel");

    int storageId = readCatalog().list(Table.class).getFirst().indexes().getLast().storageId();
    assertThat(countKeys(KeySpace.DATA, storageId, storageId + 1)).isZero();
  }

  @Test
  void invalidCheckOfAnEarlierReleaseAllowsTheRenameOfALabel() {
    session.execute(
        "CREATE TYPE mood AS ENUM ('a', 'b'); ALTER TABLE parcel ADD mood mood CHECK (mood <> 'b'), ADD CONSTRAINT old CHECK (true)");
    editTable(table ->
        table.withConstraint(
            table
                .getConstraints(Constraint.Check.class)
                .getLast()
                .withExpression("missing_name > 0")));

    assertThat(session.getSqlState("ALTER TYPE mood RENAME VALUE 'a' TO 'c'")).isEqualTo("00000");
    assertThat(session.getSqlState("ALTER TYPE mood RENAME VALUE 'b' TO 'd'")).isEqualTo("0A000");
  }

  @Test
  void stableIndexOfAnEarlierReleaseAllowsTheTypeChangeOfAnotherColumn() {
    session.execute(
        "CREATE TYPE mood AS ENUM ('a'); ALTER TABLE parcel ADD label text DEFAULT 'a', ADD size int; CREATE INDEX ON parcel (label) WHERE label > ''");
    storePredicate("label::mood = 'a'");

    assertThat(session.getSqlState("ALTER TABLE parcel ALTER size TYPE text")).isEqualTo("00000");
    assertThat(session.getSqlState("ALTER TABLE parcel ALTER label TYPE varchar(9)"))
        .isEqualTo("42P17");
  }

  private void storePredicate(String predicate) {
    editTable(table -> {
      Index index = table.indexes().getLast();
      return table.withIndex(index.withDefinition(index.keys(), predicate));
    });
  }

  /** Stores a definition of the first table that only an earlier release accepted. */
  private void editTable(UnaryOperator<Table> edit) {
    Transaction transaction = database.getStorage().begin(Isolation.READ_COMMITTED);
    transaction.runStatement(() -> {
      CatalogStore store = new CatalogStore(List.of());
      CatalogEditor editor = store.startEditing(transaction, session.getState());
      editor.put(edit.apply(editor.getCatalog().list(Table.class).getFirst()));
      editor.publish();
      store.prepareCommit(transaction);
      return null;
    });
    transaction.commit().join();
  }

  @Test
  void checkThatConstructsARowFixesTheTypesOfItsFields() {
    session.execute(
        "CREATE TYPE pair AS (a int, b text); CREATE TABLE source (x int, y text, CHECK (((x, y)::pair).b <> ''))");
    assertThat(session.getSqlState("ALTER TYPE pair ALTER ATTRIBUTE b TYPE varchar(1)"))
        .isEqualTo("0A000");
  }

  @Test
  void storedViewMayGroupByAKeyThatPostgresqlCannotSort() {
    session.execute(
        "CREATE TABLE writer (id xid, n int); INSERT INTO writer VALUES ('1', 2); CREATE VIEW grouped AS SELECT array_agg(n ORDER BY n) FROM writer GROUP BY id");
    assertThat(session.query("TABLE grouped")).containsExactly("{2}");
  }
}
