package dev.quorate.server.replica;

import dev.quorate.replication.Configuration;
import dev.quorate.replication.Effects;
import dev.quorate.replication.EventStatus;
import dev.quorate.replication.HighWaterMark;
import dev.quorate.replication.LogEvent;
import dev.quorate.replication.LogPosition;
import dev.quorate.replication.Member;
import dev.quorate.replication.MessageBody;
import dev.quorate.replication.MessageCodec;
import dev.quorate.replication.Metadata;
import dev.quorate.replication.PeerMessage;
import dev.quorate.replication.Replica;
import dev.quorate.replication.ReplicaSettings;
import dev.quorate.replication.ReplicaStatus;
import dev.quorate.replication.SnapshotDescriptor;
import dev.quorate.replication.Startup;
import dev.quorate.replication.SwitchoverReason;
import dev.quorate.replication.TransactionIds;
import dev.quorate.replication.protocol.RecoveredLog;
import dev.quorate.replication.protocol.ReplicaStateMachine;
import dev.quorate.sql.catalog.ClusterVersion;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jctools.queues.MpscUnboundedArrayQueue;
import org.jspecify.annotations.Nullable;

/**
 * Runs elections and takeovers among three state machines in memory. A follower would otherwise
 * load and link that code on its protocol thread, between its election and its first heartbeat. See
 * journal/takeover-warm-up.md.
 */
public final class ElectionWarmUp {
  private static final int NODE_COUNT = 3;
  private static final int TICK_MILLIS = 10;
  private static final int TICKS_PER_TERM = 100;
  private static final int TERM_COUNT = 3;

  private final List<MemoryNode> nodes;

  private ElectionWarmUp() {
    List<Member> members =
        IntStream.rangeClosed(1, NODE_COUNT).mapToObj(id -> new Member(id, "", true)).toList();
    Configuration configuration = new Configuration(Configuration.NO_CLUSTER, members);
    nodes = members.stream().map(member -> new MemoryNode(member.nodeId(), configuration)).toList();
  }

  /** Returns the number of takeovers that finished. */
  public static int run() {
    ElectionWarmUp warmUp = new ElectionWarmUp();
    for (int tick = 0; tick < TERM_COUNT * TICKS_PER_TERM; tick++) {
      for (MemoryNode node : warmUp.nodes) {
        node.runCycle(tick);
      }
    }
    return warmUp.nodes.stream().mapToInt(node -> node.takeoverCount).sum();
  }

  /** Completes each effect in its next cycle, and stores nothing. */
  private final class MemoryNode implements Effects {
    /** Of the same class as the queue that {@link ReplicatedTermLog} creates in a takeover. */
    private final Queue<Consumer<Replica>> inputs = new MpscUnboundedArrayQueue<>(64);

    private final Replica replica;
    private int takeoverCount;
    private int muteEndTick;
    private boolean muted;

    MemoryNode(int nodeId, Configuration configuration) {
      replica =
          new ReplicaStateMachine(
              new Startup(
                  nodeId,
                  configuration,
                  Startup.Mode.BOOTSTRAP,
                  Metadata.EMPTY,
                  null,
                  null,
                  1,
                  nodeId),
              new RecoveredLog(SnapshotDescriptor.EMPTY, ReplicaSettings.DEFAULTS),
              this);
    }

    void runCycle(int tick) {
      replica.tick((long) tick * TICK_MILLIS);
      while (!inputs.isEmpty()) {
        inputs.remove().accept(replica);
      }
      ReplicaStatus status = replica.getStatus();
      long transactionId = TransactionIds.of(Math.max(1, status.term()), tick + 1);
      EventStatus eventStatus = tick % 2 == 0 ? EventStatus.ACTIVE : EventStatus.COMMITTED;
      replica.append(status.term(), transactionId, eventStatus, new byte[1]);
      replica.requestRead();
      if (status.role() == ReplicaStatus.Role.COORDINATOR && tick % TICKS_PER_TERM == 0) {
        // Its messages are lost for a while, so the followers stand and it resigns.
        muteEndTick = tick + TICKS_PER_TERM * 3 / 4;
      }
      muted = tick < muteEndTick;
      replica.flush();
    }

    @Override
    public void send(int recipientId, PeerMessage message) {
      if (muted) {
        return;
      }
      ByteBuffer encoded = ByteBuffer.allocate(MessageCodec.getEncodedSize(message));
      MessageCodec.encode(message, encoded);
      nodes
          .get(recipientId - 1)
          .inputs
          .add(peer -> peer.onMessage(MessageCodec.decode(encoded.flip())));
    }

    @Override
    public void syncLog(long syncId) {
      inputs.add(self -> self.onLogSynced(syncId));
    }

    @Override
    public void writeMetadata(Metadata metadata) {
      inputs.add(Replica::onMetadataWritten);
    }

    @Override
    public void apply(List<LogEvent> events) {
      inputs.add(self -> self.onApplied(events.getLast().getLsn()));
    }

    @Override
    public void onCoordinatorReady(long term) {
      takeoverCount++;
    }

    @Override
    public int getClusterVersion() {
      return ClusterVersion.NEWEST.getNumber();
    }

    @Override
    public void appendToLog(List<LogEvent> events) {}

    @Override
    public void truncateLog(long lastKeptLsn) {}

    @Override
    public void resetLog(LogPosition previous) {}

    @Override
    public void trimLog(long firstKeptLsn) {}

    @Override
    public void readLog(long readId, long firstLsn, long lastLsn, int maxBytes) {}

    @Override
    public void writeHighWaterMark(HighWaterMark mark) {}

    @Override
    public @Nullable HighWaterMark readHighWaterMark(long clusterId) {
      return null;
    }

    @Override
    public void sendSnapshot(int followerId) {}

    @Override
    public void requestStoreFlush() {}

    @Override
    public void requestAbort(MessageBody.AbortRequest request, int nodeId) {}

    @Override
    public void onCommitted(long commitLsn) {}

    @Override
    public void onReadConfirmed(long readRound, long readLsn) {}

    @Override
    public void onCoordinatorChanged(long term, int coordinatorId) {}

    @Override
    public void onCoordinatorEnded(long term) {}

    @Override
    public void onHandoverAbandoned() {}

    @Override
    public void requestSwitchover(int successorId, SwitchoverReason reason) {}

    @Override
    public void onConfigurationChanged(Configuration configuration) {}

    @Override
    public void logNotice(String message) {}
  }
}
