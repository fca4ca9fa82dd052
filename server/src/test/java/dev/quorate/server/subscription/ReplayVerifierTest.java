package dev.quorate.server.subscription;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.quorate.sql.ast.QualifiedName;
import dev.quorate.sql.catalog.SubscriptionState.Progress;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A case lists the replayed commits as TABLE@TIME. The stored time is 20. */
class ReplayVerifierTest {
  private static final long APPLIED_LSN = 1_000;

  private final ReplayVerifier verifier =
      new ReplayVerifier(
          1,
          new Progress(APPLIED_LSN, APPLIED_LSN, 0, 20, 0, true),
          Map.of(
              QualifiedName.of("public", "ready"), 0L, QualifiedName.of("public", "copied"), 500L));

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ready@10 ready@20",
        "ready@20 other@30",
        "ready@20 copied@30",
        "other@30",
        "ready@10 other@20"
      })
  void ignoresCommitsThatNoTableNeeds(String commits) {
    replayCommits(commits);

    assertThat(verifier.isDone()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"ready@10", "ready@30", "ready@20 ready@30", "ready@30 other@40"})
  void refusesACommitThatWasNotApplied(String commits) {
    assertThatThrownBy(() -> replayCommits(commits))
        .hasMessageContaining("not those that were applied");
  }

  private void replayCommits(String commits) {
    long lsn = 100;
    for (String commit : commits.split(" ", -1)) {
      String[] parts = commit.split("@", -1);
      List.<StreamMessage>of(
              new StreamMessage.Begin(lsn++),
              new StreamMessage.Relation(
                  1, QualifiedName.of("public", parts[0]), false, List.of(), new BitSet()),
              new StreamMessage.RowChange(1, null, new Object[0]),
              new StreamMessage.Commit(lsn, Long.parseLong(parts[1])))
          .forEach(verifier::consumeMessage);
    }
    verifier.consumeMessage(new StreamMessage.Position(APPLIED_LSN));
  }
}
