package dev.quorate.server.execution;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.server.execution.AdmissionGate.Permit;
import dev.quorate.sql.error.SqlState;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class AdmissionGateTest {
  private final Queue<Runnable> scheduledTicks = new ArrayDeque<>();
  private final AdmissionGate gate = new AdmissionGate(1, scheduledTicks::add);
  private final Permit holder = gate.acquire(0).resultNow();

  private void runTicks(int tickCount) {
    for (int tick = 0; tick < tickCount; tick++) {
      scheduledTicks.remove().run();
    }
  }

  @Test
  void admitsInArrivalOrderAndSkipsWaitersThatLeft() {
    CompletableFuture<Permit> left = gate.acquire(0);
    CompletableFuture<Permit> second = gate.acquire(0);
    CompletableFuture<Permit> third = gate.acquire(0);
    left.cancel(false);

    holder.release();
    assertThat(third).isNotDone();
    second.resultNow().release();
    assertThat(third).isCompleted();
    assertThat(gate.getQueueLength()).isZero();
  }

  @Test
  void refusesAWaiterWhileTheHolderMakesProgress() {
    CompletableFuture<Permit> waiter = gate.acquire(0);
    for (int tick = 0; tick < AdmissionGate.QUEUE_TIMEOUT_TICKS; tick++) {
      assertThat(waiter).isNotDone();
      holder.renewForIdleTime();
      runTicks(1);
    }

    assertThat(Errors.toSqlException(waiter.exceptionNow()).getState())
        .isEqualTo(SqlState.INSUFFICIENT_RESOURCES);
    assertThat(scheduledTicks).isEmpty();
  }

  @Test
  void idleTransactionLosesItsPermitOnlyOnce() {
    holder.renewForIdleTime();
    CompletableFuture<Permit> waiter = gate.acquire(0);
    runTicks(AdmissionGate.IDLE_LEASE_TICKS);
    assertThat(waiter).isCompleted();

    holder.release();
    assertThat(gate.acquire(0)).isNotDone();
  }

  @Test
  void blockedStatementLosesItsPermitEarlyIfNoTransactionEnds() {
    holder.renewForStatement();
    CompletableFuture<Permit> waiter = gate.acquire(0);
    runTicks(AdmissionGate.IDLE_LEASE_TICKS);

    assertThat(waiter).isCompleted();
  }

  @Test
  void blockedStatementKeepsItsPermitWhileOtherTransactionsEnd() {
    holder.release();
    gate.acquire(0).resultNow().renewForStatement();
    CompletableFuture<Permit> waiter = gate.acquire(0);
    for (int tick = 0; tick < AdmissionGate.STATEMENT_LEASE_TICKS; tick++) {
      assertThat(waiter).isNotDone();
      // Like the end of a transaction whose permit has expired, this frees nothing.
      holder.release();
      runTicks(1);
    }

    assertThat(waiter).isCompleted();
  }
}
