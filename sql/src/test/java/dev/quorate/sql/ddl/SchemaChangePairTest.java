package dev.quorate.sql.ddl;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.sql.DatabaseTest;
import dev.quorate.sql.error.SqlException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/**
 * A change that starts while another is uncommitted has the result of one of their serial orders.
 * {@code -DschemaChanges.allPairs=true} runs every pair of each group, which takes minutes.
 */
@Timeout(value = 30, unit = TimeUnit.MINUTES)
class SchemaChangePairTest extends DatabaseTest {
  private static final int SAMPLE_SIZE = 15;

  /** {@code probes} show the rows and the behavior that the catalog does not. */
  private record Group(String setup, List<String> changes, List<String> probes) {
    Group(String setup, String changes, String probes) {
      this(setup, changes.lines().toList(), probes.lines().toList());
    }
  }

  private record Pair(Group group, String first, String second) {
    @Override
    public String toString() {
      return first + " | " + second;
    }
  }

  private static final Group PARTITIONS =
      new Group(
          """
          CREATE TABLE t (a int, b int, c int, PRIMARY KEY (a, b)) PARTITION BY RANGE (a);
          CREATE TABLE t1 PARTITION OF t (c NOT NULL) FOR VALUES FROM (0) TO (5);
          CREATE TABLE td PARTITION OF t (c NOT NULL) DEFAULT PARTITION BY LIST (b);
          CREATE TABLE td2 PARTITION OF td FOR VALUES IN (2);
          CREATE TABLE loose (a int NOT NULL, b int NOT NULL, c int NOT NULL);
          CREATE TABLE top (LIKE t) PARTITION BY RANGE (c);
          CREATE TABLE child (a int, b int);
          CREATE TABLE other (c int PRIMARY KEY);
          CREATE INDEX t1_c ON t1 (c);
          CREATE INDEX t_c ON ONLY t (c);
          CREATE FUNCTION skip() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
          INSERT INTO t VALUES (1, 1, 1), (9, 2, 1);
          INSERT INTO loose VALUES (5, 1, 7);
          INSERT INTO child VALUES (1, 1), (9, 2);
          INSERT INTO other VALUES (1)
          """,
          """
          ALTER TABLE child ADD FOREIGN KEY (a, b) REFERENCES t
          ALTER TABLE child ADD FOREIGN KEY (a, b) REFERENCES t NOT VALID
          ALTER TABLE t ADD FOREIGN KEY (c) REFERENCES other
          ALTER TABLE loose ADD FOREIGN KEY (c) REFERENCES other NOT VALID
          TRUNCATE t1
          TRUNCATE t
          TRUNCATE other
          DROP TABLE td2
          DROP TABLE td
          ALTER TABLE td DETACH PARTITION td2
          ALTER TABLE t DETACH PARTITION td
          ALTER TABLE t DETACH PARTITION t1
          CREATE TABLE t5 PARTITION OF t FOR VALUES FROM (5) TO (6)
          CREATE TABLE td3 PARTITION OF td FOR VALUES IN (3)
          ALTER TABLE td ATTACH PARTITION loose FOR VALUES IN (1)
          ALTER TABLE t ATTACH PARTITION loose FOR VALUES FROM (5) TO (7)
          ALTER TABLE top ATTACH PARTITION t FOR VALUES FROM (0) TO (5)
          ALTER TABLE ONLY t ALTER c SET NOT NULL
          ALTER TABLE t ALTER c SET NOT NULL
          ALTER TABLE t1 ALTER c DROP NOT NULL
          ALTER TABLE td ALTER c DROP NOT NULL
          ALTER TABLE loose ALTER c DROP NOT NULL
          ALTER TABLE t ADD d int
          ALTER TABLE t DROP c
          ALTER TABLE t RENAME c TO e
          ALTER TABLE t ALTER c TYPE bigint
          ALTER TABLE t ALTER c SET DEFAULT 3
          ALTER TABLE t ADD CONSTRAINT small CHECK (c < 5)
          ALTER TABLE td2 ADD CONSTRAINT small CHECK (c < 6)
          ALTER TABLE t DROP CONSTRAINT t_pkey
          CREATE INDEX ON t (b)
          CREATE INDEX ON td2 (b)
          ALTER INDEX t_c ATTACH PARTITION t1_c
          DROP INDEX t1_c
          DROP INDEX t_c
          ALTER TABLE t1 SET UNLOGGED
          ALTER TABLE other SET UNLOGGED
          CREATE TRIGGER skip BEFORE INSERT ON t FOR EACH ROW EXECUTE FUNCTION skip()
          CREATE TRIGGER skip BEFORE INSERT ON td2 FOR EACH ROW EXECUTE FUNCTION skip()
          CREATE VIEW v AS SELECT c FROM td2
          INSERT INTO t VALUES (5, 2, 7)
          INSERT INTO loose VALUES (8, 8, 8)
          INSERT INTO child VALUES (2, 2)
          DELETE FROM td2
          UPDATE t SET a = 6, b = 2 WHERE a = 1
          CREATE VIEW w AS SELECT c FROM t GROUP BY a, b
          """,
          """
          SELECT tableoid::regclass::text, a, b FROM t ORDER BY 1, 2
          SELECT relname, relpersistence FROM pg_class WHERE oid >= 16384 ORDER BY 1
          SELECT attrelid::regclass::text, attname FROM pg_attribute WHERE attrelid >= 16384 AND attnotnull ORDER BY 1, 2
          SELECT inhrelid::regclass::text, inhparent::regclass FROM pg_inherits ORDER BY 1
          """);

