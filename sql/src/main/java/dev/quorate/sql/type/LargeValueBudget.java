package dev.quorate.sql.type;

import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Bounds the heap that the large values and result buffers of all running statements take. A limit
 * on one value does not, since a thousand statements can each hold one. A statement reserves a
 * multiple of its largest value, for the copies that encoding makes, until its thread ends it.
 * {@link HeapGuard} covers a statement that accumulates many values.
 */
public final class LargeValueBudget {
  /** The budget of this process: a quarter of its heap. */
  public static final LargeValueBudget PROCESS =
      new LargeValueBudget(Runtime.getRuntime().maxMemory() / 4);

  private static final int MIN_LARGE_BYTES = 128 << 10;
  private static final int COPY_COUNT = 4;

  /** What the statement of one thread has reserved. */
  public final class Scope implements AutoCloseable {
    private boolean isOpen;
    private long reservedBytes;

    private Scope() {}

    @Override
    public void close() {
      isOpen = false;
      if (reservedBytes > 0) {
        usedBytes.addAndGet(-reservedBytes);
        reservedBytes = 0;
      }
    }
  }

  private final long capacityBytes;
  private final AtomicLong usedBytes = new AtomicLong();

  // There is one budget in a process, apart from tests.
  @SuppressWarnings("ThreadLocalUsage")
  private final ThreadLocal<Scope> scopes = ThreadLocal.withInitial(Scope::new);

  LargeValueBudget(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  /** Counts this thread's values until the result is closed. Scopes do not nest. */
  public Scope openScope() {
    Scope scope = scopes.get();
    scope.isOpen = true;
    return scope;
  }

  /** Reserves memory for a value of {@code sizeBytes}, or throws 53200. */
  public void reserve(long sizeBytes) {
    if (sizeBytes >= MIN_LARGE_BYTES && !tryReserve(sizeBytes, capacityBytes)) {
      throw new SqlException(
              SqlState.OUT_OF_MEMORY,
              "no memory is free for a value or result of %d bytes, because other statements hold large ones"
                  .formatted(sizeBytes))
          .with(SqlException.Field.HINT, "Retry after a delay.");
    }
  }

  /** Reserves memory for an optional buffer, which may take only the first half of the budget. */
  public boolean tryReserveBuffer(long sizeBytes) {
    return tryReserve(sizeBytes, capacityBytes / 2);
  }

  private boolean tryReserve(long sizeBytes, long limitBytes) {
    Scope scope = scopes.get();
    // A value of the maximum size can always be used when no other statement holds a large one.
    long addedBytes = Math.min(COPY_COUNT * sizeBytes, capacityBytes) - scope.reservedBytes;
    if (!scope.isOpen || addedBytes <= 0) {
      return true;
    }
    long maxUsedBytes = limitBytes - addedBytes;
    if (usedBytes.getAndUpdate(used -> used <= maxUsedBytes ? used + addedBytes : used)
        > maxUsedBytes) {
      return false;
    }
    scope.reservedBytes += addedBytes;
    return true;
  }
}
