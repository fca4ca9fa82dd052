package dev.quorate.server.session;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What happens between the Bind of a portal and its Execute does not change its meaning. */
class BoundPortalTest extends WireSessionTest {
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
  @ExpectedToFail("A query that locks or has side effects takes its snapshot at its first Execute")
  void lockingQueryMissesLaterWrites() throws IOException {
    bindInBlock("SERIALIZABLE", "TABLE item FOR UPDATE");
    client.query("INSERT INTO item VALUES (2)");
    assertThat(client.execute("p", 0).sync()).isEqualTo("D(1) C(SELECT 1) Z(T)");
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

  private void bindInBlock(String modes, String sql) throws IOException {
    client.query("BEGIN ISOLATION LEVEL " + modes);
    assertThat(client.parse("", sql).bind("p", "").sync()).isEqualTo("1 2 Z(T)");
  }
}
