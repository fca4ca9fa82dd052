package dev.quorate.transaction;

import dev.quorate.transaction.TransactionException.Reason;
import java.util.ArrayDeque;
import java.util.IdentityHashMap;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The memory of the statement that a thread is running. Nothing tracks when a value is dropped, so
 * a statement reserves a multiple of its largest value or row, for the copies that encoding makes,
 * until its thread ends it. Operators that keep rows have reservations of their own.
 */
public final class StatementMemory implements AutoCloseable {
  /** The result of a function. It has no reference, which would keep garbage alive. */
  private record Result(int identityHash, long sizeBytes) {}

  /** A smaller value or row needs no reservation. */
  public static final int MIN_LARGE_BYTES = 128 << 10;

  private static final int COPY_COUNT = 4;

  /** A scan holds a stored row on the heap, and its block in native memory. */
  private static final int STORED_ROW_COPY_COUNT = 2;

  private static final int MIN_COUNTED_BYTES = 8 << 10;
  private static final int HEAP_CHECK_INTERVAL_BYTES = 1 << 20;
  private static final int MAX_RESULT_COUNT = 8;
  private static final long NOT_LONG = -1;
  private static final long HEAP_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /** Most of what a statement allocates is garbage at once. */
  private static final int ALLOCATED_BYTES_PER_RETAINED_BYTE = 4;

  private static final MemoryBudget BUDGET = MemoryBudget.PROCESS;
  private static final ThreadLocal<StatementMemory> CURRENT =
      ThreadLocal.withInitial(StatementMemory::new);

  /** Null between statements. */
  private @Nullable MemoryConsumer consumer;

  private @Nullable MemoryReservation values;
  private long uncheckedBytes;
  private long constantBytes;
  private long largestNewValueBytes;

  /** The last results that no function has consumed. Earlier ones count as new values. */
  private final ArrayDeque<Result> results = new ArrayDeque<>();

  /** What the thread will have allocated when {@link #reserveLiveValues} next measures. */
  private long nextMeasurementBytes;

  /** The widest row of each scan, which its frame can keep until the statement ends. */
  private final IdentityHashMap<Object, Integer> rowBytesByScan = new IdentityHashMap<>(1);

  private long scannedRowBytes;

  /** What the thread had allocated when its long statement began. */
  private long startAllocatedBytes = NOT_LONG;

  private StatementMemory() {}

  /** Charges this thread's values to {@code consumer} until the result is closed. */
  public static StatementMemory open(MemoryConsumer consumer) {
    StatementMemory memory = CURRENT.get();
    memory.consumer = consumer;
    return memory;
  }

  /** Is {@link #open} on a thread that may wait for the collector. */
  public static StatementMemory openForLongStatement(MemoryConsumer consumer) {
    StatementMemory memory = open(consumer);
    memory.startAllocatedBytes = HeapMonitor.getAllocatedBytes();
    return memory;
  }

  /** Returns the consumer of this thread's statement, for the statement's other reservations. */
  public static @Nullable MemoryConsumer getConsumer() {
    return CURRENT.get().consumer;
  }

  /**
   * Gives the reservations that this thread's statement creates from now on to {@code consumer}.
   */
  public static void setConsumer(MemoryConsumer consumer) {
    CURRENT.get().consumer = consumer;
  }

  /** Releases the reservation for large values and rows, and returns its size to a new owner. */
  public static long takeReservedBytes() {
    MemoryReservation values = CURRENT.get().values;
    if (values == null) {
      return 0;
    }
    long sizeBytes = values.getSizeBytes();
    values.close();
    return sizeBytes;
  }

  /** Reserves memory for a value or row of {@code sizeBytes}, or throws 53200. */
  public static void reserveValue(long sizeBytes) {
    if (growReservation(sizeBytes)) {
      checkHeapUnlessSmall();
    }
  }

  /** Returns false if the statement needs no more memory for a value of {@code sizeBytes}. */
  private static boolean growReservation(long sizeBytes) {
    MemoryReservation reservation = findTooSmallReservation(sizeBytes);
    if (reservation != null) {
      // A growing value takes the budget's lock once for each step.
      reservation.resize(computeReservedBytes(sizeBytes + MIN_LARGE_BYTES));
    }
    return reservation != null;
  }

  /** Reserves memory for stored rows of {@code sizeBytes}, or throws 53200. It never waits. */
  public static void reserveStoredRows(long sizeBytes) {
    growReservation(sizeBytes * STORED_ROW_COPY_COUNT / COPY_COUNT);
  }

