package dev.quorate.replication;

/** How fast a node should end its sessions. */
public enum Shedding {
  /** It is not slow, or its symptom has gone, as when the sessions that it has shed caused it. */
  NONE,
  /** It is slow, but logins queue on a peer. */
  THROTTLED,
  FULL
}
