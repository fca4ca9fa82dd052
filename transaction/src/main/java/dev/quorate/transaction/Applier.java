package dev.quorate.transaction;

import dev.quorate.replication.LogEvent;
import dev.quorate.storage.rows.RowBatch;
import dev.quorate.storage.rows.RowSnapshot;
import dev.quorate.storage.rows.RowStore;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Redoes and undoes transactions from the committed log. A transaction's changes are buffered until
 * its commit record writes them; an abort record or the next opening event drops them.
 *
 * <p>Events up to the store's applied LSN only rebuild the buffers. One thread uses an applier.
 */
final class Applier {
  /** The changes of one undecided transaction. */
  private static final class Buffer {
    final long firstLsn;
    final long termBeforeFirstLsn;
    final List<ByteBuffer> payloads = new ArrayList<>();
    final LoggedChanges logged = new LoggedChanges();

    Buffer(long firstLsn, long termBeforeFirstLsn) {
      this.firstLsn = firstLsn;
      this.termBeforeFirstLsn = termBeforeFirstLsn;
    }
  }

  /** Keeps readers moving while a replica catches up. A commit is never split across batches. */
  private static final int BATCH_TARGET_BYTES = 4 << 20;

  private static final ByteBuffer DECODED = ByteBuffer.allocate(0);

  private final RowStore store;
  private final OutcomeBitmaps outcomes = new OutcomeBitmaps();
  private final Consumer<Change> changeWriter = this::writeChange;

  /** In order of first LSN. */
  private final Map<Long, Buffer> buffers = new LinkedHashMap<>();

  private RowBatch batch = new RowBatch();
  private AppliedSnapshot snapshot;
  private long lastLsn;
  private long lastTerm;
  private long configurationLsn;
  private byte[] configuration;
  private long schemaVersion;
  private long commitCount;

  Applier(RowStore store) {
    this.store = store;
    AppliedState state = AppliedState.decode(store.getFlushed(ReservedKeys.APPLIED_STATE));
    lastLsn = state.replayLsn() - 1;
    lastTerm = state.termBeforeReplay();
    configurationLsn = state.configurationLsn();
    configuration = state.configuration();
    RowSnapshot rows = store.createSnapshot();
    schemaVersion = decodeSchemaVersion(rows.get(ReservedKeys.SCHEMA_VERSION));
    snapshot = new AppliedSnapshot(rows, state, schemaVersion, commitCount);
  }

  /** Returns the result of the last {@link #write}. The caller owns the reference to its rows. */
  AppliedSnapshot getSnapshot() {
    return snapshot;
  }

  /** Adds the next event to the batch; returns whether it requests a checksum of the rows. */
  boolean add(LogEvent event) {
    if (event.getLsn() != lastLsn + 1) {
      throw new IllegalStateException("expected LSN " + (lastLsn + 1) + ", but got " + event);
    }
    boolean isNew = event.getLsn() > snapshot.state().appliedLsn();
    boolean requestsChecksum = false;
    switch (event.getStatus()) {
      case ACTIVE -> buffer(event);
      case COMMITTED -> {
        Buffer buffer = buffers.remove(event.getTransactionId());
        if (isNew) {
          redo(event, buffer == null ? new Buffer(event.getLsn(), lastTerm) : buffer);
          requestsChecksum = Payload.getType(event.getPayload()) == Payload.CHECKSUM;
        }
      }
      case ABORTED -> {
        buffers.remove(event.getTransactionId());
        if (isNew) {
          outcomes.record(event.getTransactionId(), false, snapshot.rows());
        }
      }
      case OPENING -> {
        buffers.clear();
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
  boolean isBatchFull() {
    return batch.hasRangeDeletion() || batch.getSizeBytes() >= BATCH_TARGET_BYTES;
  }

  /** Writes the batch with its outcomes and applied state; returns false if nothing is new. */
  boolean write() {
    if (lastLsn <= snapshot.state().appliedLsn()) {
      return false;
    }
    Buffer oldest = buffers.isEmpty() ? null : buffers.values().iterator().next();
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
    store.write(batch);
    batch = new RowBatch();
    snapshot = new AppliedSnapshot(store.createSnapshot(), state, schemaVersion, commitCount);
    return true;
  }

  private void buffer(LogEvent event) {
    Buffer buffer =
        buffers.computeIfAbsent(
            event.getTransactionId(), id -> new Buffer(event.getLsn(), lastTerm));
    ByteBuffer payload = event.getPayload();
    switch (Payload.getType(payload)) {
      case Payload.CHANGES -> {
        buffer.payloads.add(payload);
        buffer.logged.add(payload);
      }
      case Payload.ROLLBACK -> {
        buffer.logged.truncate(Payload.getCount(payload));
        buffer.payloads.subList(buffer.logged.getEventCount(), buffer.payloads.size()).clear();
      }
      default -> throw new IllegalStateException("unknown payload type in " + event);
    }
  }

  private void redo(LogEvent event, Buffer buffer) {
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
    // Each payload becomes garbage once it is decoded, which matters in a large transaction.
    for (int index = 0; index < buffer.payloads.size(); index++) {
      Payload.decodeChanges(buffer.payloads.set(index, DECODED), changeWriter);
    }
    Payload.decodeChanges(payload, changeWriter);
    outcomes.record(event.getTransactionId(), true, snapshot.rows());
    commitCount++;
  }

  private void writeChange(Change change) {
    byte[] key = change.key();
    switch (change.kind()) {
      case PUT -> batch.put(key, Objects.requireNonNull(change.value()));
      case DELETE -> batch.delete(key);
      case DELETE_RANGE -> batch.deleteRange(key, Objects.requireNonNull(change.value()));
    }
    if (Arrays.equals(key, ReservedKeys.SCHEMA_VERSION)) {
      schemaVersion = decodeSchemaVersion(change.value());
    }
  }

  private static long decodeSchemaVersion(byte @Nullable [] value) {
    return value == null ? 0 : ByteBuffer.wrap(value).getLong();
  }
}
