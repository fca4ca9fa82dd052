package dev.quorate.server.admin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.server.admin.Verification.ReplicaChecksum;
import dev.quorate.server.admin.Verification.State;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class VerificationTest {
  private static final List<Integer> FIVE_VOTERS = List.of(1, 2, 3, 4, 5);

  @Test
  void passesOnlyIfEveryReplicaHasTheSameChecksum() {
    assertThat(createVerification("a", "a", "a").hasPassed()).isTrue();
    assertThat(createVerification("a", "a", "b").hasPassed()).isFalse();
    assertThat(createVerification("a", "a", null).hasPassed()).isFalse();
  }

  @Test
  void rebuildsOnlyReplicasThatAMajorityContradicts() {
    assertThat(createVerification("b", "a", "a", null, "a").findOutvotedNodeIds(FIVE_VOTERS))
        .containsExactly(1);
    assertThat(createVerification("b", "a", "a", null, null).findOutvotedNodeIds(FIVE_VOTERS))
        .isEmpty();
    assertThat(createVerification("a", "a", "b", "b").findOutvotedNodeIds(List.of(1, 2, 3, 4)))
        .isEmpty();
  }

  @Test
  void learnersOutvoteNoVoter() {
    assertThat(
            createVerification("a", "a", "a", "a", "b", "b", "b", "b", "b")
                .findOutvotedNodeIds(FIVE_VOTERS))
        .containsExactly(5, 6, 7, 8, 9);
    assertThat(
            createVerification("a", "a", null, "b", "b", "b", "b").findOutvotedNodeIds(FIVE_VOTERS))
        .isEmpty();
  }

  private static Verification createVerification(String... checksums) {
    List<ReplicaChecksum> replicas = new ArrayList<>();
    for (String checksum : checksums) {
      State state = checksum == null ? State.UNAVAILABLE : State.DONE;
      replicas.add(new ReplicaChecksum(replicas.size() + 1, state, 0, checksum));
    }
    return new Verification(1, replicas);
  }
}
