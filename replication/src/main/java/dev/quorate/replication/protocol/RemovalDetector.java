package dev.quorate.replication.protocol;

import dev.quorate.replication.Configuration;
import dev.quorate.replication.LogPosition;
import dev.quorate.replication.MessageBody.RecoveryReply;
import dev.quorate.replication.MessageBody.RecoveryRequest;

/**
 * Finds out whether a node hears no coordinator because it has been removed, from the configuration
 * in the replies to a {@link RecoveryRequest}. The protocol does not read this.
 */
final class RemovalDetector {
  private final ReplicaContext node;
  private long lastContactMillis;
  private LogPosition bestLogEnd = LogPosition.ORIGIN;
  private boolean removed;

  RemovalDetector(ReplicaContext node) {
    this.node = node;
  }

  void tick() {
    if (node.recovery != null || node.getRole().isEngaged()) {
      lastContactMillis = node.nowMillis;
      bestLogEnd = LogPosition.ORIGIN;
      removed = false;
    } else if (node.nowMillis - lastContactMillis >= node.settings.electionTimeoutMillis()) {
      lastContactMillis = node.nowMillis;
      node.sendToVoters(node.getConfiguration(), new RecoveryRequest());
    }
  }

  void onReply(RecoveryReply reply) {
    LogPosition logEnd = reply.ballot().logEnd();
    if (logEnd.compareTo(bestLogEnd) > 0 && logEnd.compareTo(node.log.getEnd()) > 0) {
      bestLogEnd = logEnd;
      removed = reply.configuration().findMember(node.nodeId) == null;
    }
  }

  boolean isRemoved() {
    if (node.recovery == null) {
      return removed;
    }
    // The recovery has the replies. A node whose log does not list it may be about to be added.
    Configuration logged = node.log.getIndex().findConfiguration(Long.MAX_VALUE);
    return !node.getRole().isEngaged()
        && logged != null
        && logged.findMember(node.nodeId) != null
        && node.recovery.getConfiguration().findMember(node.nodeId) == null;
  }
}
