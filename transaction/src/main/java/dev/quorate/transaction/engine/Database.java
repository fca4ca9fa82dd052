package dev.quorate.transaction.engine;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.quorate.replication.EventStatus;
import dev.quorate.replication.LogEvent;
import dev.quorate.storage.rows.DiskPolicy;
import dev.quorate.storage.rows.ReadMonitor;
import dev.quorate.storage.rows.RowBatch;
import dev.quorate.storage.rows.RowSnapshot;
import dev.quorate.storage.rows.RowStore;
import dev.quorate.storage.rows.RowStoreDirectory;
import dev.quorate.transaction.Isolation;
import dev.quorate.transaction.LocalStatementMode;
import dev.quorate.transaction.LocalTransaction;
import dev.quorate.transaction.ReadIndex;
import dev.quorate.transaction.ReservedKeys;
import dev.quorate.transaction.TermLog;
import dev.quorate.transaction.Transaction;
import dev.quorate.transaction.TransactionException;
import dev.quorate.transaction.TransactionException.Reason;
import dev.quorate.transaction.WouldBlockException;
import dev.quorate.transaction.apply.AppliedSnapshot;
import dev.quorate.transaction.apply.AppliedState;
import dev.quorate.transaction.apply.Applier;
import dev.quorate.transaction.apply.LostTerms;
import dev.quorate.transaction.apply.Payload;
import dev.quorate.transaction.control.MemoryLimits;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One node's replica of the data: it applies the committed log, and starts transactions. */
public final class Database implements AutoCloseable {
  /** Receives the messages of commits, on the apply thread. It must not block. */
  public interface MessageListener {
    /** Precedes every snapshot that has the commits of {@code messages}, which are in log order. */
    void onMessages(List<byte[]> messages);

    /** Reports that the replica has skipped commits, whose messages it never gets. */
    void onMessagesLost();
  }

  /** Receives the rows at the LSN of a checksum request, on the apply thread. */
  @FunctionalInterface
  public interface ChecksumListener {
    /** The listener owns a reference to {@code rows}, and must close it. */
    void onChecksumRequested(long lsn, RowSnapshot rows);
  }

  /**
   * Receives the rows at the LSN of a snapshot request, on the apply thread, before any read that
   * waits for that LSN.
   */
  @FunctionalInterface
  public interface SnapshotListener {
    /** The listener owns a reference to the rows of {@code snapshot}, and must close it. */
    void onSnapshotRequested(LogEvent event, AppliedSnapshot snapshot);
  }

  /** The clock of the waits for this replica, which a simulator replaces. */
  @FunctionalInterface
  public interface Timer {
    Timer SYSTEM =
        (wait, timeout) -> {
          var _ = wait.orTimeout(timeout.toMillis(), TimeUnit.MILLISECONDS);
        };

    /** Fails {@code wait} unless it completes within {@code timeout}. */
    void failAfter(CompletableFuture<?> wait, Duration timeout);
  }

  /** How long a read waits for this node to apply the log up to its read index. */
  private static final Duration APPLY_TIMEOUT = Duration.ofSeconds(10);

  /**
   * How long a local transaction waits for that, before it goes to the coordinator instead. There
   * it holds hot rows across round trips, so a brief lag is better waited out.
   */
  private static final Duration MAX_LOCAL_LAG = Duration.ofMillis(750);

  /** For a read that has no memory reservation. */
  private static final DiskPolicy NARROW_ROWS =
      new DiskPolicy() {
        @Override
        public boolean mayReadDisk() {
          return true;
        }

        @Override
        public void requireDiskAccess() {
          // Always satisfied.
        }

        @Override
        public void reserveRow(int sizeBytes) {
          throw WouldBlockException.forSharedWork();
        }
      };

  private final RowStoreDirectory directory;
  private final ReadIndex readIndex;
  private final long maxUnstagedCost;

  private final ApplyWaiters readWaiters;
  private final ApplyWaiters localWaiters;

  private final CommitClock commitClock = new CommitClock();
  private volatile RowStore store;
  private volatile AppliedSnapshot snapshot;
  private volatile ChecksumListener checksumListener = (lsn, rows) -> rows.close();
  private volatile SnapshotListener snapshotListener = (_, applied) -> applied.rows().close();
  private volatile boolean writesSeparatorRows;
  private volatile boolean isSpillingEnabled;
  private volatile boolean closed;
  private final List<MessageListener> messageListeners = new CopyOnWriteArrayList<>();

  @GuardedBy("this")
  private Applier applier;

  /** The last event of the batch that is being written, if it requests a snapshot. */
  @GuardedBy("this")
  private @Nullable LogEvent snapshotRequest;

