package dev.quorate.transaction.engine;

import dev.quorate.storage.rows.RowSnapshot;
import dev.quorate.transaction.ReservedKeys;
import dev.quorate.transaction.TermLog;
import dev.quorate.transaction.apply.Change;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Tells the next coordinator, through the log, that this term ended with no open transaction, as in
 * a switchover. It is thread-safe.
 */
final class HandoverMark {
  private static final long NO_TERM = 0;

  /** Whether there is a previous term, which left no mark. */
  final boolean isMissing;

  private final TermLog log;
  private final Consumer<Change> committer;
  private boolean isSet;

  HandoverMark(TermLog log, long previousTerm, RowSnapshot rows, Consumer<Change> committer) {
    this.log = log;
    this.committer = committer;
    byte[] stored = rows.get(ReservedKeys.DRAINED_TERM);
    isMissing =
        previousTerm != NO_TERM
            && (stored == null || ByteBuffer.wrap(stored).getLong() != previousTerm);
  }

  /** Follows a drain, unless that has had its {@code resumption} already. */
  synchronized void setUnlessResumed(CompletableFuture<?> resumption) {
    if (!isSet && !resumption.isDone() && log.acceptsHandoverMarks()) {
      isSet = true;
      commitTerm(log.getTerm());
    }
  }

  /** Follows the resumption. */
  synchronized void clear() {
    if (isSet) {
      isSet = false;
      commitTerm(NO_TERM);
    }
  }

  private void commitTerm(long term) {
    committer.accept(
        Change.put(
            ReservedKeys.DRAINED_TERM, ByteBuffer.allocate(Long.BYTES).putLong(term).array()));
  }
}
