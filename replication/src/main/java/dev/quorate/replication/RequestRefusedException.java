package dev.quorate.replication;

/** An operator's request changed nothing; the message says why. */
public final class RequestRefusedException extends Exception {
  private static final long serialVersionUID = 1;

  public RequestRefusedException(String message) {
    super(message);
  }
}