  /** Written under the lock, which a stalled applier holds. */
  private volatile @Nullable Coordinator coordinator;

  private Database(
      RowStoreDirectory directory,
      RowStore store,
      ReadIndex readIndex,
      long maxUnstagedCost,
      Timer timer) {
    this.directory = directory;
    this.store = store;
    this.readIndex = readIndex;
    this.maxUnstagedCost = maxUnstagedCost;
    readWaiters = new ApplyWaiters(APPLY_TIMEOUT, timer);
    localWaiters = new ApplyWaiters(MAX_LOCAL_LAG, timer);
    applier = new Applier(store, maxUnstagedCost);
    snapshot = applier.getSnapshot();
    notifyWaiters();
  }

  /** Opens or creates a replica; {@code memoryBytes} is the row store's budget, off the heap. */
  public static Database open(Path path, long memoryBytes, ReadIndex readIndex) throws IOException {
    return open(path, memoryBytes, readIndex, Applier.DEFAULT_MAX_UNSTAGED_COST);
  }

  static Database open(Path path, long memoryBytes, ReadIndex readIndex, long maxUnstagedCost)
      throws IOException {
    return open(path, memoryBytes, readIndex, maxUnstagedCost, Timer.SYSTEM);
  }

  public static Database open(
      Path path, long memoryBytes, ReadIndex readIndex, long maxUnstagedCost, Timer timer)
      throws IOException {
    RowStoreDirectory directory = new RowStoreDirectory(path, memoryBytes);
    RowStore store = directory.open();
    try {
      return new Database(directory, store, readIndex, maxUnstagedCost, timer);
    } catch (RuntimeException e) {
      // An open store keeps its path locked in this process, even after it has been moved away.
      store.close();
      throw e;
    }
  }

  /** Begins a transaction that reads this replica, at a read index taken by its first statement. */
  public Transaction beginReadOnly(Isolation isolation) {
    return new ReadOnlyTransaction(this, isolation, this::awaitReadIndex);
  }

  /** Begins a transaction that reads {@code applied}, and adds a reference to its rows. */
  public Transaction beginReadOnlyAt(AppliedSnapshot applied) {
    return createReaderAt(applied);
  }

  /** Is {@link #beginReadOnlyAt} for a client, which loses the privileges revoked since. */
  public Transaction beginImported(AppliedSnapshot applied) {
    ReadOnlyTransaction transaction = createReaderAt(applied);
    transaction.markSnapshotAsImported();
    return transaction;
  }

  private ReadOnlyTransaction createReaderAt(AppliedSnapshot applied) {
    ReadOnlyTransaction transaction =
        new ReadOnlyTransaction(this, Isolation.SERIALIZABLE, () -> BaseTransaction.COMPLETED);
    applied.rows().retain();
    transaction.setSnapshot(applied);
    return transaction;
  }

  /** Begins a read-write transaction on this replica; its first statement fails if that lags. */
  public LocalTransaction beginLocal() {
    return new BufferingTransaction(this, this::awaitLocalReadIndex, null);
  }

  /** Is {@link #beginLocal} for one statement of a READ COMMITTED transaction. */
  public LocalTransaction beginLocalStatement(LocalStatementMode mode) {
    return new BufferingTransaction(
        this,
        mode == LocalStatementMode.CURRENT
            ? this::awaitLocalReadIndex
            : () -> BaseTransaction.COMPLETED,
        mode);
  }

  private CompletableFuture<?> awaitLocalReadIndex() {
    return localWaiters.awaitApplied(readIndex.requestReadLsn());
  }

  /** Returns whether this replica is so far behind that transactions should not wait for it. */
  public boolean isLagging() {
    return localWaiters.isOverdue();
  }

  /** Begins a transaction that reads this replica at once, so it may miss acknowledged commits. */
  public Transaction beginStaleRead() {
    return new ReadOnlyTransaction(
        this, Isolation.SERIALIZABLE, () -> CompletableFuture.completedFuture(null));
  }

  /**
   * Applies events that are committed and locally durable. They continue the log from {@link
   * AppliedState#replayLsn} as of opening or of the last {@link #installCheckpoint}. After an
   * exception the replica is unusable until it is opened again.
   */
  public synchronized void apply(List<LogEvent> events) {
    for (LogEvent event : events) {
      if (coordinator != null && event.getStatus() == EventStatus.COMMITTED) {
        coordinator.lockStamps.addAppliedCommit(event.getLsn());
      }
      if (applier.startsBatch(event)) {
        writeBatch();
      }
      if (applier.add(event)) {
        writeBatch();
        checksumListener.onChecksumRequested(event.getLsn(), acquireSnapshot().rows());
      } else if (Payload.requestsSnapshot(event)) {
        // A request that a restart replays writes no batch, and so is ignored.
        snapshotRequest = event;
        writeBatch();
        snapshotRequest = null;
      } else if (applier.isBatchFull()) {
        writeBatch();
      }
    }
    writeBatch();
  }

