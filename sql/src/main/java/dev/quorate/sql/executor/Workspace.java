package dev.quorate.sql.executor;

import dev.quorate.transaction.MemoryBudget;
import dev.quorate.transaction.MemoryReservation;
import dev.quorate.transaction.MemoryUse;
import dev.quorate.transaction.StatementMemory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/**
 * The memory and the temporary files of one execution. Closing it frees both. It is thread-safe,
 * but one thread at a time uses a reservation.
 */
public final class Workspace implements AutoCloseable {
  /** What an operator takes at a time, and may always hold before it spills. */
  private static final long MEMORY_UNIT_BYTES = 256 << 10;

  /** The unit in which an operator counts what it cannot spill. A statement can have thousands. */
  private static final long COUNTING_UNIT_BYTES = 4 << 10;

  /** What all operators together hold without a reservation. */
  private static final long ALLOWANCE_BYTES = 128 << 10;

  private final long memoryLimitBytes;
  private final MemoryReservation spillableMemory;
  private final MemoryReservation requiredMemory;
  private final Path temporaryDirectory;
  private final List<TemporaryFile> files = new ArrayList<>();
  private Supplier<Counters<DatabaseCounter>> counters =
      () -> new Counters<>(DatabaseCounter.class);
  private long totalRequiredBytes;
  private boolean isClosed;

  /** {@code memoryLimitBytes} applies to each operator that holds rows, like {@code work_mem}. */
  public Workspace(long memoryLimitBytes, MemoryBudget budget, Path temporaryDirectory) {
    this.memoryLimitBytes = memoryLimitBytes;
    this.temporaryDirectory = temporaryDirectory;
    spillableMemory = budget.createReservation(MemoryUse.SPILLABLE, StatementMemory.getConsumer());
    requiredMemory = budget.createReservation(MemoryUse.STATEMENTS, StatementMemory.getConsumer());
  }

  /** Counts the temporary files in what {@code supplier} returns. */
  public synchronized Workspace countFiles(Supplier<Counters<DatabaseCounter>> supplier) {
    counters = supplier;
    return this;
  }

  public Reservation createReservation() {
    return new Reservation(memoryLimitBytes);
  }

  /** Returns a reservation with a limit of its own. */
  public Reservation createReservation(long limitBytes) {
    return new Reservation(limitBytes);
  }

  public synchronized TemporaryFile createFile() {
    files.removeIf(TemporaryFile::isClosed);
    files.add(new TemporaryFile(temporaryDirectory, counters.get()));
    return files.getLast();
  }

  private synchronized boolean tryAddSpillableUnit() {
    return !isClosed
        && spillableMemory.tryResize(spillableMemory.getSizeBytes() + MEMORY_UNIT_BYTES);
  }

  private synchronized void addBytes(long requiredBytes, long spillableBytes) {
    // Closing the workspace has already released everything.
    if (!isClosed) {
      long newBytes = totalRequiredBytes + requiredBytes;
      requiredMemory.resize(newBytes <= ALLOWANCE_BYTES ? 0 : roundUp(newBytes, MEMORY_UNIT_BYTES));
      totalRequiredBytes = newBytes;
      spillableMemory.forceResize(spillableMemory.getSizeBytes() + spillableBytes);
    }
  }

  private static long roundUp(long bytes, long unitBytes) {
    return Math.ceilDiv(bytes, unitBytes) * unitBytes;
  }

  @Override
  public synchronized void close() {
    isClosed = true;
    spillableMemory.close();
    requiredMemory.close();
    files.forEach(TemporaryFile::close);
  }

  /** The memory of one operator. */
  public final class Reservation {
    private long limitBytes;
    private long spillableBytes;
    private long requiredBytes;

    private Reservation(long limitBytes) {
      this.limitBytes = limitBytes;
    }

    /**
     * Returns whether the operator may hold {@code bytes} of rows that it could spill. After a
     * refusal it gets no more. Throws 53200 if there is not even memory to spill with.
     */
    public boolean tryCover(long bytes) {
      require(Math.min(bytes, MEMORY_UNIT_BYTES));
      while (bytes < limitBytes && bytes >= MEMORY_UNIT_BYTES + spillableBytes) {
        if (tryAddSpillableUnit()) {
          spillableBytes += MEMORY_UNIT_BYTES;
        } else {
          limitBytes = MEMORY_UNIT_BYTES + spillableBytes;
        }
      }
      return bytes < limitBytes;
    }

    /** Throws 53200 unless the operator may hold {@code bytes} that it cannot spill. */
    public void require(long bytes) {
      if (bytes > COUNTING_UNIT_BYTES && bytes > requiredBytes) {
        long addedBytes = roundUp(bytes - requiredBytes, COUNTING_UNIT_BYTES);
        addBytes(addedBytes, 0);
        requiredBytes += addedBytes;
      }
    }

    public void release() {
      if (requiredBytes > 0) {
        addBytes(-requiredBytes, -spillableBytes);
        spillableBytes = 0;
        requiredBytes = 0;
      }
    }
  }
}
