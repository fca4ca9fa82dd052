package dev.quorate.replication;

/** A node cannot start until its --cluster is updated; the message says how. */
public final class ObsoleteCommandLineException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public ObsoleteCommandLineException(String message) {
    super(message);
  }
}
