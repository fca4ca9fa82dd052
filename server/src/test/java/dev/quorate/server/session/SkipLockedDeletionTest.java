package dev.quorate.server.session;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The locks that a READ COMMITTED query keeps of a row that has changed since its snapshot. */
class SkipLockedDeletionTest extends WireSessionTest {
  @ParameterizedTest
  @ValueSource(strings = {"SKIP LOCKED", "NOWAIT"})
  void leavesADeletedKeyUnlocked(String waitPolicy) throws IOException {
    assertThat(executeAfter("DELETE FROM item", waitPolicy)).isEqualTo("C(SELECT 0) Z(T)");
    assertThat(queryInOtherSession("SET lock_timeout = 1; INSERT INTO item VALUES (1)"))
        .contains("C(INSERT 0 1)")
        .doesNotContain("E(");
  }

  @ParameterizedTest
  @ValueSource(strings = {"SKIP LOCKED", "NOWAIT"})
  void leavesANewRowAtTheSameKeyUnlocked(String waitPolicy) throws IOException {
    assertThat(executeAfter("DELETE FROM item; INSERT INTO item VALUES (1)", waitPolicy))
        .isEqualTo("C(SELECT 0) Z(T)");
    assertThat(queryInOtherSession("TABLE item FOR UPDATE SKIP LOCKED")).contains("C(SELECT 1)");
  }

  @ParameterizedTest
  @ValueSource(strings = {"SKIP LOCKED", "NOWAIT"})
  void keepsTheLockOfAReturnedRow(String waitPolicy) throws IOException {
    assertThat(executeAfter("UPDATE item SET id = id", waitPolicy)).startsWith("D(1)");
    assertThat(queryInOtherSession("TABLE item FOR UPDATE SKIP LOCKED")).contains("C(SELECT 0)");
  }

  private String executeAfter(String writeSql, String waitPolicy) throws IOException {
    client.query("BEGIN ISOLATION LEVEL READ COMMITTED");
    client.parse("", "TABLE item FOR UPDATE " + waitPolicy).bind("p", "").sync();
    queryInOtherSession(writeSql);
    return client.execute("p", 0).sync();
  }
}
