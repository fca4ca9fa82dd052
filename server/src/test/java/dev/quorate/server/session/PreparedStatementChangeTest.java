package dev.quorate.server.session;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What a prepared statement means after the schema or the search path has changed. */
class PreparedStatementChangeTest extends WireSessionTest {
  @Test
  void reorderedColumnsAreRefused() throws IOException {
    client.query(
        "CREATE TABLE transfer AS SELECT 1 AS payer, 2 AS payee; CREATE SCHEMA tenant;"
            + " CREATE TABLE tenant.transfer AS SELECT payee, payer FROM transfer");
    for (String sql : List.of("TABLE transfer", "DELETE FROM transfer RETURNING *")) {
      client.query("RESET search_path; DEALLOCATE ALL");
      client.parse("s", sql).add('D', 'S', "s").sync();
      client.query("SET search_path = tenant");
      assertThat(client.bind("", "s").execute("", 0).sync()).isEqualTo("E(0A000) Z(I)");
    }
  }

  @Test
  void widenedColumnIsAccepted() throws IOException {
    client.query("CREATE TABLE note AS SELECT 'a'::varchar(5) AS body");
    client.query("PREPARE s AS DELETE FROM note RETURNING *");
    client.query("ALTER TABLE note ALTER body TYPE varchar(9)");
    assertThat(client.query("EXECUTE s")).isEqualTo("T D(a) C(DELETE 1) Z(I)");
  }

  @Test
  void unnamedStatementKeepsTheTypeOfABinaryParameter() throws IOException {
    client.query("CREATE TABLE weight (value int)");
    Object[] bindOne = {"", "", (short) 1, (short) 1, (short) 1, Integer.BYTES, 1, (short) 0};
    client.parse("", "INSERT INTO weight VALUES ($1)").add('B', bindOne).execute("", 0).sync();
    queryInOtherSession("ALTER TABLE weight ALTER value TYPE real");
    client.add('B', bindOne).execute("", 0).sync();
    assertThat(client.query("TABLE weight")).contains("D(1) D(1)");
  }

  @Test
  void literalIsReadAgainAfterItsTableOrTheSearchPathChanged() throws IOException {
    client.query(
        "PREPARE s AS SELECT extract(epoch FROM '1970-01-01'::timestamptz)::int FROM item");
    client.query("SET TIME ZONE -1; CREATE TABLE unrelated (id int)");
    assertThat(client.query("EXECUTE s")).contains("D(0)");
    queryInOtherSession("ALTER TABLE item ADD note text");
    assertThat(client.bind("", "s").execute("", 0).sync()).contains("D(3600)");
    assertThat(client.query("SET TIME ZONE -2; EXECUTE s")).contains("D(3600)");
    assertThat(client.query("SET search_path = pg_catalog, public; EXECUTE s")).contains("D(7200)");
    assertThat(client.query("SET TIME ZONE -3; CREATE INDEX ON item (note); EXECUTE s"))
        .contains("D(10800)");
  }

  @Test
  void literalNowIsTheStartOfItsPipeline() throws IOException {
    assertThat(
            client
                .parse("s", "SELECT 'now'::timestamptz = now()")
                .bind("", "s")
                .execute("", 0)
                .sync())
        .contains("D(t)");
  }
}
