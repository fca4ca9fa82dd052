package dev.quorate.transaction.engine;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.quorate.replication.EventStatus;
import dev.quorate.replication.TransactionIds;
import dev.quorate.storage.rows.DiskPolicy;
import dev.quorate.storage.rows.RowStore;
import dev.quorate.transaction.AlterationIds;
import dev.quorate.transaction.CoordinatedTransaction;
import dev.quorate.transaction.Isolation;
import dev.quorate.transaction.LocalTransaction;
import dev.quorate.transaction.LockInfo;
import dev.quorate.transaction.NeedsCoordinatorException;
import dev.quorate.transaction.Outcome;
import dev.quorate.transaction.SequenceState;
import dev.quorate.transaction.TermLog;
import dev.quorate.transaction.Transaction;
import dev.quorate.transaction.TransactionException;
import dev.quorate.transaction.TransactionException.Reason;
import dev.quorate.transaction.WouldBlockException;
import dev.quorate.transaction.apply.AppliedSnapshot;
import dev.quorate.transaction.apply.Change;
import dev.quorate.transaction.apply.DeletionStamps;
import dev.quorate.transaction.apply.LoggedChanges;
import dev.quorate.transaction.apply.OutcomeRetention;
import dev.quorate.transaction.apply.Payload;
import dev.quorate.transaction.control.Cleanup;
import dev.quorate.transaction.control.MemoryAccount;
import dev.quorate.transaction.control.MemoryLimits;
import dev.quorate.transaction.control.StatementControl;
import dev.quorate.transaction.locks.LockGroup;
import dev.quorate.transaction.sequences.Sequences;
import dev.quorate.transaction.versions.Commit;
import dev.quorate.transaction.versions.History;
import dev.quorate.transaction.versions.RowTable;
import dev.quorate.transaction.versions.Snapshot;
import dev.quorate.transaction.versions.View;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs the read-write transactions of one term. All of its state is speculative, and is dropped
 * with it when the term ends. It is thread-safe.
 */
public final class Coordinator implements AutoCloseable {
  private static final int COMMIT_OVERHEAD_BYTES = 200;
  private static final long PRUNE_RETRY_MILLIS = 50;
  private static final int MAX_LISTED_LOCKS = 100_000;

  /** The waits of a switchover: for open transactions to end, and of new ones for its result. */
  private record Drain(CompletableFuture<Void> drained, CompletableFuture<Void> finished) {}

  final TermLog log;
  final CommitClock commitClock;
  final RowTable rows;
  final History history;
  final Sequences sequences;
  final FencedIds fencedIds = new FencedIds();

  /** See {@link AlterationIds#getOpenWritersId}. Only the raise of the cluster version adds any. */
  @GuardedBy("commitMutex")
  private final Set<Long> obsoleteWriterIds = new HashSet<>();

  final LockStamps lockStamps;
  final LostLocks lostLocks;
  final RowStore store;

  /** Makes a bulk writer's check for capacity and its append one step. */
  final Object bulkLogMutex = new Object();

  private final long term;
  private final HandoverMark handoverMark;
  private final BooleanSupplier isSpillingEnabled;
  private final MemoryLimits limits;

  private final AtomicLong nextIdCounter = new AtomicLong(1);
  private final ConcurrentHashMap<Long, ReadWriteTransaction> transactions =
      new ConcurrentHashMap<>(1_024);

  /** Makes validation, the assignment of a sequence number and the append one atomic step. */
  private final Object commitMutex = new Object();

  @GuardedBy("commitMutex")
  private long internalCommitCount;

  private volatile CompletableFuture<?> awaitedStoreBackpressure =
      CompletableFuture.completedFuture(null);

  private volatile long transactionCommitCount;

  private volatile @Nullable Drain drain;
  private volatile boolean closed;
  private volatile boolean areRowsReleased;
  private CompletableFuture<Void> pruneRetry = CompletableFuture.completedFuture(null);
  private long lastRetentionMarkNanos = System.nanoTime();

