package dev.quorate.transaction;

/** What a statement's reply can tell its client. It decides what the reply must wait for. */
public enum ReplyKind {
  /** The client gets it at once. Errors and partial results are always of this kind. */
  DIRECT,
  /** It is the reply of a durable snapshot, whichever pending commits survive. */
  REPEATED,
  /** The client has it already, or gets it only after the transaction has committed. */
  WITHHELD
}
