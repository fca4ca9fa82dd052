package dev.quorate.server.session;

import dev.quorate.pgwire.BackendEncoder;
import dev.quorate.pgwire.Formats;
import dev.quorate.pgwire.FrontendMessage;
import dev.quorate.pgwire.FrontendMessage.Signal;
import dev.quorate.pgwire.FrontendMessage.Target;
import dev.quorate.server.execution.Description;
import dev.quorate.server.execution.Errors;
import dev.quorate.server.execution.Request;
import dev.quorate.server.execution.Request.Parameters;
import dev.quorate.server.execution.ResultEncoder;
import dev.quorate.server.execution.ResultSignature;
import dev.quorate.sql.LiteralTemplate;
import dev.quorate.sql.SqlEngine;
import dev.quorate.sql.SqlStatement;
import dev.quorate.sql.StatementKind;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The simple and extended query protocols: turns a session's input into steps, one at a time. */
final class MessageHandler {
  /**
   * The position in a cycle, which lasts from a message to the next ReadyForQuery. COPY FROM reads
   * its data within one step. A replication stream postpones the end of its cycle.
   */
  private enum State {
    /** The ReadyForQuery that completes the login is due. */
    LOGIN,
    IDLE,
    /** Messages are handled until Sync. */
    EXTENDED_QUERY,
    /** An error has occurred, and messages are discarded until Sync. */
    SKIPPING_UNTIL_SYNC,
    /**
     * ReadyForQuery is due once the simple query, if any, and its implicit transaction have ended.
     */
    ENDING_CYCLE,
    /** As {@link #ENDING_CYCLE}, but the pending cancel also applies to the next cycle. */
    ENDING_CYCLE_KEEPING_CANCEL;

    boolean isReadyDue() {
      return this == LOGIN || this == ENDING_CYCLE || this == ENDING_CYCLE_KEEPING_CANCEL;
    }
  }

  static final int DESCRIBE_PORTAL =
      Request.Execute.DESCRIBE_ROWS | Request.Execute.DESCRIBE_NO_DATA;

  private static final ExecuteOptions SINGLE_QUERY = ExecuteOptions.forSimpleQuery(false, true);

  private final Session session;
  private final ClientInput input;
  private final ClientOutput output;
  private final StatementDispatcher dispatcher;
  private final ParameterReporter reporter;

  private State state = State.LOGIN;

  /**
   * Whether the pending cancel is that of the previous cycle's SAVEPOINT, and no reply is due yet.
   */
  private boolean hasInheritedCancel;

  /** Null unless the cycle has parsed a Query message, and has had no error. */
  private @Nullable SimpleQuery simpleQuery;

  /** Whether the current message executes the newest portal, and that has its own plan. */
  private boolean isExecutingLastBind;

  MessageHandler(Session session, boolean isSuperuser) {
    this.session = session;
    input = session.input;
    output = session.output;
    dispatcher = new StatementDispatcher(session);
    reporter = new ParameterReporter(session, isSuperuser);
  }

  /** Returns whether a message has been read since the last ReadyForQuery. */
  boolean isCycleOpen() {
    return state != State.IDLE && state != State.LOGIN;
  }

  /**
   * Precedes a FATAL between two steps. If the cycle lacks only its ReadyForQuery, this writes it,
   * since drivers would report the error as that of a statement that may have committed.
   */
  void endCycleIfComplete() {
    boolean isComplete =
        state == State.EXTENDED_QUERY
            ? input.hasPeekedSync()
            : state.isReadyDue() && (simpleQuery == null || !simpleQuery.hasNextStatement());
    if (isComplete && isCycleOpen() && !session.block.isImplicit()) {
      state = State.IDLE;
      BackendEncoder.writeReadyForQuery(output.getBuffer(), session.block.getStatus());
    }
  }

  /**
   * SAVEPOINT reports no cancel, and pgjdbc sends it as a query of its own ahead of a statement. So
   * the cancel goes to that statement, if it has begun to arrive.
   */
  void recordCancel() {
    if (simpleQuery != null && simpleQuery.isEndingWithSavepoint() && input.hasStatementStarted()) {
      state = State.ENDING_CYCLE_KEEPING_CANCEL;
    }
  }

  /** Returns whether the statement that has inherited a cancel is still arriving. */
  boolean isCancelAwaitingInput() {
    return hasInheritedCancel;
  }