  /** Reserves memory for a row that {@code scan} has read, beside the rows of all other scans. */
  public static void reserveScannedRow(Object scan, int sizeBytes) {
    if (sizeBytes < MIN_LARGE_BYTES) {
      return;
    }
    StatementMemory memory = CURRENT.get();
    int addedBytes = sizeBytes - memory.rowBytesByScan.getOrDefault(scan, 0);
    if (memory.consumer != null && addedBytes > 0) {
      reserveStoredRows(memory.scannedRowBytes + addedBytes);
      memory.rowBytesByScan.put(scan, sizeBytes);
      memory.scannedRowBytes += addedBytes;
    }
  }

  /** Reserves memory for a plan or a list of {@code sizeBytes}, which is not copied. */
  public static void reserveStructure(long sizeBytes) {
    reserveValue(sizeBytes / COPY_COUNT);
  }

  /**
   * Reserves memory for values that stay live together, whose size {@code measure} computes. They
   * grow by at most what the thread allocates, so this reserves twice their size, and measures
   * again once the thread has allocated the difference. The amortized cost is constant for each
   * byte.
   */
  public static void reserveLiveValues(LongSupplier measure) {
    StatementMemory memory = CURRENT.get();
    if (memory.consumer != null && HeapMonitor.getAllocatedBytes() >= memory.nextMeasurementBytes) {
      long sizeBytes = measure.getAsLong();
      reserveStructure(2 * sizeBytes);
      memory.nextMeasurementBytes =
          HeapMonitor.getAllocatedBytes() + Math.max(MIN_LARGE_BYTES, sizeBytes);
    }
  }

  /** Returns the size of the largest new value or unconsumed result since the last call. */
  public static long takeLargestNewValueBytes() {
    StatementMemory memory = CURRENT.get();
    long sizeBytes = memory.largestNewValueBytes;
    memory.largestNewValueBytes = 0;
    while (!memory.results.isEmpty()) {
      sizeBytes = Math.max(sizeBytes, memory.results.removeFirst().sizeBytes());
    }
    return sizeBytes;
  }

  public static boolean hasReservation() {
    MemoryReservation values = CURRENT.get().values;
    return values != null && values.getSizeBytes() > 0;
  }

  /** Releases what exceeds {@code sizeBytes}, for a caller that knows all that the thread holds. */
  public static void shrinkReservation(long sizeBytes) {
    MemoryReservation values = CURRENT.get().values;
    if (values != null) {
      values.forceResize(Math.min(values.getSizeBytes(), sizeBytes));
    }
  }

  /** Returns the scans that {@link #reserveScannedRow} counts now. */
  public static Set<Object> listCountedScans() {
    StatementMemory memory = CURRENT.get();
    return memory.scannedRowBytes == 0
        ? Set.of()
        : new IdentityHashMap<>(memory.rowBytesByScan).keySet();
  }

  /** Starts a new sum of {@link #reserveScannedRow}, once the earlier scans' frames are garbage. */
  public static void forgetScannedRows() {
    StatementMemory memory = CURRENT.get();
    if (memory.scannedRowBytes > 0) {
      memory.scannedRowBytes = 0;
      memory.rowBytesByScan.clear();
    }
  }

  /**
   * Stops counting the scans that {@code isFinished} accepts, and returns whether there was one.
   */
  public static boolean forgetScannedRows(Predicate<Object> isFinished) {
    StatementMemory memory = CURRENT.get();
    if (!memory.rowBytesByScan.keySet().removeIf(isFinished)) {
      return false;
    }
    memory.scannedRowBytes =
        memory.rowBytesByScan.values().stream().mapToLong(bytes -> bytes).sum();
    return true;
  }

  /** Returns whether {@link #reserveScannedRow} counts any row. */
  public static boolean hasScannedRows() {
    return CURRENT.get().scannedRowBytes > 0;
  }

  /** Returns how many threads can each hold a value of {@code sizeBytes} in half of the budget. */
  public static int computeMaxThreadCount(long sizeBytes) {
    return Math.clamp(
        BUDGET.getCapacityBytes() / 2 / Math.max(1, COPY_COUNT * sizeBytes), 1, Integer.MAX_VALUE);
  }

  /** Reserves memory for a value that the plan keeps, as well as for all earlier ones. */
  public static void reserveConstant(long sizeBytes) {
    StatementMemory memory = CURRENT.get();
    if (memory.consumer != null) {
      memory.constantBytes += sizeBytes;
      reserveValue(memory.constantBytes / COPY_COUNT);
    }
  }

  /** Reserves memory for an optional buffer, unless statements already hold much. */
  public static boolean tryReserveBuffer(long sizeBytes) {
    MemoryReservation reservation = findTooSmallReservation(sizeBytes);
    return reservation == null
        || (BUDGET.getUsedBytes(MemoryUse.STATEMENTS) < BUDGET.getCapacityBytes() / 4
            && reservation.tryResize(computeReservedBytes(sizeBytes)));
  }

