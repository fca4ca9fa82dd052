package dev.quorate.transaction;

import dev.quorate.transaction.TransactionException.Reason;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Divides a capacity among reservations. When it is full, the largest consumer fails with 53200,
 * whether or not that is the one that asks. It is thread-safe.
 *
 * <p>A reserve lies above the capacity. It serves small transactions and sessions, and requests
 * that are granted while a shed consumer is still freeing its memory.
 *
 * <p>Invariants (see journal/memory-budget.md):
 *
 * <ul>
 *   <li>A consumer reserves memory only past a small allowance, so a short statement or transaction
 *       writes no shared state and is never refused.
 *   <li>A request never waits. It is granted, possibly by shedding larger consumers, or gets 53200.
 *   <li>No consumer is called while the budget's lock is held.
 * </ul>
 */
public final class MemoryBudget {
  /**
   * Half of the heap, so 60% with the reserve. The rest is for replication, the caches, the
   * allowances of short statements, and the collector.
   */
  public static final MemoryBudget PROCESS =
      new MemoryBudget(
          Runtime.getRuntime().maxMemory() / 2,
          () -> HeapMonitor.getPressure() == HeapMonitor.Pressure.CRITICAL,
          HeapMonitor::hasRoomFor);

  private static final int RESERVE_DIVISOR = 5;
  private static final int SMALL_DIVISOR = 32;
  private static final int CACHE_DIVISOR = 8;

  /** A consumer that has been idle this long yields to any small request. */
  private static final long MIN_STALL_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** The reserved bytes of one use, or of all, and the part that shed consumers still hold. */
  private static final class Usage {
    final long limitBytes;
    long usedBytes;
    long shedBytes;

    Usage(long limitBytes) {
      this.limitBytes = limitBytes;
    }

    boolean hasRoomAfterShedding(long addedBytes) {
      return usedBytes - shedBytes + addedBytes <= limitBytes;
    }
  }

  private final BooleanSupplier isHeapCritical;
  private final LongPredicate heapHasRoom;
  private final Usage total;
  private final List<Usage> usagesByOrdinal = new ArrayList<>();

  /** The reservations that hold memory, have a consumer, and have not been shed. */
  private final Set<MemoryReservation> candidates =
      Collections.newSetFromMap(new IdentityHashMap<>());

  private long shedCount;

  /** While {@code isHeapCritical} holds, the budget counts as full for all but small requests. */
  public MemoryBudget(long capacityBytes, BooleanSupplier isHeapCritical) {
    this(capacityBytes, isHeapCritical, _ -> true);
  }

  /** {@code heapHasRoom} tells whether the heap can take that many more bytes at once. */
  MemoryBudget(long capacityBytes, BooleanSupplier isHeapCritical, LongPredicate heapHasRoom) {
    this.heapHasRoom = heapHasRoom;
    this.isHeapCritical = isHeapCritical;
    total = new Usage(capacityBytes);
    for (MemoryUse use : MemoryUse.values()) {
      usagesByOrdinal.add(new Usage(capacityBytes * use.sharePercent / 100));
    }
  }

  /** Returns an empty reservation. With a null {@code consumer}, it is never shed. */
  public MemoryReservation createReservation(MemoryUse use, @Nullable MemoryConsumer consumer) {
    return new MemoryReservation(this, use, consumer);
  }

  public long getCapacityBytes() {
    return total.limitBytes;
  }

  /** Returns what is set aside, beside the capacity, for caches that evict by themselves. */
  public long getCacheBytes() {
    return total.limitBytes / CACHE_DIVISOR;
  }

  /** Returns the size up to which a reservation is small, as that of a 5,000-row batch is. */
  public long getSmallBytes() {
    return total.limitBytes / SMALL_DIVISOR;
  }

  public synchronized long getUsedBytes(MemoryUse use) {
    return getUsage(use).usedBytes;
  }

