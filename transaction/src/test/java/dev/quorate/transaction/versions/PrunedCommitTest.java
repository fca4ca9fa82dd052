package dev.quorate.transaction.versions;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.transaction.apply.Change;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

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
  void fewVeryWideRowsAreReleased() {
    assertThat(countRetainedChanges(64, false)).isZero();
  }

  @Test
  void releasedCommitIgnoresItsCachedKeyWords() {
    Commit commit = new Commit(1);
    commit.changes = List.of(Change.put(new byte[] {2}, new byte[0]));
    assertThat(commit.findKeyWords()).isNotEmpty();
    commit.releaseChanges(60 << 20);

    List<Version> versions = new ArrayList<>();
    commit.collectVersions(KeyWords.Range.of(new byte[] {1}, new byte[] {3}), versions);
    assertThat(commit.changes).isEmpty();
    assertThat(versions).isEmpty();
  }

  private static int countRetainedChanges(int changeCount, boolean isFrozen) {
    Commit commit = new Commit(1);
    commit.changes = Arrays.asList(new Change[changeCount]);
    commit.isFrozen = isFrozen;
    commit.releaseChanges(500 << 20);
    return commit.changes.size();
  }
}
