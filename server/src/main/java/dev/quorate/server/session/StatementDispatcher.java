package dev.quorate.server.session;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.quorate.pgwire.BackendEncoder;
import dev.quorate.pgwire.BackendEncoder.Column;
import dev.quorate.server.execution.Description;
import dev.quorate.server.execution.ExecutionServices;
import dev.quorate.server.execution.Reply;
import dev.quorate.server.execution.Reply.Analysis;
import dev.quorate.server.execution.Request;
import dev.quorate.server.execution.ResultEncoder;
import dev.quorate.server.execution.StatementSource;
import dev.quorate.server.routing.RoutedTransaction;
import dev.quorate.sql.SqlEngine;
import dev.quorate.sql.SqlStatement;
import dev.quorate.sql.StatementKind;
import dev.quorate.sql.ast.SessionStatement;
import dev.quorate.sql.ast.TransactionStatement;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.type.DateTimes;
import dev.quorate.transaction.Transaction;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Prepares, describes and executes a statement in the way that its kind requires. */
final class StatementDispatcher {
  private record LocalAnalysis(long schemaVersion, Analysis result) {}

  private final Session session;
  private final SqlEngine engine;
  private final DataStatements dataStatements;
  private final SessionCommands sessionCommands;

  /** Whether this node may not have applied a schema change of this session. */
  private boolean hasUnconfirmedSchemaChange;

  StatementDispatcher(Session session) {
    this.session = session;
    engine = session.services.execution().engine();
    dataStatements = new DataStatements(session);
    sessionCommands = new SessionCommands(session, this, dataStatements);
  }

  /** Runs {@code parser} on {@code sql}, off the event loop if the text is long. */
  <T> CompletableFuture<T> parse(String sql, Supplier<T> parser) {
    if (sql.length() <= StatementSource.MAX_INLINE_LENGTH) {
      return completedFuture(parser.get());
    }
    ExecutionServices services = session.services.execution();
    return services
        .workers()
        .supply(() -> services.planningMemory().runWithin(sql, parser), session.eventLoop);
  }

  /** Parses {@code sql} without analyzing it. */
  CompletableFuture<PreparedStatement> parseStatement(String sql, int[] parameterTypeOids) {
    return parse(
        sql,
        () -> {
          SqlStatement statement = engine.prepare(sql, parameterTypeOids);
          return statement == null
              ? PreparedStatement.EMPTY
              : new PreparedStatement(statement, null);
        });
  }

  /**
   * Returns {@code prepared} with its description, and with the inferred parameter types and the
   * values of its literals fixed.
   */
  CompletableFuture<PreparedStatement> analyze(PreparedStatement prepared) {
    SqlStatement statement = prepared.getStatement();
    if (statement == null || prepared.getDescription() != null) {
      return completedFuture(prepared);
    }
    return analyzeStatement(statement).thenCompose(analysis -> applyAnalysis(statement, analysis));
  }

  /** Returns the session's statement {@code name}, after analyzing it if that is still due. */
  CompletableFuture<PreparedStatement> getAnalyzed(String name) {
    PreparedStatement prepared = session.statements.get(name);
    return analyze(prepared)
        .thenApply(analyzed -> {
          session.statements.replace(name, prepared, analyzed);
          return session.statements.get(name);
        });
  }

  /**
   * Returns whether {@code parsed} is valid in this node's catalog, so that Parse need not wait for
   * a quorum. That catalog may be stale, so the description is stored under {@code name} only when
   * a read index has confirmed its version. Until then, a use of the statement analyzes it again.
   */
  boolean analyzeInBackground(String name, PreparedStatement parsed) {
    SqlStatement statement = parsed.getStatement();
    if (statement == null
        || (statement.getKind() != StatementKind.READ && statement.getKind() != StatementKind.WRITE)
        || statement.getOffset() + statement.getText().length() > StatementSource.MAX_INLINE_LENGTH
        || session.transaction.isStarted()
        || hasUnconfirmedSchemaChange) {
      return false;
    }
    startAnalysis();
    ExecutionServices services = session.services.execution();
    LocalAnalysis analysis =
        services.tryReadAppliedData(reader ->
            new LocalAnalysis(
                reader.getSchemaVersion(),
                new Analysis(
                    ResultEncoder.toDescription(engine.describe(statement, session.state, reader)),
                    engine.resolveLiterals(statement, session.state, reader))));
    if (analysis == null) {
      return false;
    }
    // The statement is stored by the current step, so the confirmation must be a later task.
    var _ =
        services
            .readCurrentData(session.eventLoop, Transaction::getSchemaVersion)
            .thenComposeAsync(
                version ->
                    version == analysis.schemaVersion()
                        ? applyAnalysis(statement, analysis.result())
                        : completedFuture(parsed),
                session.eventLoop)
            .thenAccept(analyzed -> session.statements.replace(name, parsed, analyzed));
    return true;
  }

  /** Outside a transaction, the literal {@code 'now'} is the time of the analysis. */
  private void startAnalysis() {
    if (!session.block.isOpen()) {
      session.state.beginTransaction(DateTimes.readClock());
    }
  }

  private CompletableFuture<PreparedStatement> applyAnalysis(
      SqlStatement statement, Analysis analysis) {
    Description description = analysis.description();
    boolean keepsText = analysis.resolvedSql().isEmpty();
    if (keepsText
        && Arrays.equals(description.parameterTypeOids(), statement.getDeclaredTypeOids())) {
      return completedFuture(new PreparedStatement(statement, description));
    }
    // The padding keeps error positions relative to the client's text.
    String sql =
        " ".repeat(statement.getOffset())
            + (keepsText ? statement.getText() : analysis.resolvedSql());
    return parseStatement(sql, description.parameterTypeOids())
        .thenApply(typed -> new PreparedStatement(typed.getStatement(), description));
  }

