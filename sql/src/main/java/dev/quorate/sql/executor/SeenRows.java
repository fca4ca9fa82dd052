package dev.quorate.sql.executor;

import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The locators of the rows that one scan has returned. Those that fit the memory limit are on the
 * heap, and the others in a file.
 */
final class SeenRows implements Spillable {
  private static final int ENTRY_OVERHEAD_BYTES = 112;

  private final Set<ByteBuffer> locators = new HashSet<>();
  private final QueryContext context;
  private final Workspace.Reservation memory;
  private long sizeBytes;
  private @Nullable FileKeySet overflow;

  SeenRows(QueryContext context) {
    this.context = context;
    memory = context.getWorkspace().createReservation();
  }

  /** Returns whether {@code locator} is new. */
  boolean add(byte[] locator) {
    if (overflow == null) {
      sizeBytes += ENTRY_OVERHEAD_BYTES + locator.length;
      if (memory.tryCover(sizeBytes)) {
        return locators.add(ByteBuffer.wrap(locator));
      }
      overflow = new FileKeySet(context);
    }
    return !locators.contains(ByteBuffer.wrap(locator)) && overflow.add(locator);
  }

  @Override
  public void close() {
    memory.release();
    if (overflow != null) {
      overflow.close();
    }
  }
}
