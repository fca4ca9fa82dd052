package dev.quorate.transaction.versions;

import dev.quorate.transaction.TransactionException;
import dev.quorate.transaction.apply.AppliedSnapshot;
import dev.quorate.transaction.apply.Change;
import dev.quorate.transaction.control.Cleanup;
import dev.quorate.transaction.control.MemoryLimits;
import dev.quorate.transaction.control.StatementControl;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * The term's recent commits, in log order. A snapshot is a {@link View} of the row store plus the
 * commits after it. A commit is pruned, with its versions, once every view in use holds it.
 */
public final class History {
  /** Pruning more than this costs the apply thread more than handing the work over does. */
  private static final long MAX_INLINE_PRUNE_BYTES = 1 << 20;

  private static final int MIN_OLD_VIEW_LIMIT = 1_024;

  /** A sixth of a second at 100,000 commits a second. */
  private static final int RECENT_COMMIT_COUNT = 16_384;

  private record ViewWaiter(long sequence, CompletableFuture<Void> published) {}

  private final Queue<ViewWaiter> viewWaiters = new ConcurrentLinkedQueue<>();

  final AlterationLog alterations = new AlterationLog();

  final MoveLog moves = new MoveLog();

  /** By sequence number modulo the length, the last commits that are not pruned. */
  private final AtomicReferenceArray<@Nullable Commit> recentCommits =
      new AtomicReferenceArray<>(RECENT_COMMIT_COUNT);

  final PrunedWrites prunedWrites = new PrunedWrites();

  private final RowTable rows;
  private final MemoryLimits limits;

  /** The superseded views that may still be in use, oldest first. Used by the apply thread. */
  private final ArrayDeque<View> oldViews = new ArrayDeque<>();

  /** The frozen views that may still be in use. Used by the apply thread. */
  private final ArrayDeque<View> frozenViews = new ArrayDeque<>();

  private int oldViewLimit = MIN_OLD_VIEW_LIMIT;

  private volatile boolean isClosed;
  private volatile Commit last;
  private volatile View currentView;

  /** Raised before the commits up to it lose their versions. */
  private volatile long prunedSequence;

  /** The horizon of the last prune that was started. Written by the apply thread. */
  private volatile Commit lastHorizon;

  /** The last background prune. Prunes run one at a time, in order. Written by the apply thread. */
  private volatile CompletableFuture<Void> pruning = CompletableFuture.completedFuture(null);

  private volatile Commit lastPruned;

  public History(AppliedSnapshot applied, RowTable rows, MemoryLimits limits) {
    this.rows = rows;
    this.limits = limits;
    Commit origin = new Commit(0);
    origin.sequence = 0;
    origin.durability.complete(null);
    origin.schemaVersion = applied.schemaVersion();
    last = origin;
    lastPruned = origin;
    lastHorizon = origin;
    currentView = new View(applied, origin);
  }

  public Commit getLast() {
    return last;
  }

  /** Returns the commit {@code sequence} or a later one, or the last if it has not been linked. */
  public Commit findCommitAtOrAfter(long sequence) {
    Commit applied = currentView.base;
    if (sequence <= applied.sequence) {
      return applied;
    }
    Commit commit = recentCommits.get(getRecentIndex(sequence));
    return commit != null && commit.sequence == sequence ? commit : last;
  }

  private static int getRecentIndex(long sequence) {
    return (int) (sequence % RECENT_COMMIT_COUNT);
  }

  /** Returns whether every version after {@code snapshot} has been in its chain until now. */
  boolean isCompleteAfter(Commit snapshot) {
    return !isPrunedAfter(snapshot) && last.spilledSequence <= snapshot.sequence;
  }

  boolean isPrunedAfter(Commit snapshot) {
    return prunedSequence > snapshot.sequence;
  }

  /** Waits until the current view includes the commit {@code sequence}. */
  public void waitForView(long sequence, StatementControl control) {
    while (currentView.base.sequence < sequence) {
      if (isClosed) {
        throw TransactionException.createTermEnded();
      }
      control.awaitShared(awaitView(sequence));
    }
  }