  /** Returns {@link Applier#pollIdsShortOfSpace}. It waits for the apply thread. */
  public synchronized Set<Long> pollIdsShortOfSpace() {
    return applier.pollIdsShortOfSpace();
  }

  /** Starts accepting writes. The term's opening event must have been applied. */
  public synchronized Coordinator startTerm(TermLog log) {
    return startTerm(log, MemoryLimits.forHeap(Runtime.getRuntime().maxMemory()));
  }

  synchronized Coordinator startTerm(TermLog log, MemoryLimits limits) {
    if (snapshot.state().appliedTerm() != log.getTerm() || snapshot.commitCount() != 0) {
      throw new IllegalStateException(
          "cannot start term " + log.getTerm() + " at " + snapshot.state());
    }
    closeCoordinator();
    coordinator =
        new Coordinator(
            log,
            commitClock,
            store,
            snapshot,
            applier.getDeletionStamps(),
            applier.getPreviousTerm(),
            limits,
            () -> isSpillingEnabled);
    return coordinator;
  }

  public AppliedState getAppliedState() {
    return snapshot.state();
  }

  long getAppliedSchemaVersion() {
    return snapshot.schemaVersion();
  }

  /** Returns the applied value of one of the {@link ReservedKeys}. It may read the disk. */
  public byte @Nullable [] readReservedKey(byte[] key) {
    try (RowSnapshot rows = acquireSnapshot().rows()) {
      return rows.get(key);
    }
  }

  /** Reads the disk, so that later reads of {@code key} need not. It throws for a wide row. */
  public void cacheRow(byte[] key) {
    try (RowSnapshot rows = acquireSnapshot().rows()) {
      rows.get(key, NARROW_ROWS);
    }
  }

  /** Lets large transactions of this node move to disk. It needs cluster version 4. */
  public void enableSpilling() {
    isSpillingEnabled = true;
  }

  /** Gives a time to each later commit record of this node. It needs cluster version 2. */
  public void enableCommitTimes() {
    commitClock.enable();
  }

  /** Returns the state from which a restart after a power loss would replay. */
  public AppliedState getFlushedState() {
    try (RowStore rows = acquireStore()) {
      return AppliedState.decode(rows.getFlushed(ReservedKeys.APPLIED_STATE));
    }
  }

  /** Throws a RowStoreException if any read has met a damaged block. */
  public void checkIntact() {
    store.checkIntact();
  }

  /** Returns whether a statement of this node's coordinator waits until a commit is applied. */
  public boolean hasApplierWaiters() {
    Coordinator current = coordinator;
    return current != null && current.history.hasViewWaiters();
  }

  /** Returns whether a large write of this node's coordinator waits for the row store's backlog. */
  public boolean isStoreCapacityAwaited() {
    Coordinator current = coordinator;
    return current != null && current.isStoreCapacityAwaited();
  }

  /** See {@link RowStore#getProbeFile}. */
  public Path getProbeFile() {
    return store.getProbeFile();
  }

  public ReadMonitor getReadMonitor() {
    return store.getReadMonitor();
  }

  /** Returns {@link RowStore#getPendingCompactionBytes} of the current store. */
  public long getPendingCompactionBytes() {
    try (RowStore rows = acquireStore()) {
      return rows.getPendingCompactionBytes();
    }
  }

  /** Returns {@link RowStore#getBlockCacheBytes} of the current store. */
  public long getBlockCacheBytes() {
    try (RowStore rows = acquireStore()) {
      return rows.getBlockCacheBytes();
    }
  }

  /** Calls {@link RowStore#checkCompaction} of the current store. */
  public void checkCompaction(long cpuNanos) {
    try (RowStore rows = acquireStore()) {
      rows.checkCompaction(cpuNanos);
    }
  }

  /** Calls {@link RowStore#checkFileResidency} of the current store. */
  public void checkFileResidency() {
    try (RowStore rows = acquireStore()) {
      rows.checkFileResidency();
    }
  }

  /** Makes everything applied so far durable in the row store. */
  public void flush() {
    try (RowStore rows = acquireStore()) {
      rows.flush();
    }
  }

  /** Hard-links a consistent copy of the rows into the new directory {@code checkpoint}. */
  public AppliedState createCheckpoint(Path checkpoint) {
    try (RowStore rows = acquireStore()) {
      rows.createCheckpoint(checkpoint);
    }
    return readCheckpointState(checkpoint);
  }

