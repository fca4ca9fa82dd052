package dev.quorate.replication.protocol;

import dev.quorate.replication.Configuration;
import dev.quorate.replication.LogEvent;
import dev.quorate.replication.LogPosition;
import dev.quorate.replication.LogRange;
import dev.quorate.replication.ReplicaSettings;
import dev.quorate.replication.ReplicaStatus.Takeover;
import dev.quorate.replication.SnapshotDescriptor;
import dev.quorate.replication.TakeoverDecision;
import dev.quorate.replication.TransactionIds;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Everything in memory that derives from the log, kept in step through appends and cuts. */
final class LogIndex {
  final TermIndex terms;
  final EventCache cache;
  final TransactionTable transactions;

  /** The row store that the log continues, as it was at startup or when it was installed. */
  final SnapshotDescriptor snapshot;

  private final TreeMap<Long, Configuration> configurationsByLsn = new TreeMap<>();
  private final TreeMap<Long, Takeover> takeoversByLsn = new TreeMap<>();

  /** A sample of the events by byte offset, which converts a retention size to an LSN. */
  private final TreeMap<Long, Long> lsnsByOffset = new TreeMap<>();

  private final long sampleIntervalBytes;

  /**
   * Bounds the table's undo records when the applier is far behind. Backpressure keeps a tail that
   * could be cut within the coordinator's cache, which holds fewer events than this.
   */
  private final long maxUndoEventCount;

  private long endOffset;
  private long nextSampleOffset;

  LogIndex(LogPosition base, SnapshotDescriptor snapshot, ReplicaSettings settings) {
    this.snapshot = snapshot;
    sampleIntervalBytes = settings.maxBatchBytes();
    maxUndoEventCount = settings.maxCacheBytes() / EventCache.EVENT_OVERHEAD_BYTES;
    terms = new TermIndex(base);
    cache = new EventCache(base.lsn() + 1);
    transactions = new TransactionTable(snapshot.replayLsn());
    if (snapshot.configuration() != null) {
      configurationsByLsn.put(snapshot.configurationLsn(), snapshot.configuration());
    }
  }

  void append(LogEvent event) {
    long lsn = event.getLsn();
    terms.append(event.getTerm(), lsn);
    cache.add(event);
    addBytes(lsn, event.getEncodedSize());
    transactions.releaseThrough(lsn - maxUndoEventCount);
    boolean inTable = lsn >= transactions.getStartLsn();
    switch (event.getStatus()) {
      case ACTIVE, COMMITTED, ABORTED -> {
        if (inTable && event.getTransactionId() != TransactionIds.NONE) {
          transactions.record(event);
        }
      }
      case OPENING -> {
        TakeoverDecision decision = TakeoverDecision.decode(event.getPayload());
        takeoversByLsn.put(lsn, new Takeover(event.getTerm(), lsn, decision));
        if (inTable) {
          transactions.recordOpening(lsn, decision.undone());
        }
      }
      case CONFIGURATION -> {
        if (lsn > snapshot.configurationLsn()) {
          configurationsByLsn.put(lsn, Configuration.decode(event.getPayload()));
        }
      }
    }
  }

  /** Appends events that precede the store's replay LSN, and so matter only to laggards. */
  void append(LogRange range) {
    terms.append(range);
    cache.skipTo(range.lastLsn() + 1);
    addBytes(range.firstLsn(), range.sizeBytes());
  }

  /** Counts disk space that follows the last event and holds none. */
  void addPadding(long bytes) {
    endOffset += bytes;
  }

  private void addBytes(long lsn, long bytes) {
    if (endOffset >= nextSampleOffset) {
      lsnsByOffset.put(endOffset, lsn);
      nextSampleOffset = endOffset + sampleIntervalBytes;
    }
    endOffset += bytes;
  }

  void truncateAfter(long lsn) {
    terms.truncateAfter(lsn);
    cache.truncateAfter(lsn);
    transactions.rollBackTo(lsn);
    configurationsByLsn.tailMap(Math.max(lsn, snapshot.configurationLsn()), false).clear();
    takeoversByLsn.tailMap(lsn, false).clear();
    while (!lsnsByOffset.isEmpty() && lsnsByOffset.lastEntry().getValue() > lsn) {
      endOffset = lsnsByOffset.pollLastEntry().getKey();
      nextSampleOffset = endOffset;
    }
  }

  /** Forgets the events up to {@code lsn}, which must be committed and delivered. */
  void advanceBase(long lsn) {
    terms.advanceBase(lsn);
    Long lastOpeningLsn = takeoversByLsn.floorKey(lsn);
    if (lastOpeningLsn != null) {
      takeoversByLsn.headMap(lastOpeningLsn).clear();
    }
    while (!lsnsByOffset.isEmpty() && lsnsByOffset.firstEntry().getValue() <= lsn) {
      lsnsByOffset.pollFirstEntry();
    }
  }

  /** Returns the size of the events in the log, less at most one sample interval. */
  long getSizeBytes() {
    return lsnsByOffset.isEmpty() ? 0 : endOffset - lsnsByOffset.firstKey();
  }

  /** Returns an LSN from which the log has at least {@code bytes}, or 0 if it is shorter. */
  long findLsnRetaining(long bytes) {
    Map.Entry<Long, Long> sample = lsnsByOffset.floorEntry(endOffset - bytes);
    return sample == null ? 0 : sample.getValue();
  }

  /** Returns the last configuration at or before {@code lsn}. */
  @Nullable Configuration findConfiguration(long lsn) {
    Map.Entry<Long, Configuration> entry = configurationsByLsn.floorEntry(lsn);
    return entry == null ? null : entry.getValue();
  }

  /** Returns the LSN of the last configuration, or 0. */
  long getConfigurationLsn() {
    return configurationsByLsn.isEmpty() ? 0 : configurationsByLsn.lastKey();
  }

  @Nullable Takeover findLastTakeover() {
    return takeoversByLsn.isEmpty() ? null : takeoversByLsn.lastEntry().getValue();
  }
}
