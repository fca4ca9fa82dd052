package dev.quorate.sql.builtin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.sql.DatabaseTest;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class AdvisoryLocksTest extends DatabaseTest {
  @Test
  void sessionLockOutlastsARollbackAndCountsItsHolds() {
    session.execute("BEGIN; SELECT pg_advisory_lock(1), pg_advisory_lock(1); ROLLBACK");
    assertThat(
            other.query(
                "SELECT pg_try_advisory_lock(1), pg_try_advisory_xact_lock_shared(1), pg_try_advisory_lock(0, 1)"))
        .containsExactly("f|f|t");
    CompletableFuture<String> waiter = startBlocked("SELECT pg_advisory_lock(1)");

    assertThat(session.query("SELECT pg_advisory_unlock(1)")).containsExactly("t");
    assertThat(AdvisoryLocks.isHoldingSessionLocks(session.getState())).isTrue();
    assertThat(session.query("SELECT pg_advisory_unlock(1), pg_advisory_unlock(1)"))
        .containsExactly("t|f");
    assertThat(waiter.join()).isEqualTo("00000");
  }

  @Test
  void sessionLockKeepsNoOldRows() {
    session.execute("SELECT pg_advisory_lock(1)");
    other.execute("CREATE TABLE t (id int)");
    for (int id = 0; id < 20; id++) {
      other.execute("INSERT INTO t VALUES (" + id + ")");
      database.getStorage().waitUntilApplied();
    }

    assertThat(database.getStorage().getOldViewCount()).isLessThan(10);
    assertThat(other.query("SELECT pg_try_advisory_lock(1)")).containsExactly("f");
  }

  @Test
  void sharedLocksCoexistAndEndWithTheirSession() {
    session.execute("SELECT pg_advisory_lock_shared(1)");
    assertThat(other.query("SELECT pg_try_advisory_lock_shared(1), pg_try_advisory_lock(1)"))
        .containsExactly("t|f");
    assertThat(other.getSqlState("SET lock_timeout = 10; SELECT pg_advisory_lock(1)"))
        .isEqualTo("55P03");
    session.close();
    assertThat(other.query("SELECT pg_try_advisory_lock(1)")).containsExactly("t");
  }

  @Test
  void transactionLockShowsTheWritesOfItsPreviousHolder() {
    session.execute(
        "CREATE TABLE t (id int); BEGIN; SELECT pg_advisory_xact_lock(1); INSERT INTO t VALUES (1)");
    CompletableFuture<String> waiter = startBlocked("BEGIN; SELECT pg_advisory_xact_lock(1)");
    session.execute("COMMIT");
    assertThat(waiter.join()).isEqualTo("00000");
    assertThat(other.query("SELECT * FROM t")).containsExactly("1");
  }

  @Test
  void keyHeldInBothModesIsSharedOnceTheExclusiveLockIsReleased() {
    session.execute("SELECT pg_advisory_lock(1), pg_advisory_lock_shared(1)");
    CompletableFuture<String> waiter = startBlocked("SELECT pg_advisory_xact_lock_shared(1)");
    session.execute("SELECT pg_advisory_unlock(1)");
    assertThat(waiter.join()).isEqualTo("00000");
    assertThat(other.query("SELECT pg_try_advisory_lock(1)")).containsExactly("f");
  }
}
