package dev.quorate.server.execution;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.Test;

class StartQueueTest {
  private final Queue<Runnable> scheduledTicks = new ArrayDeque<>();
  private final List<String> events = new ArrayList<>();
  private boolean isSuspended;
  private boolean isSaturated;
  private final StartQueue queue =
      new StartQueue(2, () -> isSuspended, () -> isSaturated, scheduledTicks::add);

  private StartQueue.Slot submit(String name) {
    return queue.submit(
        name.hashCode(), _ -> events.add(name), error -> events.add(error.getState().getCode()));
  }

  private void runTicks(int count) {
    for (int index = 0; index < count; index++) {
      scheduledTicks.remove().run();
    }
  }

  @Test
  void eachClosedSlotStartsOneWaiterInOrder() {
    StartQueue.Slot first = submit("a");
    List.of("b", "c", "d").forEach(this::submit);
    assertThat(events).containsExactly("a", "b");

    first.close();
    first.close();
    assertThat(events).containsExactly("a", "b", "c");
  }

  @Test
  void blockedStatementsLoseTheirSlots() {
    List.of("a", "b", "c", "d", "e").forEach(this::submit);
    runTicks(StartQueue.LEASE_TICKS - 1);
    assertThat(events).containsExactly("a", "b");

    runTicks(1);
    assertThat(events).containsExactly("a", "b", "c", "d");
    runTicks(StartQueue.LEASE_TICKS);
    assertThat(events).endsWith("e");
    assertThat(scheduledTicks).isEmpty();
  }

  @Test
  void suspensionHoldsBackAllButACanceledStatement() {
    isSuspended = true;
    submit("a");
    StartQueue.Slot canceled = submit("b");
    runTicks(10);
    canceled.startOutOfOrder();
    canceled.startOutOfOrder();
    assertThat(events).containsExactly("b");

    isSuspended = false;
    runTicks(1);
    assertThat(events).containsExactly("b", "a");
  }

  @Test
  void saturatedWorkersGetOneMoreStatementInEachInterval() {
    isSaturated = true;
    List.of("a", "b", "c").forEach(this::submit);
    runTicks(2 * StartQueue.SATURATED_INTERVAL_TICKS);

    assertThat(events).containsExactly("a", "b");
  }

  @Test
  void batchBehindABurstOfLongStatementsStartsWithinASecond() {
    isSaturated = true;
    for (int index = 0; index < 300; index++) {
      submit("burst");
    }
    submit("batch");
    runTicks(StartQueue.TIMEOUT_TICKS / 15);

    assertThat(events).contains("batch");
  }

  @Test
  void overdueWaiterIsRefusedAndThenStartedToReportIt() {
    isSuspended = true;
    submit("a");
    runTicks(StartQueue.TIMEOUT_TICKS - 1);
    assertThat(events).isEmpty();

    runTicks(1);
    assertThat(events).containsExactly("53000", "a");
  }
}
