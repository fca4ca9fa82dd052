package dev.quorate.transaction.apply;

import dev.quorate.replication.TransactionIds;
import dev.quorate.storage.rows.DiskPolicy;
import dev.quorate.storage.rows.RowBatch;
import dev.quorate.storage.rows.RowSnapshot;
import dev.quorate.transaction.Outcome;
import dev.quorate.transaction.ReservedKeys;
import java.util.HashMap;
import java.util.Map;

/** Stores two bits for each transaction ID, in chunks of consecutive IDs. */
final class OutcomeBitmaps {
  private static final int IDS_PER_CHUNK = 256;
  private static final int IDS_PER_BYTE = 4;
  private static final int COMMITTED_BIT = 1;
  private static final int ABORTED_BIT = 2;
  private static final int MAX_CACHED_CHUNKS = 4096;

  private final Map<Long, byte[]> cachedChunks = new HashMap<>();
  private final Map<Long, byte[]> dirtyChunks = new HashMap<>();

  /** Records an end event; {@code rows} holds everything up to the last {@link #drainTo}. */
  void record(long transactionId, boolean committed, RowSnapshot rows) {
    Long chunkIndex = getChunkIndex(transactionId);
    byte[] chunk = dirtyChunks.get(chunkIndex);
    if (chunk == null) {
      chunk =
          cachedChunks.computeIfAbsent(
              chunkIndex, index -> readChunk(rows, index, DiskPolicy.ALWAYS));
      dirtyChunks.put(chunkIndex, chunk);
    }
    int bit = committed ? COMMITTED_BIT : ABORTED_BIT;
    chunk[getByteIndex(transactionId)] |= (byte) (bit << getShift(transactionId));
  }

  void drainTo(RowBatch batch) {
    dirtyChunks.forEach((index, chunk) -> batch.put(ReservedKeys.forOutcomeChunk(index), chunk));
    dirtyChunks.clear();
    if (cachedChunks.size() > MAX_CACHED_CHUNKS) {
      cachedChunks.clear();
    }
  }

  /** Returns the outcome in {@code rows}, whose last applied event is of {@code appliedTerm}. */
  static Outcome read(RowSnapshot rows, long appliedTerm, long transactionId, DiskPolicy policy) {
    long term = TransactionIds.getTerm(transactionId);
    if (transactionId < 0 || term > appliedTerm) {
      return Outcome.FUTURE;
    }
    if (term == 0 || transactionId < OutcomeRetention.readFloor(rows, policy)) {
      return Outcome.EXPIRED;
    }
    byte[] chunk = readChunk(rows, getChunkIndex(transactionId), policy);
    int bits = chunk[getByteIndex(transactionId)] >> getShift(transactionId);
    if ((bits & COMMITTED_BIT) != 0) {
      return Outcome.COMMITTED;
    }
    if ((bits & ABORTED_BIT) != 0) {
      return Outcome.ABORTED;
    }
    if (term == appliedTerm) {
      return Outcome.IN_PROGRESS;
    }
    // A later term's opening event has aborted whatever had no commit record before it.
    return LostTerms.containsTerm(rows, term, policy) ? Outcome.EXPIRED : Outcome.ABORTED;
  }

  static long getChunkIndex(long transactionId) {
    return transactionId / IDS_PER_CHUNK;
  }

  private static byte[] readChunk(RowSnapshot rows, long chunkIndex, DiskPolicy policy) {
    byte[] chunk = rows.get(ReservedKeys.forOutcomeChunk(chunkIndex), policy);
    return chunk == null ? new byte[IDS_PER_CHUNK / IDS_PER_BYTE] : chunk;
  }

  private static int getByteIndex(long transactionId) {
    return (int) (transactionId % IDS_PER_CHUNK) / IDS_PER_BYTE;
  }

  private static int getShift(long transactionId) {
    return (int) (transactionId % IDS_PER_BYTE) * 2;
  }
}
