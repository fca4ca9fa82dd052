package dev.quorate.sql.dml;

import dev.quorate.sql.dml.AfterEventCodec.EncodedEvent;
import dev.quorate.sql.runtime.EndAction;
import dev.quorate.sql.runtime.ExecutionContext;
import java.util.List;

/**
 * A foreign-key action, a check or an AFTER trigger that waits for the end of its statement.
 *
 * <p>As in PostgreSQL, all events form one queue in the order of their writes. Each event sees the
 * effects of those before it, and appends its own events to the queue.
 */
interface AfterEvent {
  EndAction<AfterEvent> QUEUE = EndAction.createSpilling(AfterEvent::runAll, AfterEventCodec::new);

  /** The heap size of an event, besides its values. */
  int OVERHEAD_BYTES = 48;

  default long estimateBytes() {
    return OVERHEAD_BYTES;
  }

  /** By default the event stays in memory, which suits only those that no single row leaves. */
  default EncodedEvent encode() {
    return new EncodedEvent(_ -> this, List.of());
  }

  /** Tells {@code finders} which children {@link #run} may look up. */
  default void announceLookups(ChildFinders finders) {}

  void run(ExecutionContext context, ChildFinders finders);

  private static void runAll(ExecutionContext context, List<AfterEvent> events) {
    try (ChildFinders finders = new ChildFinders(context)) {
      events.forEach(event -> event.announceLookups(finders));
      events.forEach(event -> event.run(context, finders));
    }
  }
}
