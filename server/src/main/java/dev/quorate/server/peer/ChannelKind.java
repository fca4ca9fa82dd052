package dev.quorate.server.peer;

/** What a peer channel carries. The ordinal is part of the peer format. */
public enum ChannelKind {
  /** Small protocol messages: heartbeats, votes and acknowledgments. */
  CONTROL,
  /** Protocol messages with log events. */
  LOG,
  /** The files of one snapshot. */
  SNAPSHOT,
  /** SQL statements on their way to the coordinator, and their results. */
  FORWARDING,
  /** One administrative request and its response. */
  ADMIN,
  /** Only older versions open it. It has no acceptor, and they ignore the refusal. */
  EXIT_SIGNAL
}