  Coordinator(
      TermLog log,
      CommitClock commitClock,
      RowStore store,
      AppliedSnapshot applied,
      DeletionStamps deletions,
      long previousTerm,
      MemoryLimits limits,
      BooleanSupplier isSpillingEnabled) {
    this.isSpillingEnabled = isSpillingEnabled;
    this.log = log;
    this.commitClock = commitClock;
    this.store = store;
    this.limits = limits;
    term = log.getTerm();
    lockStamps = new LockStamps(deletions, applied.state().appliedLsn());
    rows = new RowTable(() -> transactions.values().stream().map(transaction -> transaction.locks));
    history = new History(applied, rows, limits);
    sequences = new Sequences(history, change -> commitInternal(Payload.COMMIT, List.of(change)));
    lostLocks =
        new LostLocks(
            log, previousTerm, applied.rows(), rows.lockHistory, this::commitUnlessClosed);
    handoverMark = new HandoverMark(log, previousTerm, applied.rows(), this::commitUnlessClosed);
  }

  /** Returns false if no term precedes this one, or that ended in a completed {@link #drain}. */
  public boolean followsFailover() {
    return handoverMark.isMissing;
  }

  public long getTerm() {
    return term;
  }

  /** Returns the first of {@code count} consecutive unused IDs. Use them within an hour. */
  public long reserveTransactionIds(int count) {
    return TransactionIds.of(term, nextIdCounter.addAndGet(count)) - count;
  }

  public Transaction begin(Isolation isolation) {
    return begin(reserveTransactionIds(1), isolation, new LockGroup());
  }

  /** Begins a transaction with a reserved ID, which no other transaction may have used. */
  public CoordinatedTransaction begin(
      long transactionId, Isolation isolation, LockGroup lockGroup) {
    checkTerm(transactionId);
    return isolation == Isolation.READ_COMMITTED
        ? new ReadCommittedTransaction(this, transactionId, lockGroup)
        : new ReadWriteTransaction(this, transactionId, isolation, lockGroup);
  }

