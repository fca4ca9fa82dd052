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
    "no statistics,             14, 14, 0.0, 0.00, false, 14",
    "free cores,                14, 14, 2.7, 0.30, false, 14",
    "contended but nearly idle, 14, 14, 0.4, 2.00, false, 14",
    "contended,                 14, 14, 2.7, 3.10, true,   5",
    "too busy to share,         14, 14, 8.0, 5.30, false, 14",
    "eight loops never share,    8,  8, 2.7, 3.10, false,  8",
    "steady,                    14,  4, 2.2, 0.30, false,  4",
    "the load has grown,        14,  4, 3.3, 0.30, false,  6",
    "backlog at low CPU time,   14,  2, 0.9, 0.10, true,   3",
    "backlog on a busy host,    14, 12, 4.0, 8.00, true,  13",
    "contention has ended,      14,  4, 2.3, 0.01, false, 14",
    "the last thread stays,     14,  1, 0.6, 0.30, false,  1",
    "the load has ended,        14,  3, 0.2, 0.10, false, 14"
  })
  void choosesThreadCount(
      String scenario,
      int loopCount,
      int threadCount,
      double running,
      double queued,
      boolean hasBacklog,
      int expectedCount) {
    Load load = new Load(running, queued, hasBacklog);
    assertThat(new ThreadCountPolicy(loopCount, 32).chooseThreadCount(threadCount, load, false))
        .as(scenario)
        .isEqualTo(expectedCount);
  }

  @Test
  void sixLoopsShareOnlyWhileTheyHaveManyConnections() {
    ThreadCountPolicy policy = new ThreadCountPolicy(6, 32);
    Load load = new Load(2.7, 0.5, false);
    assertThat(policy.chooseThreadCount(6, load, false)).isEqualTo(6);
    assertThat(policy.chooseThreadCount(6, new Load(2.7, 0.1, false), true)).isEqualTo(6);
    assertThat(policy.chooseThreadCount(6, load, true)).isEqualTo(4);
    assertThat(policy.chooseThreadCount(4, load, false)).isEqualTo(6);
  }

  @ParameterizedTest
  @CsvSource({
    "6, 32, 250, 0, true",
    "6, 32, 30, 400, true",
    "6, 32, 30, 64, false",
    "4, 4, 30, 34000, false",
    "4, 4, 1000, 0, true"
  })
  void largeHostCountsFewerAndForwardedSessionsAsMany(
      int loopCount, int coreCount, int channelCount, int forwardedCount, boolean isExpected) {
    assertThat(
            new ThreadCountPolicy(loopCount, coreCount)
                .hasManyConnections(channelCount, forwardedCount))
        .isEqualTo(isExpected);
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "no contention while sharing, 32, 4, 2.6, 0.0, false, 4",
    "saturated,                   32, 5, 4.8, 0.2, true,  5",
    "saturated before sharing,    32, 6, 4.0, 2.0, false, 5",
    "a coordinator,               32, 6, 1.4, 1.2, false, 3",
    "the load has ended,          32, 3, 0.4, 0.1, false, 6",
    "saturated on a small host,    6, 5, 4.8, 0.2, true,  6"
  })
  void manySessionsOnALargeHostKeepSharing(
      String scenario,
      int coreCount,
      int threadCount,
      double running,
      double queued,
      boolean hasBacklog,
      int expectedCount) {
    Load load = new Load(running, queued, hasBacklog);
    assertThat(new ThreadCountPolicy(6, coreCount).chooseThreadCount(threadCount, load, true))
        .as(scenario)
        .isEqualTo(expectedCount);
  }

  @Test
  void givesUpThreadsSlowly() {
    ThreadCountPolicy policy = new ThreadCountPolicy(14, 32);
    int threadCount = policy.chooseThreadCount(4, new Load(4.4, 1, false), false);
    Load low = new Load(1.1, 0.3, false);
    assertThat(policy.chooseThreadCount(threadCount, low, false)).isEqualTo(8);
    for (int sample = 0; sample < 50; sample++) {
      threadCount = policy.chooseThreadCount(threadCount, low, false);
    }
    assertThat(threadCount).isEqualTo(2);
  }

  @Test
  void computesLoadFromCounters() {
    assertThat(
            Load.between(
                List.of(new SchedulerStatistics(100, 10), new SchedulerStatistics(900, 20)),
                List.of(new SchedulerStatistics(850, 260), new SchedulerStatistics(1_400, 270)),
                1_000,
                0))
        .isEqualTo(new Load(1.25, 0.5, true));
  }

  @Test
  void onlyANodeAmongOthersMayShare() {
    assertThat(ThreadCountPolicy.isHostDedicated(0.35, 0.74)).isTrue();
    assertThat(ThreadCountPolicy.isHostDedicated(0.22, 0.9)).isFalse();
  }
}
