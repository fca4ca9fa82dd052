package dev.quorate.server.replica;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.replication.Configuration;
import dev.quorate.replication.Member;
import dev.quorate.replication.ReplicaStatus;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class WaitingReasonTest {
  @Test
  void emptyNodeNamesTheNodesThatItAwaits() {
    String reason = "Nodes [4, 5] " + ReplicaStatus.MISSING_WITNESSES_SUFFIX;
    ReplicaStatus status =
        new ReplicaStatus(
            1,
            Configuration.NO_CLUSTER,
            ReplicaStatus.Role.RECOVERING,
            0,
            Member.NO_NODE,
            1,
            0,
            0,
            0,
            0,
            new Configuration(
                Configuration.NO_CLUSTER, List.of(new Member(1, "127.0.0.1:5541", true))),
            0,
            0,
            List.of(),
            Map.of(),
            null,
            reason);

    assertThat(LocalReplica.describeMissingCoordinator(status, false))
        .contains("[4, 5]")
        .doesNotContain("--bootstrap");
  }
}
