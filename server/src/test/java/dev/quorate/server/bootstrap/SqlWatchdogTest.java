package dev.quorate.server.bootstrap;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class SqlWatchdogTest {
  private final List<Executor> loops = new ArrayList<>(List.of(Runnable::run));
  private final List<Throwable> haltCauses = new ArrayList<>();
  private final SqlWatchdog watchdog = new SqlWatchdog(() -> loops, haltCauses::add);

  @AfterEach
  void closeWatchdog() {
    watchdog.close();
  }

  private void runTicks(int count) {
    for (int tick = 0; tick < count; tick++) {
      watchdog.handleTick();
    }
  }

  @Test
  void blockedLoopIsReportedUntilItRunsAgain() {
    List<Runnable> queuedTasks = new ArrayList<>();
    loops.add(queuedTasks::add);
    runTicks(SqlWatchdog.UNHEALTHY_TICKS);
    assertThat(watchdog.findHangReason()).isNull();
    runTicks(1);
    assertThat(watchdog.findHangReason()).isEqualTo("an SQL event loop has run no task for 5 s");

    assertThat(queuedTasks).hasSize(1);
    queuedTasks.removeFirst().run();
    runTicks(1);
    assertThat(watchdog.findHangReason()).isNull();
    assertThat(haltCauses).isEmpty();
  }

  @Test
  void loopThatHasEndedHaltsTheNodeUnlessItIsReplaced() {
    Executor ended =
        _ -> {
          throw new RejectedExecutionException();
        };
    loops.add(ended);
    runTicks(SqlWatchdog.HALT_TICKS);
    loops.remove(ended);
    runTicks(1);
    loops.add(ended);
    runTicks(SqlWatchdog.HALT_TICKS);
    assertThat(haltCauses).isEmpty();
    runTicks(1);
    assertThat(haltCauses).hasSize(1);
  }
}
