package dev.quorate.server.session;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.quorate.pgwire.Formats;
import dev.quorate.server.execution.Request;
import dev.quorate.server.execution.Request.Parameters;
import dev.quorate.sql.plpgsql.CursorFunctions;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Makes the cursors of routines portals of their session. Such a portal is a copy of the rows and
 * the position. The cursor stays open where its routine ran, which alone decides whether its name
 * is in use and whether a routine or a rollback has closed it.
 */
final class RoutineCursorPortals {
  private final Session session;
  private final SessionCommands commands;
  private final DataStatements dataStatements;

  RoutineCursorPortals(Session session, SessionCommands commands, DataStatements dataStatements) {
    this.session = session;
    this.commands = commands;
    this.dataStatements = dataStatements;
  }

  private boolean needsLookup(String name) {
    Portal portal = session.portals.find(name);
    return portal != null
        ? portal.mayBeClosed
        : !name.isEmpty() && session.transaction.mayHaveRoutineCursors();
  }

  /** Makes the portal {@code name} that of a routine's cursor, if there is one. */
  CompletableFuture<?> adoptCursor(String name) {
    return needsLookup(name)
        ? runForVersion(() -> copyCursor(name), () -> takeRemainingRows(name))
        : Steps.DONE;
  }

  /**
   * Closes the routine's cursor {@code name}, or all for null, but no portal. The result tells
   * whether there was one.
   */
  CompletableFuture<Boolean> closeCursors(@Nullable String name) {
    Portal portal = name == null ? null : session.portals.find(name);
    if ((portal != null && !portal.isRoutineCursor)
        || !session.transaction.mayHaveRoutineCursors()) {
      return completedFuture(false);
    }
    return runForVersion(
        () -> queryTexts(CursorFunctions.formatClosing(name)).thenApply(row -> row[0].equals("t")),
        () ->
            (name == null ? Steps.DONE : takeRemainingRows(name))
                .thenApply(_ -> name != null && session.portals.find(name) != null));
  }

  /** A coordinator below cluster version 5 may know only {@link #takeRemainingRows}. */
  private <T> CompletableFuture<T> runForVersion(
      Supplier<CompletableFuture<T>> step, Supplier<CompletableFuture<T>> olderStep) {
    return session
        .prepareForStatement()
        .thenCompose(_ -> commands.supportsArgumentCasts(true))
        .thenCompose(isCurrent -> isCurrent ? step.get() : olderStep.get());
  }

  private CompletableFuture<Void> copyCursor(String name) {
    return queryTexts(CursorFunctions.formatDescription(name))
        .thenCompose(row -> {
          CursorFunctions.Description description = CursorFunctions.Description.parse(row);
          Portal earlier = session.portals.find(name);
          if (earlier != null && description != null && description.isCopied()) {
            earlier.mayBeClosed = false;
            return completedFuture(null);
          }
          return session
              .portals
              .close(name)
              .thenCompose(
                  _ -> description == null ? completedFuture(null) : copyRows(name, description));
        });
  }

  /** A rollback would close a suspended query, so this reads all the rows at once. */
  private CompletableFuture<Void> copyRows(String name, CursorFunctions.Description description) {
    return openPortal(name, description.query())
        .thenCompose(result ->
            result
                .fill(Long.MAX_VALUE)
                .thenCompose(_ -> result.readAt(description.position(), _ -> {})))
        // Until here, the rollback that follows an error closes the incomplete portal.
        .thenRun(() -> session.portals.get(name, "cursor").isRoutineCursor = true);
  }

  private CompletableFuture<Void> takeRemainingRows(String name) {
    return queryTexts(CursorFunctions.formatQueryLookup(name))
        .thenCompose(row ->
            row[0].isEmpty()
                ? completedFuture(null)
                : openPortal(name, row[0]).thenAccept(_ -> {}));
  }

  private CompletableFuture<BufferedResult> openPortal(String name, String sql) {
    return commands
        .prepare(sql, new int[0])
        .thenCompose(query -> {
          Portal cursor = new Portal(query, Parameters.NONE, Formats.TEXT);
          cursor.isCursor = true;
          session.portals.add(name, cursor);
          // With a row limit of 0, the query would start only at a fetch.
          return dataStatements.openQuery(cursor, Request.Execute.BOTH_FORMATS, 1, true);
        });
  }

  /** Returns the values of a query of one row, with "" for null. */
  private CompletableFuture<String[]> queryTexts(String sql) {
    return commands
        .queryRow(sql, Formats.TEXT)
        .thenApply(row -> {
          String[] texts = new String[row.values().length];
          for (int index = 0; index < texts.length; index++) {
            byte[] value = row.values()[index];
            texts[index] =
                value == null
                    ? ""
                    : new String(value, session.state.getClientEncoding().getCharset());
          }
          return texts;
        });
  }
}
