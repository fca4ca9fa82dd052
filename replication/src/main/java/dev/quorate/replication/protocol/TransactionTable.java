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
import org.jspecify.annotations.Nullable;

/**
 * The transactions in flight at the end of the log. It is a function of the log alone, so cutting
 * the log rolls it back. The buffered writes are the applier's.
 */
final class TransactionTable {
  private record Change(@Nullable TransactionEntry previous, TransactionEntry current) {}

  /** The table has seen no event before this LSN. */
  private final long startLsn;

  private final Map<Long, TransactionEntry> active = new HashMap<>();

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

  void record(LogEvent event) {
    update(event.getTransactionId(), event.getStatus(), event.getLsn());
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
    active.forEach((transactionId, entry) -> actualLastLsns.put(transactionId, entry.lastLsn()));
    if (!actualLastLsns.equals(expectedLastLsns)) {
      throw new IllegalStateException(
          "the opening event at LSN %d undoes transactions %s, but the local table has %s"
              .formatted(lsn, expectedLastLsns, actualLastLsns));
    }
    for (TransactionEntry entry : listActive()) {
      update(entry.transactionId(), EventStatus.ABORTED, lsn);
    }
  }

  private void update(long transactionId, EventStatus status, long lsn) {
    Long key = transactionId;
    TransactionEntry previous = status == EventStatus.ACTIVE ? active.get(key) : active.remove(key);
    TransactionEntry current =
        previous == null
            ? new TransactionEntry(transactionId, status, lsn, lsn, 1)
            : new TransactionEntry(
                transactionId, status, previous.firstLsn(), lsn, previous.eventCount() + 1);
    if (status == EventStatus.ACTIVE) {
      active.put(key, current);
    }
    changes.addLast(new Change(previous, current));
  }

  boolean canRollBackTo(long lsn) {
    return lsn >= releasedLsn;
  }

  void rollBackTo(long lsn) {
    if (!canRollBackTo(lsn)) {
      throw new IllegalStateException("cannot roll back to LSN " + lsn + ", below " + releasedLsn);
    }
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
