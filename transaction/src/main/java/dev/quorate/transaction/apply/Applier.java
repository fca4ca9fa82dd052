package dev.quorate.transaction.apply;

import dev.quorate.replication.EventStatus;
import dev.quorate.replication.LogEvent;
import dev.quorate.replication.TransactionIds;
import dev.quorate.storage.rows.DiskPolicy;
import dev.quorate.storage.rows.RowBatch;
import dev.quorate.storage.rows.RowSnapshot;
import dev.quorate.storage.rows.RowStore;
import dev.quorate.storage.rows.SortedFiles;
import dev.quorate.storage.rows.StagedWrites;
import dev.quorate.transaction.Key;
import dev.quorate.transaction.Outcome;
import dev.quorate.transaction.ReservedKeys;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Redoes and undoes transactions from the committed log. A transaction's changes are buffered until
 * its commit record writes them; an abort record or the next opening event drops them.
 *
 * <p>A takeover waits for every earlier commit, so the work that commit records can cause is
 * bounded: beyond a limit, buffers are staged as their events arrive. See journal/large-commits.md.
 *
 * <p>Events up to the store's applied LSN only rebuild the buffers. One thread uses an applier.
 */
public final class Applier {
  /**
   * For all buffers together: at most 260,000 changes. See {@link ChangeBuffer#getUnstagedCost}.
   */
  public static final long DEFAULT_MAX_UNSTAGED_COST = 32 << 20;

  /** A buffer under this fraction of the limit would leave most of a page of its own empty. */
  private static final int MIN_STAGING_DIVISOR = 128;

  /**
   * Staged changes update the row cache at their commit, unless those of all buffers cost more than
   * this multiple of the limit.
   */
  private static final int CACHED_STAGING_FACTOR = 6;

  /**
   * Keeps a batch in the processor's cache, and readers moving, while a replica catches up. A
   * commit is never split across batches.
   */
  private static final int BATCH_TARGET_BYTES = 128 << 10;

  private final RowStore store;
  private final long maxUnstagedCost;
  private final SpaceShortages shortages;
  private final OutcomeBitmaps outcomes = new OutcomeBitmaps();
  private final DeletionStamps deletions = new DeletionStamps();
  private final Consumer<Change> changeWriter = this::writeChange;

  private final TransactionAssembler<ChangeBuffer> assembler =
      new TransactionAssembler<>(new BufferHandler());

  /** Those of the commit that is being added, by key. */
  private final Map<Key, byte[]> commitMessages = new LinkedHashMap<>();

  private List<byte[]> messages = new ArrayList<>();

  private long unstagedCost;

  /**
   * Stays set until no buffer is staged, or the last commits of a concurrent load would add their
   * cache updates to a full backlog.
   */
  private boolean bypassesCache;

  private RowBatch batch = new RowBatch();

  /** Those of {@link #batch}. */
  private @Nullable SortedFiles sortedFiles;

  private AppliedSnapshot snapshot;
  private long lastLsn;
  private long lastTerm;
  private long previousTerm;
  private long configurationLsn;
  private byte[] configuration;
  private long schemaVersion;
  private long commitCount;

  public Applier(RowStore store, long maxUnstagedCost) {
    this(store, maxUnstagedCost, store::getUsableDiskBytes);
  }

  Applier(RowStore store, long maxUnstagedCost, LongSupplier usableDiskBytes) {
    this.store = store;
    shortages = new SpaceShortages(store, usableDiskBytes);
    this.maxUnstagedCost = maxUnstagedCost;
    AppliedState state = AppliedState.decode(store.getFlushed(ReservedKeys.APPLIED_STATE));
    deletions.addUnknownDeletions(state.appliedLsn());
    lastLsn = state.replayLsn() - 1;
    lastTerm = state.termBeforeReplay();
    configurationLsn = state.configurationLsn();
    configuration = state.configuration();
    try (RowSnapshot rows = store.createSnapshot()) {
      schemaVersion = decodeSchemaVersion(rows.get(ReservedKeys.SCHEMA_VERSION));
      rows.retain();
      snapshot = new AppliedSnapshot(rows, state, schemaVersion, commitCount);
    }
  }

  /** Returns the result of the last {@link #write}. The caller owns the reference to its rows. */
  public AppliedSnapshot getSnapshot() {
    return snapshot;
  }

  /** Returns the term of the event before the last opening event that was added, or 0. */
  public long getPreviousTerm() {
    return previousTerm;
  }

  /**
   * Returns the messages of the commits since the last call, in order. See {@link
   * ReservedKeys#forMessage}.
   */
  public List<byte[]> takeMessages() {
    if (messages.isEmpty()) {
      return List.of();
    }
    List<byte[]> taken = messages;
    messages = new ArrayList<>();
    return taken;
  }

  /**
   * Returns the undecided transactions whose rows may not fit the disk. {@link TransactionIds#NONE}
   * stands for the bulk loads, if one has committed a batch since the last call.
   */
  public Set<Long> pollIdsShortOfSpace() {
    return shortages.pollTransactionIds();
  }

