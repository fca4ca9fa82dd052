package dev.quorate.server.session;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.replication.Member;
import org.junit.jupiter.api.Test;

class SessionRegistryTest {
  @Test
  void processIdRangesOfAllNodesAreDisjoint() {
    int previousLimit = 0;
    for (int nodeId = 1; nodeId <= Member.MAX_NODE_ID; nodeId++) {
      SessionRegistry registry = new SessionRegistry(nodeId);
      assertThat(registry.getFirstProcessId()).isGreaterThanOrEqualTo(previousLimit);
      previousLimit = registry.getProcessIdLimit();
      assertThat(registry.allocateProcessId())
          .isStrictlyBetween(registry.getFirstProcessId(), previousLimit);
    }
  }
}
