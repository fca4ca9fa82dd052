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
      assertThat(client.bind("", "s").execute("", 0).sync()).isEqualTo("2 E(0A000) Z(I)");
    }
  }

  @Test
  void widenedColumnIsAccepted() throws IOException {
    client.query("CREATE TABLE note AS SELECT 'a'::varchar(5) AS body");
    client.query("PREPARE s AS DELETE FROM note RETURNING *");
    client.query("ALTER TABLE note ALTER body TYPE varchar(9)");
    assertThat(client.query("EXECUTE s")).isEqualTo("T D(a) C(DELETE 1) Z(I)");
  }
}
