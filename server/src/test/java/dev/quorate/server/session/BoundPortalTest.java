package dev.quorate.server.session;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What happens between the Bind of a portal and its Execute does not change its meaning. */
class BoundPortalTest extends WireSessionTest {
  @Test
  void queryWithEffectsGivesItsStableFunctionTheSnapshotOfItsBind() throws IOException {
    client.query(
        "CREATE SEQUENCE line_number; CREATE FUNCTION count_items() RETURNS bigint STABLE"
            + " LANGUAGE plpgsql AS $$BEGIN RETURN (SELECT count(*) FROM item); END$$");
    bindInBlock("SERIALIZABLE", "SELECT count_items(), nextval('line_number')");
    client.query("INSERT INTO item VALUES (2)");
    assertThat(client.execute("p", 0).sync()).isEqualTo("D(1,1) C(SELECT 1) Z(T)");
  }

  @Test
  void queryMissesTheLaterWritesOfItsTransaction() throws IOException {
    bindInBlock("SERIALIZABLE", "TABLE item");
    client.query("INSERT INTO item VALUES (2)");
    assertThat(client.execute("p", 0).sync()).isEqualTo("D(1) C(SELECT 1) Z(T)");
  }

  @ParameterizedTest
  @ValueSource(strings = {"SERIALIZABLE", "READ COMMITTED", "READ COMMITTED READ ONLY"})
  void queryMissesLaterCommits(String modes) throws IOException {
    bindInBlock(modes, "TABLE item ORDER BY random()");
    queryInOtherSession("INSERT INTO item VALUES (2)");
    assertThat(client.execute("p", 0).sync()).isEqualTo("D(1) C(SELECT 1) Z(T)");
  }

  @Test
  void lockingQueryMissesLaterWrites() throws IOException {
    bindInBlock("SERIALIZABLE", "TABLE item FOR UPDATE");
    client.query("INSERT INTO item VALUES (2)");
    assertThat(client.execute("p", 0).sync()).isEqualTo("D(1) C(SELECT 1) Z(T)");
  }

  @ParameterizedTest
  @ValueSource(strings = {"SERIALIZABLE", "READ COMMITTED"})
  void lockingQuerySkipsRowsThatItsTransactionChangedLater(String modes) throws IOException {
    client.query("ALTER TABLE item ADD amount int; SET quorate.local_execution = always");
    client.query("BEGIN ISOLATION LEVEL " + modes + "; INSERT INTO item VALUES (2), (3)");
    client.parse("", "SELECT id FROM item FOR UPDATE").bind("scan", "");
    client.parse("", "SELECT id FROM item WHERE id = 4 FOR UPDATE").bind("lookup", "").sync();
    client.query("SAVEPOINT s; DELETE FROM item; ROLLBACK TO s");
    client.query("UPDATE item SET amount = 1 WHERE id = 1; DELETE FROM item WHERE id = 2");
    client.query("INSERT INTO item VALUES (4)");
    assertThat(client.execute("scan", 0).execute("lookup", 0).sync())
        .isEqualTo("D(3) C(SELECT 1) C(SELECT 0) Z(T)");
    assertThat(client.query("SELECT id FROM item; COMMIT"))
        .isEqualTo("T D(1) D(3) D(4) C(SELECT 3) C(COMMIT) Z(I)");
  }

  @Test
  void queryWithSideEffectsMissesTheWritesOfItsPipeline() throws IOException {
    client.query("CREATE SEQUENCE s");
    client.parse("", "SELECT id, nextval('s') FROM item").bind("p", "");
    client.run("INSERT INTO item VALUES (2)").run("DELETE FROM item WHERE id = 1");
    assertThat(client.execute("p", 0).sync()).endsWith("C(DELETE 1) D(1,1) C(SELECT 1) Z(I)");
    assertThat(client.query("TABLE item")).isEqualTo("T D(2) C(SELECT 1) Z(I)");
  }

  @Test
  void lockingQueryMissesLaterCommits() throws IOException {
    assertLockingQueryMissesLaterCommits("SERIALIZABLE");
  }

