package dev.quorate.cli.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.quorate.cli.bench.Measurements.Sample;
import java.net.SocketTimeoutException;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;

class MeasurementsTest {
  private static final long MILLIS = 1_000_000;
  private static final LedgerTransaction WRITE = new LedgerTransaction.Move(1, 1);

  private final Measurements measurements = new Measurements();

  @Test
  void latencyIncludesQueueingAndWaitDoesNot() {
    measurements.recordTransaction(WRITE, true, 0, 90 * MILLIS, 100 * MILLIS);

    Sample sample = measurements.takeSample();
    assertThat(Timeline.getPercentileMillis(sample.writes(), 50))
        .isCloseTo(100, withinPercentage(1));
    assertThat(sample.longestWaitNanos()).isEqualTo(10 * MILLIS);
  }

  @Test
  void phaseReportsEachHostWithItsSessionsAtTheStart() {
    HostMeasurements faulty = measurements.getHost("a:1");
    HostMeasurements healthy = measurements.getHost("b:1");
    faulty.recordLogin(MILLIS, true);
    healthy.recordLogin(MILLIS, true);
    measurements.takeSample();
    faulty.recordAttemptError(new SQLException("read failed", new SocketTimeoutException()));
    faulty.recordDisconnect();
    faulty.recordLogin(900 * MILLIS, false);
    Sample phase = Sample.createEmpty().absorb(measurements.takeSample());
    healthy.recordLogin(5 * MILLIS, true);
    faulty.recordTransaction(2_000 * MILLIS);
    healthy.recordTransaction(10 * MILLIS);
    phase = phase.absorb(measurements.takeSample());

    HostReport report = new HostReport(List.of("b:1", "a:1"));
    assertThat(report.formatFields(phase.hosts()))
        .isEqualTo(
            "logins=1 failed_logins=1 host2_sessions=1 host2_disconnects=1 host2_wait_ms=2000"
                + " host1_sessions=1 host1_disconnects=0 host1_wait_ms=10");
    assertThat(report.formatCsvRows(7, phase.hosts()))
        .isEqualTo("7,2,1,1,2000,0,1,1,0,1,900\n7,1,1,1,10,0,0,0,1,0,5\n");
  }

  @Test
  void onlyAcknowledgedWritesEndAnOutage() {
    measurements.recordTransaction(WRITE, true, 0, 0, 10 * MILLIS);
    measurements.takeSample();
    measurements.recordTransaction(new LedgerTransaction.Track(1), true, 0, 0, 200 * MILLIS);
    measurements.recordTransaction(WRITE, false, 0, 0, 300 * MILLIS);
    measurements.recordTransaction(WRITE, true, 0, 0, 510 * MILLIS);

    assertThat(measurements.takeSample().longestGapNanos()).isEqualTo(500 * MILLIS);
  }

  @Test
  void serializationFailuresCountOnlyIfTheyOverlapTheOutage() {
    WriteAttempts attempts = new WriteAttempts();
    attempts.add(0, 5, true);
    attempts.add(0, 10, false);
    attempts.add(8, 150, true);
    attempts.add(9, 200, false);
    attempts.add(100, 210, false);
    attempts.add(220, 230, true);

    assertThat(attempts.findLongestOutage(0, 300)).isEqualTo(new WriteAttempts.Outage(10, 200));
    assertThat(attempts.countOpen(10, 10)).isEqualTo(new WriteAttempts.Counts(2, 1));
    assertThat(attempts.countOpen(10, 200)).isEqualTo(new WriteAttempts.Counts(3, 1));
  }

  @Test
  void arrivalsIgnoreHowLateTheClientsAre() {
    ArrivalSchedule schedule = new ArrivalSchedule(1_000, 0, true);
    long arrivalNanos = 0;
    for (int count = 0; count < 100_000; count++) {
      arrivalNanos = schedule.takeArrival(Long.MAX_VALUE);
    }

    assertThat(arrivalNanos).isCloseTo(100_000 * MILLIS, withinPercentage(3));
  }

  @Test
  void rateOfAPhaseStartsWithoutABacklog() {
    ArrivalSchedule schedule = ArrivalSchedule.parse("rate=1000", 60_000 * MILLIS);

    assertThat(schedule.takeArrival(0)).isBetween(60_000 * MILLIS, 61_000 * MILLIS);
    assertThat(ArrivalSchedule.parse("concurrency=2", 0).takeArrival(MILLIS)).isEqualTo(MILLIS);
  }

  @Test
  void rampReachesTheFullRateAtItsEnd() {
    ArrivalSchedule schedule = new ArrivalSchedule(1_000, 2, false);
    int[] arrivalCounts = new int[3];
    long arrivalNanos;
    while ((arrivalNanos = schedule.takeArrival(0)) <= 3_000 * MILLIS) {
      arrivalCounts[(int) ((arrivalNanos - 1) / (1_000 * MILLIS))]++;
    }

    assertThat(arrivalCounts).containsExactly(250, 750, 1_000);
  }

  @Test
  void latencyRecoversAtTheFirstGoodSecondAfterTheOutage() {
    Timeline timeline = new Timeline();
    for (long endMillis = 100; endMillis <= 5_000; endMillis += 100) {
      boolean outage = endMillis > 1_000 && endMillis <= 1_300;
      long latencyMillis = endMillis == 1_400 || endMillis == 2_000 ? 300 : 5;
      if (!outage) {
        long endNanos = endMillis * MILLIS;
        measurements.recordTransaction(WRITE, true, endNanos - latencyMillis * MILLIS, 0, endNanos);
      }
      timeline.add(endMillis * MILLIS, measurements.takeSample());
    }

    assertThat(timeline.findRecoveryNanos(1_000 * MILLIS, 25)).isEqualTo(2_000 * MILLIS);
    assertThat(timeline.findRecoveryNanos(1_000 * MILLIS, 1)).isEqualTo(-1);
  }
}
