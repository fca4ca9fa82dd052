package dev.quorate.sql.builtin;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/** One NOTIFY. Its encoding is part of the log format of cluster version 4. */
public record Notification(int databaseOid, int processId, String channel, String payload) {
  /** The first byte of a message of the log that is a notification. */
  private static final byte MESSAGE_KIND = 'N';

  /** The kind, the database, the process ID, and the length of the channel. */
  private static final int HEADER_BYTES = 2 + 2 * Integer.BYTES;

  byte[] encode() {
    byte[] name = channel.getBytes(StandardCharsets.UTF_8);
    byte[] text = payload.getBytes(StandardCharsets.UTF_8);
    return ByteBuffer.allocate(HEADER_BYTES + name.length + text.length)
        .put(MESSAGE_KIND)
        .putInt(databaseOid)
        .putInt(processId)
        .put((byte) name.length)
        .put(name)
        .put(text)
        .array();
  }

  /** Returns null if {@code message} is of another kind. */
  public static @Nullable Notification decode(byte[] message) {
    if (message[0] != MESSAGE_KIND) {
      return null;
    }
    int payloadStart = HEADER_BYTES + message[HEADER_BYTES - 1];
    return new Notification(
        ByteBuffer.wrap(message).getInt(1),
        ByteBuffer.wrap(message).getInt(1 + Integer.BYTES),
        new String(message, HEADER_BYTES, payloadStart - HEADER_BYTES, StandardCharsets.UTF_8),
        new String(message, payloadStart, message.length - payloadStart, StandardCharsets.UTF_8));
  }
}
