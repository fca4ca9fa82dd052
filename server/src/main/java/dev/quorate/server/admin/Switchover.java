package dev.quorate.server.admin;

import static dev.quorate.server.admin.AdminException.awaitResult;

import dev.quorate.replication.Member;
import dev.quorate.replication.ReplicaStatus;
import dev.quorate.replication.SwitchoverReason;
import dev.quorate.server.CoordinatorView;
import dev.quorate.server.replica.LocalReplica;
import dev.quorate.transaction.engine.Coordinator;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.Locale;
import java.util.concurrent.atomic.AtomicInteger;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves the coordinator's role without failing a transaction: new transactions wait, open ones end,
 * and a follower that holds the whole log is elected at once.
 */
final class Switchover {
  private static final Logger LOGGER = LoggerFactory.getLogger(Switchover.class);

  /** The longest time for which an attempt delays new transactions. */
  private static final Duration MAX_DELAY = Duration.ofSeconds(2);

  /** For a switchover that no operator has asked for, by command or by a priority. */
  private static final Duration MAX_UNREQUESTED_DELAY = Duration.ofSeconds(1);

  private static final Duration ELECTION_TIMEOUT = Duration.ofSeconds(2);

  /** With the handover, a stop then fits in a supervisor's grace period of 10 s. */
  private static final Duration STOP_DRAIN_TIMEOUT = Duration.ofSeconds(6);

  private final int nodeId;
  private final LocalReplica replica;
  private final MeterRegistry registry;

  /** The pending handovers that may fail transactions. Any other drain gives way to them. */
  private final AtomicInteger forcedHandoverCount = new AtomicInteger();

  Switchover(int nodeId, LocalReplica replica, MeterRegistry registry) {
    this.registry = registry;
    this.nodeId = nodeId;
    this.replica = replica;
  }

  /** Returns the new coordinator. It changes nothing if a transaction stays open. */
  int switchOver(Coordinator coordinator, int successorId) {
    return switchOver(coordinator, successorId, MAX_DELAY);
  }

  private synchronized int switchOver(Coordinator coordinator, int successorId, Duration maxDelay) {
    if (successorId == nodeId) {
      return nodeId;
    }
    checkSuccessor(successorId);
    if (!new TransactionDrainer(coordinator, () -> forcedHandoverCount.get() > 0)
        .tryDrain(maxDelay)) {
      if (forcedHandoverCount.get() > 0) {
        throw new AdminException(
            "node " + nodeId + " is stopping or slow, and hands over by itself");
      }
      throw new AdminException(
          coordinator.getOpenTransactionCount()
              + " transactions or session-level advisory locks stay open, and a switchover would"
              + " fail them; end them, or stop node "
              + nodeId
              + " with SIGTERM");
    }
    return handOver(coordinator, successorId);
  }

  /** Hands over if this node coordinates, even if that fails transactions that stay open. */
  void leaveCoordinatorRole() {
    long deadlineNanos = System.nanoTime() + STOP_DRAIN_TIMEOUT.toNanos();
    runForcedHandover(() -> leaveCoordinatorRole(deadlineNanos));
  }

  private synchronized void leaveCoordinatorRole(long deadlineNanos) {
    Coordinator coordinator = replica.getTracker().getView().localCoordinator();
    if (coordinator == null) {
      return;
    }
    try {
      checkSuccessor(Member.NO_NODE);
      if (!new TransactionDrainer(
              coordinator,
              () -> forcedHandoverCount.get() > 1 || System.nanoTime() - deadlineNanos > 0)
          .tryDrain(MAX_DELAY)) {
        LOGGER.warn("{} open transactions will fail", coordinator.getOpenTransactionCount());
      }
      handOver(coordinator, Member.NO_NODE);
    } catch (AdminException e) {
      LOGGER.info("stopping without a handover: {}", e.getMessage());
    }
  }

  private void runForcedHandover(Runnable handover) {
    forcedHandoverCount.incrementAndGet();
    try {
      handover.run();
    } finally {
      forcedHandoverCount.decrementAndGet();
    }
  }

  /** Starts one attempt at a switchover that the policy has decided. It does not block. */
  void startAutomaticSwitchover(SwitchoverReason reason, int successorId) {
    Coordinator coordinator = replica.getTracker().getView().localCoordinator();
    if (coordinator != null) {
      Runnable attempt = () -> switchOverAutomatically(coordinator, reason, successorId);
      Thread.ofPlatform()
          .name("switchover")
          .daemon()
          .start(reason.isUrgent() ? () -> runForcedHandover(attempt) : attempt);
    }
  }

  private synchronized void switchOverAutomatically(
      Coordinator coordinator, SwitchoverReason reason, int successorId) {
    if (replica.getTracker().getView().term() != coordinator.getTerm()) {
      return;
    }
    LOGGER.info("switching over to node {}, because {}", successorId, reason.getDescription());
    Counter.builder("quorate.automatic.switchovers")
        .description("Switchovers that this node attempted by itself")
        .tag("reason", reason.name().toLowerCase(Locale.ROOT))
        .register(registry)
        .increment();
    try {
      checkSuccessor(successorId);
      if (reason.isUrgent()) {
        // Open transactions would take seconds, so the successor replays them as in a failover.
        var _ = coordinator.drain();
        handOver(coordinator, successorId);
      } else {
        switchOver(
            coordinator,
            successorId,
            reason == SwitchoverReason.AVOIDING_SESSIONS ? MAX_UNREQUESTED_DELAY : MAX_DELAY);
      }
    } catch (AdminException e) {
      LOGGER.warn("the switchover to node {} failed: {}", successorId, e.getMessage());
    }
  }

  /** Refuses early what the handover would refuse after it has delayed the clients. */
  private void checkSuccessor(int successorId) {
    ReplicaStatus status =
        awaitResult(replica.requestReplicaStatus(), ELECTION_TIMEOUT, "the status");
    boolean available =
        status.followers().stream()
            .filter(follower -> successorId == Member.NO_NODE || follower.nodeId() == successorId)
            .filter(follower -> status.configuration().isVoter(follower.nodeId()))
            .anyMatch(follower -> follower.responsive() && follower.proven());
    if (!available) {
      throw new AdminException(
          successorId == Member.NO_NODE
              ? "no other voter is available"
              : "node " + successorId + " is not an available voter");
    }
  }

  private int handOver(Coordinator coordinator, int successorId) {
    try {
      int chosenId =
          awaitResult(replica.startHandover(successorId), ELECTION_TIMEOUT, "the handover");
      return awaitResult(
              replica
                  .getTracker()
                  .awaitView(view ->
                      view.term() > coordinator.getTerm()
                          && view.coordinatorId() != CoordinatorView.NO_COORDINATOR),
              ELECTION_TIMEOUT,
              "node " + chosenId + " to take over")
          .coordinatorId();
    } finally {
      coordinator.resume();
    }
  }
}
