package dev.quorate.sql.executor;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.quorate.sql.TestDatabase;
import dev.quorate.sql.TestSession;
import dev.quorate.transaction.MemoryBudget;
import dev.quorate.transaction.MemoryUse;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WorkspaceTest {
  private static final long MIB = 1 << 20;

  @TempDir Path directory;

  private static MemoryBudget createBudget(long capacityBytes) {
    return new MemoryBudget(capacityBytes, () -> false);
  }

  @Test
  void operatorIsLimitedByWorkMemory() {
    try (Workspace workspace = new Workspace(2 * MIB, createBudget(400 * MIB), directory)) {
      Workspace.Reservation reservation = workspace.createReservation();
      assertThat(reservation.tryCover(2 * MIB - 1)).isTrue();
      assertThat(reservation.tryCover(2 * MIB + 1)).isFalse();
    }
  }

  @Test
  void statementsShareThePoolAndReturnWhatTheyHold() {
    MemoryBudget pool = createBudget(16 * MIB);
    Workspace first = new Workspace(100 * MIB, pool, directory);
    try (Workspace second = new Workspace(100 * MIB, pool, directory)) {
      assertThat(first.createReservation().tryCover(3 * MIB)).isTrue();
      Workspace.Reservation refused = second.createReservation();
      assertThat(refused.tryCover(3 * MIB)).isFalse();
      first.close();
      assertThat(refused.tryCover(3 * MIB)).as("an operator that spilled keeps spilling").isFalse();
      assertThat(second.createReservation().tryCover(3 * MIB)).isTrue();
    }
    assertThat(MemoryUse.values()).allMatch(use -> pool.getUsedBytes(use) == 0);
  }

  @Test
  void unspillableStateTakesWhatSortsLeaveAndThenFails() {
    try (Workspace workspace = new Workspace(100 * MIB, createBudget(16 * MIB), directory)) {
      assertThat(workspace.createReservation().tryCover(5 * MIB)).isFalse();
      Workspace.Reservation state = workspace.createReservation();
      state.require(11 * MIB);
      assertThatThrownBy(() -> state.require(13 * MIB)).hasMessageStartingWith("out of memory");
    }
  }

  @Test
  void manySmallOperatorsAreCountedTogether() {
    MemoryBudget budget = createBudget(16 * MIB);
    try (Workspace workspace = new Workspace(100 * MIB, budget, directory)) {
      workspace.createReservation().require(50_000);
      assertThat(budget.getUsedBytes(MemoryUse.STATEMENTS)).isZero();
      for (int count = 1; count < 100; count++) {
        workspace.createReservation().require(50_000);
      }
      assertThat(budget.getUsedBytes(MemoryUse.STATEMENTS)).isGreaterThan(100 * 50_000);
    }
  }

  @Test
  void groupsThatALimitAbandonsReleaseTheirMemory() {
    // The states share one string. Together they would be charged several times the budget.
    String sql =
        "SELECT count((SELECT cardinality(array_agg(CASE WHEN k > 0 THEN s END)) FROM generate_series(1, 10) k WHERE k + n > 0 GROUP BY k LIMIT 1)) FROM repeat('x', 1000000) s, generate_series(1, 1000) n";
    try (TestDatabase database = new TestDatabase(directory);
        TestSession session = database.connect()) {
      assertThat(session.query(sql)).containsExactly("1000");
    }
  }

  @Test
  void arrayOfUnboundedSubqueryFailsBeforeTheHeapIsFull() {
    // Every element is the same string, so the query is charged for far more than it allocates.
    String sql =
        "SELECT cardinality(ARRAY(SELECT s FROM repeat('x', 1000000) s, generate_series(1, 100000)))";
    try (TestDatabase database = new TestDatabase(directory);
        TestSession session = database.connect()) {
      assertThat(session.getSqlState(sql)).isEqualTo("53200");
      assertThat(session.query(sql.replace("100000)))", "10)))"))).containsExactly("10");
    }
  }
}
