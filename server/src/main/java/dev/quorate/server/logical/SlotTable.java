package dev.quorate.server.logical;

import dev.quorate.server.Json;
import dev.quorate.transaction.ReservedKeys;
import dev.quorate.transaction.apply.Change;
import dev.quorate.transaction.engine.Database;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * All slots of the cluster, as stored under {@link ReservedKeys#REPLICATION_SLOTS}.
 *
 * @param minCatalogNumber earlier catalogs may no longer be restorable
 */
record SlotTable(List<Slot> slots, int minCatalogNumber) {
  private static final SlotTable EMPTY = new SlotTable(List.of(), 0);

  /** Returns the table that this node has applied, which may be stale. */
  static SlotTable readApplied(Database database) {
    return decode(database.readReservedKey(ReservedKeys.REPLICATION_SLOTS));
  }

  static SlotTable decode(byte @Nullable [] value) {
    try {
      return value == null
          ? EMPTY
          : Json.parse(new String(value, StandardCharsets.UTF_8), SlotTable.class);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  Change toChange() {
    return Change.put(
        ReservedKeys.REPLICATION_SLOTS, Json.format(this).getBytes(StandardCharsets.UTF_8));
  }

  @Nullable Slot findSlot(String name) {
    return slots.stream().filter(slot -> slot.name().equals(name)).findFirst().orElse(null);
  }

  /** Returns the table with {@code replacement} last, or without {@code name} if that is null. */
  SlotTable withSlot(String name, @Nullable Slot replacement) {
    return new SlotTable(
        Stream.concat(
                slots.stream().filter(slot -> !slot.name().equals(name)),
                Stream.ofNullable(replacement))
            .toList(),
        minCatalogNumber);
  }

  Stream<Slot.Checkpoint> streamNeededCheckpoints() {
    return slots.stream().filter(slot -> !slot.lost()).map(Slot::checkpoint);
  }
}
