package dev.quorate.sql.runtime;

/** Lets a running statement wait for its session. Only a statement that may block can wait. */
public interface StatementHost {
  /** Blocks until the session's node, and a JDBC wrapper, know not to send the statement again. */
  void announceEffect(boolean isWrapperSession);

  /**
   * Blocks until the session's node knows that a part of the statement may have committed, and with
   * {@code changesSettings}, which settings and temporary tables that commit leaves.
   */
  void announceCommit(boolean changesSettings);

  /** Blocks until the session's node knows that the announced settings have committed. */
  void confirmCommit();

  /** Sends the session an intermediate reply without output, and blocks until its next request. */
  void yieldToSession();

  /** Returns whether the session has had a reply, after which it cannot reroute the statement. */
  boolean hasSentOutput();

  /** Returns the text of the client's statement. It never blocks. */
  String getClientText();
}
