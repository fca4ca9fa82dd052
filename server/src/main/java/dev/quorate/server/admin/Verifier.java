package dev.quorate.server.admin;

import static dev.quorate.server.admin.AdminException.awaitResult;

import dev.quorate.replication.Member;
import dev.quorate.server.CoordinatorView;
import dev.quorate.server.admin.Verification.ReplicaChecksum;
import dev.quorate.server.replica.LocalReplica;
import dev.quorate.transaction.engine.Coordinator;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares the replicas' rows. The coordinator starts a comparison on demand and periodically.
 * Every replica follows it to its end, since a scan can outlast the coordinator's process. One of
 * them reports it, and makes a replica that a majority of the voters contradicts rebuild its rows.
 */
final class Verifier implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(Verifier.class);
  private static final Duration FIRST_DELAY = Duration.ofHours(1);
  private static final Duration INTERVAL = Duration.ofHours(24);
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  private final LocalReplica replica;
  private final RowChecksums checksums;
  private final AdminRouter router;
  private final Counter passedCounter;
  private final Counter incompleteCounter;
  private final Counter mismatchCounter;
  private final Thread thread;
  private volatile boolean closed;

  Verifier(
      LocalReplica replica, RowChecksums checksums, AdminRouter router, MeterRegistry registry) {
    this.replica = replica;
    this.checksums = checksums;
    this.router = router;
    passedCounter = createCounter(registry, "passed");
    incompleteCounter = createCounter(registry, "incomplete");
    mismatchCounter = createCounter(registry, "mismatch");
    thread = Thread.ofPlatform().name("verifier").daemon().start(this::runVerifications);
  }

  private static Counter createCounter(MeterRegistry registry, String result) {
    return Counter.builder("quorate.verifications")
        .description("Comparisons of the replicas' rows that this node coordinated")
        .tag("result", result)
        .register(registry);
  }

  /** Logs a checksum request, and returns its LSN once this node has applied it. */
  synchronized long startVerification(Coordinator coordinator) {
    long previousLsn = awaitResult(replica.requestReplicaStatus(), TIMEOUT, "the status").lastLsn();
    awaitResult(coordinator.requestChecksum(), TIMEOUT, "the checksum request to commit");
    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    while (checksums.getLatestLsn() <= previousLsn) {
      if (System.nanoTime() - deadlineNanos > 0) {
        throw new AdminException("timed out waiting for the checksum request to be applied");
      }
      LockSupport.parkNanos(Duration.ofMillis(5).toNanos());
    }
    LockSupport.unpark(thread);
    return checksums.getLatestLsn();
  }

  Verification collectChecksums(long lsn, boolean urgent) {
    List<ReplicaChecksum> results = new ArrayList<>();
    for (Member member : listMembers()) {
      AdminRequest request = new AdminRequest.GetChecksum(lsn, urgent);
      try {
        results.add(router.sendToNode(member.nodeId(), request, ReplicaChecksum.class));
      } catch (AdminException e) {
        results.add(new ReplicaChecksum(member.nodeId(), Verification.State.UNAVAILABLE, 0, null));
      }
    }
    return new Verification(lsn, results);
  }

  private List<Member> listMembers() {
    return awaitResult(replica.requestReplicaStatus(), TIMEOUT, "the status")
        .configuration()
        .members();
  }

  private void runVerifications() {
    long dueNanos = System.nanoTime() + FIRST_DELAY.toNanos();
    long reportedLsn = 0;
    long seenLsn = 0;
    while (!closed) {
      try {
        CoordinatorView view = replica.getTracker().getView();
        Coordinator coordinator = view.localCoordinator();
        long lsn = checksums.getLatestLsn();
        if (lsn != seenLsn) {
          // Followers keep the schedule too, so that a failover neither repeats nor skips a run.
          seenLsn = lsn;
          dueNanos = System.nanoTime() + INTERVAL.toNanos();
        }
        if (lsn != reportedLsn) {
          reportedLsn = tryFinishVerification(lsn, view.coordinatorId()) ? lsn : reportedLsn;
        } else if (coordinator != null && System.nanoTime() - dueNanos > 0) {
          startVerification(coordinator);
        }
      } catch (AdminException e) {
        LOGGER.warn("cannot verify the replicas: {}", e.getMessage());
      }
      LockSupport.parkNanos(POLL_INTERVAL.toNanos());
    }
  }

  /** The coordinator reports if it has a checksum, and otherwise the first replica that has one. */
  private boolean tryFinishVerification(long lsn, int coordinatorId) {
    ReplicaChecksum own = checksums.getChecksum(lsn, false);
    if (own.state() == Verification.State.RUNNING
        || coordinatorId == CoordinatorView.NO_COORDINATOR) {
      return false;
    }
    Verification verification = collectChecksums(lsn, false);
    if (!verification.hasFinished()) {
      return false;
    }
    List<Integer> doneIds =
        verification.replicas().stream()
            .filter(result -> result.state() == Verification.State.DONE)
            .map(ReplicaChecksum::nodeId)
            .toList();
    int reporterId =
        doneIds.isEmpty() || doneIds.contains(coordinatorId) ? coordinatorId : doneIds.getFirst();
    if (reporterId == own.nodeId()) {
      reportResult(verification);
    }
    return true;
  }

  private void reportResult(Verification verification) {
    if (verification.hasPassed()) {
      passedCounter.increment();
      LOGGER.info("all replicas have the same rows at LSN {}", verification.lsn());
    } else if (!verification.hasMismatch()) {
      incompleteCounter.increment();
      LOGGER.warn("not every replica computed a checksum: {}", verification);
    } else {
      mismatchCounter.increment();
      LOGGER.error("the replicas' rows differ: {}", verification);
      List<Integer> voterIds =
          listMembers().stream().filter(Member::voter).map(Member::nodeId).toList();
      for (int nodeId : verification.findOutvotedNodeIds(voterIds)) {
        try {
          router.sendToNode(
              nodeId, new AdminRequest.RebuildRows(verification.lsn()), Boolean.class);
        } catch (AdminException e) {
          LOGGER.warn("node {} did not confirm its rebuild: {}", nodeId, e.getMessage());
        }
      }
    }
  }

  @Override
  public void close() {
    closed = true;
    LockSupport.unpark(thread);
  }
}
