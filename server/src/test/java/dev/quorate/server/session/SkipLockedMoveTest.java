package dev.quorate.server.session;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** SKIP LOCKED at READ COMMITTED, of a row whose key has changed from 1 to 2 since the snapshot. */
class SkipLockedMoveTest extends WireSessionTest {
  @BeforeEach
  void moveRowAfterBind() throws IOException {
    client.query("BEGIN ISOLATION LEVEL READ COMMITTED");
    client.parse("", "TABLE item FOR UPDATE SKIP LOCKED").bind("p", "").sync();
    queryInOtherSession("UPDATE item SET id = 2");
  }

  @Test
  void returnsItDespiteALockOnTheOldKey() throws IOException {
    assertThat(executeDuring("INSERT INTO item VALUES (1)")).isEqualTo("D(2) C(SELECT 1) Z(T)");
  }

  @Test
  void omitsItForALockOnTheNewKey() throws IOException {
    assertThat(executeDuring("TABLE item FOR UPDATE")).isEqualTo("C(SELECT 0) Z(T)");
  }

  @Test
  void leavesTheOldKeyUnlocked() throws IOException {
    assertThat(client.execute("p", 0).sync()).startsWith("D(2)");
    assertThat(queryInOtherSession("SET lock_timeout = 1; INSERT INTO item VALUES (1)"))
        .contains("C(INSERT 0 1)");
  }

  private String executeDuring(String lockingSql) throws IOException {
    try (WireClient holder = connect()) {
      holder.query("SET quorate.local_execution = off");
      holder.query("BEGIN ISOLATION LEVEL READ COMMITTED; " + lockingSql);
      return client.execute("p", 0).sync();
    }
  }
}
