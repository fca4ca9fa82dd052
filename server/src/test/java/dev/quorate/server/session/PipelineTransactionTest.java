package dev.quorate.server.session;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;

/** The statements before one Sync are the statements of one transaction. */
class PipelineTransactionTest extends WireSessionTest {
  @Test
  void firstStatementDefersItsConstraints() throws IOException {
    client.query("CREATE TABLE part (item_id int REFERENCES item INITIALLY DEFERRED)");
    assertThat(client.run("INSERT INTO part VALUES (2)").run("INSERT INTO item VALUES (2)").sync())
        .isEqualTo("1 2 C(INSERT 0 1) 1 2 C(INSERT 0 1) Z(I)");
    assertThat(client.run("INSERT INTO part VALUES (3)").run("INSERT INTO item VALUES (4)").sync())
        .endsWith("C(INSERT 0 1) 1 2 E(23503) Z(I)");
  }

  @Test
  void eachStatementHasItsOwnTimestamp() throws IOException {
    client.query("BEGIN; CREATE TABLE event (created_at timestamptz)");
    String insert = "INSERT INTO event VALUES (statement_timestamp())";
    client.run(insert).run("SELECT pg_sleep(0.05)").run(insert).sync();
    assertThat(client.query("SELECT max(created_at) - min(created_at) > '40 ms' FROM event"))
        .contains("D(t)");
  }

  @Test
  void syncDuringCopyCommitsNothing() throws IOException {
    sendCopy();
    assertThat(client.run("SELECT 1 / 0").sync()).isEqualTo("C(COPY 1) 1 2 E(22012) Z(I)");
    assertThat(queryInOtherSession("TABLE item")).contains("SELECT 1");
    sendCopy();
    assertThat(client.sync()).isEqualTo("C(COPY 1) Z(I)");
    assertThat(queryInOtherSession("TABLE item")).contains("SELECT 2");
  }

  private void sendCopy() throws IOException {
    client.run("COPY item FROM STDIN").add('S').readUntil('G');
    client.add('d', "2\n".getBytes(UTF_8)).add('c').flush();
  }
}