  /** Starts the next step, or returns null if that needs more input. */
  @Nullable CompletableFuture<?> startNextStep() {
    ReplicationSession replication = session.replication;
    if (replication != null && replication.isStreaming()) {
      FrontendMessage message = input.poll();
      return message == null ? null : replication.handleStreamMessage(message);
    }
    if (simpleQuery != null && simpleQuery.hasNextStatement()) {
      SqlStatement statement = simpleQuery.takeStatement();
      ExecuteOptions options = simpleQuery.createOptions();
      PreparedStatement prepared = new PreparedStatement(statement, null);
      return session.block.runSimpleStatement(
          statement,
          () -> dispatcher.execute(new Portal(prepared, Parameters.NONE, Formats.TEXT), options));
    }
    if (state.isReadyDue()) {
      session.meter.startImplicitCommit();
      return Steps.runAfter(session.block.finishImplicit(), this::writeReadyForQuery);
    }
    CompletableFuture<?> earlyStart = dispatcher.boundQueries.startIfDue();
    if (earlyStart != null) {
      return earlyStart;
    }
    FrontendMessage message = input.poll();
    if (message == null) {
      return null;
    }
    if (state == State.IDLE && message != Signal.TERMINATE) {
      session.block.checkTemporaryObjectsKnown();
      state = State.EXTENDED_QUERY;
    }
    boolean endsSkipping =
        message == Signal.SYNC
            || message == Signal.TERMINATE
            || (message instanceof FrontendMessage.Malformed malformed && malformed.isSync());
    return state == State.SKIPPING_UNTIL_SYNC && !endsSkipping
        ? Steps.DONE
        : handleMessage(message);
  }

  /** Reports the failure of the current step, and aborts what the protocol says it aborts. */
  CompletableFuture<?> handleFailure(SqlException error) {
    simpleQuery = null;
    if (!state.isReadyDue()) {
      state = State.SKIPPING_UNTIL_SYNC;
    }
    if (isExecutingLastBind && ResultSignature.isMismatch(error)) {
      // PostgreSQL fails the Bind, and only then does postgres.js prepare the statement again.
      output.discardBindComplete();
    }
    return session
        .block
        .fail(error)
        .thenRun(() -> {
          Errors.writeError(output.getBuffer(), "ERROR", error);
          output.requestFlush();
        });
  }

  /** Writes the reported settings that have changed, then ReadyForQuery. */
  private CompletableFuture<?> writeReadyForQuery() {
    return Steps.runAfter(reporter.reportChanges(), this::endCycle);
  }

  private CompletableFuture<?> endCycle() {
    hasInheritedCancel = state == State.ENDING_CYCLE_KEEPING_CANCEL;
    state = State.IDLE;
    boolean isBegin = simpleQuery != null && simpleQuery.isSingleBegin();
    simpleQuery = null;
    if (!hasInheritedCancel) {
      session.clearCancel();
    }
    session.writeNotifications();
    BackendEncoder.writeReadyForQuery(output.getBuffer(), session.block.getStatus());
    if (isBegin) {
      // pgjdbc sends it as a query of its own, together with the transaction's first statement.
      output.requestDeferrableFlush();
    } else {
      output.requestFlush();
    }
    output.endCopyIn();
    return Steps.DONE;
  }

  private CompletableFuture<?> handleMessage(FrontendMessage message) {
    isExecutingLastBind = false;
    return switch (message) {
      case FrontendMessage.Bind bind -> bind(bind);
      case FrontendMessage.Describe describe ->
          describe.target() == Target.PORTAL
              ? Steps.runAfter(
                  adoptRoutineCursor(describe.name()), () -> describePortal(describe.name()))
              : describeStatement(describe.name());
      case FrontendMessage.Execute execute ->
          execute.portalName().isEmpty()
              ? execute(execute, 0)
              : Steps.runAfter(adoptRoutineCursor(execute.portalName()), () -> execute(execute, 0));
      case Signal signal -> handleSignal(signal);
      case FrontendMessage.Query query -> startScript(query.sql());
      case FrontendMessage.Parse parse -> parse(parse);
      case FrontendMessage.Close close -> close(close);
      // A client learns that COPY has failed only after it has sent more data.
      case FrontendMessage.CopyData _, FrontendMessage.CopyFail _ -> Steps.DONE;
      case FrontendMessage.Malformed malformed -> {
        if (malformed.endsCycle()) {
          state = State.ENDING_CYCLE;
        }
        throw malformed.error();
      }
    };
  }

