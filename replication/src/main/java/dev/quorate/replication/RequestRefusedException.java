package dev.quorate.replication;

/** An operator's request changed nothing; the message says why. */
public sealed class RequestRefusedException extends Exception permits IntentPendingException {
  private static final long serialVersionUID = 1;

  public RequestRefusedException(String message) {
    super(message);
  }
}
