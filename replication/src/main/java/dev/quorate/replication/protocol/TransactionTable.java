package dev.quorate.replication.protocol;

import dev.quorate.replication.EventStatus;
import dev.quorate.replication.LogEvent;
import dev.quorate.replication.TransactionEntry;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The transactions in flight at the end of the log. It is a function of the log alone, so cutting
 * the log rolls it back. The buffered writes are the applier's.
 */
final class TransactionTable {
  /** A smaller transaction is applied in a negligible part of any timeout. */
  private static final long LARGE_COMMIT_BYTES = 1 << 20;

  /** {@code commitBytes} is the part of {@code bytes} that the commit record may have to apply. */
  private record Row(TransactionEntry entry, long bytes, long commitBytes) {
    Row extend(EventStatus status, long lsn, int eventBytes) {
      return new Row(
          new TransactionEntry(
              entry.transactionId(), status, entry.firstLsn(), lsn, entry.eventCount() + 1),
          bytes + eventBytes,
          commitBytes + eventBytes);
    }
  }

  private record Change(@Nullable Row previous, TransactionEntry current) {}

  /** The table has seen no event before this LSN. */
  private final long startLsn;

  private final Map<Long, Row> active = new HashMap<>();
  private final TreeMap<Long, Long> largeCommitBytesByLsn = new TreeMap<>();

  /** The changes that a cut could still undo, in log order; this is where decided entries live. */
  private final ArrayDeque<Change> changes = new ArrayDeque<>();

  private long releasedLsn;

  TransactionTable(long startLsn) {
    this.startLsn = startLsn;
  }

  long getStartLsn() {
    return startLsn;
  }

  int getActiveCount() {
    return active.size();
  }

  /** Returns the size of the events of an active transaction. */
  long getLoggedBytes(long transactionId) {
    return Objects.requireNonNull(active.get(transactionId)).bytes();
  }

  boolean isActive(long transactionId) {
    return active.containsKey(transactionId);
  }

  /** Only the coordinator knows this, and only its own timeouts use the sizes of commits. */
  void excludeLastEventFromCommitSize() {
    Change last = changes.peekLast();
    if (last != null) {
      long commitBytes = last.previous() == null ? 0 : last.previous().commitBytes();
      active.computeIfPresent(
          last.current().transactionId(),
          (_, row) -> new Row(row.entry(), row.bytes(), commitBytes));
    }
  }

  void record(LogEvent event) {
    update(event.getTransactionId(), event.getStatus(), event.getLsn(), event.getEncodedSize());
  }

  /** Aborts every active transaction, after checking that the coordinator decided the same. */
  void recordOpening(long lsn, List<TransactionEntry> undone) {
    Map<Long, Long> expectedLastLsns = new HashMap<>();
    for (TransactionEntry entry : undone) {
      if (entry.lastLsn() >= startLsn) {
        expectedLastLsns.put(entry.transactionId(), entry.lastLsn());
      }
    }
    Map<Long, Long> actualLastLsns = new HashMap<>();
    active.forEach(
        (transactionId, row) -> actualLastLsns.put(transactionId, row.entry().lastLsn()));
    if (!actualLastLsns.equals(expectedLastLsns)) {
      throw new IllegalStateException(
          "the opening event at LSN %d undoes transactions %s, but the local table has %s"
              .formatted(lsn, expectedLastLsns, actualLastLsns));
    }
    for (TransactionEntry entry : listActive()) {
      update(entry.transactionId(), EventStatus.ABORTED, lsn, 0);
    }
  }

  private void update(long transactionId, EventStatus status, long lsn, int eventBytes) {
    Long key = transactionId;
    Row previous = status == EventStatus.ACTIVE ? active.get(key) : active.remove(key);
    Row current =
        previous == null
            ? new Row(
                new TransactionEntry(transactionId, status, lsn, lsn, 1), eventBytes, eventBytes)
            : previous.extend(status, lsn, eventBytes);
    if (status == EventStatus.ACTIVE) {
      active.put(key, current);
    } else if (status == EventStatus.COMMITTED && current.commitBytes() >= LARGE_COMMIT_BYTES) {
      largeCommitBytesByLsn.put(lsn, current.commitBytes());
    }
    changes.addLast(new Change(previous, current.entry()));
  }

  /** Returns the size of the largest large transaction committed up to {@code lsn}, or 0. */
  long getLargestCommitBytes(long lsn) {
    return largeCommitBytesByLsn.headMap(lsn, true).values().stream().reduce(0L, Math::max);
  }

  void forgetCommitSizesThrough(long lsn) {
    largeCommitBytesByLsn.headMap(lsn, true).clear();
  }

  boolean canRollBackTo(long lsn) {
    return lsn >= releasedLsn;
  }

  void rollBackTo(long lsn) {
    if (!canRollBackTo(lsn)) {
      throw new IllegalStateException("cannot roll back to LSN " + lsn + ", below " + releasedLsn);
    }
    largeCommitBytesByLsn.tailMap(lsn, false).clear();
    while (!changes.isEmpty() && changes.getLast().current().lastLsn() > lsn) {
      Change change = changes.removeLast();
      if (change.previous() == null) {
        active.remove(change.current().transactionId());
      } else {
        active.put(change.current().transactionId(), change.previous());
      }
    }
  }

  /** Drops the entries decided up to {@code lsn}, and the ability to roll back before it. */
  void releaseThrough(long lsn) {
    while (!changes.isEmpty() && changes.getFirst().current().lastLsn() <= lsn) {
      releasedLsn = changes.removeFirst().current().lastLsn();
    }
  }

  /** Lists the transactions with no decision in the log, oldest first. */
  List<TransactionEntry> listActive() {
    return active.values().stream()
        .map(Row::entry)
        .sorted(Comparator.comparingLong(TransactionEntry::firstLsn))
        .toList();
  }

  /** Lists the active transactions, then those decided after {@code commitLsn}, newest first. */
  List<TransactionEntry> listUndecided(long commitLsn, int maxCount) {
    List<TransactionEntry> entries = new ArrayList<>(listActive());
    for (Change change : changes.reversed()) {
      if (change.current().lastLsn() <= commitLsn || entries.size() >= maxCount) {
        break;
      }
      if (change.current().status() != EventStatus.ACTIVE) {
        entries.add(change.current());
      }
    }
    return List.copyOf(entries.subList(0, Math.min(entries.size(), maxCount)));
  }
}
