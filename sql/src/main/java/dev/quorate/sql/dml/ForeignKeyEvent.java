package dev.quorate.sql.dml;

import dev.quorate.sql.runtime.EndAction;
import dev.quorate.sql.runtime.ExecutionContext;
import java.util.List;

/**
 * An action or a check that the write of one row leaves for the end of its statement.
 *
 * <p>As in PostgreSQL, the events of all foreign keys form one queue in the order of their writes.
 * Each event sees the effects of those before it, and appends its own events to the queue.
 */
interface ForeignKeyEvent {
  EndAction<ForeignKeyEvent> QUEUE = ForeignKeyEvent::runAll;

  ForeignKeyEnforcer enforcer();

  /** Returns the key whose children {@link #run} may look up. */
  ForeignKeyMapping.Reference reference();

  void run(ExecutionContext context, ChildFinders finders);

  private static void runAll(ExecutionContext context, List<ForeignKeyEvent> events) {
    try (ChildFinders finders = new ChildFinders(context)) {
      for (ForeignKeyEvent event : events) {
        finders.getFinder(event.enforcer().mapping).expectReference(event.reference());
      }
      events.forEach(event -> event.run(context, finders));
    }
  }
}