  public DeletionStamps getDeletionStamps() {
    return deletions;
  }

  /**
   * Returns whether {@link #write} must precede {@code event}, since staged writes start a batch.
   */
  public boolean startsBatch(LogEvent event) {
    ChangeBuffer buffer =
        event.getStatus() == EventStatus.COMMITTED
            ? assembler.findBuffer(event.getTransactionId())
            : null;
    return buffer != null && (buffer.getStaged() != null || buffer.getSortedFiles() != null);
  }

  /** Adds the next event to the batch; returns whether it requests a checksum of the rows. */
  public boolean add(LogEvent event) {
    if (event.getLsn() != lastLsn + 1) {
      throw new IllegalStateException("expected LSN " + (lastLsn + 1) + ", but got " + event);
    }
    assembler.addEvent(event);
    boolean isNew = isUnapplied(event);
    boolean requestsChecksum = false;
    switch (event.getStatus()) {
      case ACTIVE -> {}
      case COMMITTED ->
          requestsChecksum = isNew && Payload.getType(event.getPayload()) == Payload.CHECKSUM;
      case ABORTED -> {
        if (isNew) {
          outcomes.record(event.getTransactionId(), false, snapshot.rows());
        }
      }
      case OPENING -> {
        previousTerm = lastTerm;
        commitCount = 0;
      }
      case CONFIGURATION -> {
        if (isNew) {
          configurationLsn = event.getLsn();
          configuration = new byte[event.getPayloadSize()];
          event.getPayload().get(configuration);
        }
      }
    }
    lastLsn = event.getLsn();
    lastTerm = event.getTerm();
    return requestsChecksum;
  }

  /** A range deletion ends its batch, so that it applies at the same LSN on every replica. */
  public boolean isBatchFull() {
    return batch.hasRangeDeletion()
        || batch.hasStagedWrites()
        || batch.getSizeBytes() >= BATCH_TARGET_BYTES;
  }

  /** Writes the batch with its outcomes and applied state; returns false if nothing is new. */
  public boolean write() {
    if (lastLsn <= snapshot.state().appliedLsn()) {
      return false;
    }
    Collection<ChangeBuffer> buffers = assembler.getBuffers();
    ChangeBuffer oldest = buffers.isEmpty() ? null : buffers.iterator().next();
    AppliedState state =
        new AppliedState(
            lastLsn,
            lastTerm,
            oldest == null ? lastLsn + 1 : oldest.firstLsn,
            oldest == null ? lastTerm : oldest.termBeforeFirstLsn,
            configurationLsn,
            configuration);
    outcomes.drainTo(batch);
    batch.put(ReservedKeys.APPLIED_STATE, state.encode());
    if (batch.getSizeBytes() >= BATCH_TARGET_BYTES) {
      batch.markAsBacklog();
    }
    store.write(batch);
    if (sortedFiles != null) {
      sortedFiles.discard();
      sortedFiles = null;
    }
    RowSnapshot rows = store.createSnapshot();
    if (batch.hasStagedWrites()) {
      schemaVersion = decodeSchemaVersion(rows.get(ReservedKeys.SCHEMA_VERSION));
    }
    batch = new RowBatch();
    snapshot = new AppliedSnapshot(rows, state, schemaVersion, commitCount);
    return true;
  }

  /** Removes the files of the undecided transactions. No event may follow. */
  public void close() {
    assembler.getBuffers().forEach(ChangeBuffer::discardSortedFiles);
  }

  private boolean isUnapplied(LogEvent event) {
    return event.getLsn() > snapshot.state().appliedLsn();
  }

  private void addSorted(ChangeBuffer buffer, ByteBuffer payload) {
    if (buffer.getSortedFiles() == null && isAlreadyCommitted(buffer)) {
      // A second copy of the rows could take the space of the transactions that follow.
      buffer.abandonSortedFiles(
          new IllegalStateException("transaction " + buffer.transactionId + " commits twice"));
    }
    long usableBytes = shortages.getUsableDiskBytes();
    buffer.addSorted(payload, store, usableBytes);
    shortages.checkSortedChanges(buffer, usableBytes);
  }

  /** Returns whether {@code buffer} is being replayed, and the store holds its commit. */
  private boolean isAlreadyCommitted(ChangeBuffer buffer) {
    AppliedState state = snapshot.state();
    return buffer.firstLsn <= state.appliedLsn()
        && OutcomeBitmaps.read(
                snapshot.rows(), state.appliedTerm(), buffer.transactionId, DiskPolicy.ALWAYS)
            == Outcome.COMMITTED;
  }

