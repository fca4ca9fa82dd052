package dev.quorate.sql.builtin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.sql.DatabaseTest;
import dev.quorate.sql.TestDatabase;
import dev.quorate.sql.TestSession;
import dev.quorate.sql.catalog.ClusterVersion;
import dev.quorate.sql.codec.KeySpace;
import dev.quorate.sql.table.TableLayout;
import dev.quorate.transaction.ColumnMasks;
import dev.quorate.transaction.ExpiringKeys;
import dev.quorate.transaction.Isolation;
import dev.quorate.transaction.Transaction;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class IdempotencyKeysTest extends DatabaseTest {
  private static final String CLAIM = "SELECT quorate_set_idempotency_key('order-1')";
  private static final String STATUS = "SELECT quorate_idempotency_status('order-1')";

  @Test
  void committedKeyIsRefusedAndFoundAfterAFailover() {
    String transactionId = session.query("BEGIN;" + CLAIM).getFirst();
    assertThat(other.query(STATUS)).containsExactly("in progress");
    CompletableFuture<String> duplicate = startBlocked(CLAIM);
    session.execute("COMMIT");
    assertThat(duplicate.join()).isEqualTo("23505");

    database.failOver();
    assertThat(other.query(STATUS + ", quorate_idempotency_xact_id('order-1')"))
        .containsExactly("committed|" + transactionId);
    assertThat(other.getSqlState(CLAIM)).isEqualTo("23505");
  }

  @Test
  void eachRoleHasItsOwnKeys() {
    session.execute("CREATE ROLE shop; CREATE ROLE billing; SET ROLE shop");
    other.execute("SET ROLE billing");
    session.execute("BEGIN;" + CLAIM);
    assertThat(other.query(STATUS)).containsExactly("not committed");
    session.execute("COMMIT");
    assertThat(other.query(STATUS + ", quorate_idempotency_xact_id('order-1') IS NULL"))
        .containsExactly("not committed|t");

    assertThat(other.getSqlState(CLAIM)).isEqualTo("00000");
    assertThat(other.getSqlState(CLAIM)).isEqualTo("23505");
    session.execute("RESET ROLE; ALTER ROLE shop RENAME TO store; SET ROLE store");
    assertThat(session.getSqlState(CLAIM)).isEqualTo("23505");
  }

  @Test
  void keyFromBeforeTheUpgradeCountsForEveryRole(@TempDir Path oldDirectory) {
    try (TestDatabase old = new TestDatabase(oldDirectory, ClusterVersion.V1);
        TestSession first = old.connect();
        TestSession second = old.connect()) {
      first.execute("CREATE ROLE shop");
      Transaction writer = old.getStorage().begin(Isolation.READ_COMMITTED);
      writer.runStatement(() -> {
        byte[] prefix =
            ExpiringKeys.getPrefix(ExpiringKeys.LEGACY.getCurrentEpoch(writer.getUptimeHours()));
        writer.put(
            TableLayout.concatenate(prefix, "order-1".getBytes(StandardCharsets.UTF_8)),
            new byte[Long.BYTES],
            ColumnMasks.ALL);
        return null;
      });
      writer.commit().join();
      old.raiseClusterVersion();

      assertThat(second.getSqlState(CLAIM)).isEqualTo("23505");
      second.execute("SET ROLE shop");
      old.getStorage().advanceUptime(16 * 24 - 1);
      assertThat(second.query(STATUS)).containsExactly("committed");
      old.getStorage().advanceUptime(1);
      assertThat(second.query(STATUS)).containsExactly("not committed");
    }
  }

  @Test
  void keyOfAnUndoneTransactionIsFree() {
    session.execute("BEGIN;" + CLAIM);
    database.failOver();
    assertThat(other.query(STATUS)).containsExactly("not committed");
    assertThat(other.getSqlState(CLAIM)).isEqualTo("00000");
    assertThat(session.getSqlState("COMMIT")).isEqualTo("40001");
  }

  @Test
  void keyIsCommittedWhileADuplicateHoldsItsLock() {
    session.execute(CLAIM);
    assertThat(other.getSqlState("BEGIN;" + CLAIM)).isEqualTo("23505");
    assertThat(session.query(STATUS)).containsExactly("committed");
  }

  @Test
  void clockJumpsDoNotAffectAKey() {
    session.execute(CLAIM);
    for (int offsetDays : new int[] {-30, 30, 0}) {
      database.setClockOffset(Duration.ofDays(offsetDays));
      session.execute("SELECT quorate_set_idempotency_key('other" + offsetDays + "')");
      assertThat(session.getSqlState(CLAIM)).isEqualTo("23505");
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 23})
  void keyExpiresOnTheEighthDayAndIsDiscardedWithoutAnotherClaim(int claimHour) {
    database.getStorage().advanceUptime(claimHour);
    session.execute(CLAIM);
    database.getStorage().advanceUptime(7 * 24);
    assertThat(session.getSqlState(CLAIM)).isEqualTo("23505");
    session.execute("SELECT quorate_set_idempotency_key('second')");

    database.getStorage().advanceUptime(24 - claimHour);
    assertThat(session.query(STATUS)).containsExactly("not committed");
    database.getStorage().advanceUptime(1);
    assertThat(countKeys(KeySpace.IDEMPOTENCY, 0, -1)).isEqualTo(1);
    assertThat(session.query("SELECT quorate_idempotency_status('second')"))
        .containsExactly("committed");
    assertThat(session.getSqlState(CLAIM)).isEqualTo("00000");
  }

  @Test
  void refusesAMissingOrOverlongKey() {
    assertThat(session.getSqlState("SELECT quorate_set_idempotency_key(NULL)")).isEqualTo("22004");
    assertThat(session.getSqlState("SELECT quorate_set_idempotency_key(repeat('k', 256))"))
        .isEqualTo("22023");
  }
}
