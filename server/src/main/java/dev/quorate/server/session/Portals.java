package dev.quorate.server.session;

import dev.quorate.server.routing.RoutedTransaction;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.runtime.SessionState;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The portals and cursors of a session. Any number of queries can be suspended. At most one portal
 * is running instead: an autocommit WITH HOLD cursor, or a query at cluster version 3. Before
 * anything else runs, the rest of its rows is buffered.
 */
final class Portals {
  private static final int MAX_COUNT = 1_000;

  /** An unnamed portal up to this size is not counted: a session has one, and replaces it often. */
  private static final int MAX_UNRESERVED_BYTES = 8 << 10;

  final PortalRequests requests;
  private final SessionState session;
  private final SessionMemory memory;
  private final Map<String, Portal> namedPortals = new HashMap<>();

  private @Nullable Portal unnamedPortal;
  private @Nullable Portal lastStarted;
  private long nextNumber;
  private long firstNumberOfTransaction;

  private boolean isClosed;

  Portals(SessionState session, SessionMemory memory, RoutedTransaction transaction) {
    this.session = session;
    requests = new PortalRequests(transaction);
    this.memory = memory;
  }

  Portal get(String name, String kind) {
    Portal portal = find(name);
    if (portal == null) {
      throw createMissingError(name, kind);
    }
    return portal;
  }

  static SqlException createMissingError(String name, String kind) {
    return new SqlException(
        SqlState.INVALID_CURSOR_NAME, kind + " \"" + name + "\" does not exist");
  }

  @Nullable Portal find(String name) {
    return name.isEmpty() ? unnamedPortal : namedPortals.get(name);
  }

  /** Returns whether {@code portal} reserves memory, which can fail, even if it is unnamed. */
  static boolean isLarge(Portal portal) {
    return portal.parameters.countBytes() > MAX_UNRESERVED_BYTES || portal.prepared.isLong();
  }