  private static final Group ROUTINES =
      new Group(
          """
          CREATE TYPE size AS ENUM ('small', 'large');
          CREATE TYPE route AS (origin int, target int);
          CREATE DOMAIN code AS int;
          CREATE TABLE shape (width int);
          CREATE FUNCTION get_offset() RETURNS int LANGUAGE sql IMMUTABLE RETURN 1;
          CREATE FUNCTION get_zone(int) RETURNS int LANGUAGE sql IMMUTABLE RETURN $1 + get_offset();
          CREATE FUNCTION get_step(bigint) RETURNS int LANGUAGE sql IMMUTABLE RETURN 1;
          CREATE FUNCTION get_rank(int) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT get_step($1)';
          CREATE FUNCTION get_size(int) RETURNS size LANGUAGE sql IMMUTABLE AS 'SELECT enum_first(NULL::size)';
          CREATE FUNCTION get_name(int) RETURNS text LANGUAGE sql IMMUTABLE AS 'SELECT enum_first(NULL::size)::text';
          CREATE FUNCTION get_route(int) RETURNS route LANGUAGE sql IMMUTABLE AS $$SELECT jsonb_populate_record(NULL::route, '{}')$$;
          CREATE FUNCTION get_shape(int) RETURNS shape LANGUAGE sql STABLE AS $$SELECT jsonb_populate_record(NULL::shape, '{}')$$;
          CREATE TABLE t (id int, c code);
          CREATE TABLE u (size size, route route);
          CREATE VIEW base AS SELECT size, route FROM u;
          INSERT INTO t VALUES (1, 1)
          """,
          """
          CREATE UNIQUE INDEX ON t (get_zone(id))
          CREATE UNIQUE INDEX ON t (get_rank(id))
          CREATE UNIQUE INDEX ON t (get_name(id))
          CREATE INDEX ON t (((get_route(id)).origin))
          ALTER TABLE t ADD CHECK (get_size(id) = 'small')
          ALTER TABLE t ADD CHECK ((get_shape(id)).width IS NULL)
          ALTER TABLE t ADD d code DEFAULT 7
          ALTER TABLE t ADD e int GENERATED ALWAYS AS (get_zone(id)) STORED
          CREATE POLICY p ON t USING ((get_route(id)).origin IS NULL)
          CREATE VIEW v AS SELECT (get_route(id)).origin FROM t
          CREATE VIEW v AS SELECT (route).origin FROM base WHERE size = 'small'
          CREATE FUNCTION f() RETURNS int LANGUAGE sql RETURN (get_route(1)).origin
          CREATE TABLE n (c code DEFAULT 7, r route)
          CREATE OR REPLACE FUNCTION get_offset() RETURNS int LANGUAGE sql IMMUTABLE RETURN 50
          CREATE OR REPLACE FUNCTION get_step(bigint) RETURNS int LANGUAGE sql IMMUTABLE RETURN 50
          CREATE FUNCTION get_step(int) RETURNS int LANGUAGE sql IMMUTABLE RETURN 60
          CREATE OR REPLACE FUNCTION get_zone(int) RETURNS int LANGUAGE sql IMMUTABLE RETURN get_step($1)
          ALTER FUNCTION get_zone VOLATILE
          DROP FUNCTION get_offset CASCADE
          ALTER TYPE size RENAME VALUE 'small' TO 'tiny'
          ALTER TYPE route RENAME ATTRIBUTE origin TO source
          ALTER TYPE route DROP ATTRIBUTE origin
          ALTER TYPE route ADD ATTRIBUTE via code
          ALTER TABLE shape RENAME width TO length
          DROP TYPE route CASCADE
          ALTER DOMAIN code ADD CHECK (VALUE < 5)
          ALTER DOMAIN code SET NOT NULL
          ALTER TABLE t ADD g code
          ALTER TABLE t ALTER id TYPE code USING 9
          INSERT INTO t (id, c) VALUES (2, 9)
          """,
          """
          INSERT INTO t (id, c) SELECT id, c FROM t
          TABLE v
          SELECT f()
          """);

