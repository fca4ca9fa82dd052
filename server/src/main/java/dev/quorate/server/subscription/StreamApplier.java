package dev.quorate.server.subscription;

import dev.quorate.sql.ast.QualifiedName;
import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.catalog.Subscription;
import dev.quorate.sql.catalog.SubscriptionState;
import dev.quorate.sql.catalog.SubscriptionState.Phase;
import dev.quorate.sql.catalog.SubscriptionState.Progress;
import dev.quorate.sql.catalog.SubscriptionState.TableState;
import dev.quorate.sql.catalog.Table;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.type.DateTimes;
import dev.quorate.sql.type.LsnFormat;
import dev.quorate.transaction.Transaction;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Applies one stream. Consecutive transactions of the publisher share a local transaction, which
 * also stores the position after the last of them. See journal/subscriptions.md.
 */
final class StreamApplier {
  private static final Logger LOGGER = LoggerFactory.getLogger(StreamApplier.class);

  /** A local transaction ends at the first commit after this many changes. */
  private static final int MAX_GROUP_CHANGES = 1_000;

  private static final int MAX_PENDING_COMMITS = 32;
  private static final Duration COPY_POLL_INTERVAL = Duration.ofMillis(50);

  /** The subscription has been altered, so its state must be read again. */
  static final class DefinitionChangedException extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  /** The publisher has returned to an earlier position. No retry could tell once it has passed. */
  static final class RewindException extends SQLException {
    private static final long serialVersionUID = 1;

    RewindException(long publisherLsn, long storedLsn) {
      super(
          ("the publisher is at %s, before the subscription's position %s, as after its restore;"
                  + " create the subscription again on empty tables")
              .formatted(LsnFormat.formatLsn(publisherLsn), LsnFormat.formatLsn(storedLsn)),
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE.getCode());
    }

    RewindException(SqlException mismatch) {
      super(mismatch.getMessage(), mismatch.getCode());
    }
  }

  private final WorkerSession session;
  private final Subscription subscription;
  private final SubscriptionState state;
  private final RowPrefetcher prefetcher;
  private final ChangeApplier changes;
  private final CopyVerifier copyVerifier;
  private final boolean isCopying;
  private final long isolatedLsn;
  private final long lastSnapshotLsn;

  /** The tables that this stream writes. */
  private final Map<Integer, TableState> tables = new HashMap<>();

  /** The copied ones among them, by OID, with their snapshot LSNs. */
  private final Map<Integer, Long> laggingTables = new HashMap<>();

  private final ArrayDeque<CompletableFuture<?>> pendingCommits = new ArrayDeque<>();

  // The parts of the next progress record
  private long appliedLsn;
  private long resumeLsn;
  private long skipLsn;
  private long sendTimestamp;

  /** The commit of the publisher's transaction that is being applied, or 0 between those. */
  private long commitLsn;

  /** Whether that transaction has changed one of {@link #tables} after its copy. */
  private boolean hasSubscribedChange;

  private @Nullable ReplayVerifier verifier;

  /** Whether copied tables need the transactions that {@link #verifier} checks for the others. */
  private boolean appliesReplay;

  /** Whether the stream reads a copy of the slot, which need not keep the changes of the copies. */
  private boolean confirmsAppliedLsn;

  private int groupChangeCount;
  private int groupTransactionCount;