  /** Writes the RowDescription or NoData of {@code portal}. */
  CompletableFuture<?> describePortal(Portal portal, int describeFlags) {
    return analyze(portal.prepared)
        .thenAccept(analyzed ->
            writeDescription(
                portal,
                Objects.requireNonNull(analyzed.getDescription()).columns(),
                describeFlags));
  }

  CompletableFuture<?> execute(Portal portal, ExecuteOptions options) {
    SqlStatement statement = portal.prepared.getStatement();
    if (statement == null) {
      writeDescription(portal, null, options.describeFlags());
      session.output.writeSignal(BackendEncoder.Signal.EMPTY_QUERY);
      return Steps.DONE;
    }
    session.block.checkAllowed(statement);
    session.meter.start(portal);
    // COMMIT and ROLLBACK must end the transaction even if they are interrupted.
    if (statement.getKind() != StatementKind.TRANSACTION_CONTROL) {
      session.transaction.checkNotInterrupted();
    }
    if (portal.result != null || portal.completedTag != null) {
      CompletableFuture<?> described =
          options.describeFlags() == 0
              ? Steps.DONE
              : describePortal(portal, options.describeFlags());
      return Steps.runAfter(described, () -> resume(portal, options.rowLimit()));
    }
    portal.completedTag = getInitialTag(statement);
    hasUnconfirmedSchemaChange |= statement.mayChangeSchema();
    return switch (statement.getKind()) {
      case READ, WRITE ->
          Steps.runAfter(
              session.portals.drainRunning(),
              () -> {
                // EXECUTE and its target are one statement, so they form no transaction block.
                if (portal.argumentBinder == null) {
                  session.block.startStatement(options.isInScript());
                }
                return dataStatements.execute(portal, options);
              });
      case TRANSACTION_CONTROL -> {
        session.block.startStatement(options.isInScript());
        writeDescription(portal, null, options.describeFlags());
        yield session.block.execute((TransactionStatement) statement.getSyntaxTree());
      }
      case SETTING ->
          Steps.runAfter(
              session.portals.drainRunning(), () -> executeSetting(portal, statement, options));
      case SESSION_CONTROL -> {
        session.block.startStatement(options.isInScript());
        yield sessionCommands.execute(
            (SessionStatement) statement.getSyntaxTree(), portal, options);
      }
    };
  }

  void writeDescription(Portal portal, @Nullable List<Column> columns, int describeFlags) {
    ResultEncoder.writeDescription(
        session.output.getBuffer(), columns, portal.resultFormats, describeFlags);
  }

  /** Returns what marks a portal as run, until a data statement records its own tag. */
  private static String getInitialTag(SqlStatement statement) {
    return switch (statement.getSyntaxTree()) {
      case SessionStatement.Fetch fetch when !fetch.isMove() -> "FETCH 0";
      case SessionStatement.Show _ -> "SHOW";
      default -> "";
    };
  }

  private CompletableFuture<?> resume(Portal portal, int rowLimit) {
    if (portal.result != null) {
      return dataStatements.resume(portal.result, rowLimit);
    }
    String tag = Objects.requireNonNull(portal.completedTag);
    if (!tag.startsWith("SELECT ") && !tag.startsWith("FETCH ") && !tag.equals("SHOW")) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, "the portal has already run to completion");
    }
    return session.output.complete(DataStatements.replaceCount(tag, 0));
  }

  private CompletableFuture<?> executeSetting(
      Portal portal, SqlStatement statement, ExecuteOptions options) {
    session.block.startStatement(options.isInScript());
    List<Column> columns = describeSetting(statement).columns();
    writeDescription(portal, columns, options.describeFlags());
    RowDestination destination =
        dataStatements.openDestination(portal, columns == null ? 0 : options.rowLimit());
    ResultEncoder encoder = new ResultEncoder(destination.getBuffer(), portal.resultFormats);
    return destination.complete(engine.executeSetting(statement, session.state, encoder).getTag());
  }

  private Description describeSetting(SqlStatement statement) {
    return ResultEncoder.toDescription(engine.describeSetting(statement));
  }

  private CompletableFuture<Analysis> analyzeStatement(SqlStatement statement) {
    int[] declaredTypeOids = statement.getDeclaredTypeOids();
    return switch (statement.getKind()) {
      case READ, WRITE -> describeInTransaction(statement).thenApply(Reply::getAnalysis);
      case TRANSACTION_CONTROL ->
          completedFuture(new Analysis(new Description(declaredTypeOids, null), ""));
      case SETTING ->
          completedFuture(
              new Analysis(
                  new Description(declaredTypeOids, describeSetting(statement).columns()), ""));
      case SESSION_CONTROL ->
          sessionCommands
              .describe((SessionStatement) statement.getSyntaxTree(), declaredTypeOids)
              .thenApply(description -> new Analysis(description, ""));
    };
  }

  /** A transaction that has started may have changed the schema; otherwise this node's will do. */
  private CompletableFuture<Reply> describeInTransaction(SqlStatement statement) {
    startAnalysis();
    RoutedTransaction transaction = session.transaction;
    Request request = new Request.Describe(StatementSource.of(statement));
    if (transaction.isStarted()) {
      return session.portals.drainRunning().thenCompose(_ -> transaction.submit(request));
    }
    return transaction
        .submitOutsideTransaction(request)
        .thenApply(reply -> {
          reply.requireSuccess();
          hasUnconfirmedSchemaChange = false;
          return reply;
        });
  }
}
