package dev.quorate.replication.simulation;

import dev.quorate.replication.Backpressure;
import dev.quorate.replication.EventStatus;
import dev.quorate.replication.Replica;
import dev.quorate.replication.TransactionIds;
import dev.quorate.replication.simulation.Application.TransactionWriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/**
 * Interleaves transactions on every node that believes it coordinates, deposed ones included, and
 * requests reads and store flushes on all nodes.
 */
public final class Workload {
  private static final int MAX_OPEN_TRANSACTIONS = 6;
  private static final double READ_RATE = 0.2;
  private static final double STORE_FLUSH_RATE = 0.1;

  /** The first open transaction of a term ends this rarely, so that it pins the replay LSN. */
  private static final double LONG_TRANSACTION_END_RATE = 0.05;

  private record OpenTransaction(long transactionId, TransactionWriter writer) {}

  private static final class TermSession {
    final long term;
    final List<OpenTransaction> open = new ArrayList<>();
    long transactionCount;

    TermSession(long term) {
      this.term = term;
    }
  }

  private final SimulatedCluster cluster;
  private final SplittableRandom random;
  private final int maxIntervalMillis;
  private final Map<Long, TermSession> sessionsByTerm = new HashMap<>();
  private boolean stopped;

  private Workload(SimulatedCluster cluster, int maxIntervalMillis) {
    this.cluster = cluster;
    this.random = cluster.random;
    this.maxIntervalMillis = maxIntervalMillis;
  }

  public static Workload start(SimulatedCluster cluster, int maxIntervalMillis) {
    Workload workload = new Workload(cluster, maxIntervalMillis);
    workload.runStep();
    return workload;
  }

  public void stop() {
    stopped = true;
  }

  private void runStep() {
    if (stopped) {
      return;
    }
    cluster.scheduler.schedule(random.nextInt(1, maxIntervalMillis + 1), this::runStep);
    for (SimulatedNode node : cluster.getNodes()) {
      SimulatedProcess process = node.getProcess();
      if (process == null) {
        continue;
      }
      if (process.getReadyTerm() != 0 && !process.isPaused()) {
        TermSession session =
            sessionsByTerm.computeIfAbsent(process.getReadyTerm(), TermSession::new);
        process.submit(replica -> appendEvents(replica, session));
      }
      // Each node is picked rarely, but a node that believes it coordinates is always a candidate.
      if (process.getReadyTerm() != 0 || random.nextInt(cluster.getNodes().size()) == 0) {
        if (random.nextDouble() < READ_RATE) {
          process.requestRead();
        }
        if (random.nextDouble() < STORE_FLUSH_RATE) {
          process.flushStore();
        }
      }
    }
  }

  private void appendEvents(Replica replica, TermSession session) {
    for (int count = random.nextInt(1, 8);
        count > 0 && replica.getBackpressure() != Backpressure.ALL_WORK;
        count--) {
      int index = random.nextInt(Math.min(session.open.size() + 1, MAX_OPEN_TRANSACTIONS));
      if (index == session.open.size()) {
        long transactionId = TransactionIds.of(session.term, ++session.transactionCount);
        session.open.add(
            new OpenTransaction(transactionId, cluster.application.beginTransaction(random)));
      }
      OpenTransaction transaction = session.open.get(index);
      EventStatus status = drawStatus(index);
      byte[] payload =
          switch (status) {
            case ACTIVE -> transaction.writer().encodeWrite();
            case COMMITTED -> transaction.writer().encodeCommit();
            default -> new byte[0];
          };
      replica.append(session.term, transaction.transactionId(), status, payload);
      if (status != EventStatus.ACTIVE) {
        session.open.remove(index);
      }
    }
  }

  private EventStatus drawStatus(int transactionIndex) {
    if (random.nextDouble() >= (transactionIndex == 0 ? LONG_TRANSACTION_END_RATE : 0.35)) {
      return EventStatus.ACTIVE;
    }
    return random.nextInt(5) == 0 ? EventStatus.ABORTED : EventStatus.COMMITTED;
  }
}