  /** Counts a value that has just been created, and checks the heap at intervals. */
  public static void countNewValue(long sizeBytes) {
    if (sizeBytes < MIN_COUNTED_BYTES) {
      return;
    }
    StatementMemory memory = CURRENT.get();
    memory.largestNewValueBytes = Math.max(memory.largestNewValueBytes, sizeBytes);
    memory.checkHeapAtIntervals(sizeBytes);
  }

  /** Is {@link #countNewValue} for the result of a function, which another one may consume. */
  public static void countResult(@Nullable Object value, long sizeBytes) {
    if (sizeBytes < MIN_COUNTED_BYTES) {
      return;
    }
    StatementMemory memory = CURRENT.get();
    if (memory.results.size() == MAX_RESULT_COUNT) {
      memory.largestNewValueBytes =
          Math.max(memory.largestNewValueBytes, memory.results.removeFirst().sizeBytes());
    }
    memory.results.addLast(new Result(System.identityHashCode(value), sizeBytes));
    memory.checkHeapAtIntervals(sizeBytes);
  }

  /** Reverts {@link #countResult} for {@code argument}, and returns whether it was a result. */
  public static boolean consumeResult(@Nullable Object argument, long sizeBytes) {
    return sizeBytes >= MIN_COUNTED_BYTES
        && CURRENT
            .get()
            .results
            .removeLastOccurrence(new Result(System.identityHashCode(argument), sizeBytes));
  }

  private void checkHeapAtIntervals(long sizeBytes) {
    uncheckedBytes += sizeBytes;
    if (uncheckedBytes >= HEAP_CHECK_INTERVAL_BYTES) {
      uncheckedBytes = 0;
      checkHeapUnlessSmall();
    }
  }

  /** Others may be waiting for the locks of a small statement. */
  private static void checkHeapUnlessSmall() {
    if (!isSmallStatement()) {
      checkHeap();
    }
  }

  /** Returns whether this thread's long statement has allocated no more than a small batch does. */
  public static boolean isSmallStatement() {
    long startBytes = CURRENT.get().startAllocatedBytes;
    return startBytes != NOT_LONG
        && HeapMonitor.getAllocatedBytes() - startBytes
            < ALLOCATED_BYTES_PER_RETAINED_BYTE * BUDGET.getSmallBytes();
  }

  /**
   * Makes a long statement wait while the heap's pressure is high, and throws 53200 if it is
   * critical and the statement is large enough to be the cause. Returns whether it has waited.
   */
  public static boolean checkHeap() {
    boolean mayWait = CURRENT.get().startAllocatedBytes != NOT_LONG;
    boolean hasWaited = false;
    HeapMonitor.Pressure pressure;
    while ((pressure = HeapMonitor.getPressure()) == HeapMonitor.Pressure.HIGH && mayWait) {
      LockSupport.parkNanos(HEAP_POLL_NANOS);
      hasWaited = true;
    }
    if (pressure == HeapMonitor.Pressure.CRITICAL && !isSmallStatement()) {
      throw new TransactionException(
          Reason.OUT_OF_MEMORY, "out of memory: the heap of this node is nearly full");
    }
    return hasWaited;
  }

  @Override
  public void close() {
    startAllocatedBytes = NOT_LONG;
    consumer = null;
    uncheckedBytes = 0;
    constantBytes = 0;
    largestNewValueBytes = 0;
    results.clear();
    nextMeasurementBytes = 0;
    forgetScannedRows();
    if (values != null) {
      values.close();
      values = null;
    }
  }

  /** Returns null if this thread runs no statement, or if it has enough for {@code sizeBytes}. */
  private static @Nullable MemoryReservation findTooSmallReservation(long sizeBytes) {
    if (sizeBytes < MIN_LARGE_BYTES) {
      return null;
    }
    StatementMemory memory = CURRENT.get();
    if (memory.consumer == null) {
      return null;
    }
    if (memory.values == null) {
      memory.values = BUDGET.createReservation(MemoryUse.STATEMENTS, memory.consumer);
    }
    return memory.values.getSizeBytes() < computeReservedBytes(sizeBytes) ? memory.values : null;
  }

  /** A value of the maximum size, a quarter of the capacity, leaves room for its transaction. */
  private static long computeReservedBytes(long sizeBytes) {
    long limitBytes = Math.max(BUDGET.getCapacityBytes() / 4 * 3, (COPY_COUNT - 1) * sizeBytes);
    return Math.min(COPY_COUNT * sizeBytes, limitBytes);
  }
}
