package dev.quorate.replication;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Everything that a node has promised. It lives in memory-backed storage, which outlives the
 * process but is in no disk image.
 *
 * @param proven whether a restarted node whose log contains {@code durableEnd} knows that its disk
 *     is current. Otherwise the mark can only show that a log has lost events
 */
public record HighWaterMark(Metadata metadata, LogPosition durableEnd, boolean proven) {
  private static final int FORMAT_VERSION = 1;

  /**
   * Has the same fields. Earlier releases, which take any mark for a proof, ignore this version.
   */
  private static final int UNPROVEN_FORMAT_VERSION = 2;

  public HighWaterMark(Metadata metadata, LogPosition durableEnd) {
    this(metadata, durableEnd, true);
  }

  /** Returns an unproven mark whose log end and crash vector are at least those of both marks. */
  public HighWaterMark toUnproven(@Nullable HighWaterMark previous) {
    if (previous == null) {
      return new HighWaterMark(metadata, durableEnd, false);
    }
    return new HighWaterMark(
        metadata.withIncarnations(metadata.incarnations().merge(previous.metadata.incarnations())),
        durableEnd.compareTo(previous.durableEnd) >= 0 ? durableEnd : previous.durableEnd,
        false);
  }

  /** Returns a self-delimiting encoding with a version and a checksum. */
  public byte[] encode() {
    return Wire.encodeRecord(
        getFormatVersion(proven), out -> out.putMetadata(metadata).putPosition(durableEnd));
  }

  public static HighWaterMark decode(ByteBuffer source) {
    boolean proven = source.hasRemaining() && source.get(source.position()) == FORMAT_VERSION;
    return Wire.decodeRecord(
        "high-water mark",
        getFormatVersion(proven),
        source,
        in -> new HighWaterMark(in.getMetadata(), in.getPosition(), proven));
  }

  private static int getFormatVersion(boolean proven) {
    return proven ? FORMAT_VERSION : UNPROVEN_FORMAT_VERSION;
  }
}
