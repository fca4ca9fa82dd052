package dev.quorate.server.session;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.quorate.pgwire.BackendEncoder;
import dev.quorate.pgwire.BackendEncoder.Column;
import dev.quorate.pgwire.Formats;
import dev.quorate.pgwire.FrontendMessage;
import dev.quorate.server.execution.Description;
import dev.quorate.server.execution.FailoverBacklog;
import dev.quorate.server.execution.Pipeline;
import dev.quorate.server.execution.Reply;
import dev.quorate.server.execution.Request;
import dev.quorate.server.execution.Request.Step;
import dev.quorate.server.session.BufferedResult.RowSink;
import dev.quorate.sql.Command;
import dev.quorate.sql.SqlStatement;
import dev.quorate.sql.StatementKind;
import dev.quorate.sql.dml.WriterExclusion;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.runtime.SessionState;
import dev.quorate.sql.settings.Settings;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs the statements that need a transaction, and relays their output and COPY input. */
final class DataStatements {
  static final String SEARCH_PATH = "search_path";

  /** Each attempt that fails validation does so because another transaction committed. */
  private static final int MAX_AUTOCOMMIT_ATTEMPTS = 20;

  /** Later attempts may lock whole tables, which delays other writers. */
  private static final int MAX_OPTIMISTIC_ATTEMPTS = 4;

  /**
   * A longer INSERT or build does not lock the tables that it reads. See {@link WriterExclusion}.
   */
  private static final long MAX_LOCKING_INSERT_NANOS = 1_500_000_000;

  private static final int COPY_BATCH_BYTES = 256 << 10;

  private final Session session;
  private final Supplier<Pipeline> lookahead;

  DataStatements(Session session, Predicate<PreparedStatement> hasVerifiedLiterals) {
    this.session = session;
    lookahead =
        () ->
            PipelineLookahead.findRequests(
                session.input,
                session.statements,
                session.portals,
                session.services.execution().engine(),
                hasVerifiedLiterals);
  }

  CompletableFuture<?> execute(Portal portal, ExecuteOptions options) {
    Settings bound = portal.boundSettings;
    SessionState state = session.state;
    if (bound == null
        || bound.equals(state.getSettings())
        || !getStatement(portal).isDataStatement()
        || bound.get(SEARCH_PATH).equals(state.getSettings().get(SEARCH_PATH))) {
      return execute(portal, options, true);
    }
    // Names follow the search path of Bind, which prefetched statements must not get.
    String boundPath = bound.get(SEARCH_PATH);
    state.setSessionSettings(state.getSessionSettings().enterPortal(boundPath));
    // After an error or a commit, the end of the transaction or savepoint restores the settings.
    return Steps.runAfter(execute(portal, options, false), session.portals::drainRunning)
        .thenRun(() -> {
          if (session.block.isOpen()) {
            state.setSessionSettings(state.getSessionSettings().leavePortal(boundPath));
          }
        });
  }

