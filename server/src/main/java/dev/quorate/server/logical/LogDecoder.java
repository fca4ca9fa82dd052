package dev.quorate.server.logical;

import dev.quorate.replication.LogEvent;
import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.catalog.CatalogHistory;
import dev.quorate.sql.catalog.Table;
import dev.quorate.sql.codec.Annotation;
import dev.quorate.transaction.ReservedKeys;
import dev.quorate.transaction.apply.Payload;
import dev.quorate.transaction.apply.TransactionAssembler;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.IntSummaryStatistics;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Passes the {@link Annotation}s of committed transactions to a {@link PgOutputEncoder}, in commit
 * order. Past a limit, it keeps only the LSNs of an undecided transaction's events, and reads them
 * again at its commit.
 */
final class LogDecoder {
  private static final long MAX_CACHED_BYTES = 8 << 20;
  private static final int ANNOTATION_OVERHEAD_BYTES = 48;

  /**
   * One event of an undecided transaction.
   *
   * @param changeCount of the transaction, up to and including this event
   * @param annotations null if they must be read again
   */
  private record Part(
      long lsn, int changeCount, @Nullable List<Annotation> annotations, long cachedBytes) {}

  private record Buffer(long firstLsn, List<Part> parts) {
    int getChangeCount() {
      return parts.isEmpty() ? 0 : parts.getLast().changeCount();
    }
  }

  private final LogReader reader;
  private final ReadAdmission admission;
  private final PgOutputEncoder encoder;
  private final StreamPublications publications;
  private final Slot.Checkpoint start;
  private final long startPosition;
  private final TransactionAssembler<Buffer> assembler = new TransactionAssembler<>(new Handler());
  private final Map<Integer, byte[]> pendingRecords = new TreeMap<>();

  /** The last read. Only one is kept, so that {@link #admission} covers all that is live. */
  private List<LogEvent> events = List.of();

  private Slot.Checkpoint checkpoint;
  private long lastLsn;
  private long significantLsn;
  private int catalogNumber;
  private long cachedBytes;
  private boolean writesSlots;

  /**
   * {@code encoder} has the catalog of {@code start}, and gets the commits from {@code
   * startPosition}.
   */
  LogDecoder(
      LogReader reader,
      ReadAdmission admission,
      PgOutputEncoder encoder,
      Slot.Checkpoint start,
      long startPosition) {
    this.reader = reader;
    this.admission = admission;
    this.encoder = encoder;
    publications = encoder.getPublications();
    this.start = start;
    checkpoint = start;
    this.startPosition = startPosition;
    lastLsn = start.restartLsn() - 1;
    catalogNumber = start.catalogNumber();
  }

  /** Decodes some events, while {@code continues} holds. Returns false if there were none. */
  boolean decodeEvents(LongPredicate continues) {
    boolean hasProgress = false;
    readEvents(lastLsn + 1, 0);
    // A commit can replace the events by earlier ones.
    while (hasEvent(lastLsn + 1) && continues.test(lastLsn + 1)) {
      writesSlots = false;
      assembler.addEvent(getEvent(++lastLsn));
      significantLsn = writesSlots ? significantLsn : lastLsn;
      hasProgress = true;
    }
    events = List.of();
    admission.releaseEvents();
    return hasProgress;
  }

  /** Replaces {@link #events}. The caller still needs an earlier event of {@code retainedBytes}. */
  private void readEvents(long fromLsn, int retainedBytes) {
    events = List.of();
    boolean retainsLargeEvent =
        Math.max(retainedBytes, encoder.getPendingBytes()) >= ReadAdmission.MIN_LARGE_BYTES;
    if (!retainsLargeEvent) {
      admission.releaseEvents();
    }
    events = reader.readEvents(fromLsn, admission::reserveRead);
    if (!retainsLargeEvent) {
      IntSummaryStatistics sizes =
          events.stream().mapToInt(LogEvent::getPayloadSize).summaryStatistics();
      admission.shrinkToEvents(sizes.getSum(), Math.max(0, sizes.getMax()));
    }
  }

  private boolean hasEvent(long lsn) {
    return !events.isEmpty()
        && events.getFirst().getLsn() <= lsn
        && lsn <= events.getLast().getLsn();
  }

  private LogEvent getEvent(long lsn) {
    return events.get((int) (lsn - events.getFirst().getLsn()));
  }

  /** Returns the LSN up to which all commits are decoded. */
  long getDecodedLsn() {
    return Math.max(lastLsn, start.lsn());
  }

  /**
   * The result precedes the drop of a publication until another has its name. A stream that started
   * after the drop would take the publication for one that has yet to be created.
   */
  Slot.Checkpoint getCheckpoint() {
    if (lastLsn > start.lsn() && !publications.hasDroppedPublication()) {
      Iterator<Buffer> undecided = assembler.getBuffers().iterator();
      checkpoint =
          new Slot.Checkpoint(
              lastLsn,
              undecided.hasNext() ? undecided.next().firstLsn() : lastLsn + 1,
              catalogNumber);
    }
    return checkpoint;
  }

  /** Returns the LSN of the last event that does not write the slots. */
  long getSignificantLsn() {
    return significantLsn;
  }

  private List<Annotation> extractAnnotations(ByteBuffer payload) {
    List<Annotation> annotations = new ArrayList<>();
    Payload.decodeChanges(
        payload,
        change -> {
          if (ReservedKeys.isAnnotation(change.key())) {
            annotations.add(Annotation.decode(Objects.requireNonNull(change.value())));
          } else if (ReservedKeys.isReserved(change.key())) {
            writesSlots |= Arrays.equals(change.key(), ReservedKeys.REPLICATION_SLOTS);
          }
        });
    return annotations;
  }

