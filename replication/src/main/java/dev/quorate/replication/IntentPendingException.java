package dev.quorate.replication;

/** The coordinator has appended the intent of a membership change, which must now be repeated. */
public final class IntentPendingException extends RequestRefusedException {
  private static final long serialVersionUID = 1;

  public IntentPendingException() {
    super("the voters have yet to sync the intent of this change; repeat it");
  }
}