  private CompletableFuture<?> execute(Portal portal, ExecuteOptions options, boolean mayPrefetch) {
    int rowLimit = portal.prepared.getCommand().isCopy() ? 0 : options.rowLimit();
    if (!options.isLast() && !portal.prepared.commitsAtOnce() && mayDeferChecks(portal)) {
      session.state.setInTransactionBlock(true);
    }
    if (portal.prepared.getCommand() == Command.COPY_FROM
        && options.isExtended()
        && session.block.isImplicit()) {
      return copyInPipeline(portal, options);
    }
    if ((options.isLast() || portal.prepared.commitsAtOnce()) && session.block.isImplicit()) {
      return executeAndCommit(portal, options, rowLimit, 1, true);
    }
    boolean isLimitedQuery = rowLimit != 0 && getStatement(portal).isQueryWithoutWrites();
    if (isLimitedQuery && session.transaction.supportsPortalCalls()) {
      return openQuery(portal, options.describeFlags(), rowLimit, false)
          .thenCompose(result -> resume(result, rowLimit));
    }
    // A first request may have to be repeated on another coordinator, so nothing follows it early.
    boolean canPrefetch =
        mayPrefetch
            && session.transaction.isStarted()
            && options.isExtended()
            && !PipelineLookahead.mayBufferRows(portal, rowLimit);
    int flags = options.describeFlags() | (isLimitedQuery ? Request.Execute.PAUSE_AT_ROW_LIMIT : 0);
    session.transaction.setPipelined(options.isExtended() && !options.isLast());
    CompletableFuture<Reply> firstReply =
        start(portal, flags, isLimitedQuery ? rowLimit : 0, false);
    if (canPrefetch) {
      session.transaction.prefetch(lookahead);
    }
    if (rowLimit == 0 && firstReply.state() == Future.State.SUCCESS) {
      Reply reply = firstReply.resultNow();
      if (reply.status() == Reply.Status.COMPLETE) {
        writeFinal(portal, reply);
        return Steps.DONE;
      }
    }
    return firstReply.thenCompose(reply -> {
      if (canPrefetch) {
        session.block.handleUnknownOutcome(reply);
      }
      boolean isWhole = rowLimit == 0 || (!reply.isIntermediate() && reply.countRows() < rowLimit);
      if (isWhole) {
        return relayIntermediate(reply).thenAccept(last -> writeFinal(portal, last));
      }
      // As in PostgreSQL, any other statement than a query runs to its end at once.
      return attachResult(portal, reply, false)
          .thenCompose(result ->
              Steps.runAfter(
                  isLimitedQuery ? Steps.DONE : result.fill(Long.MAX_VALUE),
                  () -> resume(result, rowLimit)))
          .thenAccept(_ -> {});
    });
  }

  /** As in PostgreSQL, the commands that need a block find none at the start of a pipeline. */
  private static boolean mayDeferChecks(Portal portal) {
    SqlStatement statement = getStatement(portal);
    return statement.getKind() == StatementKind.WRITE
        && statement.getCommand() != Command.LOCK_TABLES;
  }

  /** COPY FROM ignores each Sync before CopyDone, so only the message after that can commit it. */
  private CompletableFuture<?> copyInPipeline(Portal portal, ExecuteOptions options) {
    return start(portal, options.describeFlags(), 0, false)
        .thenCompose(this::relayIntermediate)
        .thenCompose(reply -> commitIfSyncFollows(reply.requireSuccess()))
        .thenAccept(reply -> writeFinal(portal, reply));
  }

  private CompletableFuture<Reply> commitIfSyncFollows(Reply statementReply) {
    return switch (session.input.peek()) {
      case null ->
          session.input.awaitArrival().thenCompose(_ -> commitIfSyncFollows(statementReply));
      case FrontendMessage.Signal.SYNC -> commitWithReply(statementReply);
      default -> completedFuture(statementReply);
    };
  }

  /** Is {@link #resume} for a declared cursor, whose buffered rows may have both formats. */
  CompletableFuture<?> resumeCursor(Portal cursor, BufferedResult result, int rowLimit) {
    List<Column> columns =
        Objects.requireNonNull(Objects.requireNonNull(cursor.prepared.getDescription()).columns());
    Formats formats = cursor.resultFormats;
    return sendRows(
        result,
        rowLimit,
        row ->
            DataRows.writeConverted(
                session.output.getBuffer(),
                result.reformat(row),
                columns,
                formats,
                formats,
                session.state));
  }

  /** Sends up to {@code rowLimit} more rows of a suspended portal, or all of them for 0. */
  CompletableFuture<?> resume(BufferedResult result, int rowLimit) {
    return sendRows(
        result, rowLimit, row -> session.output.getBuffer().writeBytes(result.reformat(row)));
  }

