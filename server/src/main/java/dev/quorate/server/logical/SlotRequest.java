package dev.quorate.server.logical;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Work for slots that one node asks of another. Its JSON is part of the peer format. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
@JsonSubTypes({
  @JsonSubTypes.Type(SlotRequest.ReplaceSlot.class),
  @JsonSubTypes.Type(SlotRequest.AwaitWriters.class),
  @JsonSubTypes.Type(SlotRequest.ListClaims.class),
  @JsonSubTypes.Type(SlotRequest.ReadLog.class),
  @JsonSubTypes.Type(SlotRequest.IsCopyingLog.class)
})
public sealed interface SlotRequest {
  /** Asks the coordinator for a compare-and-set, in which null is an absent slot. */
  record ReplaceSlot(String name, @Nullable Slot expected, @Nullable Slot replacement)
      implements SlotRequest {}

  /** Asks the coordinator for {@link WriterBarrier#tryAwaitWriters}. */
  record AwaitWriters(int catalogNumber) implements SlotRequest {}

  record ListClaims() implements SlotRequest {}

  record ReadLog(long fromLsn) implements SlotRequest {}

  /** From cluster version 5. */
  record IsCopyingLog() implements SlotRequest {}

  /** The answer to {@link ListClaims}. */
  record Claims(List<ClaimStatus> claims) {}

  /**
   * What the node of a claim knows of it. The positions are 0 until they are known.
   *
   * @param consumer null unless the claim is that of a stream
   * @param confirmedPosition differs from the slot's only by events that have nothing to send
   * @param replyTimestamp when the consumer last reported its position
   */
  record ClaimStatus(
      long token,
      @Nullable Consumer consumer,
      boolean caughtUp,
      long sentPosition,
      long writtenPosition,
      long confirmedPosition,
      long appliedPosition,
      long replyTimestamp) {}

  record Consumer(int roleOid, String applicationName) {}

  /** The answer to {@link ReadLog}: encoded events, or none if the node lacks the first. */
  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  record Events(byte[] encoded, boolean trimmed) {}
}