  /**
   * Decides a transaction of this or an earlier term whose session has lost track of it: unless its
   * commit record is already appended, it can never commit. The result fails if the term ends
   * first.
   */
  public CompletableFuture<Outcome> resolveOutcome(long transactionId) {
    try {
      if (TransactionIds.getTerm(transactionId) < term) {
        // The opening event decided it, so the answer waits for no quorum and no disk write.
        return findOutcome(transactionId);
      }
      checkTerm(transactionId);
      synchronized (commitMutex) {
        fencedIds.add(transactionId);
      }
      return findOutcome(transactionId)
          .thenCompose(outcome ->
              outcome == Outcome.IN_PROGRESS
                  ? logAbort(transactionId).thenApply(done -> Outcome.ABORTED)
                  : CompletableFuture.completedFuture(outcome));
    } catch (TransactionException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  /**
   * Makes new transactions wait until {@link #resume} or {@link #close}. The result completes when
   * the open ones have ended and their commits are durable.
   */
  public synchronized CompletableFuture<?> drain() {
    Drain current = drain;
    if (current == null) {
      current = new Drain(new CompletableFuture<>(), new CompletableFuture<>());
      drain = current;
    }
    notifyIfDrained();
    CompletableFuture<?> resumption = current.finished();
    return current
        .drained()
        .thenCompose(_ -> {
          handoverMark.setUnlessResumed(resumption);
          return history.getLast().durability;
        });
  }

  public synchronized void resume() {
    Drain current = drain;
    drain = null;
    if (current != null) {
      current.finished().complete(null);
      handoverMark.clear();
    }
  }

  /**
   * Draws sequence values for a {@link LocalTransaction} that sees {@code schemaVersion}. The
   * result completes when they are durably reserved, and fails if a schema change may concern the
   * sequence. The sequence's rewind count follows the values unless it is 0.
   */
  public CompletableFuture<long[]> allocateSequenceValues(
      LocalTransaction.SequenceDemand demand, long schemaVersion) {
    checkOpen();
    if (demand.count() == 0) {
      return readSequenceState(demand.sequenceId());
    }
    checkSchemaStable(schemaVersion);
    int rewindCount = sequences.getRewindCount(demand.sequenceId());
    long[] values = new long[demand.count() + (rewindCount == 0 ? 0 : 1)];
    Arrays.fill(values, demand.count(), values.length, rewindCount);
    CompletableFuture<?> reservation = BaseTransaction.COMPLETED;
    for (int index = 0; index < demand.count(); index++) {
      Sequences.Draw draw = sequences.draw(demand.sequenceId(), demand.range());
      values[index] = draw.value();
      reservation = draw.reservation().durability;
    }
    // In place of a table lock: a schema change that starts after this check sees the draws.
    checkSchemaStable(schemaVersion);
    CompletableFuture<?> barrier = joinBarriers(reservation, BaseTransaction.COMPLETED);
    return barrier == null ? completedFuture(values) : barrier.thenApply(_ -> values);
  }

  /** Returns false if {@link #allocateSequenceValues} would read the disk. */
  public boolean isSequenceCached(long sequenceId) {
    if (sequences.isLoaded(sequenceId)) {
      return true;
    }
    StatementControl control = new StatementControl();
    control.setBlocking(false);
    try {
      sequences.cacheState(sequenceId, control);
      return true;
    } catch (WouldBlockException _) {
      return false;
    }
  }

  /** Reads the disk, so that {@link #allocateSequenceValues} need not. */
  public void cacheSequence(long sequenceId) {
    sequences.cacheState(sequenceId, DiskPolicy.ALWAYS);
  }

  /** Reads {@code keys} into the row cache, ahead of a transaction that will use them. */
  public void cacheRows(List<byte[]> keys) {
    try (View view = history.acquireView()) {
      keys.forEach(view.rows::get);
    }
  }

  private CompletableFuture<long[]> readSequenceState(long sequenceId) {
    long[] encoded = SequenceState.encode(sequences.getState(sequenceId, _ -> {}));
    CompletableFuture<?> barrier = joinBarriers(log.confirmTerm(), history.getLast().durability);
    return barrier == null ? completedFuture(encoded) : barrier.thenApply(_ -> encoded);
  }

  private void checkSchemaStable(long schemaVersion) {
    // In this order, because a schema change commits before it releases its table locks.
    if (rows.hasStrongTableLocker() || history.getLast().schemaVersion != schemaVersion) {
      throw new NeedsCoordinatorException();
    }
  }

  /** Logs an event at which every replica takes a checksum of its rows. */
  public CompletableFuture<?> requestChecksum() {
    return commitInternal(Payload.CHECKSUM, List.of()).durability;
  }

  /** Commits {@code change} to a reserved key that no transaction reads or locks. */
  public CompletableFuture<?> commitReservedChange(Change change) {
    return commitInternal(Payload.COMMIT, List.of(change)).durability;
  }

  /** Commits {@code changes} to keys that no transaction reads or locks. */
  public CompletableFuture<?> commitUnversionedChanges(List<Change> changes) {
    return commitInternal(Payload.COMMIT, changes).durability;
  }

  /**
   * Commits {@code change} to a reserved key, in an event at which every replica calls its {@link
   * Database.SnapshotListener}.
   */
  public CompletableFuture<?> requestSnapshot(Change change) {
    return commitInternal(Payload.SNAPSHOT, List.of(change)).durability;
  }

  /** Returns up to 100,000 held and awaited locks. */
  public List<LockInfo> listLocks() {
    return rows.listLocks(MAX_LISTED_LOCKS);
  }

  /** Returns whether a transaction is open and has created a loader. */
  public boolean hasBulkLoad(long transactionId) {
    ReadWriteTransaction transaction = transactions.get(transactionId);
    return transaction != null && transaction.hasBulkLoad;
  }

  /** Starts to fail and roll back a transaction, if it is open. It does not block. */
  public void shedTransaction(long transactionId, TransactionException reason) {
    ReadWriteTransaction transaction = transactions.get(transactionId);
    if (transaction != null
        && (!transaction.memory.shedConsumer(reason) || transaction.isLoggingSpilledWrites())) {
      transaction.interrupt(reason);
    }
  }

  /** Applies {@link #shedTransaction} to each transaction that has created a loader. */
  public void shedBulkLoads(TransactionException reason) {
    transactions.keySet().stream()
        .filter(this::hasBulkLoad)
        .forEach(transactionId -> shedTransaction(transactionId, reason));
  }

  public Set<Long> listOpenTransactionIds() {
    return Set.copyOf(transactions.keySet());
  }

  public int getOpenTransactionCount() {
    return transactions.size();
  }

  /** Ends the term without blocking. Running and later statements fail with TERM_ENDED. */
  @Override
  public void close() {
    closed = true;
    resume();
    TransactionException reason = TransactionException.createTermEnded();
    transactions.values().forEach(transaction -> transaction.interrupt(reason));
  }

  /** Follows the applier, on its thread; returns false once the term has ended. */
  boolean onApplied(AppliedSnapshot applied) {
    if (closed || applied.state().appliedTerm() != term) {
      return false;
    }
    history.advance(applied);
    if (history.exceedsLimit() && pruneRetry.isDone()) {
      // Without another event, a large commit would stay in memory beside the next statement.
      pruneRetry =
          new CompletableFuture<Void>()
              .completeOnTimeout(null, PRUNE_RETRY_MILLIS, TimeUnit.MILLISECONDS);
      var _ =
          pruneRetry.thenRunAsync(
              () -> commitInternal(Payload.COMMIT, List.of()), Cleanup.EXECUTOR);
    }
    return true;
  }

  /**
   * Logs each hour of uptime, with or without writes. One thread calls it periodically, and it
   * never blocks. A pause of several hours counts as one, so that nothing written after it expires
   * early.
   */
  public void advanceUptime(long nowNanos, Executor applier) {
    if (nowNanos - lastRetentionMarkNanos >= OutcomeRetention.MARK_INTERVAL.toNanos()) {
      lastRetentionMarkNanos = nowNanos;
      applier.execute(() -> {
        if (!closed && !areRowsReleased) {
          addRetentionMark();
        }
      });
    }
  }

  void addRetentionMark() {
    long markId = reserveTransactionIds(1);
    fencedIds.prune(markId, transactions::containsKey);
    try (View view = history.acquireView()) {
      commitInternal(Payload.COMMIT, OutcomeRetention.addMark(view.rows, markId));
    }
  }

  void releaseRows() {
    history.close();
    areRowsReleased = true;
    discardHistoryIfUnused();
  }

  /** An idle session or channel can refer to an ended term for ever, so that must hold no rows. */
  private void discardHistoryIfUnused() {
    // isEmpty is only an estimate while transactions come and go. None is admitted any more.
    if (areRowsReleased && !transactions.keySet().iterator().hasNext()) {
      history.discard();
    }
  }

  void checkOpen() {
    if (closed) {
      throw TransactionException.createTermEnded();
    }
  }

  /** Waits while the log's backlog is over its limit; a bulk writer also yields to a catch-up. */
  void awaitLogCapacity(StatementControl control, boolean isBulk) {
    awaitBackpressure(control, getLogBackpressure(isBulk));
  }

  @Nullable CompletableFuture<?> getLogBackpressure(boolean isBulk) {
    return isBulk ? log.getBulkBackpressure() : log.getBackpressure();
  }

  /** Waits while the row store drains earlier large commits, so that the applier does not. */
  void awaitStoreCapacity(StatementControl control) {
    CompletableFuture<?> backpressure = store.getBackpressure();
    if (backpressure != null) {
      awaitedStoreBackpressure = backpressure;
    }
    awaitBackpressure(control, backpressure);
  }

  /** Returns whether a statement has begun to wait for a backlog that the row store still has. */
  boolean isStoreCapacityAwaited() {
    return !awaitedStoreBackpressure.isDone();
  }

  private void awaitBackpressure(
      StatementControl control, @Nullable CompletableFuture<?> backpressure) {
    if (backpressure != null) {
      control.awaitShared(backpressure);
      checkOpen();
    }
  }

  boolean isSpillingEnabled() {
    return isSpillingEnabled.getAsBoolean();
  }

  MemoryAccount createMemoryAccount() {
    return new MemoryAccount(limits);
  }

  /** Registers a transaction at its first statement, after waiting out a drain. */
  void admit(long transactionId, ReadWriteTransaction transaction) {
    while (true) {
      transactions.put(transactionId, transaction);
      Drain current = drain;
      checkOpen();
      if (fencedIds.isExpired(transactionId)) {
        throw new TransactionException(
            Reason.SERIALIZATION_FAILURE,
            "transaction " + transactionId + " ran no statement in its first hour");
      }
      // The drain cannot end before an open parent, which waits for this transaction.
      if (current == null || transactions.containsKey(transaction.parentId)) {
        return;
      }
      remove(transactionId, transaction);
      transaction.control.awaitShared(current.finished());
    }
  }

  void remove(long transactionId, ReadWriteTransaction transaction) {
    transactions.remove(transactionId, transaction);
    discardHistoryIfUnused();
    notifyIfDrained();
  }

  /**
   * Validates the reads of {@code snapshot}, if any, and appends the commit record.
   *
   * @throws TransactionException if the transaction did not commit
   */
  void commit(
      Commit commit,
      @Nullable Snapshot snapshot,
      boolean changesSchema,
      byte[] payload,
      long sizeBytes) {
    checkOpen();
    // The first pass leaves only the few commits that arrive meanwhile to the pass under the mutex.
    validate(snapshot);
    synchronized (commitMutex) {
      if (fencedIds.contains(commit.transactionId)) {
        throw TransactionException.createTermEnded();
      }
      validate(snapshot);
      if (!obsoleteWriterIds.isEmpty() && obsoleteWriterIds.contains(commit.transactionId)) {
        throw new TransactionException(
            TransactionException.Reason.SERIALIZATION_FAILURE,
            "could not serialize access: an upgrade changed an index that this transaction has"
                + " written");
      }
      append(commit, changesSchema, payload, sizeBytes);
      if (changesSchema) {
        recordObsoleteWriters(commit);
      }
    }
    log.flushEvents();
  }

  /** It follows the append, so that any later writer is planned for the new schema. */
  @GuardedBy("commitMutex")
  private void recordObsoleteWriters(Commit commit) {
    if (commit.alteredTableIds.stream().noneMatch(AlterationIds::isOpenWritersId)) {
      return;
    }
    for (var open : transactions.entrySet()) {
      if (open.getValue()
          .locks
          .hasWrittenAnyTable(
              id -> commit.alteredTableIds.contains(AlterationIds.getOpenWritersId(id)))) {
        obsoleteWriterIds.add(open.getKey());
      }
    }
  }

  /** Commits changes that no transaction reads or locks. */
  Commit commitInternal(byte payloadType, List<Change> changes) {
    return commitEncoded(encodeInternalCommit(payloadType, changes));
  }

  private byte[] encodeInternalCommit(byte payloadType, List<Change> changes) {
    return compressPayload(
        Payload.encodeCommit(payloadType, new LoggedChanges(), changes, commitClock.readMicros()),
        changes.size());
  }

  /**
   * Returns the start of a loader's payload. Its changes follow, and then {@link #commitEncoded}.
   */
  byte[] encodeLoadHeader() {
    byte[] header = encodeInternalCommit(Payload.COMMIT, List.of());
    if (log.acceptsCompressedPayloads()) {
      Payload.markAsLoaded(header);
    }
    return header;
  }

  /** Commits a result of {@link #encodeInternalCommit}, with the present time. */
  Commit commitEncoded(byte[] payload) {
    Commit commit = new Commit(reserveTransactionIds(1));
    synchronized (commitMutex) {
      append(commit, false, payload, 0);
      transactionCommitCount = commit.sequence - ++internalCommitCount;
    }
    log.flushEvents();
    return commit;
  }

  /** Returns a count of the commits of transactions before the last {@link #commitEncoded}. */
  long getTransactionCommitCount() {
    return transactionCommitCount;
  }

  byte[] compressPayload(byte[] payload, int changeCount) {
    return log.acceptsCompressedPayloads() ? Payload.compress(payload, changeCount) : payload;
  }

  CompletableFuture<?> logAbort(long transactionId) {
    CompletableFuture<?> durability =
        log.appendDurably(transactionId, EventStatus.ABORTED, Payload.EMPTY);
    log.flushEvents();
    return durability;
  }

  Outcome getOutcome(long transactionId, DiskPolicy policy) {
    CompletableFuture<Outcome> outcome = findOutcome(transactionId, policy);
    return outcome.state() == Future.State.SUCCESS ? outcome.resultNow() : Outcome.IN_PROGRESS;
  }

  /** Returns null if both have succeeded, or else a future that fails with TERM_ENDED. */
  static @Nullable CompletableFuture<?> joinBarriers(
      CompletableFuture<?> first, CompletableFuture<?> second) {
    boolean isFirstMet = first.state() == Future.State.SUCCESS;
    boolean isSecondMet = second.state() == Future.State.SUCCESS;
    if (isFirstMet && isSecondMet) {
      return null;
    }
    CompletableFuture<?> pending =
        isFirstMet ? second : isSecondMet ? first : CompletableFuture.allOf(first, second);
    return pending.exceptionally(failure -> {
      throw TransactionException.createTermEnded();
    });
  }

  @GuardedBy("commitMutex")
  private void append(Commit commit, boolean changesSchema, byte[] payload, long sizeBytes) {
    // A time from before the mutex would look like a step of the clock after a stall.
    Payload.updateCommitMicros(payload, commitClock.readMicros());
    history.link(commit, changesSchema, COMMIT_OVERHEAD_BYTES + sizeBytes);
    CompletableFuture<Void> durability = commit.durability;

    log.appendDurably(commit.transactionId, EventStatus.COMMITTED, payload)
        .whenComplete((result, failure) -> {
          if (failure == null) {
            durability.complete(null);
          } else {
            durability.completeExceptionally(failure);
          }
        });
  }

  private void validate(@Nullable Snapshot snapshot) {
    if (snapshot != null && !snapshot.tryCommitAfter(history.getLast())) {
      throw Snapshot.createSerializationFailure();
    }
  }

  private CompletableFuture<Outcome> findOutcome(long transactionId) {
    return findOutcome(transactionId, DiskPolicy.ALWAYS);
  }

  /**
   * Returns the outcome, which is pending while an appended commit record is not durable. The rows
   * and the commits after them must come from one view, or a commit could be missing from both.
   */
  private CompletableFuture<Outcome> findOutcome(long transactionId, DiskPolicy policy) {
    while (true) {
      try (View view = history.acquireView()) {
        List<Commit> commits = view.getCommitsUpTo(history.getLast());
        if (commits == null) {
          continue;
        }
        for (Commit commit : commits) {
          if (commit.transactionId == transactionId) {
            return commit.durability.thenApply(done -> Outcome.COMMITTED);
          }
        }
        return CompletableFuture.completedFuture(view.applied.getOutcome(transactionId, policy));
      }
    }
  }

  private void commitUnlessClosed(Change change) {
    if (!closed) {
      commitInternal(Payload.COMMIT, List.of(change));
    }
  }

  private void notifyIfDrained() {
    Drain current = drain;
    if (current != null && transactions.isEmpty()) {
      current.drained().complete(null);
    }
  }

  private void checkTerm(long transactionId) {
    if (TransactionIds.getTerm(transactionId) != term) {
      throw TransactionException.createTermEnded();
    }
  }
}
