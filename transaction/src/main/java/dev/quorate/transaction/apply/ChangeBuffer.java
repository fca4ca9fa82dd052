package dev.quorate.transaction.apply;

import dev.quorate.storage.rows.RowBatch;
import dev.quorate.storage.rows.RowStore;
import dev.quorate.storage.rows.RowStoreException;
import dev.quorate.storage.rows.SortedFiles;
import dev.quorate.storage.rows.StagedWrites;
import dev.quorate.transaction.ReservedKeys;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A replica's copy of the changes of one undecided transaction. A prefix of its events may be
 * staged: decoded and sorted ahead of the commit record.
 */
final class ChangeBuffer {
  private record PostponedChange(int changeIndex, Change change) {}

  /** Sorting one change takes about as long as copying this many bytes of it. */
  private static final int CHANGE_COST_BYTES = 128;

  /** Keeps the row store and the metadata writable. */
  static final long MIN_FREE_BYTES = 16 << 20;

  final long transactionId;
  final long firstLsn;
  final long termBeforeFirstLsn;
  final LoggedChanges logged = new LoggedChanges();

  /** The events after the staged ones. */
  private final List<ByteBuffer> payloads = new ArrayList<>();

  /**
   * The range deletions and messages of the staged events. They apply after all other changes, so
   * they need no staging.
   */
  private final List<PostponedChange> postponedChanges = new ArrayList<>();

  private @Nullable SortedFiles sortedFiles;
  private @Nullable RuntimeException sortedFilesFailure;
  private long decodedBytes;
  private @Nullable StagedWrites staged;
  private int stagedChangeCount;
  private int stagedEventCount;
  private long stagedCost;
  private long unstagedCost;
  private boolean hasStagedDeletion;

  ChangeBuffer(long transactionId, long firstLsn, long termBeforeFirstLsn) {
    this.transactionId = transactionId;
    this.firstLsn = firstLsn;
    this.termBeforeFirstLsn = termBeforeFirstLsn;
  }

  /** Adds a CHANGES payload. */
  void add(ByteBuffer payload) {
    payloads.add(payload);
    logged.add(payload);
    unstagedCost += getCost(payload);
    decodedBytes += Payload.getDecodedSize(payload);
  }

  /**
   * Adds a SORTED payload, whose changes go to files of {@code store} at once. A full disk, which
   * has {@code usableBytes} left, fails only a commit: an abort must stay reachable in the log.
   */
  void addSorted(ByteBuffer payload, RowStore store, long usableBytes) {
    logged.add(payload);
    decodedBytes += Payload.getDecodedSize(payload);
    if (sortedFiles == null) {
      sortedFiles = store.createSortedFiles();
    }
    if (sortedFilesFailure != null) {
      return;
    }
    if (usableBytes - Payload.getDecodedSize(payload) < MIN_FREE_BYTES) {
      abandonSortedFiles(
          RowStoreException.createOutOfSpace(
              "the table files of transaction %d have left only %d MiB of disk space"
                  .formatted(transactionId, usableBytes >> 20)));
      return;
    }
    SortedFiles files = sortedFiles;
    try {
      Payload.decodeChanges(
          payload,
          change -> {
            if (!ReservedKeys.isReserved(change.key())) {
              files.add(change.key(), change.value());
            }
            hasStagedDeletion |= change.kind() == Change.Kind.DELETE;
          });
    } catch (RowStoreException e) {
      if (!e.isOutOfSpace()) {
        throw e;
      }
      abandonSortedFiles(e);
    }
  }

  /** Deletes the files and writes no more. {@link #checkComplete} then throws {@code failure}. */
  void abandonSortedFiles(RuntimeException failure) {
    discardSortedFiles();
    sortedFilesFailure = failure;
  }

  /** Throws if changes are missing, so that the commit cannot be applied. */
  void checkComplete() {
    if (sortedFilesFailure != null) {
      throw sortedFilesFailure;
    }
  }

  boolean hasRunOutOfSpace() {
    return sortedFilesFailure instanceof RowStoreException;
  }

  /** Returns the size of all changes that were added, rolled back or not. */
  long getDecodedBytes() {
    return decodedBytes;
  }

  @Nullable SortedFiles getSortedFiles() {
    return sortedFiles;
  }

  void discardSortedFiles() {
    if (sortedFiles != null && sortedFilesFailure == null) {
      sortedFiles.discard();
    }
  }

  /** Drops all but the first {@code keptCount} changes. */
  void truncate(int keptCount) {
    logged.truncate(keptCount);
    int eventCount = logged.getEventCount();
    while (!payloads.isEmpty() && stagedEventCount + payloads.size() > eventCount) {
      unstagedCost -= getCost(payloads.removeLast());
    }
    if (staged != null && stagedEventCount > eventCount) {
      stagedEventCount = eventCount;
      stagedChangeCount = logged.getCount();
      while (!postponedChanges.isEmpty()
          && postponedChanges.getLast().changeIndex() >= stagedChangeCount) {
        postponedChanges.removeLast();
      }
      staged.truncate(stagedChangeCount - postponedChanges.size());
    }
  }

  /** Returns the work that a commit record would cause, in bytes to copy. */
  long getUnstagedCost() {
    return unstagedCost;
  }

  /** Returns the cost of everything that has been staged, rolled back or not. */
  long getStagedCost() {
    return stagedCost;
  }

  /** Returns whether the deletion of a key has been staged, rolled back or not. */
  boolean hasStagedDeletion() {
    return hasStagedDeletion;
  }

  /** Stages every change so far. */
  void stage() {
    if (staged == null) {
      staged = new StagedWrites();
    }
    RowBatch batch = new RowBatch();
    for (ByteBuffer payload : payloads) {
      Payload.decodeChanges(
          payload,
          change -> {
            if (change.kind() == Change.Kind.DELETE_RANGE || ReservedKeys.isMessage(change.key())) {
              postponedChanges.add(new PostponedChange(stagedChangeCount, change));
            } else {
              change.addTo(batch);
              hasStagedDeletion |= change.kind() == Change.Kind.DELETE;
            }
            stagedChangeCount++;
          });
    }
    staged.add(batch);
    stagedEventCount += payloads.size();
    payloads.clear();
    stagedCost += unstagedCost;
    unstagedCost = 0;
  }

  private static long getCost(ByteBuffer payload) {
    return Payload.getDecodedSize(payload) + (long) CHANGE_COST_BYTES * Payload.getCount(payload);
  }

  @Nullable StagedWrites getStaged() {
    return staged;
  }

  void forEachUnstagedChange(Consumer<Change> action) {
    for (int index = 0; index < postponedChanges.size(); index++) {
      action.accept(postponedChanges.get(index).change());
    }
    for (int index = 0; index < payloads.size(); index++) {
      Payload.decodeChanges(payloads.get(index), action);
    }
  }
}
