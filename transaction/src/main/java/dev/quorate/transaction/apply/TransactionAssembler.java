package dev.quorate.transaction.apply;

import dev.quorate.replication.LogEvent;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Groups the interleaved events of a log into transactions. A transaction's changes are buffered
 * until its commit record; an abort record or the next opening event discards them.
 *
 * @param <B> what the handler keeps of one undecided transaction
 */
public final class TransactionAssembler<B> {
  /** Receives each buffer's events in log order, and then its commit or its discard. */
  public interface Handler<B> {
    /** {@code firstEvent} may be the commit record. */
    B createBuffer(LogEvent firstEvent);

    /** See {@link Payload#decodeChanges}. */
    void addChanges(B buffer, ByteBuffer payload);

    /** Drops the payloads after the first {@code keptCount} changes. */
    void truncateChanges(B buffer, int keptCount);

    /** The payload of {@code commit} has the changes that follow those of {@code buffer}. */
    void commitBuffer(B buffer, LogEvent commit);

    default void discardBuffer(B buffer) {}
  }

  private final Handler<B> handler;
  private final Map<Long, B> buffersByTransactionId = new LinkedHashMap<>();

  public TransactionAssembler(Handler<B> handler) {
    this.handler = handler;
  }

  public void addEvent(LogEvent event) {
    switch (event.getStatus()) {
      case ACTIVE -> addActiveEvent(event);
      case COMMITTED -> {
        B buffer = buffersByTransactionId.remove(event.getTransactionId());
        handler.commitBuffer(buffer == null ? handler.createBuffer(event) : buffer, event);
      }
      case ABORTED -> {
        B buffer = buffersByTransactionId.remove(event.getTransactionId());
        if (buffer != null) {
          handler.discardBuffer(buffer);
        }
      }
      case OPENING -> {
        buffersByTransactionId.values().forEach(handler::discardBuffer);
        buffersByTransactionId.clear();
      }
      case CONFIGURATION -> {}
    }
  }

  public @Nullable B findBuffer(long transactionId) {
    return buffersByTransactionId.get(transactionId);
  }

  /** Returns a view of the undecided transactions, in order of first LSN. Do not modify it. */
  public Collection<B> getBuffers() {
    return buffersByTransactionId.values();
  }

  private void addActiveEvent(LogEvent event) {
    B buffer =
        buffersByTransactionId.computeIfAbsent(
            event.getTransactionId(), _ -> handler.createBuffer(event));
    ByteBuffer payload = event.getPayload();
    switch (Payload.getType(payload)) {
      case Payload.CHANGES, Payload.SORTED -> handler.addChanges(buffer, payload);
      case Payload.ROLLBACK -> handler.truncateChanges(buffer, Payload.getCount(payload));
      default -> throw new IllegalStateException("unknown payload type in " + event);
    }
  }
}