  private CompletableFuture<?> sendRows(BufferedResult result, int rowLimit, RowSink sink) {
    return result
        .readForward(rowLimit == 0 ? Long.MAX_VALUE : rowLimit, sink)
        .thenAccept(rowCount -> {
          session.meter.setRowCount(rowCount);
          writeTag(
              rowLimit != 0 && rowCount == rowLimit
                  ? Reply.SUSPENDED_TAG
                  : replaceCount(result.getTag(), rowCount));
        });
  }

  /**
   * Gives the query of {@code portal} its plan and snapshot, and computes {@code rowCount} rows. It
   * stays suspended while other statements run. This needs cluster version 4.
   */
  CompletableFuture<BufferedResult> openQuery(
      Portal portal, int flags, int rowCount, boolean isScrollable) {
    Request.Execute opening =
        session.portals.requests.createOpening(portal.createRequest(flags, rowCount));
    return submit(getStatement(portal), opening, false)
        .thenCompose(this::relayIntermediate)
        .thenCompose(reply -> attachResult(portal, reply.requireSuccess(), opening, isScrollable));
  }

  /** Starts the statement of {@code portal}, and returns its first reply. */
  CompletableFuture<Reply> start(Portal portal, int flags, int rowLimit, boolean isAlone) {
    String literalSql = portal.literalSql;
    if (literalSql == null) {
      return submit(portal, flags, rowLimit, isAlone);
    }
    return submit(portal, flags | Request.Execute.LITERAL_TEMPLATE, rowLimit, isAlone)
        .thenCompose(reply ->
            reply.status() == Reply.Status.TEMPLATE_REJECTED
                ? submitOriginal(literalSql, flags, isAlone)
                : completedFuture(reply));
  }

  /** A statement that is alone in its transaction starts over, so that it is routed afresh. */
  private CompletableFuture<Reply> submitOriginal(String sql, int flags, boolean isAlone) {
    SqlStatement original = session.services.execution().engine().parse(sql).getFirst();
    Portal portal =
        new Portal(new PreparedStatement(original, null), Request.Parameters.NONE, Formats.TEXT);
    return (isAlone ? session.transaction.rollback() : Steps.DONE)
        .thenCompose(_ -> submit(portal, flags, 0, isAlone));
  }

  private CompletableFuture<Reply> submit(Portal portal, int flags, int rowLimit, boolean isAlone) {
    return submit(getStatement(portal), portal.createRequest(flags, rowLimit), isAlone);
  }

  private CompletableFuture<Reply> submit(
      SqlStatement statement, Request.Execute request, boolean isAlone) {
    if (!session.transaction.isStarted()
        && !statement.needsSnapshot()
        && statement.getCommand() != Command.LOCK_TABLES) {
      // It only checks a setting against the catalog, which must fix no snapshot and no mode.
      return session.transaction.submitOutsideTransaction(request);
    }
    boolean isRead = statement.getKind() == StatementKind.READ;
    return session.transaction.submitOrStart(
        request, isRead && (isAlone || session.state.isReadOnly()));
  }

  /** Makes the statement that sent {@code firstReply} the source of the rows of {@code portal}. */
  CompletableFuture<BufferedResult> attachResult(
      Portal portal, Reply firstReply, boolean isScrollable) {
    return attachResult(portal, firstReply, null, isScrollable);
  }

  private CompletableFuture<BufferedResult> attachResult(
      Portal portal, Reply firstReply, Request.@Nullable Execute opening, boolean isScrollable) {
    Description description = portal.prepared.getDescription();
    BufferedResult result =
        createResult(
            portal, description == null ? null : description.columns(), opening, isScrollable);
    session.portals.attachResult(portal, result);
    return result.accept(firstReply).thenApply(_ -> result);
  }

