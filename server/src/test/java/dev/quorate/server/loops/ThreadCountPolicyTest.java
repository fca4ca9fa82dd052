package dev.quorate.server.loops;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.server.loops.ThreadCountPolicy.Load;
import dev.quorate.sql.executor.SchedulerStatistics;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ThreadCountPolicyTest {
  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "no statistics,                 14, 14, 0.0, 0.00, 0.00, 14",
    "free cores,                    14, 14, 2.7, 0.30, 0.20, 14",
    "contended but nearly idle,     14, 14, 0.4, 2.00, 0.03, 14",
    "contended,                     14, 14, 2.7, 3.10, 0.20,  3",
    "too busy for half the threads, 14, 14, 6.5, 5.30, 0.50, 14",
    "eight loops never share,        8,  8, 2.7, 3.10, 0.35,  8",
    "steady,                        14,  3, 2.3, 0.13, 0.80,  3",
    "one thread saturated,          14,  3, 2.3, 0.13, 0.99,  4",
    "all threads saturated,         14,  3, 2.9, 0.10, 0.99,  5",
    "contention has ended,          14,  3, 2.3, 0.01, 0.80,  4",
    "grows past half,               14,  7, 6.9, 0.10, 0.99, 14",
    "fits fewer threads,            14,  4, 2.4, 0.70, 0.65,  3",
    "the last thread stays,         14,  1, 0.6, 0.30, 0.60,  1",
    "the load has ended,            14,  3, 0.2, 0.10, 0.07, 14"
  })
  void choosesThreadCount(
      String scenario,
      int loopCount,
      int threadCount,
      double running,
      double queued,
      double busiestThread,
      int expectedCount) {
    Load load = new Load(running, queued, busiestThread);
    assertThat(new ThreadCountPolicy(loopCount).chooseThreadCount(threadCount, load))
        .as(scenario)
        .isEqualTo(expectedCount);
  }

  @Test
  void backsOffWhenSharingDoesNotEndTheContention() {
    ThreadCountPolicy policy = new ThreadCountPolicy(14);
    assertThat(policy.chooseThreadCount(3, new Load(1.2, 1.8, 0.4))).isEqualTo(14);
    Load contended = new Load(2.7, 3.1, 0.2);
    for (int sample = 0; sample < ThreadCountPolicy.BACKOFF_SAMPLE_COUNT; sample++) {
      assertThat(policy.chooseThreadCount(14, contended)).isEqualTo(14);
    }
    assertThat(policy.chooseThreadCount(14, contended)).isEqualTo(3);
  }

  @Test
  void computesLoadFromCounters() {
    assertThat(
            Load.between(
                List.of(new SchedulerStatistics(100, 10), new SchedulerStatistics(900, 20)),
                List.of(new SchedulerStatistics(850, 260), new SchedulerStatistics(1_400, 270)),
                1_000))
        .isEqualTo(new Load(1.25, 0.5, 0.75));
  }

  @Test
  void onlyANodeAmongOthersMayShare() {
    assertThat(ThreadCountPolicy.isHostDedicated(0.35, 0.74)).isTrue();
    assertThat(ThreadCountPolicy.isHostDedicated(0.22, 0.9)).isFalse();
  }
}