  @Test
  void lockingQueryMissesLaterCommitsAtReadCommitted() throws IOException {
    assertLockingQueryMissesLaterCommits("READ COMMITTED");
  }

  @Test
  void lockingQueryKeepsItsSnapshotThroughAnotherStatement() throws IOException {
    bindInBlock("READ COMMITTED", "TABLE item FOR UPDATE");
    queryInOtherSession("INSERT INTO item VALUES (2)");
    client.query("SELECT");
    assertThat(client.execute("p", 0).sync()).isEqualTo("D(1) C(SELECT 1) Z(T)");
  }

  @Test
  void lockingQueryRechecksRowsThatChangedAfterItsBind() throws IOException {
    client.query("INSERT INTO item VALUES (2), (3)");
    bindInBlock("READ COMMITTED", "SELECT id FROM item WHERE id < 10 FOR UPDATE");
    queryInOtherSession("DELETE FROM item WHERE id = 1; UPDATE item SET id = id * 4");
    queryInOtherSession("INSERT INTO item VALUES (5)");
    assertThat(client.execute("p", 0).sync()).isEqualTo("D(8) C(SELECT 1) Z(T)");
    assertThat(client.query("TABLE item")).contains("T D(5) D(8) D(12) C");
  }

  @Test
  void schemaChangeAfterBindFailsNoQueryThatHasSentRows() throws IOException {
    client.query("CREATE SEQUENCE s; INSERT INTO item VALUES (2)");
    bindInBlock("READ COMMITTED", "SELECT CASE id WHEN 2 THEN nextval('s') ELSE 0 END FROM item");
    queryInOtherSession("ALTER SEQUENCE s RESTART 5");
    assertThat(client.execute("p", 1).execute("p", 0).sync()).startsWith("D(0) s D(5) C");
  }

  @Test
  void skipLockedFollowsARowToItsNewKey() throws IOException {
    bindInBlock("READ COMMITTED", "TABLE item FOR UPDATE SKIP LOCKED");
    queryInOtherSession("UPDATE item SET id = 2");
    assertThat(client.execute("p", 0).sync()).isEqualTo("D(2) C(SELECT 1) Z(T)");
  }

  @Test
  void lockingQuerySeesTheCommitOfATableLockHeldAtItsBind() throws Exception {
    try (WireClient holder = connect()) {
      holder.query("BEGIN; LOCK item IN EXCLUSIVE MODE; INSERT INTO item VALUES (2)");
      client.query("BEGIN ISOLATION LEVEL READ COMMITTED");
      FutureTask<String> bind =
          new FutureTask<>(client.parse("", "TABLE item FOR UPDATE").bind("p", "")::sync);
      Thread.startVirtualThread(bind);
      TestCluster.waitUntil(() ->
          cluster.database.getCoordinator().listLocks().stream().anyMatch(lock -> !lock.granted()));
      holder.query("COMMIT");
      assertThat(bind.get()).isEqualTo("1 2 Z(T)");
    }
    assertThat(client.execute("p", 0).sync()).isEqualTo("D(1) D(2) C(SELECT 2) Z(T)");
  }

  @Test
  void queryThatStartsInASavepointSurvivesItsRollback() throws IOException {
    bindInBlock("SERIALIZABLE", "SELECT repeat('x', 1000) FROM generate_series(1, 1000)");
    client.query("SAVEPOINT s; SET LOCAL app.tenant = b");
    client.execute("p", 1).sync();
    client.query("ROLLBACK TO s");
    assertThat(client.execute("p", 0).sync().replaceAll("D\\(x+\\) ", ""))
        .isEqualTo("C(SELECT 999) Z(T)");
  }

  @Test
  void queryThatReadsASettingMissesLaterCommits() throws IOException {
    bindInBlock("READ COMMITTED", "SELECT id, current_setting('app.tenant', true) FROM item");
    queryInOtherSession("INSERT INTO item VALUES (2)");
    client.query("SET app.tenant = b");
    assertThat(client.execute("p", 0).sync()).isEqualTo("D(1,b) C(SELECT 1) Z(T)");
  }

