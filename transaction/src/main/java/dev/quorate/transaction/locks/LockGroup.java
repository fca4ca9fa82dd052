package dev.quorate.transaction.locks;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Transactions that one session runs, such as those that hold its advisory locks. While one of them
 * waits for a lock none can end, so deadlock detection treats them as one owner.
 */
public final class LockGroup {
  /** The request that a member is waiting for. Deadlock detection reads it from other threads. */
  volatile Lock.@Nullable Request request;

  private volatile @Nullable ClaimWait claimWait;

  public final int processId;
  private final LongConsumer waitListener;
  private long waitStartNanos;

  /** A lock wait, and the sessions that it waits for. A transaction with no session has ID 0. */
  public record Wait(byte[] key, List<Integer> blockingProcessIds) {}

  private record ClaimWait(byte[] key, CompletableFuture<?> end) {}

  /** Creates the group of a transaction that belongs to no session. */
  public LockGroup() {
    this(0, _ -> {});
  }

  /** {@code waitListener} gets the nanoseconds of each wait when it ends. */
  public LockGroup(int processId, LongConsumer waitListener) {
    this.processId = processId;
    this.waitListener = waitListener;
  }

  void startWait(Lock.Request queued) {
    waitStartNanos = System.nanoTime();
    request = queued;
  }

  void endWait() {
    request = null;
    waitListener.accept(System.nanoTime() - waitStartNanos);
  }

  /** Records a wait for a batch's claim on {@code key}, which no deadlock check needs. */
  void startClaimWait(byte[] key, CompletableFuture<?> claimEnd) {
    claimWait = new ClaimWait(key, claimEnd);
  }

  /**
   * Returns the key of a claim that is awaited, or of {@link #findWait}, without a search of the
   * queue. It is thread-safe.
   */
  public byte @Nullable [] findAwaitedKey() {
    Lock.Request awaited = request;
    if (awaited != null && !awaited.wakeUp().isDone()) {
      return awaited.entry().key.bytes;
    }
    ClaimWait claim = claimWait;
    return claim == null || claim.end().isDone() ? null : claim.key();
  }

  /**
   * Returns whether at least {@code count} requests precede the present wait that will each hold
   * the lock until their client's next message. It is thread-safe.
   */
  public boolean isQueuedBehind(int count) {
    Lock.Request awaited = request;
    if (awaited == null || awaited.wakeUp().isDone()) {
      return false;
    }
    synchronized (awaited.entry()) {
      return awaited.entry().isQueuedBehind(awaited, count);
    }
  }

  /**
   * Returns the present wait, or null. It is thread-safe. The blockers are the holders of a
   * conflicting mode, and the earlier requests that the wait cannot overtake.
   */
  public @Nullable Wait findWait() {
    Lock.Request awaited = request;
    if (awaited == null || awaited.wakeUp().isDone()) {
      return null;
    }
    Set<Integer> blockers = new LinkedHashSet<>();
    Lock entry = awaited.entry();
    synchronized (entry) {
      entry.forEachHolder((holder, modes) -> {
        if (!holder.equals(awaited.owner()) && LockModes.conflict(modes, awaited.mode())) {
          blockers.add(holder.getGroup().processId);
        }
      });
      boolean isUpgrade = entry.getHeldModes(awaited.owner()) != 0;
      if (!isUpgrade && (blockers.isEmpty() || LockModes.isFair(awaited.mode()))) {
        addEarlierWaiters(awaited, entry.getWaiters(), blockers);
      }
    }
    return new Wait(entry.key.bytes, List.copyOf(blockers));
  }

  /** Without any conflict, a request waits only because the head of {@code queue} is blocked. */
  private static void addEarlierWaiters(
      Lock.Request awaited, List<Lock.Request> queue, Set<Integer> blockers) {
    List<Lock.Request> earlierRequests = queue.subList(0, Math.max(0, queue.indexOf(awaited)));
    for (Lock.Request earlier : earlierRequests) {
      if (LockModes.conflict(earlier.mode(), awaited.mode())) {
        blockers.add(earlier.owner().getGroup().processId);
      }
    }
    if (blockers.isEmpty() && !earlierRequests.isEmpty()) {
      blockers.add(earlierRequests.getFirst().owner().getGroup().processId);
    }
  }
}