  private static final Group OBJECTS =
      new Group(
          """
          DROP SCHEMA IF EXISTS s, z CASCADE;
          DROP PUBLICATION IF EXISTS p;
          DROP ROLE IF EXISTS r;
          CREATE ROLE r;
          CREATE SCHEMA s;
          CREATE SEQUENCE q;
          CREATE TABLE t (id int PRIMARY KEY, a int NOT NULL, b serial);
          CREATE UNIQUE INDEX t_a ON t (a);
          CREATE TABLE u (id int, a int);
          CREATE TABLE s.k (id int);
          CREATE VIEW v AS SELECT id FROM t;
          CREATE VIEW x AS SELECT 1 AS id;
          CREATE VIEW w AS SELECT id FROM v;
          CREATE MATERIALIZED VIEW m AS SELECT id FROM u;
          CREATE FUNCTION skip() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END'
          """,
          """
          ALTER TABLE u ADD FOREIGN KEY (a) REFERENCES t (a)
          DROP INDEX t_a
          ALTER TABLE t REPLICA IDENTITY USING INDEX t_a
          ALTER TABLE t ALTER a DROP NOT NULL
          ALTER TABLE t SET UNLOGGED
          ALTER TABLE t OWNER TO r
          ALTER TABLE t SET SCHEMA s
          ALTER TABLE t DROP b
          ALTER TABLE t DROP CONSTRAINT t_pkey
          ALTER TABLE u ADD r t
          ALTER TABLE t ADD r u
          ALTER TABLE t ADD n int DEFAULT 1
          ALTER TABLE u ALTER a SET DEFAULT nextval('t_b_seq')
          ALTER TABLE u ALTER a SET DEFAULT nextval('q')
          ALTER SEQUENCE q OWNED BY t.b
          CREATE TABLE n (LIKE t INCLUDING ALL)
          CREATE PUBLICATION p FOR TABLE t (id, b)
          CREATE PUBLICATION p FOR TABLES IN SCHEMA s
          CREATE OR REPLACE VIEW v AS SELECT id FROM x
          CREATE OR REPLACE VIEW v AS SELECT id FROM u
          CREATE OR REPLACE VIEW v AS SELECT DISTINCT id FROM t
          CREATE OR REPLACE VIEW x AS SELECT id FROM s.k
          CREATE VIEW y AS SELECT a FROM t GROUP BY id
          ALTER VIEW v SET (check_option = local)
          CREATE TRIGGER skip INSTEAD OF INSERT ON v FOR EACH ROW EXECUTE FUNCTION skip()
          CREATE FUNCTION f() RETURNS void LANGUAGE sql BEGIN ATOMIC INSERT INTO w VALUES (1); END
          CREATE FUNCTION f() RETURNS void LANGUAGE sql BEGIN ATOMIC INSERT INTO t (id, a) VALUES (1, 1) ON CONFLICT (a) DO NOTHING; END
          CREATE POLICY y ON u TO r USING (id IN (SELECT b FROM t))
          DROP VIEW v CASCADE
          DROP TABLE t CASCADE
          DROP TABLE u CASCADE
          REFRESH MATERIALIZED VIEW m
          CREATE INDEX ON m (id)
          ALTER SCHEMA s RENAME TO z
          DROP SCHEMA s CASCADE
          GRANT SELECT (b) ON t TO r
          DROP ROLE r
          """,
          """
          SELECT pubname, tablename FROM pg_publication_tables ORDER BY 2
          SELECT relname, relpersistence, relreplident FROM pg_class WHERE oid >= 16384 ORDER BY 1
          SELECT viewname, definition FROM pg_views WHERE schemaname = 'public' ORDER BY 1
          SELECT f()
          """);

