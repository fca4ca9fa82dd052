package dev.quorate.server.logical;

import dev.quorate.sql.catalog.CatalogHistory;
import dev.quorate.sql.settings.Settings;
import dev.quorate.transaction.Transaction;
import dev.quorate.transaction.apply.Change;
import dev.quorate.transaction.engine.Coordinator;
import dev.quorate.transaction.engine.Database;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The coordinator's writes of the {@link SlotTable}. Thread-safe. */
final class SlotWriter {
  private static final int MAX_DELETED_KEY_COUNT = 10_000;

  private final Database database;

  /** The term in which {@link #table} includes the writes that are not applied yet. */
  private long term;

  private SlotTable table = SlotTable.decode(null);

  SlotWriter(Database database) {
    this.database = database;
  }

  /** Returns whether the replacement has committed. After false, it still may. */
  boolean tryReplaceSlot(Coordinator coordinator, SlotRequest.ReplaceSlot request) {
    CompletableFuture<?> durability = appendReplacement(coordinator, request);
    return durability != null && Waits.tryAwait(durability, Waits.TIMEOUT);
  }

  private synchronized @Nullable CompletableFuture<?> appendReplacement(
      Coordinator coordinator, SlotRequest.ReplaceSlot request) {
    Slot replacement = request.replacement();
    if (!enterTerm(coordinator)
        || !Objects.equals(table.findSlot(request.name()), request.expected())) {
      return null;
    }
    boolean isCreation = request.expected() == null && replacement != null;
    if (isCreation
        && (table.slots().size() >= Settings.MAX_SLOT_COUNT
            || Objects.requireNonNull(replacement).checkpoint().catalogNumber()
                < table.minCatalogNumber())) {
      return null;
    }
    table = table.withSlot(request.name(), replacement);
    return isCreation && Objects.requireNonNull(replacement).exportsSnapshot()
        ? coordinator.requestSnapshot(table.toChange())
        : coordinator.commitReservedChange(table.toChange());
  }

  /** Deletes some of the catalog history that no slot needs. */
  synchronized void pruneCatalogHistory(Coordinator coordinator) {
    if (!enterTerm(coordinator)) {
      return;
    }
    Transaction reader = database.beginStaleRead();
    try {
      int number =
          table
              .streamNeededCheckpoints()
              .mapToInt(Slot.Checkpoint::catalogNumber)
              .reduce(reader.runStatement(() -> CatalogHistory.readNumber(reader)), Math::min);
      List<Change> changes = new ArrayList<>();
      reader
          .runStatement(
              () -> CatalogHistory.listObsoleteKeys(reader, number, MAX_DELETED_KEY_COUNT))
          .forEach(key -> changes.add(new Change.Unversioned(Change.Kind.DELETE, key, null)));
      if (!changes.isEmpty()) {
        table = new SlotTable(table.slots(), number);
        changes.add(table.toChange());
        var _ = coordinator.commitUnversionedChanges(changes);
      }
    } finally {
      var _ = reader.rollback();
    }
  }

  /** Returns false if a later term has begun. A term starts with all earlier ones applied. */
  private boolean enterTerm(Coordinator coordinator) {
    if (coordinator.getTerm() > term) {
      table = SlotTable.readApplied(database);
      term = coordinator.getTerm();
    }
    return coordinator.getTerm() == term;
  }
}