  public static AppliedState readCheckpointState(Path checkpoint) {
    return AppliedState.decode(RowStore.getFromCheckpoint(checkpoint, ReservedKeys.APPLIED_STATE));
  }

  /**
   * Moves a checkpoint to the start of a new cluster's log.
   *
   * @param firstLostTerm the {@link LostTerms} extend from this to the term of {@code state}
   */
  public static void writeCheckpointState(Path checkpoint, AppliedState state, long firstLostTerm) {
    try (RowStore rows = RowStore.open(checkpoint, 0)) {
      RowBatch batch = new RowBatch();
      batch.put(ReservedKeys.APPLIED_STATE, state.encode());
      if (firstLostTerm < state.appliedTerm()) {
        byte[] stored = rows.getFlushed(ReservedKeys.LOST_TERMS);
        batch.put(
            ReservedKeys.LOST_TERMS,
            LostTerms.addRange(stored, firstLostTerm, state.appliedTerm()));
      }
      // These name positions in the original log.
      batch.delete(ReservedKeys.LAST_BACKUP);
      batch.delete(ReservedKeys.LOG_ARCHIVE);
      batch.delete(ReservedKeys.REPLICATION_SLOTS);
      rows.write(batch);
      rows.flush();
    }
  }

  /**
   * Replaces the rows atomically by moving in {@code checkpoint}, whose files are synced. Open
   * transactions keep reading the previous store.
   */
  public synchronized void installCheckpoint(Path checkpoint) throws IOException {
    closeCoordinator();
    RowStore previous = store;
    store = directory.install(checkpoint);
    applier.close();
    if (writesSeparatorRows) {
      store.enableSeparatorRows();
    }
    try (previous) {
      applier = new Applier(store, maxUnstagedCost);
      messageListeners.forEach(MessageListener::onMessagesLost);
      publishSnapshot();
    }
  }

  /** Applies {@link RowStore#enableSeparatorRows} to the current store and every later one. */
  public void enableSeparatorRows() {
    writesSeparatorRows = true;
    store.enableSeparatorRows();
  }

  public void addMessageListener(MessageListener listener) {
    messageListeners.add(listener);
  }

  public void setSnapshotListener(SnapshotListener listener) {
    snapshotListener = listener;
  }

  public void setChecksumListener(ChecksumListener listener) {
    checksumListener = listener;
  }

  /** Closes the row store as soon as the last open transaction has ended. */
  @Override
  public synchronized void close() {
    if (!closed) {
      closed = true;
      closeCoordinator();
      applier.close();
      snapshot.rows().close();
      store.close();
    }
  }

  /** Returns the newest snapshot; the caller must close its rows. */
  public AppliedSnapshot acquireSnapshot() {
    while (true) {
      checkOpen();
      AppliedSnapshot current = snapshot;
      if (current.rows().tryRetain()) {
        return current;
      }
    }
  }

  /** Completes when this replica holds every commit acknowledged before the call. */
  public CompletableFuture<?> awaitReadIndex() {
    return readWaiters.awaitApplied(readIndex.requestReadLsn());
  }

  @GuardedBy("this")
  private void writeBatch() {
    if (applier.write()) {
      List<byte[]> messages = applier.takeMessages();
      if (!messages.isEmpty()) {
        messageListeners.forEach(listener -> listener.onMessages(messages));
      }
      publishSnapshot();
      if (coordinator != null && !coordinator.onApplied(snapshot)) {
        closeCoordinator();
      }
    }
  }

  @GuardedBy("this")
  private void publishSnapshot() {
    AppliedSnapshot previous = snapshot;
    snapshot = applier.getSnapshot();
    if (snapshotRequest != null) {
      snapshotListener.onSnapshotRequested(snapshotRequest, acquireSnapshot());
    }
    notifyWaiters();
    previous.rows().close();
  }

  @GuardedBy("this")
  private void closeCoordinator() {
    if (coordinator != null) {
      coordinator.close();
      coordinator.releaseRows();
      coordinator = null;
    }
  }

  private void notifyWaiters() {
    long appliedLsn = snapshot.state().appliedLsn();
    readWaiters.advanceTo(appliedLsn);
    localWaiters.advanceTo(appliedLsn);
  }

  private RowStore acquireStore() {
    while (true) {
      checkOpen();
      RowStore current = store;
      if (current.tryRetain()) {
        return current;
      }
    }
  }

  private void checkOpen() {
    if (closed) {
      throw new TransactionException(Reason.NO_QUORUM, "this node is shutting down");
    }
  }
}
