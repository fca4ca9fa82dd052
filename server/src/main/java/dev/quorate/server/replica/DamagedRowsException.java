package dev.quorate.server.replica;

/** This node's rows are wrong or unreadable, and must be rebuilt from a peer. */
public final class DamagedRowsException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public DamagedRowsException(String message) {
    super(message);
  }
}