  @Test
  void lockingQueryFindsItsRowsInALaterIndex() throws IOException {
    client.query("ALTER TABLE item ADD amount int DEFAULT 7");
    bindInBlock("SERIALIZABLE", "SELECT id FROM item WHERE amount = 7 FOR UPDATE");
    client.query("INSERT INTO item VALUES (2, 8); CREATE INDEX ON item (amount)");
    assertThat(client.execute("p", 0).sync()).isEqualTo("D(1) C(SELECT 1) Z(T)");
  }

  @ParameterizedTest
  @ValueSource(strings = {"SERIALIZABLE", "READ COMMITTED"})
  void queryUsesTheSettingsOfItsExecute(String modes) throws IOException {
    client.query("CREATE ROLE reader; GRANT ALL ON item TO reader; SET app.tenant = a");
    bindInBlock(
        modes,
        "SELECT id, current_user, current_setting('app.tenant'), to_timestamp(id) FROM item");
    client.query("UPDATE item SET id = 2");
    client.query("SET ROLE reader; SET app.tenant = b; SET TIME ZONE 'Asia/Tokyo'");
    assertThat(client.execute("p", 0).sync())
        .isEqualTo("D(1,reader,b,1970-01-01 09:00:01+09) C(SELECT 1) Z(T)");
  }

  @Test
  void parameterKeepsTheTimeZoneOfItsBind() throws IOException {
    byte[] value = "1970-01-01 00:00:01".getBytes(UTF_8);
    client.query("BEGIN");
    client.parse("", "SELECT to_timestamp(id) FROM item WHERE to_timestamp(id) = $1");
    client.add('B', "p", "", (short) 0, (short) 1, value.length, value, (short) 0).sync();
    client.query("SET TIME ZONE 'Asia/Tokyo'");
    assertThat(client.execute("p", 0).sync())
        .isEqualTo("D(1970-01-01 09:00:01+09) C(SELECT 1) Z(T)");
  }

  @Test
  void writeKeepsTheTimeZoneOfItsBind() throws IOException {
    byte[] value = "1970-01-01 00:00:02".getBytes(UTF_8);
    client.query("BEGIN");
    client.parse(
        "",
        "INSERT INTO item SELECT extract(epoch FROM instant)"
            + " FROM unnest(ARRAY[$1::timestamptz, timestamptz '1970-01-01 00:00:03']) instant");
    client.add('B', "p", "", (short) 0, (short) 1, value.length, value, (short) 0).sync();
    client.query("SET TIME ZONE 'Asia/Tokyo'; SET search_path = tenant");
    client.execute("p", 0).sync();
    assertThat(client.query("TABLE public.item; SHOW TimeZone"))
        .contains("T D(1) D(2) D(3) C", "D(Asia/Tokyo)");
  }

  @Test
  void queryKeepsThePrivilegesOfItsBind() throws IOException {
    client.query("CREATE ROLE outsider");
    bindInBlock("SERIALIZABLE", "SELECT id, current_user FROM item");
    client.query("SET ROLE outsider");
    assertThat(client.execute("p", 0).run("SELECT id, current_user FROM item").sync())
        .startsWith("D(1,outsider) C(SELECT 1) 1 2 E(42501)");
  }

  @Test
  void failedQueryLeavesNoPrivilegesOfItsBind() throws IOException {
    client.query("CREATE ROLE outsider");
    bindInBlock("SERIALIZABLE", "SELECT 1 / (id - 1) FROM item");
    client.query("SET ROLE outsider; SAVEPOINT s");
    assertThat(client.execute("p", 0).sync()).isEqualTo("E(22012) Z(E)");
    assertThat(client.query("ROLLBACK TO s; TABLE item")).contains("E(42501)");
  }

  @Test
  void queryShowsTheSearchPathOfItsExecute() throws IOException {
    bindInBlock("SERIALIZABLE", "SELECT id, current_setting('search_path') FROM item");
    client.query("SET search_path = tenant");
    assertThat(client.execute("p", 0).sync()).isEqualTo("D(1,tenant) C(SELECT 1) Z(T)");
  }