  @Test
  void racesThatBrokeEarlierReleasesAreSerializable() {
    List<Pair> pairs = new ArrayList<>();
    String foreignKey = PARTITIONS.changes().getFirst();
    for (String removal :
        List.of("TRUNCATE t1", "DROP TABLE td2", "ALTER TABLE td DETACH PARTITION td2")) {
      pairs.add(new Pair(PARTITIONS, foreignKey, removal));
    }
    pairs.add(findPair(PARTITIONS, "TABLE t5", "td ATTACH"));
    pairs.add(findPair(PARTITIONS, "top ATTACH", "td ATTACH"));
    pairs.add(findPair(PARTITIONS, "ONLY t ALTER", "t1 ALTER c DROP"));
    pairs.add(findPair(ROUTINES, "FUNCTION get_offset()", "t (get_zone"));
    pairs.add(findPair(ROUTINES, "FUNCTION get_step(int)", "t (get_rank"));
    pairs.add(findPair(ROUTINES, "RENAME VALUE", "t (get_name"));
    pairs.add(findPair(ROUTINES, "RENAME VALUE", "CHECK (get_size"));
    pairs.add(findPair(ROUTINES, "CHECK ((get_shape", "shape RENAME"));
    pairs.add(findPair(ROUTINES, "SELECT (get_route", "RENAME ATTRIBUTE"));

    assertThat(pairs.stream().filter(pair -> !isSerializable(pair))).isEmpty();
  }

  @Test
  void everyPairIsSerializable() {
    List<Pair> pairs = new ArrayList<>();
    for (Group group : List.of(PARTITIONS, ROUTINES, OBJECTS)) {
      for (String first : group.changes()) {
        group.changes().forEach(second -> pairs.add(new Pair(group, first, second)));
      }
    }
    Collections.shuffle(pairs, new Random(1));

    assertThat(
            pairs.stream()
                .limit(Boolean.getBoolean("schemaChanges.allPairs") ? pairs.size() : SAMPLE_SIZE)
                .filter(pair -> !isSerializable(pair)))
        .isEmpty();
  }

  private static Pair findPair(Group group, String firstPart, String secondPart) {
    UnaryOperator<String> finder =
        part ->
            group.changes().stream()
                .filter(change -> change.contains(part))
                .findFirst()
                .orElseThrow();
    return new Pair(group, finder.apply(firstPart), finder.apply(secondPart));
  }

  private boolean isSerializable(Pair pair) {
    session.execute("DROP SCHEMA public CASCADE; CREATE SCHEMA public;" + pair.group().setup());
    List<Object> forward = runSerially(pair, false);
    List<Object> backward = runSerially(pair, true);
    // READ COMMITTED validates nothing, so only the locks keep the changes apart.
    session.execute("BEGIN ISOLATION LEVEL READ COMMITTED;" + pair.first());
    CompletableFuture<String> second =
        runInBackground(() -> {
          String state = other.getSqlState("BEGIN ISOLATION LEVEL READ COMMITTED;" + pair.second());
          other.execute(state.equals("00000") ? "COMMIT" : "ROLLBACK");
          return state;
        });
    waitUntil(() -> second.isDone() || database.countLockWaiters() > 0);
    session.execute("COMMIT");
    String secondState = second.join();
    session.execute("BEGIN");
    List<Object> actual = describeResult(pair.group(), "00000", secondState);
    return actual.equals(forward) || actual.equals(backward);
  }

  private List<Object> runSerially(Pair pair, boolean isReversed) {
    session.execute("BEGIN");
    String earlierState = tryChange(isReversed ? pair.second() : pair.first());
    String laterState = tryChange(isReversed ? pair.first() : pair.second());
    return describeResult(
        pair.group(),
        isReversed ? laterState : earlierState,
        isReversed ? earlierState : laterState);
  }

  private String tryChange(String change) {
    String state = session.getSqlState("SAVEPOINT attempt;" + change);
    if (!state.equals("00000")) {
      session.execute("ROLLBACK TO attempt");
    }
    return state;
  }

  /** Also rolls back the open transaction. */
  private List<Object> describeResult(Group group, String firstState, String secondState) {
    List<Object> result =
        new ArrayList<>(List.of(firstState, secondState, CatalogListing.list(session)));
    for (String probe : group.probes()) {
      try {
        result.add(session.query(probe));
      } catch (SqlException e) {
        result.add(e.getCode());
      }
    }
    session.execute("ROLLBACK");
    return result;
  }
}
