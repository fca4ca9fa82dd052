package dev.quorate.server.diagnostics;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.List;
import org.junit.jupiter.api.Test;

class StatementTableTest {
  private static final long MILLISECOND = 1_000_000;

  private final StatementTable table = new StatementTable(100, 2);
  private final StatementRecorder first = new StatementRecorder(table, 0);
  private final StatementRecorder second = new StatementRecorder(table, 1);

  @Test
  void sumsEventLoopsAndSuspendedExecutions() {
    first.recordSuccess(5, 10, 7, "SELECT 1", 0, 2 * MILLISECOND, 1);
    second.recordSuccess(5, 10, 7, "SELECT 2", 0, 4 * MILLISECOND, 5);
    second.recordSuccess(5, 10, 7, "SELECT 2", 4 * MILLISECOND, 6 * MILLISECOND, 3);
    second.recordFailure(5, 10, 7, "SELECT 3", 50 * MILLISECOND);

    assertThat(table.createReport().rows()).hasSize(1);
    ExecutionTotals totals = table.createReport().rows().getFirst().totals();
    assertThat(List.of(totals.callCount, totals.rowCount, totals.failureCount))
        .containsExactly(2L, 9L, 1L);
    assertThat(
            List.of(totals.minMillis, totals.maxMillis, totals.computeMean(), totals.failureMillis))
        .containsExactly(2.0, 10.0, 6.0, 50.0);
    assertThat(totals.computeStandardDeviation()).isCloseTo(4, within(1e-9));
  }

  @Test
  void keepsARareSlowStatementWithinItsCapacity() {
    first.recordSuccess(5, 10, -1, "SELECT slow", 0, 1_000 * MILLISECOND, 0);
    for (int queryId = 1; queryId <= 2_000; queryId++) {
      first.recordSuccess(5, 10, queryId, "SELECT c" + queryId, 0, MILLISECOND, 0);
    }

    StatementTable.Report report = table.createReport();
    assertThat(report.rows()).hasSizeLessThanOrEqualTo(100);
    assertThat(report.rows()).extracting(StatementTable.Row::text).contains("SELECT slow");
    assertThat(report.evictionCount()).isPositive();
  }

  @Test
  void resetInvalidatesTheCachesOfEventLoops() {
    first.recordSuccess(5, 10, 7, "SELECT 1", 0, MILLISECOND, 1);
    table.reset();
    first.recordSuccess(5, 10, 7, "SELECT 1", 0, MILLISECOND, 1);

    assertThat(table.createReport().rows().getFirst().totals().callCount).isEqualTo(1);
  }
}