  private CompletableFuture<?> adoptRoutineCursor(String name) {
    return session.block.canRunStatements()
        ? dispatcher.getRoutineCursors().adoptCursor(name)
        : Steps.DONE;
  }

  private CompletableFuture<?> handleSignal(Signal signal) {
    switch (signal) {
      case SYNC -> state = State.ENDING_CYCLE;
      case FLUSH -> {
        hasInheritedCancel = false;
        output.requestFlush();
      }
      case TERMINATE -> session.disconnectAfterOutput();
      case COPY_DONE -> {}
    }
    return Steps.DONE;
  }

  private CompletableFuture<?> startScript(String sql) {
    state = State.ENDING_CYCLE;
    session.statements.remove("");
    if (session.replication != null) {
      session.replication.startQuery();
      ReplicationCommand command = ReplicationParser.parse(sql);
      if (command != null) {
        return session.replication.execute(command);
      }
    }
    SqlEngine engine = session.services.execution().engine();
    LiteralTemplate template = LiteralTemplate.create(engine, sql);
    return Steps.runAfter(
        session.block.closePortalBeforeStatement(""),
        () ->
            template != null
                ? session.block.runSimpleStatement(
                    template.statement(),
                    () ->
                        dispatcher.execute(
                            LiteralTemplates.createPortal(template, sql), SINGLE_QUERY))
                : dispatcher.parse(sql, () -> engine.parse(sql)).thenAccept(this::setScript));
  }

  private void setScript(List<SqlStatement> statements) {
    if (statements.isEmpty()) {
      output.writeSignal(BackendEncoder.Signal.EMPTY_QUERY);
    }
    session.block.startScript();
    simpleQuery = new SimpleQuery(statements);
  }

  /**
   * An unnamed statement that is bound at once is analyzed by its execution, which saves a round
   * trip to the coordinator or a quorum round for each statement of most drivers.
   */
  private CompletableFuture<?> parse(FrontendMessage.Parse parse) {
    String name = parse.statementName();
    if (name.isEmpty()) {
      session.statements.remove(name);
    }
    FrontendMessage next = input.peek();
    return dispatcher
        .parseStatement(parse.sql(), parse.parameterTypeOids())
        .thenCompose(parsed -> {
          session.block.checkAllowed(parsed.getStatement());
          boolean isBoundNext = next instanceof FrontendMessage.Bind;
          boolean isUsedNext = isBoundNext || next instanceof FrontendMessage.Describe;
          boolean defersAnalysis =
              name.isEmpty()
                  ? isBoundNext
                  : !isUsedNext && dispatcher.analyzeInBackground(name, parsed);
          return defersAnalysis
              ? CompletableFuture.completedFuture(parsed)
              : dispatcher.analyze(parsed);
        })
        .thenAccept(prepared -> {
          try {
            session.statements.add(name, prepared);
          } catch (RuntimeException refusal) {
            throw session.block.keepSavepointError(prepared.getStatement(), refusal);
          }
          output.writeSignal(BackendEncoder.Signal.PARSE_COMPLETE);
        });
  }

  private CompletableFuture<?> bind(FrontendMessage.Bind bind) {
    PreparedStatement prepared = session.statements.get(bind.statementName());
    session.block.checkAllowed(prepared.getStatement());
    if (prepared.needsAnalysis(bind) || prepared.getLiteralSource() != null) {
      // An analysis would first run the replaced portal to its end.
      return Steps.runAfter(
          closeReplacedPortal(bind),
          () ->
              dispatcher
                  .getCurrent(bind.statementName())
                  .thenCompose(current -> addPortal(bind, current)));
    }
    return addPortal(bind, prepared);
  }

  private CompletableFuture<?> closeReplacedPortal(FrontendMessage.Bind bind) {
    return bind.portalName().isEmpty() ? session.block.closePortalBeforeStatement("") : Steps.DONE;
  }

