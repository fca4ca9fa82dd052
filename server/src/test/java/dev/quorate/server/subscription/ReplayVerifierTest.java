package dev.quorate.server.subscription;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.quorate.sql.ast.QualifiedName;
import dev.quorate.sql.catalog.SubscriptionState.Phase;
import dev.quorate.sql.catalog.SubscriptionState.Progress;
import dev.quorate.sql.catalog.SubscriptionState.TableState;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A case lists the replayed commits as TABLE@TIME, at the LSN of ten times that. */
class ReplayVerifierTest {
  private static final long APPLIED_LSN = 1_000;
  private static final long LAST_COMMIT_TIME = 20;

  private ReplayVerifier verifier = createVerifier(1, 0);

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ready@10 ready@20",
        "ready@20 other@30",
        "ready@20 copied@30",
        "ready@20 lagging@70",
        "ready@10 other@20"
      })
  void ignoresCommitsThatNoTableNeeds(String commits) {
    replayCommits(commits);

    assertThat(verifier.getPositionLsn()).isEqualTo(APPLIED_LSN);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ready@10",
        "ready@30",
        "other@30",
        "ready@20 ready@30",
        "ready@30 other@40",
        "ready@20 copied@50",
        "ready@20 lagging@30"
      })
  void refusesAnotherHistory(String commits) {
    assertThatThrownBy(() -> replayCommits(commits))
        .hasMessageContaining("not those that were applied");
  }

  @Test
  void requiresNoCommitOrMarkerBeforeTheSlot() {
    verifier = createVerifier(250, 250);
    replayCommits("other@30");

    assertThat(verifier.getPositionLsn()).isEqualTo(APPLIED_LSN);
  }

  @Test
  void requiresTheMarkerOfACopy() {
    verifier = createVerifier(250, 260);
    verifier.checkMessage(new StreamMessage.CopyMarker("8"));
    assertThatThrownBy(() -> replayCommits("other@30")).hasMessageContaining("lacks the marker");

    verifier.checkMessage(new StreamMessage.CopyMarker("7"));
    replayCommits("other@30");
  }

  private static ReplayVerifier createVerifier(long startLsn, long markerLsn) {
    return new ReplayVerifier(
        startLsn,
        new Progress(APPLIED_LSN, 600, 0, 10 * LAST_COMMIT_TIME, LAST_COMMIT_TIME, 0, true),
        Map.of(
            QualifiedName.of("public", "ready"), new TableState(Phase.READY, 0, 7, markerLsn, 0),
            QualifiedName.of("public", "copied"), new TableState(Phase.READY, 500),
            QualifiedName.of("public", "lagging"), new TableState(Phase.COPIED, 100)));
  }

  private void replayCommits(String commits) {
    for (String commit : commits.split(" ", -1)) {
      String[] parts = commit.split("@", -1);
      long lsn = 10 * Long.parseLong(parts[1]);
      List.<StreamMessage>of(
              new StreamMessage.Begin(lsn),
              new StreamMessage.Relation(
                  1, QualifiedName.of("public", parts[0]), false, List.of(), new BitSet()),
              new StreamMessage.RowChange(1, null, new Object[0]),
              new StreamMessage.Commit(lsn + 1, Long.parseLong(parts[1])))
          .forEach(verifier::checkMessage);
    }
    verifier.checkMessage(new StreamMessage.Position(APPLIED_LSN));
  }
}
