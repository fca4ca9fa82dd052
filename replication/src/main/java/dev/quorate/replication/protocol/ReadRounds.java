package dev.quorate.replication.protocol;

import dev.quorate.replication.Effects;
import dev.quorate.replication.MessageBody.ReadProbe;
import dev.quorate.replication.MessageBody.ReadReply;
import dev.quorate.replication.MessageBody.ReadRequest;
import dev.quorate.replication.ReplicaSettings;
import org.jspecify.annotations.Nullable;

/**
 * Numbers this node's requests for a read LSN. A read joins a round only before that round's first
 * request is sent, so any reply to it, even a late one to an earlier attempt, is recent enough.
 */
final class ReadRounds {
  /** The driver starts at most one a millisecond, so this fills a round trip between regions. */
  private static final int MAX_ROUNDS_IN_FLIGHT = 64;

  private final long processId;
  private final ReplicaSettings settings;
  private final Effects effects;

  /** Confirmed ≤ started ≤ requested. */
  private long confirmedRound;

  private long startedRound;
  private long requestedRound;
  private long retryMillis;

  ReadRounds(long processId, ReplicaSettings settings, Effects effects) {
    this.processId = processId;
    this.settings = settings;
    this.effects = effects;
  }

  long joinNextRound() {
    requestedRound = startedRound + 1;
    return requestedRound;
  }

  void retryNow() {
    retryMillis = 0;
  }

  /** Returns the request that is due for the coordinator, if any. */
  @Nullable ReadRequest pollRequest(long nowMillis) {
    boolean mayStart =
        requestedRound > startedRound && startedRound - confirmedRound < MAX_ROUNDS_IN_FLIGHT;
    boolean mustRetry = hasRoundInFlight() && nowMillis >= retryMillis;
    if (!mayStart && !mustRetry) {
      return null;
    }
    startedRound = requestedRound;
    retryMillis = nowMillis + settings.getHeartbeatIntervalMillis();
    return new ReadRequest(processId, startedRound);
  }

  /** Returns a probe for all started rounds. */
  ReadProbe createProbe() {
    return new ReadProbe(processId, startedRound);
  }

  boolean hasRoundInFlight() {
    return !isConfirmed(startedRound);
  }

  boolean isConfirmed(long round) {
    return round <= confirmedRound;
  }

  /** Returns false for a reply to an earlier process, whose rounds had the same numbers. */
  boolean isOwnProcess(long replyProcessId) {
    return replyProcessId == processId;
  }

  void onReply(ReadReply reply) {
    if (isOwnProcess(reply.processId())) {
      confirmThrough(reply.readRound(), reply.readLsn());
    }
  }

  /** Returns false if {@code round} was already confirmed. */
  boolean confirmThrough(long round, long readLsn) {
    if (isConfirmed(round)) {
      return false;
    }
    confirmedRound = round;
    effects.onReadConfirmed(round, readLsn);
    return true;
  }
}