  /** Adds {@code portal}. The unnamed portal must have been closed first. */
  void add(String name, Portal portal) {
    if (!name.isEmpty() && namedPortals.size() >= MAX_COUNT) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a session cannot have more than " + MAX_COUNT + " open cursors");
    }
    if (!name.isEmpty() && namedPortals.containsKey(name)) {
      throw new SqlException(SqlState.DUPLICATE_CURSOR, "cursor \"" + name + "\" already exists");
    }
    if (isClosed) {
      throw new SqlException(SqlState.QUERY_CANCELED, "the session ended");
    }
    if (!name.isEmpty() || isLarge(portal)) {
      portal.reservation =
          memory.reserve(
              portal.prepared.getStatement(), name.length() + portal.parameters.countBytes());
    }
    portal.number = nextNumber++;
    if (name.isEmpty()) {
      unnamedPortal = portal;
    } else {
      namedPortals.put(name, portal);
    }
  }

  /** Is {@link #add} for DECLARE. Routines cannot use {@code name} until the cursor is closed. */
  void addDeclaredCursor(String name, Portal cursor) {
    add(name, cursor);
    cursor.declaredName = name;
    Set<String> names = new HashSet<>(session.getDeclaredCursorNames());
    names.add(name);
    session.setDeclaredCursorNames(Set.copyOf(names));
  }

  /** Gives {@code portal} the result of the statement that the transaction is running. */
  void attachResult(Portal portal, BufferedResult result) {
    if (isClosed) {
      result.close();
    }
    portal.result = result;
    lastStarted = portal;
  }

  /** Returns a mark for {@link #closeSince}. */
  long getMark() {
    return nextNumber;
  }

  /** Lets the running statement, if any, finish into its buffer. */
  CompletableFuture<?> drainRunning() {
    BufferedResult running = findRunning();
    return running == null ? Steps.DONE : running.fill(Long.MAX_VALUE);
  }

  /** Completes when the transaction can start another data statement. */
  CompletableFuture<?> prepareForStatement() {
    BufferedResult running = findRunning();
    return running == null ? requests.sendPendingCloses() : running.fill(Long.MAX_VALUE);
  }

  /** Ends the running statement, if any, before a rollback. The result never fails. */
  CompletableFuture<?> stopRunning() {
    BufferedResult running = findRunning();
    return running == null ? Steps.DONE : running.stop();
  }

  /** Returns whether {@link #prepareCommit} has rows to compute, which needs the transaction. */
  boolean hasIncompleteHeldCursor() {
    for (Portal portal : namedPortals.values()) {
      BufferedResult result = portal.result;
      if (portal.isHoldable && result != null && (result.isSuspended() || result.isRunning())) {
        return true;
      }
    }
    return false;
  }

  /** Computes the remaining rows of the WITH HOLD cursors. */
  CompletableFuture<?> prepareCommit() {
    CompletableFuture<?> prepared =
        lastStarted != null && lastStarted.isHoldable ? drainRunning() : abandonRunning();
    if (namedPortals.isEmpty()) {
      return prepared;
    }
    for (Portal portal : List.copyOf(namedPortals.values())) {
      BufferedResult result = portal.result;
      if (portal.isHoldable && result != null && result.isSuspended()) {
        prepared = Steps.runAfter(prepared, () -> result.fill(Long.MAX_VALUE));
      }
    }
    return prepared;
  }

  CompletableFuture<?> close(String name) {
    Portal portal = name.isEmpty() ? unnamedPortal : namedPortals.remove(name);
    if (name.isEmpty()) {
      unnamedPortal = null;
    }
    if (portal == null) {
      return Steps.DONE;
    }
    if (portal != lastStarted) {
      release(portal);
      return Steps.DONE;
    }
    return abandonRunning().whenComplete((_, _) -> release(portal));
  }

  CompletableFuture<?> closeCursors() {
    return abandonRunning().thenRun(() -> closeIf(_ -> true));
  }

  /** Closes every portal, and refuses those of a step that is still under way. */
  void closeAll() {
    isClosed = true;
    closeIf(_ -> true);
  }

  /** Closes the portals created since {@code mark}. No statement may be running. */
  void closeSince(long mark) {
    // A routine's cursor can be older than its copy.
    closeIf(portal -> portal.number >= mark && !portal.isRoutineCursor);
    invalidateRoutineCursors();
  }

  /** Makes the next use of each copy of a routine's cursor check that the cursor is still open. */
  void invalidateRoutineCursors() {
    if (!namedPortals.isEmpty()) {
      namedPortals.values().forEach(portal -> portal.mayBeClosed = portal.isRoutineCursor);
    }
  }

  /** Closes all but the WITH HOLD cursors that were committed. No statement may be running. */
  void endTransaction(boolean isCommitted) {
    closeIf(portal ->
        !portal.isHoldable || (!isCommitted && portal.number >= firstNumberOfTransaction));
    firstNumberOfTransaction = nextNumber;
    requests.discardPendingCloses();
  }

  private CompletableFuture<?> abandonRunning() {
    BufferedResult running = findRunning();
    return running == null ? Steps.DONE : running.abandon();
  }

  private @Nullable BufferedResult findRunning() {
    BufferedResult result = lastStarted == null ? null : lastStarted.result;
    return result != null && result.isRunning() ? result : null;
  }

  private void closeIf(Predicate<Portal> condition) {
    if (unnamedPortal != null && condition.test(unnamedPortal)) {
      release(unnamedPortal);
      unnamedPortal = null;
    }
    if (!namedPortals.isEmpty()) {
      namedPortals.values().stream().filter(condition).forEach(this::release);
      namedPortals.values().removeIf(condition);
    }
  }

  private void release(Portal portal) {
    if (portal.declaredName != null) {
      Set<String> names = new HashSet<>(session.getDeclaredCursorNames());
      names.remove(portal.declaredName);
      session.setDeclaredCursorNames(Set.copyOf(names));
      portal.declaredName = null;
    }
    if (portal.reservation != null) {
      memory.release(portal.reservation);
      portal.reservation = null;
    }
    if (portal.result != null) {
      portal.result.close();
    }
    if (portal == lastStarted) {
      lastStarted = null;
    }
  }
}
