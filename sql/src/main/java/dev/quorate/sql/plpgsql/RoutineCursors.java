package dev.quorate.sql.plpgsql;

import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.runtime.SessionState;
import java.lang.ref.WeakReference;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The cursors that routines have opened in a session's transaction, by name. */
final class RoutineCursors implements SessionState.Resource {
  private static final int MAX_COUNT = 1_000;

  /** {@code opener} is the outermost statement that opened {@code cursor}. */
  private record Entry(RoutineCursor cursor, ExecutionContext opener, Runnable undoAction) {}

  private final Map<String, Entry> entriesByName = new HashMap<>();
  private long lastUnnamedNumber;

  /** The last outermost statement that has registered how to restore {@link #lastUnnamedNumber}. */
  private WeakReference<ExecutionContext> namingStatement = new WeakReference<>(null);

  static RoutineCursors get(ExecutionContext context) {
    return context.getSession().getResource(RoutineCursors.class, RoutineCursors::new);
  }

  /** Returns a name for a cursor whose variable is null. A discarded attempt uses up none. */
  String generateName(ExecutionContext context) {
    if (!namingStatement.refersTo(context.getOutermost())) {
      namingStatement = new WeakReference<>(context.getOutermost());
      long previous = lastUnnamedNumber;
      context
          .getSession()
          .addUndoAction(() -> {
            lastUnnamedNumber = previous;
            namingStatement.clear();
          });
    }
    String name;
    do {
      name = "<unnamed portal " + ++lastUnnamedNumber + ">";
    } while (isInUse(name, context));
    return name;
  }

  /** Opens a cursor, which a rollback or a discarded attempt closes. */
  RoutineCursor open(String name, ExecutionContext context, Supplier<RoutineCursor> opening) {
    // A replay would not restore the cursor on another node.
    context.forbidReplay();
    checkCapacity(name, context);
    RoutineCursor cursor = opening.get();
    Runnable undoAction =
        () -> {
          // A ROLLBACK in the body of a FOR loop keeps the loop's cursor.
          if (!cursor.isPinned()) {
            entriesByName.computeIfPresent(
                name, (_, entry) -> entry.cursor().equals(cursor) ? null : entry);
            cursor.close();
          }
        };
    context.getSession().addUndoAction(undoAction);
    // The query may have opened cursors too.
    checkCapacity(name, context);
    entriesByName.put(name, new Entry(cursor, context.getOutermost(), undoAction));
    return cursor;
  }

  private boolean isInUse(String name, ExecutionContext context) {
    return entriesByName.containsKey(name)
        || context.getSession().getDeclaredCursorNames().contains(name);
  }

  private void checkCapacity(String name, ExecutionContext context) {
    if (isInUse(name, context)) {
      throw new SqlException(SqlState.DUPLICATE_CURSOR, "cursor \"" + name + "\" already in use");
    }
    if (entriesByName.size() >= MAX_COUNT) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "routines cannot have more than " + MAX_COUNT + " open cursors in a session");
    }
  }

  @Nullable RoutineCursor find(String name) {
    Entry entry = entriesByName.get(name);
    return entry == null ? null : entry.cursor();
  }

  boolean isEmpty() {
    return entriesByName.isEmpty();
  }

  /** Returns a cursor that the running statement is about to move or close. */
  RoutineCursor acquire(String name, ExecutionContext context) {
    Entry entry = entriesByName.get(name);
    if (entry == null) {
      // The coordinator may have it, and a handler would hide the error of a local execution.
      context.forbidReplay();
      throw createMissingError(name);
    }
    if (!entry.opener().equals(context.getOutermost())) {
      // As in PostgreSQL, no rollback restores its position.
      context.forbidReplay();
      context.startIrreversibleEffect();
    }
    return entry.cursor();
  }

  static SqlException createMissingError(String name) {
    return new SqlException(SqlState.INVALID_CURSOR_NAME, "cursor \"" + name + "\" does not exist");
  }

  void close(RoutineCursor cursor) {
    if (cursor.isPinned()) {
      throw new SqlException(
          SqlState.INVALID_CURSOR_STATE, "cannot close the cursor of a running FOR loop");
    }
    for (Iterator<Entry> entries = entriesByName.values().iterator(); entries.hasNext(); ) {
      Entry entry = entries.next();
      if (entry.cursor().equals(cursor)) {
        entries.remove();
        // No rollback reopens a cursor, and a loop can open millions.
        entry.opener().getSession().cancelUndoAction(entry.undoAction());
      }
    }
    cursor.close();
  }

  @Override
  public void resetTransactionState() {
    closeUnpinned();
  }

  void closeUnpinned() {
    List.copyOf(entriesByName.values()).stream()
        .map(Entry::cursor)
        .filter(cursor -> !cursor.isPinned())
        .forEach(this::close);
  }

  @Override
  public void close() {
    entriesByName.values().forEach(entry -> entry.cursor().close());
    entriesByName.clear();
  }
}