  /**
   * Returns where the rows go that {@code portal} computes on this node, if it has {@code columns}.
   */
  RowDestination openDestination(Portal portal, @Nullable List<Column> columns, int rowLimit) {
    if (columns == null || rowLimit == 0) {
      return session.output;
    }
    // The description of a FETCH may be that of an earlier cursor with the same name.
    BufferedResult result = createResult(portal, columns, null, false);
    portal.result = result;
    return new LimitedRows(result, () -> resume(result, rowLimit));
  }

  private BufferedResult createResult(
      Portal portal,
      @Nullable List<Column> columns,
      Request.@Nullable Execute opening,
      boolean isScrollable) {
    return new BufferedResult(
        session.transaction,
        session.portals.requests,
        opening,
        session.output,
        new RowSpool(session.services, session.eventLoop),
        new RowReformatter(session, portal.resultFormats, columns),
        getStatement(portal).getKind() == StatementKind.WRITE,
        isScrollable);
  }

  /** Returns {@code tag} with {@code rowCount} in place of its count, if it has one. */
  static String replaceCount(String tag, long rowCount) {
    return hasCount(tag) ? tag.substring(0, tag.lastIndexOf(' ') + 1) + rowCount : tag;
  }

  private static boolean hasCount(String tag) {
    return !tag.isEmpty() && Character.isDigit(tag.charAt(tag.length() - 1));
  }

  /**
   * Holds the final reply until the commit has succeeded. The reply is on this node before the
   * commit is requested, so it survives the coordinator's death with the commit in doubt.
   */
  private CompletableFuture<?> executeAndCommit(
      Portal portal, ExecuteOptions options, int rowLimit, int attempt, boolean mayLockTables) {
    boolean isAlone = !session.state.isInTransactionBlock();
    SessionState.Checkpoint checkpoint = session.state.createCheckpoint();
    long startNanos = attempt == MAX_OPTIMISTIC_ATTEMPTS ? System.nanoTime() : 0;
    return start(
            portal,
            options.describeFlags()
                | Request.Execute.COMMIT_FOLLOWS
                | (attempt > MAX_OPTIMISTIC_ATTEMPTS && mayLockTables
                    ? Request.Execute.EXCLUDE_WRITERS
                    : 0),
            rowLimit,
            !session.transaction.isStarted())
        .thenCompose(first -> {
          boolean canRetry =
              isAlone && !first.isIntermediate() && attempt < MAX_AUTOCOMMIT_ATTEMPTS;
          return relayIntermediate(first)
              .thenCompose(
                  last -> last.error() != null ? completedFuture(last) : commitWithReply(last))
              .thenCompose(reply -> {
                SqlException error = reply.error();
                // A routine's length is unknown until it has held its sources for too long.
                boolean hasExceededLockTime =
                    error != null
                        && attempt > MAX_OPTIMISTIC_ATTEMPTS
                        && mayLockTables
                        && !portal.prepared.getCommand().locksSources()
                        && WriterExclusion.isTimeout(error);
                if (canRetry
                    && !session.state.hasIrreversibleEffect()
                    && session.transaction.mayRepeatStatement()
                    && error != null
                    && (error.getState() == SqlState.SERIALIZATION_FAILURE || hasExceededLockTime)
                    && !FailoverBacklog.isRefusal(error)) {
                  if (attempt == MAX_OPTIMISTIC_ATTEMPTS
                      && portal.prepared.getCommand().locksSources()
                      && System.nanoTime() - startNanos > MAX_LOCKING_INSERT_NANOS) {
                    throw error.with(SqlException.Field.HINT, WriterExclusion.LONG_STATEMENT_HINT);
                  }
                  return session
                      .block
                      .fail(error)
                      .thenCompose(_ -> {
                        session.state.restore(checkpoint);
                        session.block.startStatement(false);
                        return portal.bindArguments();
                      })
                      .thenCompose(_ ->
                          executeAndCommit(
                              portal,
                              options,
                              rowLimit,
                              attempt + 1,
                              mayLockTables && !hasExceededLockTime))
                      .thenAccept(_ -> {});
                }
                if (attempt == MAX_AUTOCOMMIT_ATTEMPTS
                    && error != null
                    && error.getState() == SqlState.SERIALIZATION_FAILURE
                    && !FailoverBacklog.isRefusal(error)
                    && portal.prepared.getCommand().locksSources()) {
                  throw error.with(SqlException.Field.HINT, WriterExclusion.LONG_STATEMENT_HINT);
                }
                writeFinal(portal, reply);
                return completedFuture(null);
              });
        });
  }

