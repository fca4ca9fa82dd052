package dev.quorate.sql.ddl;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.sql.TestDatabase;
import dev.quorate.sql.TestSession;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Concurrent schema changes give the catalog that they would one at a time, in commit order. */
class RandomSchemaChangeTest {
  private static final int SESSION_COUNT = 4;
  private static final int TRANSACTIONS_PER_SESSION = 250;
  private static final Pattern PLACEHOLDER = Pattern.compile("#");

  /** Each # is a random digit below 3. */
  private static final List<String> TEMPLATES =
      """
      CREATE TABLE t# (id int PRIMARY KEY, c0 int, c1 int)
      CREATE TABLE t# (id serial PRIMARY KEY, c0 int, c1 int)
      CREATE TABLE s#.t# (id int PRIMARY KEY, e e#)
      CREATE TABLE t# (id int PRIMARY KEY, c0 int, c1 int) PARTITION BY LIST (id)
      CREATE TABLE p# PARTITION OF t# FOR VALUES IN (#)
      ALTER TABLE t# DETACH PARTITION p#
      DROP TABLE p#
      DROP TABLE t#
      DROP TABLE t# CASCADE
      TRUNCATE t# CASCADE
      ANALYZE t#
      ALTER TABLE t# RENAME TO t#
      ALTER TABLE t# SET SCHEMA s#
      ALTER TABLE t# ADD c# int
      ALTER TABLE t# ADD d d#[]
      ALTER TABLE t# ADD e e#
      ALTER TABLE t# ADD r t#
      ALTER TABLE t# DROP c#
      ALTER TABLE t# DROP c# CASCADE
      ALTER TABLE t# RENAME c# TO c#
      ALTER TABLE t# ALTER c# TYPE bigint
      ALTER TABLE t# ALTER c# SET DEFAULT nextval('q#')
      ALTER TABLE t# ALTER c# SET DEFAULT f#(1)
      ALTER TABLE t# ADD CHECK (e <> 'l#')
      ALTER TABLE t# ADD FOREIGN KEY (c#) REFERENCES t#
      ALTER TABLE t# OWNER TO r#
      CREATE INDEX i# ON t# (c#)
      CREATE INDEX ON t# (f#(id))
      DROP INDEX i#
      COMMENT ON TABLE t# IS '#'
      COMMENT ON INDEX i# IS '#'
      CREATE OR REPLACE VIEW v# AS SELECT c#::int AS c FROM t#
      CREATE OR REPLACE VIEW v# AS SELECT f#(c) AS c FROM v#
      DROP VIEW v# CASCADE
      CREATE SEQUENCE q#
      ALTER SEQUENCE q# OWNED BY t#.c#
      ALTER SEQUENCE q# RENAME TO q#
      DROP SEQUENCE q# CASCADE
      CREATE TYPE e# AS ENUM ('l0', 'l1')
      ALTER TYPE e# RENAME VALUE 'l#' TO 'l#'
      ALTER TYPE e# RENAME TO e#
      DROP TYPE e# CASCADE
      CREATE DOMAIN d# AS e#
      DROP DOMAIN d# CASCADE
      CREATE FUNCTION f#(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT $1'
      DROP FUNCTION f# CASCADE
      CREATE FUNCTION g#() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END'
      CREATE TRIGGER g# AFTER UPDATE OF c# ON t# FOR EACH ROW EXECUTE FUNCTION g#()
      DROP FUNCTION g# CASCADE
      CREATE SCHEMA s#
      ALTER SCHEMA s# RENAME TO s#
      DROP SCHEMA s# CASCADE
      CREATE ROLE r#
      GRANT r# TO r#
      GRANT SELECT ON t# TO r#
      DROP ROLE r#
      CREATE POLICY y# ON t# TO r# USING (c# > f#(id))
      CREATE POLICY y# ON t# USING (id IN (SELECT c# FROM t#))
      ALTER POLICY y# ON t# USING (c# > 0)
      ALTER POLICY y# ON t# RENAME TO y#
      DROP POLICY y# ON t#
      """
          .lines()
          .toList();

  private final List<String> committed = new ArrayList<>();

  static IntStream listSeeds() {
    return IntStream.range(0, Integer.getInteger("simulation.seedCount", 2));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void catalogEqualsThatOfASerialRun(int seed, @TempDir Path directory) throws Exception {
    try (TestDatabase concurrent = new TestDatabase(directory.resolve("concurrent"));
        TestDatabase serial = new TestDatabase(directory.resolve("serial"));
        ExecutorService executor = Executors.newCachedThreadPool()) {
      List<Future<?>> runs = new ArrayList<>();
      for (int index = 0; index < SESSION_COUNT; index++) {
        Random random = new Random(1_000_003L * seed + 7919L * index);
        runs.add(executor.submit(() -> runTransactions(concurrent.connect(), random)));
      }
      for (Future<?> run : runs) {
        run.get();
      }

      assertThat(committed).hasSizeGreaterThan(30);
      TestSession replay = serial.connect();
      for (int index = 0; index < committed.size(); index++) {
        assertThat(replay.getSqlState(committed.get(index)))
            .as("the last of %s", committed.subList(Math.max(0, index - 8), index + 1))
            .isEqualTo("00000");
      }
      List<String> expected = CatalogListing.list(replay);
      assertThat(CatalogListing.list(concurrent.connect())).isEqualTo(expected);
      concurrent.switchEngine();
      assertThat(CatalogListing.list(concurrent.connect())).isEqualTo(expected);
    }
  }

  private void runTransactions(TestSession session, Random random) {
    for (int count = 0; count < TRANSACTIONS_PER_SESSION; count++) {
      List<String> applied = new ArrayList<>();
      // READ COMMITTED validates nothing, so only the locks keep the changes apart.
      session.execute(random.nextInt(4) == 0 ? "BEGIN" : "BEGIN ISOLATION LEVEL READ COMMITTED");
      for (int attempt = 0; attempt < 8 && applied.size() < 2; attempt++) {
        String statement =
            PLACEHOLDER
                .matcher(TEMPLATES.get(random.nextInt(TEMPLATES.size())))
                .replaceAll(_ -> Integer.toString(random.nextInt(3)));
        session.execute("SAVEPOINT attempt");
        String state = session.getSqlState(statement);
        assertThat(state).as(statement).isNotEqualTo("XX000");
        if (state.equals("00000")) {
          applied.add(statement);
          LockSupport.parkNanos(random.nextInt(3_000_000));
        } else {
          session.execute("ROLLBACK TO attempt");
        }
      }
      synchronized (committed) {
        String state = session.getSqlState("COMMIT");
        assertThat(state).isIn("00000", "40001");
        if (state.equals("00000") && !applied.isEmpty()) {
          committed.add(String.join("; ", applied));
        }
      }
    }
  }
}
