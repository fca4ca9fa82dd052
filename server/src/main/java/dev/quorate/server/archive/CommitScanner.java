package dev.quorate.server.archive;

import dev.quorate.replication.LogEvent;
import dev.quorate.server.archive.CommitSummary.TableChanges;
import dev.quorate.sql.codec.KeySpace;
import dev.quorate.transaction.ReservedKeys;
import dev.quorate.transaction.apply.Change;
import dev.quorate.transaction.apply.Payload;
import dev.quorate.transaction.apply.TransactionAssembler;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Summarizes an archive's commits, so that an operator can find a mistaken one. */
public final class CommitScanner {
  private static final byte DATA_MARKER = KeySpace.DATA.getPrefix(0)[0];
  private static final byte PENDING_STORAGE_MARKER = KeySpace.PENDING_STORAGE.getPrefix(0)[0];
  private static final TableChanges NO_CHANGES = new TableChanges(0, 0, false);
  private static final TableChanges WRITE = new TableChanges(1, 0, false);
  private static final TableChanges DELETION = new TableChanges(0, 1, false);
  private static final TableChanges DISCARD = new TableChanges(0, 0, true);

  /** The changes of one event. A rollback to a savepoint drops whole events. */
  private static final class EventChanges {
    final Map<Integer, TableChanges> changesByStorageId = new HashMap<>();
    final List<Change> pendingStorageChanges = new ArrayList<>(0);
    int changeCount;
    boolean changesSchema;

    EventChanges(ByteBuffer payload) {
      Payload.decodeChanges(payload, this::addChange);
    }

    private void addChange(Change change) {
      changeCount++;
      changesSchema |= Arrays.equals(change.key(), ReservedKeys.SCHEMA_VERSION);
      if (change.key()[0] == PENDING_STORAGE_MARKER) {
        pendingStorageChanges.add(change);
      } else if (change.key()[0] == DATA_MARKER) {
        TableChanges added =
            switch (change.kind()) {
              case PUT -> WRITE;
              case DELETE -> DELETION;
              case DELETE_RANGE -> DISCARD;
            };
        changesByStorageId.merge(KeySpace.getId(change.key()), added, TableChanges::add);
      }
    }
  }

  private final TableNames names;

  /** A bulk load commits batches under IDs of their own, to storage that no table has yet. */
  private final Map<Integer, TableChanges> batchesByPendingStorageId = new HashMap<>();

  private CommitScanner(TableNames names) {
    this.names = names;
  }

  /**
   * Passes the commits that changed rows or the schema between two times to {@code consumer}, in
   * log order. Those with no time, from before the archiver started, are passed unless the first
   * time after them precedes {@code sinceMicros}.
   */
  public static void scanCommits(
      LogArchive archive, long sinceMicros, long untilMicros, Consumer<CommitSummary> consumer)
      throws IOException {
    CommitScanner scanner = new CommitScanner(TableNames.read(archive.getDirectory()));
    long fromLsn = archive.findLsnBefore(sinceMicros);
    long minUntimedLsn = findMinUntimedLsn(archive, fromLsn, sinceMicros);
    var assembler =
        new TransactionAssembler<>(
            scanner
            .new SummaryHandler(summary -> {
              long micros = summary.commitMicros();
              // A later time does not end the scan, because the clock may have been set back since.
              boolean isInPeriod =
                  micros == Payload.NO_TIME
                      ? summary.lsn() >= minUntimedLsn
                      : micros >= sinceMicros && micros <= untilMicros;
              if (isInPeriod) {
                consumer.accept(summary);
              }
            }));
    try (ArchiveReader reader = archive.openReader(fromLsn, archive.getLastLsn(), "scanned")) {
      while (reader.hasNext()) {
        assembler.addEvent(reader.readEvent());
      }
    }
  }

