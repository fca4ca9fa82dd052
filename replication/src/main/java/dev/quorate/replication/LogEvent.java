package dev.quorate.replication;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.zip.CRC32C;

/**
 * One immutable event of the replicated log. It is encoded once, by the coordinator, and the same
 * bytes go to every disk and every follower.
 *
 * <pre>
 * offset  0  int   encoded size, this header included
 *         4  int   CRC32C of all following bytes
 *         8  long  term
 *        16  long  LSN
 *        24  long  transaction ID
 *        32  byte  status
 *        33        payload
 * </pre>
 *
 * <p>Numbers are big-endian. LSNs count events from 1, with no gaps. The container (a log segment
 * or a peer message) carries the format version.
 */
public final class LogEvent {
  public static final int HEADER_BYTES = 33;
  public static final int MAX_PAYLOAD_BYTES = 128 << 20;

  private static final int CHECKSUM_OFFSET = 4;
  private static final int TERM_OFFSET = 8;
  private static final int LSN_OFFSET = 16;
  private static final int TRANSACTION_ID_OFFSET = 24;
  private static final int STATUS_OFFSET = 32;
  private static final EventStatus[] STATUSES = EventStatus.values();

  private final byte[] bytes;
  private final long term;
  private final long lsn;
  private final long transactionId;

  private LogEvent(byte[] bytes, long term, long lsn, long transactionId) {
    this.bytes = bytes;
    this.term = term;
    this.lsn = lsn;
    this.transactionId = transactionId;
  }

  /** Encodes a new event, with a copy of {@code payload}. */
  public static LogEvent of(
      long term, long lsn, long transactionId, EventStatus status, byte[] payload) {
    if (payload.length > MAX_PAYLOAD_BYTES) {
      throw new IllegalArgumentException(
          "payload of " + payload.length + " bytes exceeds " + MAX_PAYLOAD_BYTES);
    }
    byte[] bytes = new byte[HEADER_BYTES + payload.length];
    ByteBuffer.wrap(bytes)
        .putInt(bytes.length)
        .putInt(0)
        .putLong(term)
        .putLong(lsn)
        .putLong(transactionId)
        .put((byte) status.ordinal())
        .put(payload)
        .putInt(CHECKSUM_OFFSET, computeChecksum(bytes));
    return new LogEvent(bytes, term, lsn, transactionId);
  }

  /**
   * Copies and verifies the event at the position of the big-endian {@code source}, and advances
   * the position past it.
   *
   * @throws MalformedDataException if the bytes are truncated or damaged; the position is unchanged
   */
  public static LogEvent readFrom(ByteBuffer source) {
    int available = source.remaining();
    int size = available < HEADER_BYTES ? -1 : source.getInt(source.position());
    if (size < HEADER_BYTES || size > available || size - HEADER_BYTES > MAX_PAYLOAD_BYTES) {
      throw new MalformedDataException(
          "invalid log event size " + size + " with " + available + " bytes available");
    }
    byte[] bytes = new byte[size];
    source.get(source.position(), bytes);
    ByteBuffer header = ByteBuffer.wrap(bytes);
    if (header.getInt(CHECKSUM_OFFSET) != computeChecksum(bytes)) {
      throw new MalformedDataException("checksum mismatch in a log event of " + size + " bytes");
    }
    if (Byte.toUnsignedInt(bytes[STATUS_OFFSET]) >= STATUSES.length) {
      throw new MalformedDataException("unknown log event status " + bytes[STATUS_OFFSET]);
    }
    source.position(source.position() + size);
    return new LogEvent(
        bytes,
        header.getLong(TERM_OFFSET),
        header.getLong(LSN_OFFSET),
        header.getLong(TRANSACTION_ID_OFFSET));
  }

  private static int computeChecksum(byte[] bytes) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, TERM_OFFSET, bytes.length - TERM_OFFSET);
    return (int) checksum.getValue();
  }

  public long getTerm() {
    return term;
  }

  public long getLsn() {
    return lsn;
  }

  /** Returns {@link TransactionIds#NONE} for an event that belongs to no transaction. */
  public long getTransactionId() {
    return transactionId;
  }

  public EventStatus getStatus() {
    return STATUSES[bytes[STATUS_OFFSET]];
  }

  /** Returns a read-only view of the payload, at position 0. */
  public ByteBuffer getPayload() {
    return ByteBuffer.wrap(bytes, HEADER_BYTES, getPayloadSize()).slice().asReadOnlyBuffer();
  }

  public int getPayloadSize() {
    return bytes.length - HEADER_BYTES;
  }

  /**
   * Returns the encoded event without copying; the payload starts at {@link #HEADER_BYTES}. The
   * caller must not modify the array.
   */
  public byte[] getEncodedBytes() {
    return bytes;
  }

  public int getEncodedSize() {
    return bytes.length;
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof LogEvent event && Arrays.equals(bytes, event.bytes);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(bytes);
  }

  @Override
  public String toString() {
    return getStatus() + "(term=" + term + ", lsn=" + lsn + ", transaction=" + transactionId + ")";
  }
}
