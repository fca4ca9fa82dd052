package dev.quorate.server.execution;

import dev.quorate.sql.SqlEngine;
import dev.quorate.sql.runtime.SessionState;
import dev.quorate.transaction.Transaction;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The triggers and checks that run before one commit. The reply to a commit can be lost, so a
 * session on another node first learns of their unrepeatable effects and of its changed state. The
 * JDBC wrapper first learns of those effects on any node, since its node can be lost too.
 */
final class DeferredWork {
  private static final Reply ANNOUNCEMENT =
      new Reply(Reply.Status.PARTIAL, Reply.NO_OUTPUT, Reply.COMMITTING_TAG, 0, null, null);

  private final SqlEngine engine;
  private final SessionState session;
  private final Transaction transaction;
  private final SessionState.Checkpoint checkpoint;
  private final boolean mayAnnounce;
  private final boolean mayNotifyWrapper;
  private boolean isEffectAnnounced;
  private boolean isStateAnnounced;
  private @Nullable Reply successReply;

  DeferredWork(
      SqlEngine engine,
      SessionState session,
      Transaction transaction,
      boolean mayAnnounce,
      boolean isForwarded) {
    this.engine = engine;
    this.session = session;
    this.transaction = transaction;
    this.mayAnnounce = mayAnnounce;
    mayNotifyWrapper = (mayAnnounce || !isForwarded) && session.getSettings().isWrapperSession();
    checkpoint = session.createCheckpoint();
  }

  Reply runAttempt(RunningStatement statement) {
    // A discarded attempt has consumed the events of deferred triggers.
    session.restore(checkpoint);
    CommitNotices notices = new CommitNotices();
    session.setDeferredEffectAnnouncer(() -> announceEffect(statement));
    try {
      engine.finishTransaction(session, transaction, notices);
    } finally {
      session.setDeferredEffectAnnouncer(null);
      statement.setFailureOutput(notices.toBytes());
    }
    successReply = Reply.COMPLETE.withOutput(notices.toBytes());
    return successReply;
  }

  /** Returns the result of the last {@link #runAttempt}, which must have succeeded. */
  Reply getSuccessReply() {
    return Objects.requireNonNull(successReply, "successReply");
  }

  /** Follows the success of the work. Returns, once, the reply that must precede the commit. */
  @Nullable Reply takeAnnouncement() {
    if (!mayAnnounce || isStateAnnounced || !hasChangedSession()) {
      return null;
    }
    isStateAnnounced = true;
    return ANNOUNCEMENT;
  }

  private boolean hasChangedSession() {
    return !session.getSequenceValues().equals(checkpoint.sequenceValues())
        || !session
            .getSessionSettings()
            .dropLocalValues()
            .equals(checkpoint.settings().dropLocalValues());
  }

  private void announceEffect(RunningStatement statement) {
    if ((mayAnnounce || mayNotifyWrapper) && !isEffectAnnounced) {
      isEffectAnnounced = true;
      statement.announce(
          mayNotifyWrapper ? ExecuteAttempt.encodeEffectReport() : Reply.NO_OUTPUT,
          Reply.COMMITTING_TAG);
    }
  }
}
