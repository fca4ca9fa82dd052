package dev.quorate.server.logical;

import dev.quorate.replication.LogEvent;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The slots' need for the log, which is that of the oldest one. */
final class SlotLogConsumer implements LogCopier.Consumer {
  private final SlotRegistry registry;
  private volatile @Nullable Slot oldestSlot;
  private @Nullable LogReader reader;

  SlotLogConsumer(SlotRegistry registry) {
    this.registry = registry;
  }

  /** Call this before the copier starts, which would otherwise delete an earlier process's copy. */
  void setSlots(SlotTable table) {
    oldestSlot =
        table.slots().stream()
            .filter(slot -> !slot.lost())
            .min(Comparator.comparingLong(slot -> slot.checkpoint().restartLsn()))
            .orElse(null);
  }

  @Override
  public String getName() {
    return "replication slots";
  }

  @Override
  public void reloadPosition() {
    setSlots(SlotTable.readApplied(registry.database));
  }

  @Override
  public long findRestartLsn() {
    Slot slot = oldestSlot;
    if (slot == null) {
      return Long.MAX_VALUE;
    }
    if (reader == null || !reader.isFor(slot)) {
      reader = new LogReader(registry, slot);
    }
    return slot.checkpoint().restartLsn();
  }

  @Override
  public List<LogEvent> fetchEvents(long fromLsn) {
    return Objects.requireNonNull(reader).fetchEvents(fromLsn);
  }
}
