package dev.quorate.server.peer;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;

class ClusterAdmissionTest {
  private static final long OLD_CLUSTER_ID = 0xa;
  private static final long NEW_CLUSTER_ID = 0xb;
  private static final Set<Integer> PEER_IDS = Set.of(1, 2, 3, 4);

  private long nowNanos;
  private final ClusterAdmission admission = new ClusterAdmission(PEER_IDS, () -> nowNanos);

  @Test
  void admitsNeitherOfTwoClustersInAnyOrderOfHellos() {
    for (int seed = 0; seed < 200; seed++) {
      ClusterAdmission fresh = new ClusterAdmission(PEER_IDS, () -> nowNanos);
      List<Integer> senderIds = new ArrayList<>(List.of(1, 1, 2, 2, 3, 3, 4, 4));
      Collections.shuffle(senderIds, new Random(seed));
      for (int senderId : senderIds) {
        assertThat(fresh.findRefusal(senderId, senderId == 4 ? NEW_CLUSTER_ID : OLD_CLUSTER_ID))
            .as("hellos of %s", senderIds)
            .isNotNull();
      }
      assertThat(fresh.findRefusal(4, NEW_CLUSTER_ID))
          .contains("000000000000000a=[1, 2, 3]", "000000000000000b=[4]");
    }
  }

  @Test
  void remembersAClusterThatFallsSilent() {
    assertThat(admission.findRefusal(1, OLD_CLUSTER_ID)).isNotNull();
    assertThat(admission.findRefusal(4, NEW_CLUSTER_ID)).isNotNull();
    nowNanos += 100 * ClusterAdmission.CONTACT_TIMEOUT.toNanos();
    admission.recordFailure(4);
    assertThat(admission.findRefusal(1, OLD_CLUSTER_ID)).contains("different clusters");
  }

  @Test
  void admitsOneClusterAfterTheTimeoutAndThenNoOther() {
    assertThat(admission.findRefusal(4, NEW_CLUSTER_ID)).isNotNull();
    nowNanos += ClusterAdmission.CONTACT_TIMEOUT.toNanos();
    assertThat(admission.findRefusal(4, NEW_CLUSTER_ID)).isNull();
    assertThat(admission.findRefusal(1, OLD_CLUSTER_ID)).contains("is joining cluster");
  }

  @Test
  void waitsOnlyUntilEachPeerHasAnsweredOrFailed() {
    assertThat(admission.findRefusal(1, 0)).isNull();
    assertThat(admission.findRefusal(2, NEW_CLUSTER_ID)).isEqualTo(ClusterAdmission.PENDING_REASON);
    admission.recordFailure(3);
    assertThat(admission.findRefusal(4, NEW_CLUSTER_ID)).isNull();
  }
}
