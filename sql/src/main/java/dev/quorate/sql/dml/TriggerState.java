package dev.quorate.sql.dml;

import dev.quorate.sql.ast.TriggerStatement;
import dev.quorate.sql.ast.TriggerStatement.Event;
import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.catalog.Table;
import dev.quorate.sql.catalog.Trigger;
import dev.quorate.sql.executor.SpillingList;
import dev.quorate.sql.runtime.ExecutionContext;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The transition tables and the statement triggers of one relation and one kind of event in a
 * running statement. Its WITH queries and foreign-key actions share it until a trigger has read the
 * tables, as in PostgreSQL.
 */
final class TriggerState {
  private record Key(int relationOid, Event event) {}

  final List<Object[]> oldRows;
  final List<Object[]> newRows;
  boolean hasFiredBeforeTriggers;

  /** The number of times that the AFTER STATEMENT triggers were queued. Only the last one fires. */
  int queuedCount;

  private boolean isClosed;

  private TriggerState(ExecutionContext context, int relationOid) {
    Catalog catalog = context.getCatalog();
    TableRowCodec codec = new TableRowCodec(() -> catalog.get(Table.class, relationOid));
    oldRows = new SpillingList<>(codec, context::getWorkspace);
    newRows = new SpillingList<>(codec, context::getWorkspace);
  }

  static @Nullable TriggerState findOpen(ExecutionContext context, int relationOid, Event event) {
    TriggerState state =
        context.getAfterEvents().findState(TriggerState.class, new Key(relationOid, event));
    return state == null || state.isClosed ? null : state;
  }

  static TriggerState open(ExecutionContext context, int relationOid, Event event) {
    TriggerState state = findOpen(context, relationOid, event);
    if (state == null) {
      state = new TriggerState(context, relationOid);
      context.getAfterEvents().putState(new Key(relationOid, event), state);
    }
    return state;
  }

  /** Returns the transition tables of {@code trigger}, which accept no more rows. */
  Map<String, List<Object[]>> readTables(Trigger trigger) {
    TriggerStatement.TransitionNames names = trigger.action().transitionNames();
    Map<String, List<Object[]>> tables = new HashMap<>();
    if (names.oldName() != null) {
      tables.put(names.oldName(), oldRows);
    }
    if (names.newName() != null) {
      tables.put(names.newName(), newRows);
    }
    isClosed |= !tables.isEmpty();
    return tables;
  }
}
