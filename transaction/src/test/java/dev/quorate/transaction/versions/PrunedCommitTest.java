package dev.quorate.transaction.versions;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.transaction.apply.Change;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The last commit stays reachable after its pruning, and its memory is in no budget. */
class PrunedCommitTest {
  @Test
  void wideRowsAreReleased() {
    assertThat(countRetainedChanges(1_850, false)).isZero();
  }

  @Test
  void rowsThatAFrozenViewReadsAreRetained() {
    assertThat(countRetainedChanges(1_850, true)).isEqualTo(1_850);
  }

  @Test
  @ExpectedToFail(
      value = "readers find the changes of a short list by position",
      withExceptions = AssertionError.class)
  void fewVeryWideRowsAreReleased() {
    assertThat(countRetainedChanges(64, false)).isZero();
  }

  private static int countRetainedChanges(int changeCount, boolean isFrozen) {
    Commit commit = new Commit(1);
    commit.changes = Arrays.asList(new Change[changeCount]);
    commit.isFrozen = isFrozen;
    commit.releaseChanges(500 << 20);
    return commit.changes.size();
  }
}
