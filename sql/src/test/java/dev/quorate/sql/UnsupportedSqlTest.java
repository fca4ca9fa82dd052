package dev.quorate.sql;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Unsupported statements get 0A000, and neither another error nor another meaning. */
class UnsupportedSqlTest extends DatabaseTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT percentile_disc(id) WITHIN GROUP (ORDER BY name) FROM item GROUP BY ROLLUP (id)",
        "SELECT timestamptz '2026-03-04 h10'",
        "SELECT timestamptz '2026-07-04 10:00 EET-2EEST'",
        "SELECT now() AT TIME ZONE 'EET-2EEST,M3.5.0/3,M10.5.0/4'",
        "SELECT int4pl(id, 1) FROM item",
        "SELECT name IS NOT NFKD NORMALIZED FROM item",
        "SELECT COLLATION FOR (name) FROM item",
        "SELECT * FROM pg_catalog.pg_stats",
        "SELECT * FROM information_schema.domains",
        "SELECT 'a'::cstring",
        "SELECT interval 'P0002-10'",
        "CREATE TEMP TABLE scratch (a int); CREATE TABLE kept (a scratch)",
        "CREATE TEMP TABLE scratch (a int); CREATE FUNCTION kept(scratch[]) RETURNS int LANGUAGE sql AS 'SELECT 1'",
        "CREATE TABLE legacy (id int) WITH (oids = true)"
      })
  void refusesStatement(String sql) {
    session.execute("CREATE TABLE item (id int, name text)");
    assertThat(session.getSqlState(sql)).isEqualTo("0A000");
  }
}
