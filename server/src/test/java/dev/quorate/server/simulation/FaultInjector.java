package dev.quorate.server.simulation;

import dev.quorate.transaction.engine.Coordinator;
import java.util.List;

/** Injects faults just after frames and log events, so that they hit every step of a request. */
public final class FaultInjector {
  private final SimulatedCluster cluster;
  private final SimulatedEventLoop loop;
  private final List<String> trace;
  private boolean isEnabled = true;
  private boolean isQuorumLost;

  public FaultInjector(SimulatedCluster cluster, double probability, List<String> trace) {
    this.cluster = cluster;
    this.trace = trace;
    loop = cluster.loop;
    cluster.activityListener =
        () -> {
          if (loop.drawBoolean(probability)) {
            loop.runAfter(loop.drawMicros(1_000), this::injectFault);
          }
        };
  }

  public void stop() {
    isEnabled = false;
  }

  /** Returns whether a failover is under way that leaves the cluster without a quorum. */
  public boolean isQuorumLost() {
    return isQuorumLost;
  }

  private void injectFault() {
    if (!isEnabled) {
      return;
    }
    switch (loop.random.nextInt(9)) {
      case 0, 1 -> failOver();
      case 2 -> {
        record("the log stalls");
        cluster.getTermLog().stall(loop.drawMicros(2_000_000));
      }
      case 3 -> {
        SimulatedNode node = cluster.drawNode();
        record("node " + node.id + " lags");
        node.applyQueue.stall(loop.random.nextInt(600_000));
      }
      case 4 -> switchOver();
      default -> breakConnection();
    }
  }

  private void breakConnection() {
    cluster.connections.removeIf(connection -> !connection.clientEnd.isOpen());
    if (cluster.connections.isEmpty()) {
      return;
    }
    ForwardingConnection connection =
        cluster.connections.get(loop.random.nextInt(cluster.connections.size()));
    switch (loop.random.nextInt(5)) {
      case 0 -> {
        record("a channel closes, and its requests arrive late");
        connection.requests.stall(loop.random.nextInt(600_000));
        loop.runAfter(loop.drawMicros(5_000), connection.clientEnd::closeNow);
      }
      case 1 -> {
        record("a channel loses requests, and closes");
        connection.requests.cut();
        loop.runAfter(loop.drawMicros(5_000), connection.clientEnd::closeNow);
      }
      case 2 -> {
        record("a channel loses replies, and closes");
        connection.replies.cut();
        loop.runAfter(loop.drawMicros(5_000), connection.clientEnd::closeNow);
      }
      case 3 -> {
        record("the coordinator closes a channel");
        connection.serverEnd.closeNow();
      }
      default -> {
        record("a channel stalls");
        (loop.random.nextBoolean() ? connection.requests : connection.replies)
            .stall(loop.drawMicros(4_000_000));
      }
    }
  }

  /** The handover follows the drain, or else is given up. */
  private void switchOver() {
    Coordinator coordinator = cluster.getCoordinator();
    if (coordinator != null) {
      record("the coordinator drains");
      var _ = coordinator.drain().thenRunAsync(this::failOver, loop);
      loop.runAfter(loop.drawMicros(1_000_000), coordinator::resume);
    }
  }

  private void failOver() {
    SimulatedTermLog deposedLog = cluster.getTermLog();
    if (deposedLog.isDeposed()) {
      return;
    }
    long term = deposedLog.getTerm();
    cluster.depose();
    boolean isCrash = loop.drawBoolean(0.3);
    record("node " + cluster.getCoordinatorNode().id + (isCrash ? " crashes" : " is deposed"));
    if (isCrash) {
      cluster.crashCoordinator();
    }
    boolean losesQuorum = loop.drawBoolean(0.1);
    isQuorumLost = losesQuorum;
    for (SimulatedNode node : cluster.nodes) {
      loop.runAfter(drawDetectionMicros(), () -> node.endTerm(term, losesQuorum));
    }
    loop.runAfter(losesQuorum ? 2_000_000 : loop.drawMicros(1_000_000), this::electSuccessor);
  }

  private void electSuccessor() {
    isQuorumLost = false;
    int tailLength = cluster.getTermLog().getTailLength();
    int keptEventCount = loop.random.nextInt(tailLength + 1);
    SimulatedNode successor = cluster.drawNode();
    cluster.elect(successor, keptEventCount);
    SimulatedTermLog log = cluster.getTermLog();
    record(
        "node %d opens term %d with %d of %d uncommitted events"
            .formatted(successor.id, log.getTerm(), keptEventCount, tailLength));
    for (SimulatedNode node : cluster.nodes) {
      loop.runAfter(drawDetectionMicros(), () -> node.learnTerm(log, successor.id));
    }
  }

  private long drawDetectionMicros() {
    return loop.drawMicros(1_500_000);
  }

  private void record(String fault) {
    trace.add("%d us, LSN %d: %s".formatted(loop.readMicros(), cluster.log.size(), fault));
  }
}
