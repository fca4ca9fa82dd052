package dev.quorate.replication;

/** A message between nodes, with the sender's current term and crash vector. */
public record PeerMessage(
    int senderId, long term, IncarnationVector incarnations, MessageBody body) {
  /**
   * Returns true if the message belongs on the bulk connection, so that it never delays a control
   * message. Either kind may be lost, duplicated or reordered.
   */
  public boolean isBulk() {
    return body instanceof MessageBody.Append;
  }
}
