package dev.quorate.server.subscription;

import dev.quorate.sql.ast.QualifiedName;
import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.catalog.ClusterVersion;
import dev.quorate.sql.catalog.Subscription;
import dev.quorate.sql.catalog.SubscriptionState;
import dev.quorate.sql.catalog.SubscriptionState.Phase;
import dev.quorate.sql.catalog.SubscriptionState.Progress;
import dev.quorate.sql.catalog.SubscriptionState.Sender;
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
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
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
  }

  private final WorkerSession session;
  private final Subscription subscription;
  private final SubscriptionState state;
  private final RowPrefetcher prefetcher;
  private final ChangeApplier changes;
  private final boolean isCopying;
  private final long isolatedLsn;
  private final Map<Integer, TableState> allTables;

  /** The tables that this stream writes. */
  private final Map<Integer, TableState> tables = new HashMap<>();

  /** The copied ones among them, by OID, with the end positions of their copies. */
  private final Map<Integer, Long> laggingTables = new HashMap<>();

  private final ArrayDeque<CompletableFuture<?>> pendingCommits = new ArrayDeque<>();

  // The parts of the next progress record
  private long appliedLsn;
  private long resumeLsn;
  private long skipLsn;
  private long lastCommitLsn;
  private long sendTimestamp;

  /** Whether the cluster version has the format for {@link #lastCommitLsn}. */
  private boolean storesLastCommit;

  /** The commit of the publisher's transaction that is being applied, or 0 between those. */
  private long commitLsn;

  /** Whether that transaction has changed one of {@link #tables} after its copy. */
  private boolean hasSubscribedChange;

  /** The stream is only verified before this position. It is 0 once the stream has reached it. */
  private long replayEndLsn;

  /** The publisher's IDs of {@link #laggingTables} in a catch-up, or null unless all are known. */
  private @Nullable Set<Integer> laggingRelationIds;

  /** Whether the stream reads a copy of the slot, which need not keep the changes of the copies. */
  private boolean confirmsAppliedLsn;

  /** It is stored once the stream has passed {@link #initialAppliedLsn}, and so its checks. */
  private @Nullable Sender unverifiedSender;

  private final long initialAppliedLsn;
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
    changes =
        new ChangeApplier(session, subscription, prefetcher, this::admitChange, this::isRedundant);
    this.allTables = allTables;
    allTables.forEach((oid, table) -> {
      if (table.phase() == Phase.COPIED && !isCopying) {
        laggingTables.put(oid, table.getEndLsn());
        tables.put(oid, table);
      } else if (table.phase() == Phase.READY) {
        tables.put(oid, table);
      }
    });
    appliedLsn = progress.appliedLsn();
    initialAppliedLsn = appliedLsn;
    resumeLsn = progress.resumeLsn();
    skipLsn = progress.skipLsn();
    lastCommitLsn = progress.lastCommitLsn();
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
      boolean isSameServer = takeOverSlot(publisher);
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
      if (slotLsn != 0) {
        LogChecksums.verifyCopies(publisher, tables.values(), slotLsn);
      }
      requireNoGap(slotLsn);
      if (lastCommitLsn == 0) {
        forgetCommitsBefore(appliedLsn);
      }
      Map<Integer, QualifiedName> namesByOid = readTableNames();
      // PostgreSQL's streams can disagree on a commit that overlaps a change of a publication.
      Progress storedProgress =
          isSameServer && publisher.hasRecentPublicationChange()
              ? createProgress(lastCommitLsn).withUnknownCommits()
              : createProgress(lastCommitLsn);
      if (!laggingTables.isEmpty()) {
        prepareCatchUp(publisher, namesByOid);
      }
      long applyLsn = laggingTables.isEmpty() ? appliedLsn : resumeLsn;
      long startLsn = mayReplay ? slotLsn : applyLsn;
      replayEndLsn = startLsn < applyLsn ? applyLsn : 0;
      Map<QualifiedName, TableState> tablesByName = new HashMap<>();
      namesByOid.forEach((oid, name) -> tablesByName.put(name, allTables.get(oid)));
      ReplayVerifier verifier = new ReplayVerifier(startLsn, storedProgress, tablesByName);
      try (StreamReceiver receiver =
          StreamReceiver.start(
              publisher,
              publisher.startStream(startLsn, confirmsAppliedLsn, verifier.awaitsMarkers()),
              prefetcher,
              cancellation)) {
        while (session.isInTransaction()
            || !laggingTables.isEmpty()
            || !shouldStop.getAsBoolean()) {
          applyChunk(receiver.pollChunk(), verifier, receiver);
        }
      }
    }
  }

  /**
   * Ends this subscription's previous stream, and records this one for its successor. Returns
   * whether the server has run since it sent the applied commits, and so has not been restored.
   */
  private boolean takeOverSlot(Publisher publisher) throws SQLException {
    storesLastCommit = session.hasClusterVersion(ClusterVersion.V5);
    Sender former =
        session.evaluateStatement(context -> state.readSender(context.getTransaction()));
    session.rollback();
    publisher.awaitFreeSlot(former.processId());
    if (!storesLastCommit) {
      return false;
    }
    Sender sender = new Sender(publisher.getProcessId(), publisher.readStartTimestamp());
    Sender stored = new Sender(sender.processId(), former.serverStartTimestamp());
    beginGroup();
    session.runStatement(context -> state.writeSender(context.getTransaction(), stored));
    session.commit().join();
    unverifiedSender = sender.equals(stored) ? null : sender;
    return unverifiedSender == null && sender.serverStartTimestamp() != 0;
  }

  private Map<Integer, QualifiedName> readTableNames() {
    beginGroup();
    Catalog catalog = session.evaluateStatement(ExecutionContext::getCatalog);
    session.rollback();
    Map<Integer, QualifiedName> namesByOid = new HashMap<>();
    for (int oid : allTables.keySet()) {
      Table table = catalog.find(Table.class, oid);
      if (table != null) {
        namesByOid.put(oid, TableMapping.getName(catalog, table));
      }
    }
    return namesByOid;
  }

  /** Passes the changes that no table needs, which can be older than one of the publications. */
  private void prepareCatchUp(Publisher publisher, Map<Integer, QualifiedName> namesByOid)
      throws SQLException {
    advancePosition(
        tables.values().stream()
            .mapToLong(table -> table.phase() == Phase.READY ? appliedLsn : table.snapshotLsn())
            .min()
            .orElseThrow());
    if (resumeLsn < appliedLsn) {
      Set<QualifiedName> names =
          laggingTables.keySet().stream().map(namesByOid::get).collect(Collectors.toSet());
      Set<Integer> relationIds = publisher.findRelationIds(names);
      laggingRelationIds = relationIds.size() == laggingTables.size() ? relationIds : null;
    }
  }

  /** Returns whether the transaction has been applied, and no lagging table is that relation. */
  private boolean isRedundant(int relationId) {
    return commitLsn < appliedLsn
        && laggingRelationIds != null
        && !laggingRelationIds.contains(relationId);
  }

  private void applyChunk(
      List<StreamMessage> chunk, ReplayVerifier verifier, StreamReceiver receiver) {
    for (StreamMessage message : chunk) {
      verifier.checkMessage(message);
      if (!isReplaying() || !skipReplayedMessage(message, verifier)) {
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

  /** Returns whether {@code message} belongs to a transaction that no table needs. */
  private boolean skipReplayedMessage(StreamMessage message, ReplayVerifier verifier) {
    if (verifier.getPositionLsn() < replayEndLsn) {
      return !(message instanceof StreamMessage.Relation);
    }
    replayEndLsn = 0;
    // Its commit confirms the replayed transactions.
    beginGroup();
    return message instanceof StreamMessage.Commit;
  }

  /** Returns whether the stream has not yet reached the first transaction that it can apply. */
  boolean isReplaying() {
    return replayEndLsn != 0;
  }

  /** Stops requiring a commit before {@code lsn} of a replay, and tolerates any. */
  private void forgetCommitsBefore(long lsn) {
    if (lastCommitLsn < lsn) {
      lastCommitLsn = lsn;
      sendTimestamp = 0;
    }
  }

  /** A publisher whose log ends before a stored position will use that position again. */
  private void requireNoRewind(long publisherLsn) throws RewindException {
    long storedLsn =
        allTables.values().stream().mapToLong(TableState::getEndLsn).reduce(appliedLsn, Math::max);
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
    if (lastCommitLsn != 0) {
      forgetCommitsBefore(slotLsn);
    }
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
      case StreamMessage.CopyMarker _ -> {}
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
    }
    // A catch-up also has commits before the last applied one.
    if (hasSubscribedChange && commitLsn >= lastCommitLsn) {
      lastCommitLsn = commitLsn;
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

  private Progress createProgress(long storedCommitLsn) {
    return new Progress(
        appliedLsn,
        resumeLsn,
        skipLsn,
        storedCommitLsn,
        sendTimestamp,
        DateTimes.readClock(),
        true);
  }

  private void commitGroup(StreamReceiver receiver) {
    Progress progress = createProgress(storesLastCommit ? lastCommitLsn : 0);
    List<Integer> readyOids =
        laggingTables.entrySet().stream()
            .filter(entry -> resumeLsn >= Math.max(appliedLsn, entry.getValue()))
            .map(Map.Entry::getKey)
            .toList();
    for (int oid : readyOids) {
      laggingTables.remove(oid);
      tables.put(oid, Objects.requireNonNull(tables.get(oid)).asReady());
    }
    Sender verifiedSender = appliedLsn > initialAppliedLsn ? unverifiedSender : null;
    if (verifiedSender != null) {
      unverifiedSender = null;
    }
    session.runStatement(context -> {
      Transaction transaction = context.getTransaction();
      state.updateProgress(transaction, _ -> progress);
      if (verifiedSender != null) {
        state.writeSender(transaction, verifiedSender);
      }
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