  private void decodeTransaction(Buffer buffer, LogEvent commit) {
    ByteBuffer payload = commit.getPayload();
    if (Payload.getCount(payload) != buffer.getChangeCount()) {
      throw new IllegalStateException(
          "%s follows %d changes, but %d were read"
              .formatted(commit, Payload.getCount(payload), buffer.getChangeCount()));
    }
    boolean isSent = Positions.ofCommit(commit.getLsn()) >= startPosition;
    encoder.startTransaction(commit);
    for (Part part : buffer.parts()) {
      List<Annotation> annotations = part.annotations();
      if (annotations == null) {
        annotations = extractAnnotations(readPayload(part.lsn(), commit));
      }
      decodeAnnotations(part.lsn(), annotations, commit, isSent);
    }
    decodeAnnotations(commit.getLsn(), extractAnnotations(payload), commit, isSent);
    applyPendingRecords(isSent);
    encoder.finishTransaction();
  }

  private ByteBuffer readPayload(long lsn, LogEvent commit) {
    if (lsn == commit.getLsn()) {
      return commit.getPayload();
    }
    if (!hasEvent(lsn)) {
      readEvents(lsn, commit.getPayloadSize());
    }
    return getEvent(lsn).getPayload();
  }

  private void decodeAnnotations(
      long lsn, List<Annotation> annotations, LogEvent commit, boolean isSent) {
    Map<Integer, Set<Integer>> storageIdsByIndex =
        isSent && mayLackPublication(annotations)
            ? UnpublishedWrites.extractStorageIds(readPayload(lsn, commit))
            : Map.of();
    for (int index = 0; index < annotations.size(); index++) {
      checkRowWrites(storageIdsByIndex.get(index));
      Annotation annotation = annotations.get(index);
      switch (annotation.kind()) {
        case CATALOG_RECORD -> pendingRecords.put(annotation.number(), annotation.content());
        case CATALOG_NUMBER -> catalogNumber = annotation.number();
        case WRITTEN_STORAGE ->
            checkRowWrites(isSent ? UnpublishedWrites.decodeStorageIds(annotation) : null);
        default -> {
          if (isSent) {
            applyPendingRecords(true);
            encoder.encodeChange(Positions.ofChange(lsn, index), annotation);
          }
        }
      }
    }
    checkRowWrites(storageIdsByIndex.get(annotations.size()));
  }

  private boolean mayLackPublication(List<Annotation> annotations) {
    if (publications.hasDroppedPublication() || !pendingRecords.isEmpty()) {
      return true;
    }
    for (Annotation annotation : annotations) {
      if (annotation.kind() == Annotation.Kind.CATALOG_RECORD) {
        return true;
      }
    }
    return false;
  }

  /** No stored write is logged among the records of one schema change, so it completes them. */
  private void checkRowWrites(@Nullable Set<Integer> storageIds) {
    if (storageIds != null) {
      applyPendingRecords(true);
      if (publications.hasDroppedPublication()) {
        checkWrites(UnpublishedWrites.listWrittenTables(encoder.getCatalog(), storageIds));
      }
    }
  }

  private void checkWrites(List<Table> tables) {
    tables.forEach(table -> publications.checkUnpublishedWrite(encoder.getCatalog(), table));
  }

  private void applyPendingRecords(boolean isSent) {
    if (pendingRecords.isEmpty()) {
      return;
    }
    Catalog before = encoder.getCatalog();
    encoder.setCatalog(CatalogHistory.applyRecords(before, pendingRecords));
    if (isSent && publications.hasDroppedPublication()) {
      checkWrites(
          UnpublishedWrites.listReplacedTables(
              before, encoder.getCatalog(), pendingRecords.keySet()));
    }
    pendingRecords.clear();
  }

  private final class Handler implements TransactionAssembler.Handler<Buffer> {
    @Override
    public Buffer createBuffer(LogEvent firstEvent) {
      return new Buffer(firstEvent.getLsn(), new ArrayList<>());
    }

    @Override
    public void addChanges(Buffer buffer, ByteBuffer payload) {
      List<Annotation> annotations = extractAnnotations(payload);
      long sizeBytes = 0;
      for (Annotation annotation : annotations) {
        sizeBytes += ANNOTATION_OVERHEAD_BYTES + annotation.content().length;
      }
      int changeCount = buffer.getChangeCount() + Payload.getCount(payload);
      // A wide row is read again, so that it queues for the memory of its message.
      if (sizeBytes < ReadAdmission.MIN_LARGE_BYTES
          && cachedBytes + sizeBytes <= MAX_CACHED_BYTES) {
        cachedBytes += sizeBytes;
        buffer.parts().add(new Part(lastLsn, changeCount, annotations, sizeBytes));
      } else {
        buffer.parts().add(new Part(lastLsn, changeCount, null, 0));
      }
    }

    @Override
    public void truncateChanges(Buffer buffer, int keptCount) {
      while (buffer.getChangeCount() > keptCount) {
        cachedBytes -= buffer.parts().removeLast().cachedBytes();
      }
    }

    @Override
    public void commitBuffer(Buffer buffer, LogEvent commit) {
      // An earlier transaction may have begun before the events that were read.
      if (commit.getLsn() > start.lsn()) {
        decodeTransaction(buffer, commit);
      }
      discardBuffer(buffer);
    }

    @Override
    public void discardBuffer(Buffer buffer) {
      truncateChanges(buffer, 0);
    }
  }
}