  /**
   * Throws 53200 if {@code sizeBytes} would take the last quarter of the share of {@code use}. It
   * precedes growth that is recorded later, when it can no longer fail.
   */
  public synchronized void checkHeadroom(MemoryUse use, long sizeBytes) {
    Usage share = getUsage(use);
    long limitBytes = share.limitBytes / 4 * 3;
    if (share.usedBytes + sizeBytes > limitBytes) {
      throw createRefusal(use, sizeBytes, share.usedBytes, limitBytes);
    }
  }

  public synchronized long getShedCount() {
    return shedCount;
  }

  /**
   * Sheds what no request has: forced sizes beyond a limit, and the largest consumer while the heap
   * is critical. Call it several times a second.
   */
  public void relievePressure() {
    boolean isCritical = isHeapCritical.getAsBoolean();
    List<MemoryReservation> victims = new ArrayList<>();
    synchronized (this) {
      Predicate<MemoryReservation> isLarge = other -> other.sizeBytes > getSmallBytes();
      if (isCritical) {
        tryMarkLargest(isLarge, victims);
      }
      markUntilFitting(total, 0, isLarge.or(MemoryBudget::isStalled), victims);
      markUntilFitting(
          getUsage(MemoryUse.NETWORK),
          0,
          other -> other.use == MemoryUse.NETWORK && isStalled(other),
          victims);
    }
    shedAll(victims);
  }

  boolean tryGrowByShedding(MemoryReservation requester, long newSizeBytes) {
    long requestBytes = getRequestBytes(requester, newSizeBytes);
    boolean isSmall = requestBytes <= getSmallBytes();
    if (!isSmall && (isHeapCritical.getAsBoolean() || wouldOverfillHeap(requester, newSizeBytes))) {
      return false;
    }
    Predicate<MemoryReservation> mustYield =
        other ->
            !Objects.equals(other.consumer, requester.consumer)
                && ((other.sizeBytes > requestBytes && !isRunningSmallTransaction(other))
                    || (isSmall && isStalled(other)));
    List<MemoryReservation> victims = new ArrayList<>(0);
    boolean isGranted;
    synchronized (this) {
      long addedBytes = newSizeBytes - requester.sizeBytes;
      long reserveBytes = total.limitBytes / RESERVE_DIVISOR;
      // Large requests can take all of the reserve while the consumers that they shed still run.
      long maxBytes =
          total.limitBytes
              + reserveBytes
              + (isSmall ? Math.min(total.shedBytes, reserveBytes / 2) : 0);
      Usage share = getUsage(requester.use);
      isGranted =
          total.usedBytes + addedBytes <= maxBytes
              && (share.limitBytes == total.limitBytes
                  || markUntilFitting(
                      share,
                      addedBytes,
                      mustYield.and(other -> other.use == requester.use),
                      victims))
              && (markUntilFitting(total, addedBytes, mustYield, victims)
                  || (isSmall
                      && (requester.use == MemoryUse.TRANSACTIONS
                          || requester.use == MemoryUse.SESSIONS)));
      if (isGranted) {
        setSize(requester, newSizeBytes);
      }
    }
    shedAll(victims);
    return isGranted;
  }

  /**
   * A statement allocates its values in a burst, before the collector can free what others have
   * released. If they hold little, a full collection is short, and may be the only one to come.
   */
  private boolean wouldOverfillHeap(MemoryReservation requester, long newSizeBytes) {
    if (requester.use != MemoryUse.STATEMENTS) {
      return false;
    }
    long statementBytes;
    synchronized (this) {
      if (total.usedBytes - requester.sizeBytes < total.limitBytes / 4) {
        return false;
      }
      statementBytes = getUsage(MemoryUse.STATEMENTS).usedBytes - requester.sizeBytes;
    }
    return !heapHasRoom.test(statementBytes + newSizeBytes);
  }

  synchronized boolean tryResize(MemoryReservation reservation, long newSizeBytes) {
    long addedBytes = newSizeBytes - reservation.sizeBytes;
    Usage share = getUsage(reservation.use);
    if (addedBytes > 0
        && (total.usedBytes + addedBytes > total.limitBytes
            || share.usedBytes + addedBytes > share.limitBytes)) {
      return false;
    }
    setSize(reservation, newSizeBytes);
    return true;
  }

