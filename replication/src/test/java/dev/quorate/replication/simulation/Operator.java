package dev.quorate.replication.simulation;

import dev.quorate.replication.Configuration;
import dev.quorate.replication.Member;
import dev.quorate.replication.MembershipChange;
import dev.quorate.replication.Replica;
import dev.quorate.replication.RequestRefusedException;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Requests handovers and membership changes at random. The voters never number fewer than at the
 * start, and removed nodes keep running, to show that they disturb nothing.
 */
final class Operator {
  private static final int MAX_EXTRA_MEMBERS = 2;
  private static final int MAX_ADDED_NODES = 4;

  private final SimulatedCluster cluster;
  private final SplittableRandom random;
  private final int minVoterCount;
  private boolean stopped;

  Operator(SimulatedCluster cluster) {
    this.cluster = cluster;
    this.random = cluster.random;
    minVoterCount = cluster.getNodes().size();
  }

  void start() {
    if (stopped) {
      return;
    }
    cluster.scheduler.schedule(random.nextInt(1, random.nextBoolean() ? 10 : 900), this::start);
    for (SimulatedNode node : List.copyOf(cluster.getNodes())) {
      if (node.isRunning() && node.getProcess().getReadyTerm() != 0) {
        node.submit(this::makeRequest);
      }
    }
  }

  void stop() {
    stopped = true;
  }

  private void makeRequest(Replica replica) {
    Configuration configuration = replica.getStatus().configuration();
    Member member = configuration.members().get(random.nextInt(configuration.members().size()));
    try {
      if (random.nextInt(8) == 0) {
        replica.startHandover(random.nextBoolean() ? member.nodeId() : Member.NO_NODE);
        cluster.count("handovers");
        return;
      }
      MembershipChange change = chooseChange(configuration, member);
      if (change != null) {
        replica.changeMembership(change);
        cluster.count("membership changes");
        cluster.trace(replica.getStatus().nodeId(), "appends " + change);
        if (change instanceof MembershipChange.AddLearner) {
          cluster.addNode().start();
        }
      }
    } catch (RequestRefusedException e) {
      cluster.count("refused requests");
    }
  }

  private MembershipChange chooseChange(Configuration configuration, Member member) {
    if (!member.voter()) {
      return random.nextInt(5) > 0
          ? new MembershipChange.Promote(member.nodeId())
          : new MembershipChange.Remove(member.nodeId());
    }
    if (configuration.getVoterCount() > minVoterCount && random.nextBoolean()) {
      return new MembershipChange.Remove(member.nodeId());
    }
    int nodeId = cluster.getNodes().size() + 1;
    return configuration.members().size() < minVoterCount + MAX_EXTRA_MEMBERS
            && nodeId <= minVoterCount + MAX_ADDED_NODES
            && random.nextInt(3) == 0
        ? new MembershipChange.AddLearner(nodeId, SimulatedCluster.getAddress(nodeId))
        : null;
  }
}
