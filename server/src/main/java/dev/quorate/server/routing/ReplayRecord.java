package dev.quorate.server.routing;

import dev.quorate.server.execution.LockSummary;
import dev.quorate.server.execution.ReplayStep;
import dev.quorate.server.execution.Request;
import dev.quorate.sql.SqlStatement;
import dev.quorate.sql.runtime.SequenceValues;
import dev.quorate.sql.settings.SessionSettings;
import dev.quorate.transaction.MemoryBudget;
import dev.quorate.transaction.MemoryReservation;
import dev.quorate.transaction.MemoryUse;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The answered requests of one transaction, in order. The coordinator's transaction has run a
 * prefix of them. The others are always kept; the prefix is kept while a replay could rebuild it.
 */
final class ReplayRecord {
  private static final int MAX_STEP_COUNT = 128;
  private static final long MAX_BYTES = 256 << 10;

  /** A record up to this size needs no reservation. */
  private static final long ALLOWANCE_BYTES = 16 << 10;

  private final MemoryReservation memory =
      MemoryBudget.PROCESS.createReservation(MemoryUse.SPILLABLE, null);
  private final List<ReplayStep> steps = new ArrayList<>();
  private int sentCount;
  private Request.@Nullable GrantedSteps grantedSteps;
  private long sizeBytes;
  private int savepointCount;
  private boolean isReplayable = true;
  private boolean isReleased;
  private boolean hasWrites;
  private boolean hasProvisionalValues;
  private boolean hasDeferredRowLocks;

  boolean hasRoomFor(ReplayStep step) {
    long newBytes = sizeBytes + estimateAddedBytes(step);
    // A local transaction buffers the same writes again.
    return steps.size() < MAX_STEP_COUNT
        && newBytes <= MAX_BYTES
        && (newBytes <= ALLOWANCE_BYTES || (!isReleased && memory.tryResize(2 * newBytes)));
  }

  /** Follows the end of the transaction. */
  void releaseMemory() {
    isReleased = true;
    memory.close();
  }

  /** Adds a step that this node has answered by itself. */
  void addUnsent(ReplayStep step, boolean locksStoredRow) {
    sizeBytes += estimateAddedBytes(step);
    steps.add(step);
    hasWrites |= step.writesRows();
    hasProvisionalValues |= step.hasProvisionalValues();
    hasDeferredRowLocks |= locksStoredRow;
  }

  /**
   * Adds a query that has written and locked nothing at this node's snapshot, although its routines
   * may in a replay.
   */
  void addUnsentRead(ReplayStep step) {
    boolean hadWrites = hasWrites;
    addUnsent(step, false);
    hasWrites = hadWrites;
  }

  /** The session reserves one version of its settings, and each further one is a step's own. */
  private long estimateAddedBytes(ReplayStep step) {
    long settingsBytes =
        steps.isEmpty() ? 0 : step.settings().estimateAddedBytes(steps.getLast().settings());
    return step.estimateBytes()
        + (settingsBytes < SessionSettings.MIN_RESERVED_BYTES ? 0 : settingsBytes);
  }

  /** Adds a savepoint, and returns its handle for {@link Request.RollbackToSavepoint}. */
  int addUnsentSavepoint(ReplayStep step) {
    addUnsent(step, false);
    return - ++savepointCount;
  }

  /** Adds a step that the coordinator has run, after all earlier ones. */
  void addSent(ReplayStep step) {
    hasWrites |= step.writesRows();
    if (isReplayable && hasRoomFor(step)) {
      addUnsent(step, false);
      sentCount++;
    } else {
      forbidReplay();
    }
  }

  boolean hasSavepoints() {
    return savepointCount > 0;
  }

  boolean hasOnlySavepoints() {
    return isReplayable && steps.size() == savepointCount;
  }

  /** Returns whether every step is known to be a query that has taken no lock. */
  boolean hasOnlyPureQueries() {
    return isReplayable && !hasWrites && steps.stream().allMatch(ReplayRecord::isPureQuery);
  }

  private static boolean isPureQuery(ReplayStep step) {
    SqlStatement statement = step.request().findStatement();
    return statement != null
        && !statement.getSyntacticEffects().needsCoordinator()
        && statement.isQueryWithoutWrites()
        && !step.writesRows()
        // A view can lock rows or draw from a sequence.
        && step.locks().equals(LockSummary.NONE)
        && step.volatileValues().length == 0
        // With this flag, only the commit confirms the reply.
        && !step.request().hasFlag(Request.Execute.COMMIT_FOLLOWS);
  }

  boolean hasUnsentSteps() {
    return sentCount < steps.size();
  }

  /** Returns every step so far. The record must be replayable. */
  List<ReplayStep> getSteps() {
    return List.copyOf(steps);
  }

  /** Follows a statement that the coordinator executed, and whose writes this node cannot know. */
  void assumeWrites() {
    hasWrites = true;
  }

  List<ReplayStep> getUnsentSteps() {
    return List.copyOf(steps.subList(sentCount, steps.size()));
  }

  /** Precedes {@link #markAllUnsent}, if the coordinator of {@code term} ran the sent steps. */
  void markSentAsGranted(long term) {
    if (sentCount > 0) {
      grantedSteps = new Request.GrantedSteps(sentCount, term);
    }
  }

  /** Returns the unsent steps whose locks a lost transaction held, or null. */
  Request.@Nullable GrantedSteps getGrantedSteps() {
    return grantedSteps;
  }

  void markAllSent() {
    grantedSteps = null;
    sentCount = steps.size();
    hasDeferredRowLocks = false;
  }

  /**
   * Follows the loss of the coordinator's transaction. The record must be replayable. Returns
   * whether it may have held a row lock, under which others can now draw later values.
   */
  boolean markAllUnsent() {
    boolean followsLostLock = false;
    for (int index = 0; index < steps.size(); index++) {
      followsLostLock =
          followsLostLock || (index < sentCount && steps.get(index).mayLockStoredRows());
      if (followsLostLock) {
        steps.set(index, steps.get(index).withLostLock());
        hasProvisionalValues |= steps.get(index).hasProvisionalValues();
      }
    }
    sentCount = 0;
    hasDeferredRowLocks |= followsLostLock;
    return followsLostLock;
  }

  void discardUnsentSteps() {
    steps.subList(sentCount, steps.size()).clear();
  }

  /** Declares that no other transaction could take the place of the coordinator's. */
  void forbidReplay() {
    isReplayable = false;
    steps.subList(0, sentCount).clear();
    sentCount = 0;
  }

  boolean isReplayable() {
    return isReplayable;
  }

  /** Returns whether a transaction that began locally may have written. */
  boolean hasWrites() {
    return hasWrites;
  }

  boolean hasUnsentWrites() {
    // It follows each statement, and the newest step is the one in the processor's cache.
    for (int index = steps.size() - 1; hasWrites && index >= sentCount; index--) {
      if (steps.get(index).writesRows()) {
        return true;
      }
    }
    return false;
  }

  /** See {@link ReplayStep#hasProvisionalValues}. */
  boolean hasProvisionalValues() {
    return hasProvisionalValues;
  }

  /** Returns {@code values} without those that a replay of the unsent steps may replace. */
  SequenceValues removeProvisionalValues(SequenceValues values) {
    return values.withoutDraws(
        getUnsentSteps().stream()
            .filter(ReplayStep::hasProvisionalValues)
            .flatMapToLong(step -> Arrays.stream(step.volatileValues()))
            .toArray());
  }

  /** Returns whether an unsent step has changed a stored row, which others may be changing too. */
  boolean hasDeferredRowLocks() {
    return hasDeferredRowLocks;
  }
}
