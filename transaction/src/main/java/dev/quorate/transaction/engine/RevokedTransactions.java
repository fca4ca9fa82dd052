package dev.quorate.transaction.engine;

import dev.quorate.transaction.locks.LockGroup;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * The transactions of some sessions whose locks one term has revoked. Start times come from the
 * wall clocks of many nodes, so they are compared for equality, and by order only past the limit.
 *
 * <p>The stored form is the term, the latest of all start times, the latest evicted one, and pairs
 * of a process ID and a start time. Before cluster version 5, it has only the first two fields.
 */
final class RevokedTransactions {
  static final int MAX_ENTRY_COUNT = 32;

  private static final int ENTRY_BYTES = Integer.BYTES + Long.BYTES;

  /** One group runs its transactions in turn, so only its last one can still be replayed. */
  private final SequencedMap<LockGroup, Long> startMicrosByGroup = new LinkedHashMap<>();

  private long maxStartMicros;
  private long maxEvictedStartMicros;

  /** Returns false if the transaction was already known. */
  boolean add(LockGroup group, long startMicros) {
    Long previous = startMicrosByGroup.putLast(group, startMicros);
    maxStartMicros = Math.max(maxStartMicros, startMicros);
    if (startMicrosByGroup.size() > MAX_ENTRY_COUNT) {
      maxEvictedStartMicros =
          Math.max(maxEvictedStartMicros, startMicrosByGroup.pollFirstEntry().getValue());
    }
    return previous == null || previous != startMicros;
  }

  byte[] encode(long term, boolean listsTransactions) {
    if (!listsTransactions) {
      return ByteBuffer.allocate(2 * Long.BYTES).putLong(term).putLong(maxStartMicros).array();
    }
    ByteBuffer output =
        ByteBuffer.allocate(3 * Long.BYTES + startMicrosByGroup.size() * ENTRY_BYTES);
    output.putLong(term).putLong(maxStartMicros).putLong(maxEvictedStartMicros);
    startMicrosByGroup.forEach(
        (group, startMicros) -> output.putInt(group.processId).putLong(startMicros));
    return output.array();
  }

  /** Returns false only if {@code encoded} does not have the transaction. */
  static boolean mayContain(byte[] encoded, int processId, long startMicros) {
    ByteBuffer input = ByteBuffer.wrap(encoded).position(Long.BYTES);
    long latestMicros = input.getLong();
    boolean isPossible = startMicros <= (input.hasRemaining() ? input.getLong() : latestMicros);
    while (input.hasRemaining()) {
      int revokedProcessId = input.getInt();
      isPossible |= input.getLong() == startMicros && revokedProcessId == processId;
    }
    return isPossible;
  }
}