  /**
   * Creates an applier that continues from {@code progress}.
   *
   * @param isCopying whether copies are running. Then only ready tables are written, and the resume
   *     position stays.
   * @param isolatedLsn the commit of a transaction that shares no local one with its predecessors
   */
  StreamApplier(
      WorkerSession session,
      Subscription subscription,
      Progress progress,
      Map<Integer, TableState> allTables,
      boolean isCopying,
      long isolatedLsn) {
    this.session = session;
    this.subscription = subscription;
    this.isCopying = isCopying;
    this.isolatedLsn = isolatedLsn;
    state = new SubscriptionState(subscription.oid());
    prefetcher = new RowPrefetcher(session.getCoordinator());
    changes = new ChangeApplier(session, subscription, prefetcher, this::admitChange);
    allTables.forEach((oid, table) -> {
      if (table.phase() == Phase.COPIED && !isCopying) {
        laggingTables.put(oid, table.snapshotLsn());
        tables.put(oid, table);
      } else if (table.phase() == Phase.READY) {
        tables.put(oid, table);
      }
    });
    copyVerifier = new CopyVerifier(allTables.values());
    lastSnapshotLsn =
        allTables.values().stream().mapToLong(TableState::snapshotLsn).max().orElse(0);
    appliedLsn = progress.appliedLsn();
    resumeLsn = progress.resumeLsn();
    skipLsn = progress.skipLsn();
    sendTimestamp = progress.sendTimestamp();
  }

  /**
   * Applies the stream until {@code shouldStop} holds between transactions, and no table is still
   * catching up. After an exception, the caller must roll the session back.
   *
   * @param mayReplay whether the stream may start at the slot, for a {@link ReplayVerifier}
   */
  void run(Cancellation cancellation, BooleanSupplier shouldStop, boolean mayReplay)
      throws SQLException {
    try (Publisher publisher = Publisher.connect(subscription, cancellation)) {
      // Commits that wait for a confirmation would block the copies, whose slots wait for them.
      confirmsAppliedLsn = isCopying && publisher.hasSynchronousStandbys();
      long slotLsn = publisher.readSlotLsn();
      if (slotLsn != 0) {
        requireNoRewind(publisher.readCurrentLsn());
      }
      if (isCopying && tables.isEmpty() && !confirmsAppliedLsn) {
        publisher.close();
        while (!shouldStop.getAsBoolean() && !cancellation.isCanceled()) {
          cancellation.sleep(COPY_POLL_INTERVAL);
        }
        return;
      }
      requireNoGap(slotLsn);
      long startLsn = laggingTables.isEmpty() ? appliedLsn : resumeLsn;
      long replayLsn = isCatchingUp() ? resumeLsn : slotLsn;
      if (mayReplay && replayLsn < appliedLsn && sendTimestamp != 0) {
        appliesReplay = isCatchingUp();
        verifier = new ReplayVerifier(replayLsn, createProgress(sendTimestamp), readSnapshotLsns());
        startLsn = replayLsn;
      }
      try (StreamReceiver receiver =
          StreamReceiver.start(
              publisher,
              publisher.startStream(startLsn, confirmsAppliedLsn),
              prefetcher,
              cancellation)) {
        while (session.isInTransaction()
            || !laggingTables.isEmpty()
            || !shouldStop.getAsBoolean()) {
          applyChunk(receiver.pollChunk(), receiver);
        }
      }
    }
  }

  /** Returns whether this stream gives copied tables the changes that the ready ones have. */
  private boolean isCatchingUp() {
    return !laggingTables.isEmpty() && resumeLsn < appliedLsn;
  }

  /** Returns the position of the copy of each table that is written up to the applied position. */
  private Map<QualifiedName, Long> readSnapshotLsns() {
    beginGroup();
    Catalog catalog = session.evaluateStatement(ExecutionContext::getCatalog);
    session.rollback();
    Map<QualifiedName, Long> lsnsByName = new HashMap<>();
    tables.forEach((oid, tableState) -> {
      Table table = catalog.find(Table.class, oid);
      if (table != null && (tableState.phase() == Phase.READY || !isCatchingUp())) {
        lsnsByName.put(TableMapping.getName(catalog, table), tableState.snapshotLsn());
      }
    });
    return lsnsByName;
  }

  private void applyChunk(List<StreamMessage> chunk, StreamReceiver receiver)
      throws RewindException {
    for (StreamMessage message : chunk) {
      if (!tryReplayMessage(message)) {
        applyMessage(message, receiver);
      }
    }
    if (session.isInTransaction() && commitLsn == 0) {
      commitGroup(receiver);
    } else if (chunk.isEmpty() && !session.isInTransaction()) {
      // This notices a new table or a position to skip while the stream is idle.
      beginGroup();
      session.rollback();
    }
  }

