package dev.quorate.server.session;

import dev.quorate.pgwire.Formats;
import dev.quorate.server.execution.Request;
import dev.quorate.server.execution.Request.Parameters;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.settings.Settings;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A statement that is bound to its parameters, by Bind or DECLARE, and how far it has run. */
final class Portal {
  PreparedStatement prepared;
  final Formats resultFormats;
  Parameters parameters;

  /**
   * Set if this is the target of an EXECUTE command. It stores the arguments in {@link
   * #parameters}, and runs for each attempt, since they can depend on the transaction.
   */
  @Nullable Supplier<CompletableFuture<?>> argumentBinder;

  /** The order of creation in the session, which decides what a rollback closes. */
  long number;

  /** Whether DECLARE created it. */
  boolean isCursor;

  /** Whether it is a WITH HOLD cursor. */
  boolean isHoldable;

  /** The client's text, if {@link #prepared} is a template that was made from it. */
  @Nullable String literalSql;

  /** The rows, if execution stopped at a row limit or this is a cursor. */
  @Nullable BufferedResult result;

  /** Null until the statement starts. Without a {@link #result}, it decides a repeated Execute. */
  @Nullable String completedTag;

  /** The error of a query that started before its Execute. */
  @Nullable SqlException startError;

  /** Whether it has run at Bind or DECLARE, and must run again for later settings. */
  boolean isRestarted;

  /** Starts a cursor that waits for its first FETCH. */
  @Nullable Supplier<CompletableFuture<?>> postponedStart;

  /** Starts a cursor again after {@link #discardResult}. */
  @Nullable Supplier<CompletableFuture<?>> cursorRestart;

  /** The settings at Bind or DECLARE, whose search path resolves the statement's names. */
  @Nullable Settings boundSettings;

  /** Set once its transaction may have written rows that the query must not see. */
  @Nullable Integer savepoint;

  /** The number of the request that took the snapshot of its Bind, or -1. */
  long snapshotRequestNumber = -1;

  /** The time of its Execute messages so far. */
  long elapsedNanos;

  /** Null if the portal is too small to count, or belongs to no name. */
  SessionMemory.@Nullable Reservation reservation;

  Portal(PreparedStatement prepared, Parameters parameters, Formats resultFormats) {
    this.prepared = prepared;
    this.parameters = parameters;
    this.resultFormats = resultFormats;
  }

  CompletableFuture<?> bindArguments() {
    return argumentBinder == null ? Steps.DONE : argumentBinder.get();
  }

  /** Forgets an early start, whose statement must have ended. */
  void discardResult() {
    if (result != null) {
      result.close();
    }
    result = null;
    startError = null;
    isRestarted = true;
    postponedStart = cursorRestart;
  }

  Request.Execute createRequest(int flags, int rowLimit) {
    return new Request.Execute(
        prepared.getSource(),
        parameters,
        resultFormats,
        prepared.getResultSignature(),
        rowLimit,
        flags);
  }
}
