package dev.quorate.replication.protocol;

import dev.quorate.replication.MessageBody.ReadReply;
import dev.quorate.replication.MessageBody.ReadRequest;
import java.util.ArrayDeque;

/**
 * Numbers the coordinator's heartbeat rounds, and answers a read request once a majority has
 * acknowledged a round that started after the request arrived. This takes a follower two round
 * trips, so it serves only where a {@link ReadProber} cannot.
 */
final class ReadConfirmer {
  private record PendingRead(int requesterId, long round, ReadReply reply) {}

  private final ReplicaContext node;
  private final FollowerGroup followers;
  private final long openingLsn;
  private final ArrayDeque<PendingRead> pendingReads = new ArrayDeque<>();
  private long previousRound;
  private long startedRound;
  private long confirmedRound;

  ReadConfirmer(ReplicaContext node, FollowerGroup followers, long openingLsn) {
    this.node = node;
    this.followers = followers;
    this.openingLsn = openingLsn;
  }

  void add(int requesterId, ReadRequest request) {
    // Until the opening event commits, the commit LSN may trail an earlier coordinator's.
    long readLsn = Math.max(node.log.getCommitLsn(), openingLsn);
    ReadReply reply = new ReadReply(request.processId(), request.readRound(), readLsn);
    pendingReads.addLast(new PendingRead(requesterId, startedRound + 1, reply));
  }

  /** Returns true if a read waits for a new round, and at most one round is in flight. */
  boolean needsRound() {
    return !pendingReads.isEmpty()
        && pendingReads.getLast().round() > startedRound
        && getConfirmedRound() >= previousRound;
  }

  long startRound(long timestampMillis) {
    previousRound = startedRound;
    startedRound = Math.max(startedRound + 1, HeartbeatMonitor.toRound(timestampMillis));
    return startedRound;
  }

  private long getConfirmedRound() {
    long round =
        followers.getMajorityValue(
            startedRound, stream -> stream.isProven() ? stream.getRound() : 0);
    confirmedRound = Math.max(confirmedRound, round);
    return confirmedRound;
  }

  void answerConfirmedReads() {
    if (pendingReads.isEmpty() || node.log.getCommitLsn() < openingLsn) {
      return;
    }
    long round = getConfirmedRound();
    while (!pendingReads.isEmpty() && pendingReads.getFirst().round() <= round) {
      PendingRead read = pendingReads.removeFirst();
      if (read.requesterId() == node.nodeId) {
        node.readRounds.onReply(read.reply());
      } else {
        node.send(read.requesterId(), read.reply());
      }
    }
  }
}
