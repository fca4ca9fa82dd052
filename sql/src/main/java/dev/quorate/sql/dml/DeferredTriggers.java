package dev.quorate.sql.dml;

import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.catalog.Relation;
import dev.quorate.sql.catalog.Schema;
import dev.quorate.sql.catalog.Trigger;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.runtime.SessionState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The events of constraint triggers that wait for the commit of a session's transaction. */
public final class DeferredTriggers implements SessionState.Resource {
  /** PostgreSQL fires a row's triggers in name order, and its checks have names up to this. */
  private static final String LAST_CHECK_NAME = "Unique_ConstraintTrigger";

  private List<RowTriggers.RowEvent> events = new ArrayList<>();
  private long position;

  /** Returns the position of a check that is left now. It precedes the events of higher ones. */
  static long getPosition(SessionState session) {
    DeferredTriggers deferred = session.findResource(DeferredTriggers.class);
    return deferred == null ? 0 : deferred.position;
  }

  /** Returns the position of an event of {@code trigger} for the row that was just written. */
  static long allocatePosition(SessionState session, Trigger trigger) {
    if (!trigger.isDeferrable()) {
      return 0;
    }
    DeferredTriggers deferred = getInstance(session);
    return trigger.name().compareTo(LAST_CHECK_NAME) < 0 ? deferred.position : ++deferred.position;
  }

  public static boolean hasPendingEvents(SessionState session) {
    DeferredTriggers deferred = session.findResource(DeferredTriggers.class);
    return deferred != null && !deferred.events.isEmpty();
  }

  /** Returns whether a trigger of the relation {@code relationOid} has an event. */
  public static boolean hasPendingEvents(SessionState session, int relationOid) {
    return hasPendingEvents(session)
        && getInstance(session).events.stream()
            .anyMatch(event -> event.trigger().relation.oid() == relationOid);
  }

  /** Keeps {@code event} for later if its trigger is deferred, and returns whether it is. */
  static boolean tryDefer(ExecutionContext context, RowTriggers.RowEvent event) {
    SessionState session = context.getSession();
    if (!isDeferred(session, event)) {
      return false;
    }
    context.getSecurity().requireUnrestricted("fire deferred trigger");
    List<RowTriggers.RowEvent> pending = getInstance(session).events;
    context.getTransaction().invalidateAccessLog();
    context.getTransaction().reserveMemory(event.estimateBytes() + AfterEvent.OVERHEAD_BYTES);
    pending.add(event);
    session.addUndoAction(pending::removeLast);
    return true;
  }

  /** Fires every event, and those that they leave, and runs no pending check. */
  public static void fireAll(ExecutionContext context) {
    fireEvents(context, _ -> true, null);
  }

  /** Is {@link #fireAll}, but runs the checks of earlier writes before each event. */
  public static void fireForCommit(ExecutionContext context) {
    if (hasPendingEvents(context.getSession())) {
      fireEvents(context, _ -> true, new DeferredChecks.EarlyRunner(true));
    }
  }

  /** Fires the events that SET CONSTRAINTS has made immediate. */
  static void fireImmediateEvents(ExecutionContext context) {
    fireEvents(
        context,
        event -> !isDeferred(context.getSession(), event),
        new DeferredChecks.EarlyRunner(false));
  }

  private static void fireEvents(
      ExecutionContext context,
      Predicate<RowTriggers.RowEvent> isDue,
      DeferredChecks.@Nullable EarlyRunner checks) {
    SessionState session = context.getSession();
    while (hasPendingEvents(session)) {
      DeferredTriggers deferred = getInstance(session);
      List<RowTriggers.RowEvent> previous = deferred.events;
      List<RowTriggers.RowEvent> due = previous.stream().filter(isDue).toList();
      if (due.isEmpty()) {
        return;
      }
      deferred.events =
          previous.stream().filter(isDue.negate()).collect(Collectors.toCollection(ArrayList::new));
      session.addUndoAction(() -> deferred.events = previous);
      context.runInNewFrame(current -> {
        Map<CompiledTrigger, CompiledTrigger> currentTriggers = new HashMap<>();
        long[] minPositions = computeMinPositions(due);
        for (int index = 0; index < due.size(); index++) {
          RowTriggers.RowEvent event = due.get(index);
          CompiledTrigger trigger =
              currentTriggers.computeIfAbsent(event.trigger(), old -> old.findCurrent(current));
          // The event of a trigger that has been dropped since is void.
          if (trigger != null) {
            if (checks != null) {
              checks.runChecksBefore(current, minPositions[index]);
            }
            event.withTrigger(trigger).fire(current);
          }
        }
      });
    }
  }

  /**
   * Returns the lowest position from each of {@code events} on. A nested statement can defer its
   * events ahead of those of earlier writes.
   */
  private static long[] computeMinPositions(List<RowTriggers.RowEvent> events) {
    long[] positions = new long[events.size()];
    long minimum = Long.MAX_VALUE;
    for (int index = positions.length - 1; index >= 0; index--) {
      minimum = Math.min(minimum, events.get(index).position());
      positions[index] = minimum;
    }
    return positions;
  }

  private static boolean isDeferred(SessionState session, RowTriggers.RowEvent event) {
    Trigger trigger = event.trigger().trigger;
    return trigger.isDeferrable()
        && session
            .getSessionSettings()
            .constraintModes()
            .isDeferred(trigger.oid(), trigger.isInitiallyDeferred());
  }

  /** Returns the constraint triggers called {@code name} in {@code schema}, copies included. */
  static List<Trigger> findConstraintTriggers(Catalog catalog, Schema schema, String name) {
    List<Trigger> named =
        catalog.list(Trigger.class).stream()
            .filter(trigger ->
                trigger.action().constraintTiming() != null && trigger.name().equals(name))
            .toList();
    return named.stream()
        .filter(trigger ->
            Stream.iterate(
                    trigger,
                    Objects::nonNull,
                    copy -> catalog.find(Trigger.class, copy.parentOid()))
                .anyMatch(source ->
                    catalog.get(Relation.class, source.relationOid()).schemaOid() == schema.oid()))
        .toList();
  }

  private static DeferredTriggers getInstance(SessionState session) {
    return session.getResource(DeferredTriggers.class, DeferredTriggers::new);
  }

  @Override
  public void resetTransactionState() {
    events.clear();
  }
}
