package dev.quorate.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HeapMonitorTest {
  @ParameterizedTest
  @ValueSource(doubles = {0.5, 2, 4.5})
  void steadyPromotionNeedsLongerThanTwoMarkingCyclesToFillTheHeap(double growthPercent) {
    long totalNanos = 0;
    for (double usedPercent = 50; usedPercent < 90; usedPercent += growthPercent) {
      totalNanos += HeapMonitor.computePauseNanos(usedPercent, growthPercent);
    }
    assertThat(Duration.ofNanos(totalNanos)).isGreaterThan(Duration.ofSeconds(4));
  }

  @Test
  void nothingWaitsInAHalfEmptyHeapOrWhileCollectionsFreeMemory() {
    assertThat(HeapMonitor.computePauseNanos(50, 5)).isZero();
    assertThat(HeapMonitor.computePauseNanos(75, -2)).isZero();
  }
}
