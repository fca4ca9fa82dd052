package dev.quorate.server.routing;

import dev.quorate.server.execution.Reply;
import dev.quorate.sql.runtime.SessionState;
import dev.quorate.sql.settings.SessionSettings;

/**
 * What a session knows of the commits of its running CALL or DO, in case it gets no final reply.
 */
final class ProcedureCommits {
  private final SessionState session;

  /** The settings of the last commit that is known to have succeeded. */
  private SessionSettings committedSettings;

  /** Those of the last commit that may have. */
  private SessionSettings announcedSettings;

  private boolean areTemporaryObjectsInDoubt;

  ProcedureCommits(SessionState session) {
    this.session = session;
    committedSettings = session.getSessionSettings();
    announcedSettings = committedSettings;
  }

  /** Precedes the first request of a transaction. */
  void startTransaction() {
    committedSettings = session.getSessionSettings();
  }

  /** Takes each {@link Reply.Status#PARTIAL} reply, and returns whether it announces a commit. */
  boolean recordReply(Reply reply) {
    if (reply.tag().equals(Reply.COMMITTING_TAG)) {
      announcedSettings = session.getSessionSettings().dropLocalValues();
      session.notifyCommitListener();
      return true;
    }
    if (reply.tag().equals(Reply.COMMITTED_TAG)) {
      committedSettings = announcedSettings;
    }
    return false;
  }

  /** Follows the loss of a statement that has announced a commit. */
  void restoreCommittedSettings() {
    areTemporaryObjectsInDoubt |=
        !announcedSettings.temporaryObjects().equals(committedSettings.temporaryObjects());
    session.setSessionSettings(committedSettings);
  }

  /** Returns whether a commit with an unknown outcome has changed temporary definitions. */
  boolean areTemporaryObjectsInDoubt() {
    return areTemporaryObjectsInDoubt;
  }
}