  private boolean tryReplayMessage(StreamMessage message) throws RewindException {
    if (verifier == null) {
      return false;
    }
    boolean isReplayed;
    try {
      isReplayed = verifier.consumeMessage(message) && !appliesReplay;
    } catch (SqlException e) {
      if (!appliesReplay) {
        throw e;
      }
      // The catch-up has confirmed the transactions that differ, so a retry would not see them.
      commitLsn = 0;
      throw new RewindException(e);
    }
    if (verifier.isDone()) {
      verifier = null;
      // Its commit confirms the replayed transactions.
      beginGroup();
    }
    return isReplayed;
  }

  /** Returns whether the stream has not yet reached the applied position. */
  boolean isReplaying() {
    return verifier != null;
  }

  /** A publisher whose log ends before a stored position will use that position again. */
  private void requireNoRewind(long publisherLsn) throws RewindException {
    long storedLsn = Math.max(appliedLsn, lastSnapshotLsn);
    if (publisherLsn < storedLsn) {
      throw new RewindException(publisherLsn, storedLsn);
    }
  }

  /**
   * A publisher silently starts at {@code slotLsn} if the requested position is earlier, as after a
   * restore of this cluster, or if the slot has had another consumer or been created again.
   */
  private void requireNoGap(long slotLsn) {
    if (slotLsn <= resumeLsn) {
      return;
    }
    // No table needs a change that precedes its copy.
    long requiredLsn =
        Math.max(
            resumeLsn,
            tables.values().stream().mapToLong(TableState::snapshotLsn).min().orElse(slotLsn));
    if (requiredLsn == 0) {
      requiredLsn = appliedLsn;
    }
    if (slotLsn == skipLsn) {
      // The next transaction's commit can start at this very position.
      skipLsn = 0;
    } else if (requiredLsn != 0 && slotLsn > requiredLsn) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          ("the publisher's slot has discarded the changes from %s to %s; create the subscription"
                  + " again on empty tables, or accept their loss with SKIP (lsn = '%2$s')")
              .formatted(LsnFormat.formatLsn(requiredLsn), LsnFormat.formatLsn(slotLsn)));
    }
    sendTimestamp = 0;
    advancePosition(slotLsn);
  }

  /** Returns the commit LSN of the publisher's transaction that has failed, or 0. */
  long getCommitLsn() {
    return commitLsn;
  }

  /** Returns whether a failure has also discarded earlier transactions of the publisher. */
  boolean hasDiscardedPredecessors() {
    return commitLsn != 0 && groupTransactionCount > 0;
  }

  private void applyMessage(StreamMessage message, StreamReceiver receiver) {
    switch (message) {
      case StreamMessage.RowChange change -> {
        requireTransaction();
        changes.applyChange(change);
        groupChangeCount++;
      }
      case StreamMessage.RefusedChange change -> {
        requireTransaction();
        changes.refuseChange(change);
      }
      case StreamMessage.Begin begin -> {
        if (commitLsn != 0) {
          throw StreamMessage.createViolation("a transaction begins inside another");
        }
        if (begin.commitLsn() == isolatedLsn && session.isInTransaction()) {
          commitGroup(receiver);
        }
        beginGroup();
        commitLsn = begin.commitLsn();
        hasSubscribedChange = false;
      }
      case StreamMessage.Commit commit -> endTransaction(commit, receiver);
      case StreamMessage.Position position -> {
        beginGroup();
        advancePosition(position.lsn());
      }
      case StreamMessage.Relation relation -> changes.defineRelation(relation);
      case StreamMessage.Truncate truncate -> {
        requireTransaction();
        changes.applyTruncate(truncate);
        // Its exclusive locks should not wait for further transactions.
        groupChangeCount = MAX_GROUP_CHANGES;
      }
    }
  }

  private void endTransaction(StreamMessage.Commit commit, StreamReceiver receiver) {
    requireTransaction();
    if (commitLsn == skipLsn) {
      LOGGER.info(
          "subscription \"{}\" has skipped the transaction that finished at {}",
          subscription.name(),
          LsnFormat.formatLsn(commitLsn));
    } else {
      copyVerifier.checkCommit(commitLsn, commit.timestamp());
    }
    if (hasSubscribedChange) {
      sendTimestamp = commit.timestamp();
    }
    advancePosition(commit.endLsn());
    // Deferred checks, triggers and defaults must not see a later transaction as part of this one.
    if (changes.takeLocalEffects()
        || session.hasDeferredWork()
        || ++groupChangeCount >= MAX_GROUP_CHANGES) {
      commitGroup(receiver);
    } else {
      groupTransactionCount++;
    }
    commitLsn = 0;
  }

  private void requireTransaction() {
    if (commitLsn == 0) {
      throw StreamMessage.createViolation("a change or a commit is outside a transaction");
    }
  }

  /** Records a change of the table {@code tableOid}, and returns whether the table lacks it. */
  private boolean admitChange(int tableOid) {
    TableState table = tables.get(tableOid);
    if (table == null || commitLsn < table.snapshotLsn()) {
      return false;
    }
    hasSubscribedChange = true;
    return commitLsn != skipLsn
        && commitLsn >= (table.phase() == Phase.READY ? appliedLsn : resumeLsn);
  }

  private void advancePosition(long lsn) {
    appliedLsn = Math.max(appliedLsn, lsn);
    if (!isCopying) {
      resumeLsn = Math.max(resumeLsn, lsn);
    }
    if (skipLsn < resumeLsn) {
      skipLsn = 0;
    }
  }

  private void beginGroup() {
    if (!session.isInTransaction()) {
      if (!subscription.equals(session.lockSubscription(subscription.oid()))) {
        throw new DefinitionChangedException();
      }
      session.runStatement(
          context -> WorkerSession.requireSuperuserOwner(context.getCatalog(), subscription));
    }
  }

  private Progress createProgress(long timestamp) {
    return new Progress(appliedLsn, resumeLsn, skipLsn, timestamp, DateTimes.readClock(), true);
  }

  private void commitGroup(StreamReceiver receiver) {
    // In a catch-up, the latest commit is not the last one before the applied position.
    Progress progress = createProgress(isCatchingUp() ? 0 : sendTimestamp);
    List<Integer> readyOids =
        laggingTables.entrySet().stream()
            .filter(entry -> resumeLsn >= Math.max(appliedLsn, entry.getValue()))
            .map(Map.Entry::getKey)
            .toList();
    for (int oid : readyOids) {
      tables.put(
          oid, new TableState(Phase.READY, Objects.requireNonNull(laggingTables.remove(oid))));
    }
    session.runStatement(context -> {
      Transaction transaction = context.getTransaction();
      state.updateProgress(transaction, _ -> progress);
      readyOids.forEach(
          oid -> state.writeTable(transaction, oid, Objects.requireNonNull(tables.get(oid))));
    });
    CompletableFuture<?> commit = session.commit();
    groupChangeCount = 0;
    groupTransactionCount = 0;
    long confirmedLsn = confirmsAppliedLsn ? progress.appliedLsn() : progress.resumeLsn();
    pendingCommits.add(commit.thenRun(() -> receiver.confirmLsn(confirmedLsn)));
    // No later group may commit after one that has failed its validation.
    if (commit.isCompletedExceptionally()) {
      commit.join();
    }
    while (pendingCommits.size() > MAX_PENDING_COMMITS
        || (!pendingCommits.isEmpty() && pendingCommits.getFirst().isDone())) {
      pendingCommits.removeFirst().join();
    }
  }
}