  private CompletableFuture<?> addPortal(FrontendMessage.Bind bind, PreparedStatement prepared) {
    Parameters parameters = new Parameters(bind.parameterFormats(), bind.parameterValues());
    int valueCount = parameters.values().length;
    if (!parameters.formats().covers(valueCount)) {
      throw new SqlException(
          SqlState.PROTOCOL_VIOLATION,
          "bind message has %d parameter formats but %d parameters"
              .formatted(parameters.formats().getCodeCount(), valueCount));
    }
    if (valueCount != prepared.getParameterCount()) {
      throw new SqlException(
          SqlState.PROTOCOL_VIOLATION,
          "bind message supplies %d parameters, but prepared statement \"%s\" requires %d"
              .formatted(valueCount, bind.statementName(), prepared.getParameterCount()));
    }
    return Steps.runAfter(
        closeReplacedPortal(bind),
        () -> {
          Portal portal = new Portal(prepared, parameters, bind.resultFormats());
          portal.boundSettings = session.state.getSettings();
          try {
            session.portals.add(bind.portalName(), portal);
          } catch (RuntimeException refusal) {
            throw session.block.keepSavepointError(prepared.getStatement(), refusal);
          }
          dispatcher.boundQueries.addPortal(bind.portalName(), portal);
          output.writeBindComplete();
          return Steps.DONE;
        });
  }

  private CompletableFuture<?> describeStatement(String name) {
    PreparedStatement prepared = session.statements.get(name);
    checkDescribable(prepared);
    return dispatcher
        .getAnalyzed(name)
        .thenAccept(analyzed -> {
          Description description = Objects.requireNonNull(analyzed.getDescription());
          BackendEncoder.writeParameterDescription(
              output.getBuffer(), description.parameterTypeOids());
          ResultEncoder.writeDescription(
              output.getBuffer(), description.columns(), Formats.TEXT, DESCRIBE_PORTAL);
        });
  }

  /** If Execute follows, the description comes with the rows, from the plan that made them. */
  private CompletableFuture<?> describePortal(String name) {
    if (input.peek() instanceof FrontendMessage.Execute execute
        && execute.portalName().equals(name)) {
      input.poll();
      return execute(execute, DESCRIBE_PORTAL);
    }
    Portal portal = session.portals.get(name, "portal");
    checkDescribable(portal.prepared);
    // Execute may be in the next packet, and no reply is due before Flush or Sync.
    if (input.peek() == null) {
      return input
          .awaitArrival()
          .thenRun(session::restartStatementTimeout)
          .thenCompose(_ -> describePortal(name));
    }
    return dispatcher.describePortal(portal, DESCRIBE_PORTAL);
  }

  /** A failed transaction can still describe a statement that is known to return no rows. */
  private void checkDescribable(PreparedStatement prepared) {
    Description description = prepared.getDescription();
    if (description == null || description.columns() != null) {
      session.block.checkAllowed(prepared.getStatement());
    }
  }

  private CompletableFuture<?> execute(FrontendMessage.Execute execute, int describeFlags) {
    Portal portal = session.portals.get(execute.portalName(), "portal");
    FrontendMessage next = input.peek();
    // Only the next message tells whether this is an autocommit statement, which is run again if it
    // is lost. No reply is due before that message, unless the statement is COPY.
    if (next == null && !session.block.isOpen() && !portal.prepared.getCommand().isCopy()) {
      return input
          .awaitArrival()
          .thenRun(session::restartStatementTimeout)
          .thenCompose(_ -> execute(execute, describeFlags));
    }
    hasInheritedCancel = false;
    boolean isLast = next == Signal.SYNC;
    if (isLast) {
      output.deferFlush();
    }
    SqlStatement statement = portal.prepared.getStatement();
    isExecutingLastBind =
        portal.number == session.portals.getMark() - 1
            && statement != null
            && statement.getKind() != StatementKind.SESSION_CONTROL;
    return dispatcher.execute(
        portal,
        new ExecuteOptions(
            ExecuteOptions.Origin.EXECUTE_MESSAGE, execute.rowLimit(), describeFlags, isLast));
  }

  private CompletableFuture<?> close(FrontendMessage.Close close) {
    CompletableFuture<?> closed = Steps.DONE;
    if (close.target() == Target.STATEMENT) {
      session.statements.remove(close.name());
    } else if (input.peek() == Signal.SYNC) {
      closed = closePortal(close.name());
    } else {
      // pgjdbc sends Close ahead of its next statement, which may be COMMIT or SAVEPOINT.
      closed = session.block.deferFailure(closePortal(close.name()));
    }
    return closed.thenRun(() -> output.writeSignal(BackendEncoder.Signal.CLOSE_COMPLETE));
  }

  private CompletableFuture<?> closePortal(String name) {
    return Steps.runAfter(
        !name.isEmpty() && session.block.canRunStatements()
            ? dispatcher.getRoutineCursors().closeCursors(name)
            : Steps.DONE,
        () -> session.portals.close(name));
  }
}
