package dev.quorate.server.archive;

import dev.quorate.replication.LogEvent;
import java.util.zip.CRC32;

/** Identifies the contents of an event, without keeping them in memory. */
public record EventDigest(long lsn, long checksum) {
  public static EventDigest of(LogEvent event) {
    // The event contains its own CRC32C, so this uses another polynomial.
    CRC32 checksum = new CRC32();
    checksum.update(event.getEncodedBytes());
    return new EventDigest(event.getLsn(), checksum.getValue());
  }
}