  /**
   * Returns the lowest LSN at which a commit with no time may be as late as {@code sinceMicros}.
   */
  private static long findMinUntimedLsn(LogArchive archive, long fromLsn, long sinceMicros)
      throws IOException {
    try (ArchiveReader reader = archive.openReader(fromLsn, archive.getLastLsn(), "scanned")) {
      while (reader.hasNext()) {
        LogEvent event = reader.readEvent();
        long micros = CommitTimes.getCommitMicros(event);
        if (micros != Payload.NO_TIME) {
          return micros < sinceMicros ? event.getLsn() : fromLsn;
        }
      }
    }
    return fromLsn;
  }

  private CommitSummary summarizeCommit(LogEvent commit, List<EventChanges> events) {
    boolean partial = sumChangeCounts(events) != Payload.getCount(commit.getPayload());
    events.add(new EventChanges(commit.getPayload()));
    Map<String, TableChanges> changesByTable = new TreeMap<>();
    boolean changesSchema = events.stream().anyMatch(event -> event.changesSchema);
    Map<Integer, TableChanges> changesByStorageId = new HashMap<>();
    for (EventChanges event : events) {
      event.changesByStorageId.forEach((storageId, changes) -> {
        boolean isBatch = !changesSchema && batchesByPendingStorageId.containsKey(storageId);
        (isBatch ? batchesByPendingStorageId : changesByStorageId)
            .merge(storageId, changes, TableChanges::add);
      });
    }
    for (EventChanges event : events) {
      event.pendingStorageChanges.forEach(
          change -> trackPendingStorage(change, changesByStorageId));
    }
    changesByStorageId.forEach((storageId, changes) -> {
      if (!names.isSecondaryIndex(storageId)) {
        changesByTable.merge(names.getName(storageId), changes, TableChanges::add);
      }
    });
    return new CommitSummary(
        commit.getTransactionId(),
        commit.getLsn(),
        CommitTimes.getCommitMicros(commit),
        changesByTable,
        changesSchema,
        partial);
  }

  /**
   * The transaction that ends a pending record gets its batches, unless they were discarded. If it
   * discards that storage itself, the rows have moved to a load's storage or were never committed.
   */
  private void trackPendingStorage(Change change, Map<Integer, TableChanges> changesByStorageId) {
    int storageId = KeySpace.getId(change.key());
    if (change.kind() == Change.Kind.PUT) {
      batchesByPendingStorageId.putIfAbsent(storageId, NO_CHANGES);
      return;
    }
    TableChanges batches = batchesByPendingStorageId.remove(storageId);
    TableChanges own = changesByStorageId.getOrDefault(storageId, NO_CHANGES);
    if (own.discarded()) {
      changesByStorageId.remove(storageId);
      if (own.deletedCount() > 0) {
        changesByStorageId.put(storageId, new TableChanges(0, own.deletedCount(), false));
      }
    } else if (batches != null && batches.writtenCount() > 0 && !batches.discarded()) {
      changesByStorageId.merge(storageId, batches, TableChanges::add);
    }
  }

  private static int sumChangeCounts(List<EventChanges> events) {
    return events.stream().mapToInt(event -> event.changeCount).sum();
  }

  private final class SummaryHandler implements TransactionAssembler.Handler<List<EventChanges>> {
    private final Consumer<CommitSummary> consumer;

    SummaryHandler(Consumer<CommitSummary> consumer) {
      this.consumer = consumer;
    }

    @Override
    public List<EventChanges> createBuffer(LogEvent firstEvent) {
      return new ArrayList<>();
    }

    @Override
    public void addChanges(List<EventChanges> events, ByteBuffer payload) {
      events.add(new EventChanges(payload));
    }

    @Override
    public void truncateChanges(List<EventChanges> events, int keptCount) {
      for (int count = sumChangeCounts(events); count > keptCount; ) {
        count -= events.removeLast().changeCount;
      }
    }

    @Override
    public void commitBuffer(List<EventChanges> events, LogEvent commit) {
      CommitSummary summary = summarizeCommit(commit, events);
      if (summary.changesSchema() || summary.partial() || !summary.changesByTable().isEmpty()) {
        consumer.accept(summary);
      }
    }
  }
}
