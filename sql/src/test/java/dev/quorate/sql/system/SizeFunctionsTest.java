package dev.quorate.sql.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.sql.DatabaseTest;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class SizeFunctionsTest extends DatabaseTest {
  private long querySize(String expression) {
    return Long.parseLong(session.query("SELECT " + expression).getFirst());
  }

  @Test
  void sizesFollowTheData() {
    session.execute("CREATE TABLE t (k int PRIMARY KEY, v text)");
    session.execute("CREATE INDEX t_v ON t (v)");
    assertThat(querySize("pg_total_relation_size('t')")).isZero();

    session.execute("INSERT INTO t VALUES (0, repeat('x', 100))");
    assertThat(querySize("pg_relation_size('t')")).isBetween(100L, 200L);

    session.execute("INSERT INTO t SELECT k, md5(k::text) FROM generate_series(1, 20000) k");
    assertThat(querySize("pg_relation_size('t', 'main')")).isBetween(400_000L, 2_000_000L);
    assertThat(querySize("pg_relation_size('t_v')")).isBetween(400_000L, 2_000_000L);
    assertThat(querySize("pg_relation_size('t_pkey') + pg_relation_size('t', 'fsm')")).isZero();
    // The estimates change between calls for as long as the write buffer drains.
    String difference = "pg_total_relation_size('t') - pg_table_size('t') - pg_indexes_size('t')";
    long deadlineNanos = System.nanoTime() + Duration.ofSeconds(30).toNanos();
    while (querySize(difference) != 0) {
      assertThat(System.nanoTime() - deadlineNanos).as("time past the deadline").isNegative();
    }
    assertThat(querySize("least(pg_table_size('t'), pg_indexes_size('t'))"))
        .isGreaterThan(400_000L);
    assertThat(querySize("pg_database_size(current_database())")).isGreaterThan(800_000L);

    session.execute("TRUNCATE t");
    assertThat(querySize("pg_total_relation_size('t')")).isZero();
  }

  @Test
  void unknownObjectsAreReportedAsInPostgresql() {
    assertThat(session.query("SELECT (pg_relation_size(99999) IS NULL)::text"))
        .containsExactly("true");
    assertThat(session.getSqlState("SELECT pg_database_size('other')")).isEqualTo("3D000");
    assertThat(session.getSqlState("SELECT pg_tablespace_size('other')")).isEqualTo("42704");
    assertThat(session.getSqlState("SELECT pg_relation_size('pg_class', 'x')")).isEqualTo("22023");
    assertThat(session.query("SELECT pg_size_pretty(-10485248.5)")).containsExactly("-10 MB");
  }

  @Test
  void formatsSizesOfEveryIntegerType() {
    for (String type : new String[] {"smallint", "integer", "bigint"}) {
      assertThat(session.query("SELECT pg_size_pretty(20480::" + type + ")"))
          .containsExactly("20 kB");
    }
  }
}
