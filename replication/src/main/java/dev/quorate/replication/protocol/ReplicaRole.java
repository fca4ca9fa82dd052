package dev.quorate.replication.protocol;

import dev.quorate.replication.PeerMessage;

/** The behavior and the volatile state of a node in one term. */
sealed interface ReplicaRole permits Follower, Candidate, CoordinatorRole {
  /** Returns the node that this one takes for the coordinator, possibly itself or none. */
  int getCoordinatorId();

  /** Returns true while the node supports a coordinator or a candidate, and refuses pre-votes. */
  boolean isEngaged();

  /** Advances time; {@code pauseMillis} of it passed while this process was not running. */
  void tick(long pauseMillis);

  void flush();

  /** Handles a message of the current term from a current incarnation. */
  void onMessage(PeerMessage message);

  void onConnectionClosed(int peerId);

  /** Called when another role has replaced this one. */
  default void exit() {}
}