  synchronized void setSize(MemoryReservation reservation, long newSizeBytes) {
    long addedBytes = newSizeBytes - reservation.sizeBytes;
    addBytes(reservation.use, addedBytes, reservation.isBeingShed ? addedBytes : 0);
    reservation.sizeBytes = newSizeBytes;
    if (newSizeBytes == 0) {
      reservation.isBeingShed = false;
      candidates.remove(reservation);
    } else if (addedBytes == newSizeBytes && reservation.consumer != null) {
      candidates.add(reservation);
    }
  }

  synchronized TransactionException createRefusal(MemoryReservation requester, long newSizeBytes) {
    MemoryUse use = requester.use;
    long sizeBytes = getRequestBytes(requester, newSizeBytes);
    Usage share = getUsage(use);
    Usage full =
        share.limitBytes < total.limitBytes
                && !share.hasRoomAfterShedding(newSizeBytes - requester.sizeBytes)
            ? share
            : total;
    return createRefusal(use, sizeBytes, full.usedBytes, full.limitBytes);
  }

  private static TransactionException createRefusal(
      MemoryUse use, long sizeBytes, long usedBytes, long limitBytes) {
    return new TransactionException(
        Reason.OUT_OF_MEMORY,
        "out of memory: cannot reserve %d KiB for %s; %d MiB of a limit of %d MiB are in use"
            .formatted(sizeBytes >> 10, use.description, usedBytes >> 20, limitBytes >> 20));
  }

  /** Sessions pool their memory in few reservations, so only what a request adds is its own. */
  private static long getRequestBytes(MemoryReservation requester, long newSizeBytes) {
    return requester.use == MemoryUse.SESSIONS ? newSizeBytes - requester.sizeBytes : newSizeBytes;
  }

  /** Adds reservations to {@code victims} until {@code usage} has room, or returns false. */
  private boolean markUntilFitting(
      Usage usage,
      long addedBytes,
      Predicate<MemoryReservation> isEligible,
      List<MemoryReservation> victims) {
    while (!usage.hasRoomAfterShedding(addedBytes)) {
      if (!tryMarkLargest(isEligible, victims)) {
        return false;
      }
    }
    return true;
  }

  private boolean tryMarkLargest(
      Predicate<MemoryReservation> isEligible, List<MemoryReservation> victims) {
    MemoryReservation largest = null;
    for (MemoryReservation candidate : candidates) {
      if ((largest == null || candidate.sizeBytes > largest.sizeBytes)
          && isEligible.test(candidate)) {
        largest = candidate;
      }
    }
    if (largest == null) {
      return false;
    }
    candidates.remove(largest);
    largest.isBeingShed = true;
    addBytes(largest.use, 0, largest.sizeBytes);
    shedCount++;
    victims.add(largest);
    return true;
  }

  private void addBytes(MemoryUse use, long usedBytes, long shedBytes) {
    for (Usage usage : List.of(total, getUsage(use))) {
      usage.usedBytes += usedBytes;
      usage.shedBytes += shedBytes;
    }
  }

  private Usage getUsage(MemoryUse use) {
    return usagesByOrdinal.get(use.ordinal());
  }

  /** Hundreds of still smaller statements would otherwise shed every batch. */
  private boolean isRunningSmallTransaction(MemoryReservation reservation) {
    return reservation.use == MemoryUse.TRANSACTIONS
        && reservation.sizeBytes <= getSmallBytes()
        && Objects.requireNonNull(reservation.consumer).getIdleNanos() == 0;
  }

  private static boolean isStalled(MemoryReservation reservation) {
    return Objects.requireNonNull(reservation.consumer).getIdleNanos() >= MIN_STALL_NANOS;
  }

  private static void shedAll(List<MemoryReservation> victims) {
    for (MemoryReservation victim : victims) {
      Objects.requireNonNull(victim.consumer)
          .shed(
              new TransactionException(
                  Reason.OUT_OF_MEMORY,
                  "out of memory: the node needed the %d KiB that were reserved for %s"
                      .formatted(victim.sizeBytes >> 10, victim.use.description)));
    }
  }
}