  /** Returns an LSN at or after every commit of the current view. */
  public long getAppliedLsn() {
    return currentView.applied.state().appliedLsn();
  }

  /** Returns the successor of {@code commit}, which must have one, or a later pruned commit. */
  Commit findRetainedSuccessor(Commit commit) {
    Commit next = commit.next;
    return next != null ? next : lastPruned;
  }

  /** Returns false if no commit after {@code sequence}, pruned or not, has altered the table. */
  boolean mayBeAlteredAfter(long sequence, long tableId) {
    return alterations.findLastAlteration(tableId) > sequence;
  }

  /** Returns whether {@code view} holds back so much history that it risks being frozen. */
  boolean isLagging(View view) {
    return getRetainedBytes(view) > limits.historyBytes() / 4;
  }

  /** Returns whether old views keep more than the limit. Only {@link #advance} frees that. */
  public boolean exceedsLimit() {
    return currentView.base.cumulativeBytes - lastHorizon.cumulativeBytes > limits.historyBytes();
  }

  View peekView() {
    return currentView;
  }

  /** Returns the newest view, which the caller must close. */
  public View acquireView() {
    while (true) {
      View view = currentView;
      if (view.tryRetain()) {
        return view;
      }
      if (view.equals(currentView)) {
        throw TransactionException.createTermEnded();
      }
    }
  }

  /** Completes when the current view includes the commit {@code sequence}, or never will. */
  public CompletableFuture<?> awaitView(long sequence) {
    ViewWaiter waiter = new ViewWaiter(sequence, new CompletableFuture<>());
    viewWaiters.add(waiter);
    wakeViewWaiters();
    return waiter.published();
  }

  public boolean hasViewWaiters() {
    return !viewWaiters.isEmpty();
  }

  /**
   * Returns what a large statement must wait for, or null. The memory of a commit is in no
   * transaction's account, but stays in use until it is applied and pruned.
   */
  public @Nullable CompletableFuture<?> getCleanupBackpressure() {
    Commit applied = currentView.base;
    if (last.cumulativeBytes - applied.cumulativeBytes > limits.historyBytes()) {
      return awaitView(applied.sequence + 1);
    }
    boolean hasPruneBacklog =
        lastHorizon.cumulativeBytes - lastPruned.cumulativeBytes > limits.historyBytes();
    return hasPruneBacklog && !pruning.isDone() ? pruning : null;
  }

  /** Links {@code commit} before its record is logged. The caller holds the commit mutex. */
  public void link(Commit commit, boolean changesSchema, long sizeBytes) {
    Commit previous = last;
    commit.schemaVersion = changesSchema ? commit.transactionId : previous.schemaVersion;
    commit.schemaSequence = changesSchema ? previous.sequence + 1 : previous.schemaSequence;
    commit.minViewSequence = Math.max(commit.minViewSequence, previous.minViewSequence);
    commit.cumulativeBytes = previous.cumulativeBytes + sizeBytes;
    commit.spilledSequence = previous.spilledSequence;
    if (!commit.spilledTables.isEmpty()) {
      commit.spilledSequence = previous.sequence + 1;
      rows.spilledCommits.addCommit(commit.spilledSequence, commit.spilledTables);
    }
    commit.sequence = previous.sequence + 1;
    if (!commit.alteredTableIds.isEmpty()) {
      alterations.addCommit(commit.sequence, commit.alteredTableIds);
    }
    if (commit.moves != null) {
      moves.addCommit(commit.sequence, commit.moves);
      commit.moves = null;
    }
    previous.next = commit;
    recentCommits.lazySet(getRecentIndex(commit.sequence), commit);
    last = commit;
  }

  public int getOldViewCount() {
    return oldViews.size();
  }