  /** Returns {@code statementReply} if the commit succeeds, and otherwise the commit's reply. */
  private CompletableFuture<Reply> commitWithReply(Reply statementReply) {
    return session
        .block
        .commit(true)
        .thenApply(reply ->
            reply.error() == null
                ? statementReply.appendOutput(reply.output())
                : reply.withOutput(Reply.NO_OUTPUT));
  }

  /** Serves the intermediate replies that start with {@code reply}, and returns the final one. */
  private CompletableFuture<Reply> relayIntermediate(Reply reply) {
    if (!reply.isIntermediate()) {
      return completedFuture(reply);
    }
    if (reply.status() == Reply.Status.AWAITING_COPY_DATA) {
      session.output.startCopyIn();
    }
    if (reply.output().length > 0) {
      session.output.writePartialResult(reply.output());
    }
    return session
        .output
        .drain()
        .thenCompose(_ ->
            reply.status() == Reply.Status.PARTIAL
                ? session.transaction.submit(Step.CONTINUE)
                : relayCopyData())
        .thenCompose(this::relayIntermediate);
  }

  /** Sends the CopyData messages that have arrived as one request. */
  private CompletableFuture<Reply> relayCopyData() {
    byte[] data = session.input.takeCopyData(COPY_BATCH_BYTES);
    if (data.length > 0) {
      return session.transaction.submit(new Request.CopyData(data));
    }
    return switch (session.input.poll()) {
      case null -> session.input.awaitArrival().thenCompose(_ -> relayCopyData());
      case FrontendMessage.CopyData(byte[] decoded) ->
          session.transaction.submit(new Request.CopyData(decoded));
      case FrontendMessage.Signal.COPY_DONE -> session.transaction.submit(Step.COPY_DONE);
      case FrontendMessage.Signal.SYNC, FrontendMessage.Signal.FLUSH ->
          session.output.drain().thenCompose(_ -> relayCopyData());
      case FrontendMessage.CopyFail fail ->
          failCopy(SqlState.QUERY_CANCELED, "COPY from stdin failed: " + fail.reason());
      default ->
          failCopy(SqlState.PROTOCOL_VIOLATION, "unexpected message type during COPY from stdin");
    };
  }

  private CompletableFuture<Reply> failCopy(SqlState state, String message) {
    return session
        .transaction
        .stopStatement()
        .thenApply(_ -> Reply.createFailure(Reply.Status.FAILED, new SqlException(state, message)));
  }

  private void writeFinal(Portal portal, Reply reply) {
    // The output of a failure is the notices that preceded it.
    session.output.writeMessages(reply.output());
    String tag = reply.requireSuccess().tag();
    portal.completedTag = tag;
    session.meter.setRowCount(
        hasCount(tag)
            ? Long.parseLong(tag, tag.lastIndexOf(' ') + 1, tag.length(), 10)
            : reply.countRows());
    writeTag(tag);
  }

  private void writeTag(String tag) {
    if (tag.equals(Reply.SUSPENDED_TAG)) {
      session.output.writeSignal(BackendEncoder.Signal.PORTAL_SUSPENDED);
    } else {
      BackendEncoder.writeCommandComplete(session.output.getBuffer(), tag);
    }
  }

  private static SqlStatement getStatement(Portal portal) {
    return Objects.requireNonNull(portal.prepared.getStatement(), "statement");
  }
}
