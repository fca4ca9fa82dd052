package dev.quorate.server.session;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class CursorTest extends WireSessionTest {
  @Test
  void fetchThatIsCanceledAfterSomeRowsFailsItsCursor() throws IOException {
    // The rows exceed the socket buffers, so the FETCH lasts until the client reads on.
    client.query(
        "DECLARE c CURSOR WITH HOLD FOR SELECT repeat('x', 100000) FROM generate_series(1, 400)");
    client.add('Q', "FETCH ALL c").flush();
    client.readUntil('D');
    client.cancel(cluster.getPort(nodeId));
    assertThat(client.readUntil('Z')).endsWith("E(57014) Z(I)");
    assertThat(client.query("FETCH ALL c")).endsWith("E(55000) Z(I)");
  }

  @Test
  void pipelinedCommitComputesAHeldCursor() throws IOException {
    client.query("SET quorate.local_execution = off; CREATE TABLE entry (id int PRIMARY KEY)");
    for (int divisor = 0; divisor <= 1; divisor++) {
      client.query(
          "BEGIN; INSERT INTO entry VALUES (1); DECLARE c CURSOR WITH HOLD FOR SELECT id / (id * "
              + divisor
              + ") FROM item WHERE random() < 2");
      client.run("INSERT INTO entry VALUES (2)").run("INSERT INTO entry VALUES (3)").run("COMMIT");
      assertThat(client.sync()).endsWith(divisor == 0 ? "E(22012) Z(I)" : "C(COMMIT) Z(I)");
      assertThat(client.query("SELECT count(*) FROM entry")).contains("D(" + 3 * divisor + ")");
    }
    assertThat(client.query("FETCH ALL c")).isEqualTo("T D(1) C(FETCH 1) Z(I)");
  }

  @Test
  void fetchInTheOtherFormatGivesTheValuesOfAQuery() throws IOException {
    client.query("CREATE TYPE mood AS ENUM ('calm'); SET extra_float_digits = 0; BEGIN");
    String query =
        "SELECT 1, 0.1::float8 + 0.2, ROW(1, 'a'), ARRAY['calm'::mood], 'item'::regclass, NULL::real";
    for (short format = 0; format <= 1; format++) {
      client.query(
          "CLOSE ALL; DECLARE c " + (format == 0 ? "BINARY" : "") + " SCROLL CURSOR FOR " + query);
      assertThat(readRow("FETCH FIRST IN c", format)).isEqualTo(readRow(query, format));
      assertThat(readRow("FETCH FIRST IN c", 1 - format))
          .isEqualTo(readRow(query, 1 - format))
          .startsWith("1 2 D(");
    }
  }

  @Test
  void executeMessageReturnsEachColumnOnce() throws IOException {
    client.query("BEGIN; DECLARE c CURSOR FOR SELECT 'item'::regclass, 1");
    assertThat(client.execute("c", 1).sync()).isEqualTo("D(item,1) s Z(T)");
  }

  @Test
  void executeMessageStartsAPostponedCursorOnce() throws IOException {
    client.query("CREATE SEQUENCE s; BEGIN");
    client.query("DECLARE c CURSOR FOR SELECT nextval('s') FROM generate_series(1, 3)");
    assertThat(client.execute("c", 1).sync()).isEqualTo("D(1) s Z(T)");
    assertThat(client.query("FETCH ALL c")).isEqualTo("T D(2) D(3) C(FETCH 2) Z(T)");
  }

  @Test
  void parameterOfAPostponedCursorKeepsItsTimeZone() throws IOException {
    byte[] value = "1970-01-01 00:00:01".getBytes(UTF_8);
    client.query("BEGIN");
    client.parse("", "DECLARE c CURSOR FOR SELECT $1::timestamptz, pg_sleep(0)");
    client.add('B', "", "", (short) 0, (short) 1, value.length, value, (short) 0);
    client.execute("", 0).sync();
    assertThat(client.query("SET TIME ZONE 'Asia/Tokyo'; FETCH c")).contains("09:00:01+09");
  }

  @Test
  void systemTablesAreReadAsOfDeclare() throws IOException {
    client.query("CREATE TABLE t_old (a int)");
    client.query("BEGIN ISOLATION LEVEL READ COMMITTED");
    client.query(
        "DECLARE c CURSOR FOR SELECT relname, (SELECT count(*) FROM pg_attribute"
            + " WHERE attrelid = r.oid AND attnum > 0) FROM pg_class r"
            + " WHERE relname ~ '^t_' AND now() IS NOT NULL AND random() < 2");
    queryInOtherSession("CREATE TABLE t_other (a int)");
    client.query("CREATE TABLE t_own (a int); ALTER TABLE t_old ADD b int");
    assertThat(client.query("FETCH ALL c")).isEqualTo("T D(t_old,1) C(FETCH 1) Z(T)");
  }

  @Test
  void refusesWhatPostgresRefuses() throws IOException {
    for (String definition :
        List.of(
            "CURSOR FOR WITH gone AS (DELETE FROM item RETURNING id) TABLE gone",
            "CURSOR WITH HOLD FOR TABLE item FOR UPDATE",
            "SCROLL CURSOR FOR TABLE item FOR SHARE")) {
      assertThat(client.query("SELECT; DECLARE c " + definition)).endsWith("E(0A000) Z(I)");
    }
  }

  @Test
  void sideEffectsWaitForFetch() throws IOException {
    client.query("CREATE SEQUENCE s; BEGIN; DECLARE c CURSOR FOR SELECT setval('s', 50)");
    assertThat(client.query("SELECT nextval('s')")).contains("D(1)");
    assertThat(client.query("FETCH c; SELECT nextval('s')")).contains("D(50)", "D(51)");
  }

  @Test
  void sideEffectsOfAScanWaitForFetch() throws IOException {
    client.query("CREATE SEQUENCE s; BEGIN; DECLARE c CURSOR FOR SELECT setval('s', 50) FROM item");
    assertThat(client.query("SELECT nextval('s')")).contains("D(1)");
  }

  @Test
  void rowsUseTheSettingsOfTheirFirstFetch() throws IOException {
    client.query("CREATE ROLE outsider");
    for (String modes : List.of("READ WRITE", "READ ONLY")) {
      client.query("BEGIN " + modes);
      client.query("DECLARE c SCROLL CURSOR FOR SELECT to_timestamp(id), current_user FROM item");
      client.query("DECLARE d CURSOR FOR SELECT current_user FROM item");
      queryInOtherSession("INSERT INTO item VALUES (2)");
      client.query("SET TIME ZONE 'Asia/Tokyo'; SET ROLE outsider; SET search_path = tenant");
      assertThat(client.query("MOVE ALL c; FETCH BACKWARD ALL c"))
          .isEqualTo("C(MOVE 1) T D(1970-01-01 09:00:01+09,outsider) C(FETCH 1) Z(T)");
      assertThat(client.execute("d", 0).sync()).isEqualTo("D(outsider) C(SELECT 1) Z(T)");
      client.query("ROLLBACK; DELETE FROM item WHERE id = 2");
    }
  }

  @Test
  void changedSettingShowsNoLaterWrite() throws IOException {
    client.query("BEGIN; DECLARE c CURSOR FOR TABLE item");
    client.run("SELECT 1").run("INSERT INTO item VALUES (2)").sync();
    assertThat(client.query("SET app.tenant = b; FETCH ALL c; ROLLBACK")).contains("T D(1) C");
    client.query("BEGIN ISOLATION LEVEL READ COMMITTED; DECLARE c CURSOR FOR TABLE item");
    queryInOtherSession("INSERT INTO item VALUES (2)");
    assertThat(client.query("SET app.tenant = b; FETCH ALL c")).contains("T D(1) C");
  }

  @Test
  void changedSettingShowsNoLaterSchemaChange() throws IOException {
    client.query("CREATE SCHEMA tenant; SET search_path = tenant, public");
    for (String sql :
        List.of(
            "CREATE TABLE tenant.item AS SELECT 7 AS id", "ALTER TABLE item RENAME TO renamed")) {
      client.query("BEGIN; DECLARE c CURSOR FOR TABLE item");
      queryInOtherSession(sql);
      // The lock advances the snapshot if the reads allow that.
      client.query("SELECT pg_advisory_xact_lock(1); SET app.tenant = b");
      assertThat(client.query("FETCH ALL c")).as(sql).isEqualTo("T D(1) C(FETCH 1) Z(T)");
      client.query("ROLLBACK; DROP TABLE IF EXISTS tenant.item");
    }
  }

  @Test
  void rowsUseTheSettingsOfTheirFetch() throws IOException {
    client.query("INSERT INTO item VALUES (2)");
    client.query("BEGIN; DECLARE c CURSOR FOR SELECT to_timestamp(id) FROM item; FETCH c");
    assertThat(client.query("SET TIME ZONE 'Asia/Tokyo'; FETCH c")).contains("+09)");
  }

  @Test
  void heldCursorUsesTheOutputSettingsOfItsFetch() throws IOException {
    client.query("BEGIN; SET LOCAL TIME ZONE 'Asia/Tokyo'; SET LOCAL extra_float_digits = 0");
    client.query(
        "DECLARE c SCROLL CURSOR WITH HOLD FOR SELECT ARRAY[to_timestamp(id)], interval '1 day',"
            + " 0.1::float8 + 0.2, NULL::timestamptz FROM item; COMMIT");
    assertThat(client.query("SET IntervalStyle = iso_8601; FETCH FIRST IN c"))
        .contains("D({\"1970-01-01 00:00:01+00\"},P1D,0.30000000000000004,NULL)");
  }

  @Test
  void timestampAtItsLimitSurvivesAChangeOfTheTimeZone() throws IOException {
    client.query("SET TIME ZONE 'Asia/Tokyo'");
    client.query("DECLARE c CURSOR WITH HOLD FOR SELECT timestamptz '294276-12-31 23:59:59+00'");
    assertThat(client.query("SET TIME ZONE 'UTC'; FETCH c")).contains("C(FETCH 1)");
  }

  @Test
  void binaryFetchIgnoresExtraFloatDigits() throws IOException {
    String query = "SELECT 0.1::float8 + 0.2";
    client.query("DECLARE c CURSOR WITH HOLD FOR " + query);
    client.query("SET extra_float_digits = 0");
    assertThat(readRow("FETCH c", 1)).isEqualTo(readRow(query, 1));
  }

  @Test
  void partlyReadPortalUsesTheOutputSettingsOfItsExecute() throws IOException {
    client.query("INSERT INTO item VALUES (2); BEGIN");
    client.parse("", "SELECT id, to_timestamp(id) FROM item").bind("p", "");
    client.add('D', 'P', "p").execute("p", 1).sync();
    client.query("SET TIME ZONE 'Asia/Tokyo'");
    assertThat(client.execute("p", 0).sync()).startsWith("D(2,1970-01-01 09:00:02+09)");
  }

  @Test
  void partlyReadFetchUsesTheOutputSettingsOfItsExecute() throws IOException {
    client.query("INSERT INTO item VALUES (2)");
    client.query("BEGIN; DECLARE c CURSOR FOR SELECT id, to_timestamp(id) FROM item");
    client.parse("", "FETCH ALL c").bind("p", "").execute("p", 1).sync();
    client.query("SET TIME ZONE 'Asia/Tokyo'");
    assertThat(client.execute("p", 0).sync()).startsWith("D(2,1970-01-01 09:00:02+09)");
  }

  @Test
  void expressionsUseTheSettingsOfTheirFetch() throws IOException {
    client.query("INSERT INTO item VALUES (2)");
    client.query("BEGIN; DECLARE c CURSOR FOR SELECT to_timestamp(id)::text FROM item; FETCH c");
    assertThat(client.query("SET TIME ZONE 'Asia/Tokyo'; FETCH c")).contains("+09)");
  }

  @Test
  void scanKeepsTheSnapshotOfItsDeclaration() throws IOException {
    client.query("CREATE SEQUENCE s; SET quorate.local_execution = always");
    client.query("BEGIN; INSERT INTO item VALUES (2)");
    client.query("DECLARE c CURSOR FOR SELECT id, nextval('s') FROM item");
    queryInOtherSession("INSERT INTO item VALUES (3)");
    client.query("INSERT INTO item VALUES (4); DELETE FROM item WHERE id = 2");
    assertThat(client.query("FETCH ALL c")).isEqualTo("T D(1,1) D(2,2) C(FETCH 2) Z(T)");
  }

  @Test
  void scanKeepsItsRowsThroughOtherCommands() throws IOException {
    client.query("CREATE ROLE outsider");
    for (String sql :
        List.of(
            "TRUNCATE item",
            "SET ROLE outsider",
            "SET TRANSACTION READ ONLY",
            "SAVEPOINT s; DELETE FROM item; ROLLBACK TO s")) {
      client.query("BEGIN; DECLARE c CURSOR FOR TABLE item FOR UPDATE");
      client.run("SELECT");
      for (String statement : sql.split(";", -1)) {
        client.run(statement);
      }
      assertThat(client.sync()).as(sql).endsWith("Z(T)");
      assertThat(client.query("FETCH ALL c; ROLLBACK")).as(sql).startsWith("T D(1) C(FETCH 1)");
    }
  }

  @Test
  void parameterKeepsTheTimeZoneOfItsDeclaration() throws IOException {
    byte[] value = "1970-01-01 00:00:01".getBytes(UTF_8);
    client.query("BEGIN");
    client.parse(
        "", "DECLARE c CURSOR FOR SELECT id FROM item WHERE to_timestamp(id) = $1 FOR UPDATE");
    client.add('B', "", "", (short) 0, (short) 1, value.length, value, (short) 0);
    client.execute("", 0).sync();
    assertThat(client.query("SET TIME ZONE 'Asia/Tokyo'; FETCH c")).contains("D(1)");
  }

  @Test
  void laterWriteCannotAdvanceTheSnapshotOfAScan() throws IOException {
    client.query("CREATE TABLE counter AS SELECT 0 AS amount");
    client.query("BEGIN; DECLARE c CURSOR FOR TABLE item FOR UPDATE");
    queryInOtherSession("INSERT INTO item VALUES (2); UPDATE counter SET amount = 1");
    assertThat(client.query("UPDATE counter SET amount = amount + 1; FETCH ALL c"))
        .isEqualTo("C(UPDATE 1) T E(40001) Z(E)");
  }

  @Test
  void scanKeepsItsRowsThroughASchemaChangeOfAnotherSession() throws IOException {
    client.query("CREATE SCHEMA tenant; SET search_path = tenant, public");
    client.query("BEGIN; DECLARE c CURSOR FOR TABLE item FOR UPDATE");
    queryInOtherSession("CREATE TABLE tenant.item AS SELECT 7 AS id");
    queryInOtherSession("SET lock_timeout = 50; ALTER TABLE item RENAME TO renamed");
    assertThat(client.query("FETCH ALL c")).isEqualTo("T D(1) C(FETCH 1) Z(T)");
  }

  @Test
  void scanKeepsThePrivilegesOfItsDeclaration() throws IOException {
    client.query("CREATE ROLE outsider");
    client.query("BEGIN; DECLARE c CURSOR FOR TABLE item FOR UPDATE");
    client.query("SELECT set_config('role', 'outsider', true)");
    assertThat(client.query("FETCH ALL c")).isEqualTo("T D(1) C(FETCH 1) Z(T)");
  }

  @Test
  void readOnlyTransactionRefusesALockingCursor() throws IOException {
    assertThat(client.query("BEGIN READ ONLY; DECLARE c CURSOR FOR TABLE item FOR UPDATE"))
        .isEqualTo("C(BEGIN) E(25006) Z(E)");
  }

  @Test
  void lockingCursorLocksOnlyTheRowsThatAreFetched() throws IOException {
    client.query("INSERT INTO item VALUES (2), (3)");
    client.query("BEGIN; DECLARE c CURSOR FOR TABLE item FOR UPDATE; FETCH c; SELECT");
    assertThat(queryInOtherSession("TABLE item FOR UPDATE SKIP LOCKED"))
        .startsWith("T D(2) D(3) C");
    assertThat(client.query("DELETE FROM item WHERE id = 2; FETCH ALL c")).contains("T D(3) C");
  }

  @Test
  void errorOfARowWaitsForItsFetch() throws IOException {
    client.query("BEGIN; DECLARE c CURSOR FOR SELECT 2 / (3 - n) FROM generate_series(1, 5) n");
    assertThat(client.query("FETCH 2 c; SAVEPOINT s"))
        .isEqualTo("T D(1) D(2) C(FETCH 2) C(SAVEPOINT) Z(T)");
    assertThat(client.query("FETCH c")).endsWith("E(22012) Z(E)");
    assertThat(client.query("ROLLBACK TO s; FETCH c")).endsWith("E(55000) Z(E)");
  }

  @Test
  void commitComputesTheRowsOfEveryHeldCursor() throws IOException {
    client.query("CREATE SEQUENCE s; CREATE SEQUENCE t; INSERT INTO item VALUES (2)");
    client.query("BEGIN; DECLARE c CURSOR WITH HOLD FOR SELECT nextval('s') FROM item; FETCH c");
    client.query("DECLARE d CURSOR WITH HOLD FOR SELECT nextval('t') FROM item");
    client.query("DELETE FROM item; COMMIT");
    assertThat(client.query("FETCH ALL c; FETCH ALL d"))
        .isEqualTo("T D(2) C(FETCH 1) T D(1) D(2) C(FETCH 2) Z(I)");
  }

  @Test
  void suspendedScanKeepsItsRowsThroughSchemaChanges() throws IOException {
    client.query("INSERT INTO item VALUES (2)");
    String declare = "DECLARE c CURSOR FOR SELECT id, current_user FROM item";
    for (String sql :
        List.of("TRUNCATE item", "ALTER TABLE item ALTER id TYPE text", "DROP TABLE item")) {
      assertThat(client.query("BEGIN; " + declare + "; " + sql + "; FETCH ALL c; ROLLBACK"))
          .as(sql)
          .contains("T D(1,quorate) D(2,quorate) C");
    }
    client.query("BEGIN ISOLATION LEVEL READ COMMITTED; " + declare);
    queryInOtherSession("DROP TABLE item");
    assertThat(client.query("FETCH ALL c")).startsWith("T D(1,quorate) D(2,quorate) C");
  }

  @Test
  void parallelScanContinuesAfterOtherStatements() throws IOException {
    client.query("INSERT INTO item SELECT generate_series(2, 100000)");
    String query =
        "SELECT id, current_user FROM item WHERE length(md5(id::text)) + id % 25000 = 32";
    client.query("SET parallel_setup_cost = 0; SET max_parallel_workers_per_gather = 2");
    client.query("BEGIN; DECLARE c CURSOR FOR " + query);
    for (int id = 25_000; id <= 100_000; id += 25_000) {
      assertThat(client.query("DELETE FROM item WHERE id = " + id + "; FETCH c"))
          .contains("D(" + id + ",quorate)");
    }
    assertThat(client.query("COMMIT")).isEqualTo("C(COMMIT) Z(I)");
  }

  @Test
  void readOnlyCursorTakesItsAdvisoryLocksAtFetch() throws IOException {
    for (String source : List.of("item", "generate_series(1, 2) id")) {
      client.query(
          "BEGIN READ ONLY; DECLARE c CURSOR FOR SELECT pg_try_advisory_xact_lock(id) FROM "
              + source);
      assertThat(queryInOtherSession("SELECT pg_try_advisory_xact_lock(1)")).contains("D(t)");
      assertThat(client.query("TABLE item; FETCH c")).as(source).contains("D(t)");
      assertThat(queryInOtherSession("SELECT pg_try_advisory_xact_lock(1)")).contains("D(f)");
      assertThat(client.query("CLOSE c; SELECT; COMMIT")).endsWith("C(COMMIT) Z(I)");
    }
  }

  private String readRow(String sql, int format) throws IOException {
    client.parse("", sql).add('B', "", "", (short) 0, (short) 0, (short) 1, (short) format);
    return client.execute("", 0).sync().replace("FETCH", "SELECT");
  }

  @Test
  void cursorOfAWriterFailsIfAPartitionThatItHasYetToReachIsReplaced() throws IOException {
    client.query(
        """
        CREATE TABLE scan (id int) PARTITION BY RANGE (id);
        CREATE TABLE scan_1 PARTITION OF scan FOR VALUES FROM (0) TO (10);
        CREATE TABLE scan_2 PARTITION OF scan DEFAULT PARTITION BY RANGE (id);
        CREATE TABLE scan_2a PARTITION OF scan_2 DEFAULT;
        CREATE TABLE cutoff AS SELECT 100 AS id
        """);
    for (String lockingClause : List.of("", " FOR UPDATE")) {
      client.query("TRUNCATE scan; INSERT INTO scan VALUES (1), (2), (10)");
      client.query("BEGIN; INSERT INTO item VALUES (2)");
      client.query(
          "DECLARE c CURSOR FOR SELECT id FROM scan WHERE id < (TABLE cutoff) AND random() < 2"
              + lockingClause);
      assertThat(client.query("FETCH c")).contains("D(1)");
      assertThat(queryInOtherSession("TRUNCATE scan_2a")).isEqualTo("C(TRUNCATE TABLE) Z(I)");

      assertThat(client.query("INSERT INTO cutoff SELECT 0 WHERE false; FETCH ALL c; COMMIT"))
          .contains("E(40001)");
      client.query("ROLLBACK");
    }
  }
}