  /** Makes {@code applied} the current view, and prunes. Called by the apply thread. */
  public void advance(AppliedSnapshot applied) {
    View previous = currentView;
    Commit base = previous.base;
    while (base.sequence < applied.commitCount()) {
      base = Objects.requireNonNull(base.next, "an applied commit is missing from the history");
    }
    currentView = new View(applied, base);
    previous.lastWhileCurrent = last;
    previous.supersededNanos = System.nanoTime();
    previous.close();
    oldViews.addLast(previous);
    // Without commits nothing freezes the oldest view, and the freed ones would pile up behind it.
    if (oldViews.size() > oldViewLimit) {
      oldViews.removeIf(View::isFreed);
      oldViewLimit = 2 * oldViews.size() + MIN_OLD_VIEW_LIMIT;
    }
    while (!oldViews.isEmpty() && (oldViews.getFirst().isFreed() || freezeOldestIfTooOld())) {
      oldViews.removeFirst();
    }
    startPruning(oldViews.isEmpty() ? base : oldViews.getFirst().base);
    wakeViewWaiters();
  }

  /** Drops the history's reference to the row store. Called by the apply thread. */
  public void close() {
    isClosed = true;
    currentView.close();
    wakeViewWaiters();
  }

  /** Prunes every commit. Any thread may call it after {@link #close}, once no snapshot is open. */
  public synchronized void discard() {
    oldViews.clear();
    frozenViews.clear();
    startPruning(last);
  }

  private boolean freezeOldestIfTooOld() {
    View oldest = oldViews.getFirst();
    if (getRetainedBytes(oldest) <= limits.historyBytes()
        || System.nanoTime() - oldest.supersededNanos < limits.historyAge().toNanos()) {
      return false;
    }
    List<Commit> commits = View.listCommits(oldest.base, oldest.lastWhileCurrent);
    Objects.requireNonNull(commits).forEach(commit -> commit.isFrozen = true);
    oldest.frozenCommits = commits;
    frozenViews.addLast(oldest);
    return true;
  }

  private long getRetainedBytes(View view) {
    return currentView.base.cumulativeBytes - view.base.cumulativeBytes;
  }

  private void wakeViewWaiters() {
    if (!viewWaiters.isEmpty()) {
      long sequence = isClosed ? Long.MAX_VALUE : currentView.base.sequence;
      viewWaiters.removeIf(
          waiter -> waiter.sequence() <= sequence && waiter.published().complete(null));
    }
  }

  private void startPruning(Commit horizon) {
    if (horizon.sequence <= lastHorizon.sequence) {
      return;
    }
    if (!frozenViews.isEmpty()) {
      frozenViews.removeIf(View::isFreed);
    }
    // Only a snapshot with a frozen view is older than the horizon, and the summary has a cost.
    boolean isSummarized = !frozenViews.isEmpty();

    prunedSequence = horizon.sequence;
    if (pruning.isCompletedExceptionally()) {
      throw new IllegalStateException("pruning failed", pruning.exceptionNow());
    }
    if (pruning.isDone()
        && horizon.cumulativeBytes - lastHorizon.cumulativeBytes <= MAX_INLINE_PRUNE_BYTES) {
      pruneUpTo(horizon, isSummarized);
    } else {
      pruning = pruning.thenRunAsync(() -> pruneUpTo(horizon, isSummarized), Cleanup.EXECUTOR);
    }
    lastHorizon = horizon;
  }

  private void pruneUpTo(Commit horizon, boolean isSummarized) {
    if (!isSummarized) {
      prunedWrites.skipCommits(horizon);
    }

    long appliedLsn = getAppliedLsn();
    while (lastPruned.sequence < horizon.sequence) {
      Commit previous = lastPruned;
      Commit commit = Objects.requireNonNull(previous.next);
      if (isSummarized) {
        prunedWrites.recordCommit(commit);
      }
      for (Change change : commit.changes) {
        if (change instanceof Version version) {
          rows.prune(version, appliedLsn);
        }
      }
      commit.releaseChanges(commit.cumulativeBytes - previous.cumulativeBytes);
      recentCommits.compareAndSet(getRecentIndex(commit.sequence), commit, null);
      lastPruned = commit;
      // Last, for findRetainedSuccessor.
      previous.unlink();
    }
  }
}
