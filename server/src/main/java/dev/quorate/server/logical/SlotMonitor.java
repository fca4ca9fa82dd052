package dev.quorate.server.logical;

import dev.quorate.server.replica.LogHold;
import dev.quorate.transaction.engine.Coordinator;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.MultiGauge;
import io.micrometer.core.instrument.Tags;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Holds this node's log for the slots, and reports them. On the coordinator, it also invalidates
 * the slots that are past the log's limit, and removes what ended sessions have left behind.
 */
final class SlotMonitor implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(SlotMonitor.class);
  private static final Duration REFRESH_INTERVAL = Duration.ofMillis(500);
  private static final Duration CLEANUP_INTERVAL = Duration.ofSeconds(2);

  /** How long a temporary slot or an exported snapshot outlasts the reachability of its node. */
  private static final Duration CREATOR_TIMEOUT = Duration.ofSeconds(30);

  private final SlotRegistry registry;
  private final SlotWriter writer;
  private final ExportedSnapshots snapshots;
  private final LogHold log;
  private final SlotLogConsumer consumer;
  private final MultiGauge retainedGauge;
  private final MultiGauge lostGauge;
  private final ScheduledExecutorService executor =
      Executors.newScheduledThreadPool(
          2, Thread.ofPlatform().name("slot-monitor").daemon().factory());
  private final Map<Slot.Claim, Long> unreachableSinceNanos = new HashMap<>();
  private volatile long limitBytes = Long.MAX_VALUE;

  /** Call this before the replica starts, which would otherwise trim its log. */
  SlotMonitor(
      SlotRegistry registry, SlotWriter writer, ExportedSnapshots snapshots, MeterRegistry meters) {
    this.registry = registry;
    this.writer = writer;
    this.snapshots = snapshots;
    log = registry.replica.getLogHold();
    consumer = new SlotLogConsumer(registry);
    retainedGauge =
        MultiGauge.builder("quorate.slot.retained")
            .description("The log that this node holds for a replication slot")
            .baseUnit("bytes")
            .register(meters);
    lostGauge =
        MultiGauge.builder("quorate.slot.lost")
            .description("1 if a replication slot has been invalidated")
            .register(meters);
    Gauge.builder("quorate.slot.limit", () -> limitBytes)
        .description("The size of this node's log past which replication slots are invalidated")
        .baseUnit("bytes")
        .register(meters);
    holdLog(SlotTable.readApplied(registry.database));
  }

  void start() {
    schedule(this::refreshState, REFRESH_INTERVAL);
    schedule(this::cleanUpSlots, CLEANUP_INTERVAL);
  }

  private void schedule(Runnable task, Duration interval) {
    Runnable guarded =
        () -> {
          try {
            task.run();
          } catch (RuntimeException e) {
            // The previous hold stays in effect, and the next run repeats the work.
            LOGGER.debug("cannot maintain the replication slots", e);
          }
        };
    var _ =
        executor.scheduleWithFixedDelay(
            guarded, interval.toMillis(), interval.toMillis(), TimeUnit.MILLISECONDS);
  }

  SlotLogConsumer getLogConsumer() {
    return consumer;
  }

  long getLimitBytes() {
    return limitBytes;
  }

  long getRetainedBytes(Slot slot) {
    return slot.lost() ? 0 : registry.log.getSizeBytesFrom(slot.checkpoint().restartLsn());
  }

  private void holdLog(SlotTable table) {
    consumer.setSlots(table);
    log.holdForSlots(
        table
            .streamNeededCheckpoints()
            .mapToLong(Slot.Checkpoint::restartLsn)
            .reduce(Long.MAX_VALUE, Math::min));
  }

  private void refreshState() {
    SlotTable table = SlotTable.readApplied(registry.database);
    holdLog(table);
    snapshots.releaseUnused();
    var _ = registry.replica.requestLogLimitBytes().thenAccept(bytes -> limitBytes = bytes);
    updateGauge(retainedGauge, table, this::getRetainedBytes);
    updateGauge(lostGauge, table, slot -> slot.lost() ? 1 : 0);
  }

  private static void updateGauge(MultiGauge gauge, SlotTable table, ToLongFunction<Slot> value) {
    gauge.register(
        table.slots().stream()
            .map(slot -> MultiGauge.Row.of(Tags.of("slot", slot.name()), value.applyAsLong(slot)))
            .toList(),
        true);
  }

  private void cleanUpSlots() {
    Coordinator coordinator = registry.replica.getTracker().getView().localCoordinator();
    if (coordinator == null) {
      unreachableSinceNanos.clear();
      return;
    }
    for (Slot slot : SlotTable.readApplied(registry.database).slots()) {
      if (isPastLimit(slot)) {
        LOGGER.warn(
            "invalidating replication slot {}: its log exceeds the limit of {} bytes",
            slot.name(),
            limitBytes);
        registry.updateIfPresent(
            slot, current -> isPastLimit(current) ? current.asLost() : current);
      }
      Slot.Claim creator = slot.creator();
      if (creator != null && hasEnded(creator)) {
        registry.updateIfPresent(slot, Slot::withoutCreator);
      }
    }
    writer.pruneCatalogHistory(coordinator);
  }

  /** A short log that lacks the slot's events is that of a rebuilt node, and peers have them. */
  private boolean isPastLimit(Slot slot) {
    return log.isTrimmed(slot.checkpoint().restartLsn())
        && isNearLimit(getRetainedBytes(slot), limitBytes);
  }

  /** The log is trimmed in segments, so its size stays somewhat below its limit. */
  static boolean isNearLimit(long sizeBytes, long limitBytes) {
    return sizeBytes > limitBytes - limitBytes / 8;
  }

  private boolean hasEnded(Slot.Claim claim) {
    SlotRegistry.Liveness liveness = registry.probeClaim(claim);
    long now = System.nanoTime();
    if (liveness == SlotRegistry.Liveness.UNKNOWN
        && now - unreachableSinceNanos.computeIfAbsent(claim, _ -> now)
            < CREATOR_TIMEOUT.toNanos()) {
      return false;
    }
    unreachableSinceNanos.remove(claim);
    return liveness != SlotRegistry.Liveness.ALIVE;
  }

  @Override
  public void close() {
    executor.shutdownNow();
    snapshots.close();
  }
}