  @Test
  void settingDoesNotRestartAPortalThatHasReturnedRows() throws IOException {
    bindInBlock("SERIALIZABLE", "SELECT generate_series(1, 2)");
    assertThat(client.execute("p", 1).sync()).isEqualTo("D(1) s Z(T)");
    client.query("SET app.tenant = b");
    assertThat(client.execute("p", 0).sync()).isEqualTo("D(2) C(SELECT 1) Z(T)");
  }

  @ParameterizedTest
  @ValueSource(strings = {"VACUUM", "DISCARD ALL", "CREATE INDEX CONCURRENTLY ON item (id)"})
  void bindOpensNoTransactionBlock(String sql) throws IOException {
    client.parse("", "SELECT 1").bind("p", "");
    assertThat(client.run(sql).sync()).startsWith("1 2 1 2 C(").endsWith(") Z(I)");
    client.parse("", "SELECT 1").bind("p", "").execute("p", 0);
    assertThat(client.run(sql).sync()).endsWith("E(25001) Z(I)");
    client.parse("", "SELECT 1").bind("p", "").parse("", "SELECT 2").bind("q", "").execute("p", 0);
    assertThat(client.run(sql).sync()).endsWith("E(25001) Z(I)");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void queryCanSetTheSearchPathOfItsBind(boolean isLocal) throws IOException {
    client.query("SET search_path = public");
    bindInBlock("SERIALIZABLE", "SELECT set_config('search_path', 'public', " + isLocal + ")");
    client.query("SET search_path = tenant");
    client.execute("p", 0).sync();
    assertThat(client.query("SHOW search_path")).contains("D(public)");
  }

  @Test
  void querySurvivesARollbackToALaterSavepoint() throws IOException {
    bindInBlock("SERIALIZABLE", "SELECT repeat('x', 1000) FROM generate_series(1, 1000)");
    client.query("SAVEPOINT s");
    client.execute("p", 1).sync();
    client.query("ROLLBACK TO s");
    assertThat(client.execute("p", 0).sync().replaceAll("D\\(x+\\) ", ""))
        .isEqualTo("C(SELECT 999) Z(T)");
  }

  @Test
  void errorOfARowWaitsForExecute() throws IOException {
    bindInBlock("SERIALIZABLE", "SELECT 1 / (id - 1) FROM item");
    assertThat(client.query("DELETE FROM item")).isEqualTo("C(DELETE 1) Z(T)");
    assertThat(client.execute("p", 0).sync()).isEqualTo("E(22012) Z(E)");
  }

  @Test
  void sideEffectsWaitForExecute() throws IOException {
    client.query("CREATE VIEW setter AS SELECT set_config('app.tenant', 'b', false)");
    client.query("SET app.tenant = a");
    bindInBlock("SERIALIZABLE", "TABLE setter");
    assertThat(client.query("SHOW app.tenant")).contains("D(a)");
  }

  @Test
  void writeKeepsItsSearchPath() throws IOException {
    client.query("CREATE SCHEMA tenant; CREATE TABLE tenant.item (id int)");
    bindInBlock("SERIALIZABLE", "INSERT INTO item VALUES (2)");
    client.query("SELECT 1; SET search_path = tenant");
    client.execute("p", 0).run("INSERT INTO item VALUES (3)").sync();
    assertThat(client.query("COMMIT; TABLE public.item; TABLE item"))
        .isEqualTo("C(COMMIT) T D(1) D(2) C(SELECT 2) T D(3) C(SELECT 1) Z(I)");
  }

  private void assertLockingQueryMissesLaterCommits(String modes) throws IOException {
    bindInBlock(modes, "TABLE item FOR UPDATE");
    queryInOtherSession("INSERT INTO item VALUES (2)");
    assertThat(client.execute("p", 0).sync()).isEqualTo("D(1) C(SELECT 1) Z(T)");
  }

  private void bindInBlock(String modes, String sql) throws IOException {
    client.query("BEGIN ISOLATION LEVEL " + modes);
    assertThat(client.parse("", sql).bind("p", "").sync()).isEqualTo("1 2 Z(T)");
  }
}
