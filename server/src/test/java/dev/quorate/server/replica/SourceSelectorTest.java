package dev.quorate.server.replica;

import static dev.quorate.replication.Member.NO_NODE;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class SourceSelectorTest {
  private final SourceSelector selector = new SourceSelector(3);

  @Test
  void prefersTheSourceOfTheStagedFiles() {
    assertThat(selector.selectSource(List.of(2, 3, 1), 0)).isEqualTo(3);
  }

  @Test
  void waitsForALostSourceForAsLongAsItsFilesTookToCopy() {
    selector.recordProgress(5_000, 0);
    selector.recordFailure();
    assertThat(selector.selectSource(List.of(2, 1), 4_999)).isEqualTo(NO_NODE);
    assertThat(selector.selectSource(List.of(2, 3, 1), 4_999)).isEqualTo(3);
    assertThat(selector.selectSource(List.of(2, 3, 1), 5_000)).isEqualTo(2);
  }

  @Test
  void waitsAtMostTenMinutes() {
    selector.recordProgress(2L << 40, 0);
    assertThat(selector.selectSource(List.of(2, 1), 600_000)).isEqualTo(2);
  }

  @Test
  void triesEveryCandidateBeforeItRepeatsOne() {
    for (int expectedId : List.of(3, 2, 1, 2, 3, 1)) {
      assertThat(selector.selectSource(List.of(2, 3, 1), 0)).isEqualTo(expectedId);
      selector.recordFailure();
    }
  }
}
