package dev.quorate.replication;

import java.nio.ByteBuffer;

/**
 * Everything that a proven node has promised. It lives in memory-backed storage, which outlives the
 * process but is in no disk image, so a restarted node whose log contains {@code durableEnd} knows
 * that its disk is current.
 */
public record HighWaterMark(Metadata metadata, LogPosition durableEnd) {
  private static final int FORMAT_VERSION = 1;

  /** Returns a self-delimiting encoding with a version and a checksum. */
  public byte[] encode() {
    return Wire.encodeRecord(
        FORMAT_VERSION, out -> out.putMetadata(metadata).putPosition(durableEnd));
  }

  public static HighWaterMark decode(ByteBuffer source) {
    return Wire.decodeRecord(
        "high-water mark",
        FORMAT_VERSION,
        source,
        in -> new HighWaterMark(in.getMetadata(), in.getPosition()));
  }
}
