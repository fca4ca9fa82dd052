package dev.quorate.server.session;

import dev.quorate.pgwire.Formats;
import dev.quorate.server.execution.Request;
import dev.quorate.server.execution.Request.Parameters;
import dev.quorate.server.execution.ResultSignature;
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

  /** The name that the client has given it in DECLARE, until it is closed. */
  @Nullable String declaredName;

  /** Whether it is the copy of a routine's cursor; see {@link RoutineCursorPortals}. */
  boolean isRoutineCursor;

  /** Whether a routine or a rollback to a savepoint may have closed that cursor. */
  boolean mayBeClosed;

  /** Whether it is a WITH HOLD cursor. */
  boolean isHoldable;

  /** The client's text, if {@link #prepared} is a template that was made from it. */
  @Nullable String literalSql;

  /** The rows, if execution stopped at a row limit or this is a cursor. */
  @Nullable BufferedResult result;

  /** Null until the statement starts. Without a {@link #result}, it decides a repeated Execute. */
  @Nullable String completedTag;

  /** At cluster version 3, the error of a row that was computed before its Execute. */
  @Nullable SqlException startError;

  /** The settings at Bind, which apply to the names and values of a statement that starts later. */
  @Nullable Settings boundSettings;

  /** The columns that the client was told, for the statement or for this portal. */
  @Nullable ResultSignature expectedResult;

  /** The time of its Execute messages so far. */
  long elapsedNanos;

  /** Null if the portal is too small to count, or belongs to no name. */
  SessionMemory.@Nullable Reservation reservation;

  Portal(PreparedStatement prepared, Parameters parameters, Formats resultFormats) {
    this.prepared = prepared;
    this.parameters = parameters;
    this.resultFormats = resultFormats;
    expectedResult = prepared.getResultSignature();
  }

  CompletableFuture<?> bindArguments() {
    return argumentBinder == null ? Steps.DONE : argumentBinder.get();
  }

  Request.Execute createRequest(int flags, int rowLimit) {
    return new Request.Execute(
        prepared.getSource(), parameters, resultFormats, expectedResult, rowLimit, flags);
  }
}