  /** Follows a change of {@code buffer}. */
  private void stageIfOverLimit(ChangeBuffer buffer) {
    if (unstagedCost > maxUnstagedCost
        && buffer.getUnstagedCost() > maxUnstagedCost / MIN_STAGING_DIVISOR) {
      ChangeBuffer largest =
          Collections.max(
              assembler.getBuffers(), Comparator.comparingLong(ChangeBuffer::getUnstagedCost));
      unstagedCost -= largest.getUnstagedCost();
      bypassesCache &= sumStagedCosts() > 0;
      largest.stage();
    }
  }

  private long sumStagedCosts() {
    return assembler.getBuffers().stream().mapToLong(ChangeBuffer::getStagedCost).sum();
  }

  private void redo(LogEvent event, ChangeBuffer buffer) {
    ByteBuffer payload = event.getPayload();
    if (Payload.getCount(payload) != buffer.logged.getCount()
        || Payload.getCommitChecksum(payload) != buffer.logged.getChecksum()) {
      throw new IllegalStateException(
          "%s expects %d changes with checksum %x, but %d with checksum %x are buffered"
              .formatted(
                  event,
                  Payload.getCount(payload),
                  Payload.getCommitChecksum(payload),
                  buffer.logged.getCount(),
                  buffer.logged.getChecksum()));
    }
    buffer.checkComplete();
    StagedWrites staged = buffer.getStaged();
    SortedFiles files = buffer.getSortedFiles();
    if ((staged != null || files != null) && lastLsn != snapshot.state().appliedLsn()) {
      throw new IllegalStateException("the batch before " + event + " has not been written");
    }
    if (staged != null) {
      bypassesCache |=
          buffer.getStagedCost() + sumStagedCosts() > CACHED_STAGING_FACTOR * maxUnstagedCost;
      batch = new RowBatch(staged, !bypassesCache);
    }
    if (files != null) {
      batch.setSortedFiles(files);
      sortedFiles = files;
    }
    if (buffer.hasStagedDeletion()) {
      deletions.addUnknownDeletions(event.getLsn());
    }
    int firstWriteIndex = batch.getWriteCount();
    buffer.forEachUnstagedChange(changeWriter);
    Payload.decodeChanges(payload, Payload.isLoaded(payload) ? this::writeLoaded : changeWriter);
    batch.endTransaction(firstWriteIndex);
    if (Payload.isLoaded(payload)) {
      shortages.onLoadedBatch();
    }
    if (!commitMessages.isEmpty()) {
      messages.addAll(commitMessages.values());
      commitMessages.clear();
    }
    outcomes.record(event.getTransactionId(), true, snapshot.rows());
    commitCount++;
  }

  private void writeLoaded(Change change) {
    batch.putUncached(change.key(), Objects.requireNonNull(change.value()));
  }

  private void writeChange(Change change) {
    if (ReservedKeys.isAnnotation(change.key())) {
      return;
    }
    if (ReservedKeys.isMessage(change.key())) {
      commitMessages.putIfAbsent(new Key(change.key()), Objects.requireNonNull(change.value()));
      return;
    }
    change.addTo(batch);
    if (change.kind() == Change.Kind.DELETE) {
      deletions.addDeletion(new Key(change.key()), lastLsn + 1);
    }
    if (Arrays.equals(change.key(), ReservedKeys.SCHEMA_VERSION)) {
      schemaVersion = decodeSchemaVersion(change.value());
    }
  }

  private static long decodeSchemaVersion(byte @Nullable [] value) {
    return value == null ? 0 : ByteBuffer.wrap(value).getLong();
  }

  /** Keeps {@link #unstagedCost} equal to the sum over the undecided buffers. */
  private final class BufferHandler implements TransactionAssembler.Handler<ChangeBuffer> {
    @Override
    public ChangeBuffer createBuffer(LogEvent firstEvent) {
      return new ChangeBuffer(firstEvent.getTransactionId(), firstEvent.getLsn(), lastTerm);
    }

    @Override
    public void addChanges(ChangeBuffer buffer, ByteBuffer payload) {
      if (Payload.getType(payload) == Payload.SORTED) {
        addSorted(buffer, payload);
        return;
      }
      unstagedCost -= buffer.getUnstagedCost();
      buffer.add(payload);
      unstagedCost += buffer.getUnstagedCost();
      shortages.checkBufferedChanges(buffer);
      stageIfOverLimit(buffer);
    }

    @Override
    public void truncateChanges(ChangeBuffer buffer, int keptCount) {
      unstagedCost -= buffer.getUnstagedCost();
      buffer.truncate(keptCount);
      unstagedCost += buffer.getUnstagedCost();
    }

    @Override
    public void commitBuffer(ChangeBuffer buffer, LogEvent commit) {
      if (isUnapplied(commit)) {
        unstagedCost -= buffer.getUnstagedCost();
        shortages.onDecided(buffer);
        redo(commit, buffer);
      } else {
        discardBuffer(buffer);
      }
    }

    @Override
    public void discardBuffer(ChangeBuffer buffer) {
      buffer.discardSortedFiles();
      shortages.onDecided(buffer);
      unstagedCost -= buffer.getUnstagedCost();
    }
  }
}
