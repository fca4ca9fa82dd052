package dev.quorate.sql.executor;

import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.Set;

/** The locators of the rows that one scan has read. */
final class SeenRows {
  private static final int ENTRY_OVERHEAD_BYTES = 112;

  private final Set<ByteBuffer> locators = new HashSet<>();
  private final Workspace.Reservation memory;
  private long sizeBytes;

  SeenRows(Workspace workspace) {
    memory = workspace.createReservation();
  }

  /** Returns whether {@code locator} is new. */
  boolean add(byte[] locator) {
    if (!locators.add(ByteBuffer.wrap(locator))) {
      return false;
    }
    sizeBytes += ENTRY_OVERHEAD_BYTES + locator.length;
    memory.require(sizeBytes);
    return true;
  }

  void release() {
    memory.release();
  }
}
