package dev.quorate.replication;

import java.nio.ByteBuffer;
import java.util.List;

/**
 * The payload of an {@link EventStatus#OPENING} event: what the new coordinator decided after it
 * compared its table and log with its voters'.
 *
 * @param undone the transactions that are active in its log; each follower's table must agree
 * @param redoneCount in-flight transactions whose commit record is in its log
 * @param discardedCount other in-flight transactions: aborted in its log, or absent from it
 * @param missingEventCount the events that the voters lack, summed over the voters
 * @param divergentEventCount the events that the voters must cut, summed over the voters
 */
public record TakeoverDecision(
    int coordinatorId,
    List<TransactionEntry> undone,
    long redoneCount,
    long discardedCount,
    long missingEventCount,
    long divergentEventCount) {
  private static final int FORMAT_VERSION = 1;

  public TakeoverDecision {
    undone = List.copyOf(undone);
  }

  /** Returns the number of in-flight transactions that did not commit. */
  public long getUndoneCount() {
    return undone.size() + discardedCount;
  }

  public byte[] encode() {
    return Wire.encodeRecord(
        FORMAT_VERSION,
        out ->
            out.putInt(coordinatorId)
                .putList(undone, WireWriter::putTransaction)
                .putLong(redoneCount)
                .putLong(discardedCount)
                .putLong(missingEventCount)
                .putLong(divergentEventCount));
  }

  public static TakeoverDecision decode(ByteBuffer source) {
    return Wire.decodeRecord(
        "takeover decision",
        FORMAT_VERSION,
        source,
        in ->
            new TakeoverDecision(
                in.getNodeId(),
                in.getList(WireReader::getTransaction),
                in.getNonNegativeLong(),
                in.getNonNegativeLong(),
                in.getNonNegativeLong(),
                in.getNonNegativeLong()));
  }
}
