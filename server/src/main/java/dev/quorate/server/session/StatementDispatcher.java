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
import dev.quorate.server.session.LiteralSource.Check;
import dev.quorate.server.session.LiteralSource.SchemaState;
import dev.quorate.sql.SqlEngine;
import dev.quorate.sql.SqlStatement;
import dev.quorate.sql.StatementKind;
import dev.quorate.sql.ast.SessionStatement;
import dev.quorate.sql.ast.TransactionStatement;
import dev.quorate.sql.binder.EnumLiterals;
import dev.quorate.sql.effect.Effect;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.settings.Settings;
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

  final BoundQueries boundQueries;
  private final BoundTimeZone boundTimeZone;
  private final Session session;
  private final SqlEngine engine;
  private final DataStatements dataStatements;
  private final SessionCommands sessionCommands;

  /** Whether this node may not have applied a schema change of this session. */
  private boolean hasUnconfirmedSchemaChange;

  private int schemaChangeCount;

  StatementDispatcher(Session session) {
    this.session = session;
    engine = session.services.execution().engine();
    dataStatements = new DataStatements(session, this::hasVerifiedLiterals);
    sessionCommands = new SessionCommands(session, this, dataStatements);
    boundQueries = new BoundQueries(session, this, dataStatements);
    boundTimeZone = new BoundTimeZone(session, this);
  }

  RoutineCursorPortals getRoutineCursors() {
    return sessionCommands.routineCursors;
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
    SchemaState state = readSchemaState();
    return analyzeStatement(statement)
        .thenCompose(analysis ->
            analysis.resolvedSql().isEmpty() && !statement.mayHaveTimeLiteral()
                ? applyAnalysis(statement, analysis, analysis.description(), null)
                : checkTables(statement, analysis, state, !analysis.resolvedSql().isEmpty())
                    .thenCompose(check ->
                        applyAnalysis(statement, analysis, analysis.description(), check)));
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

  /** Is {@link #getAnalyzed}, with the values that the statement's literals have now. */
  CompletableFuture<PreparedStatement> getCurrent(String name) {
    PreparedStatement prepared = session.statements.get(name);
    LiteralSource source = prepared.getLiteralSource();
    // A request that has been prefetched keeps its text.
    if (source == null || session.transaction.hasPrefetched()) {
      return getAnalyzed(name);
    }
    session.block.startAnalysis();
    if (hasVerifiedLiterals(prepared)) {
      return completedFuture(prepared);
    }
    return refreshLiterals(prepared, source, readSchemaState())
        .thenApply(current -> {
          session.statements.replace(name, prepared, current);
          return current;
        });
  }

  private boolean hasVerifiedLiterals(PreparedStatement prepared) {
    LiteralSource source = prepared.getLiteralSource();
    return source == null || source.isVerified(readSchemaState(), session.state);
  }

  /** The description stays the one that the client knows. */
  private CompletableFuture<PreparedStatement> refreshLiterals(
      PreparedStatement prepared, LiteralSource source, SchemaState state) {
    Description description = Objects.requireNonNull(prepared.getDescription());
    CompletableFuture<SqlStatement> original =
        parseStatement(source.sql(), description.parameterTypeOids())
            .thenApply(parsed -> Objects.requireNonNull(parsed.getStatement()));
    // With another field order or a renamed label, the client's text can be invalid while its
    // values still hold.
    boolean probesOriginal =
        !source.hasLabels() && source.fieldOrder() == session.state.getDateStyle().order();
    return original.thenCompose(statement -> {
      SqlStatement probed =
          probesOriginal ? statement : Objects.requireNonNull(prepared.getStatement());
      return analyzeStatement(probed)
          .thenCompose(probe ->
              checkTables(probed, probe, state, source.hasTimeValues() || source.hasLabels())
                  .thenCompose(check ->
                      source.isOutdated(check)
                          ? (probesOriginal ? completedFuture(probe) : analyzeStatement(statement))
                              .thenCompose(analysis ->
                                  applyAnalysis(statement, analysis, description, check))
                          : completedFuture(
                              new PreparedStatement(
                                  prepared.getStatement(),
                                  description,
                                  probe.isPureQuery(),
                                  source.withCheck(check)))));
    });
  }

  /** The catalog of {@code analysis} can be that of an old snapshot. */
  private CompletableFuture<Check> checkTables(
      SqlStatement statement, Analysis analysis, SchemaState state, boolean hasValues) {
    long timestamp = session.state.getTransactionTimestamp();
    long digest = analysis.tableDigest();
    ExecutionServices services = session.services.execution();
    // No other transaction sees this one's schema changes, and it runs on the newest catalog.
    if (!hasValues
        || !session.transaction.isStarted()
        || hasUnconfirmedSchemaChange
        || services.database().isLagging()
        || statement.getText().length() > StatementSource.MAX_INLINE_LENGTH) {
      return completedFuture(new Check(state, timestamp, digest, digest));
    }
    return services
        .readCurrentData(
            session.eventLoop, reader -> engine.digestTables(statement, session.state, reader))
        // The statement may be invalid there, or its snapshot may outlast the quorum.
        .exceptionally(_ -> digest)
        .thenApply(newestDigest -> new Check(state, timestamp, digest, newestDigest));
  }

  private SchemaState readSchemaState() {
    return SchemaState.read(
        session, session.state.getSettings().get(DataStatements.SEARCH_PATH), schemaChangeCount);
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
        || hasUnconfirmedSchemaChange
        // A change that this node has not applied can make it one, which needs Parse's time zone.
        || statement.mayHaveTimeLiteral()) {
      return false;
    }
    session.block.startAnalysis();
    ExecutionServices services = session.services.execution();
    LocalAnalysis analysis =
        services.tryReadAppliedData(reader ->
            new LocalAnalysis(
                reader.getSchemaVersion(), Analysis.of(engine, statement, session.state, reader)));
    // A second analysis would read the literals with a later time zone or clock.
    if (analysis == null || !analysis.result().resolvedSql().isEmpty()) {
      return false;
    }
    // The statement is stored by the current step, so the confirmation must be a later task.
    var _ =
        services
            .readCurrentData(session.eventLoop, Transaction::getSchemaVersion)
            .thenComposeAsync(
                version ->
                    version == analysis.schemaVersion()
                        ? applyAnalysis(
                            statement, analysis.result(), analysis.result().description(), null)
                        : completedFuture(parsed),
                session.eventLoop)
            .thenAccept(analyzed -> session.statements.replace(name, parsed, analyzed));
    return true;
  }

  /** {@code check} is null if the statement needs no {@link LiteralSource}. */
  private CompletableFuture<PreparedStatement> applyAnalysis(
      SqlStatement statement, Analysis analysis, Description description, @Nullable Check check) {
    boolean keepsText = analysis.resolvedSql().isEmpty();
    // The padding keeps error positions relative to the client's text.
    String padding = " ".repeat(statement.getOffset());
    String text = keepsText ? statement.getText() : analysis.resolvedSql();
    Settings settings = session.state.getSettings();
    LiteralSource source =
        check == null
            ? null
            : new LiteralSource(
                padding + statement.getText(),
                !EnumLiterals.removeAnnotations(text).equals(statement.getText()),
                EnumLiterals.hasAnnotations(text),
                settings.getDateStyle().order(),
                statement.hasClockLiteral(text) ? null : settings,
                check);
    if (keepsText
        && Arrays.equals(description.parameterTypeOids(), statement.getDeclaredTypeOids())) {
      return completedFuture(
          new PreparedStatement(statement, description, analysis.isPureQuery(), source));
    }
    String sql = padding + text;
    return parse(
        sql,
        () ->
            new PreparedStatement(
                engine.prepare(sql, description.parameterTypeOids()),
                description,
                analysis.isPureQuery(),
                source));
  }

  /** Writes the RowDescription or NoData of {@code portal}. */
  CompletableFuture<?> describePortal(Portal portal, int describeFlags) {
    return analyze(portal.prepared)
        .thenAccept(analyzed -> {
          portal.expectedResult = analyzed.getResultSignature();
          writeDescription(
              portal, Objects.requireNonNull(analyzed.getDescription()).columns(), describeFlags);
        });
  }

  CompletableFuture<?> execute(Portal portal, ExecuteOptions options) {
    SqlStatement statement = portal.prepared.getStatement();
    if (statement == null) {
      writeDescription(portal, null, options.describeFlags());
      session.output.writeSignal(BackendEncoder.Signal.EMPTY_QUERY);
      return Steps.DONE;
    }
    session.block.checkAllowed(statement);
    return statement.getKind() == StatementKind.TRANSACTION_CONTROL
            && statement.getSyntaxTree() instanceof TransactionStatement.Savepoint
        ? session.block.runSavepointStep(statement, () -> execute(portal, statement, options))
        : prepareAndExecute(portal, statement, options);
  }

  private CompletableFuture<?> prepareAndExecute(
      Portal portal, SqlStatement statement, ExecuteOptions options) {
    CompletableFuture<?> prepared =
        session.block.hasOnlyBoundQueries() && portal.prepared.getCommand().needsOwnTransaction()
            ? session.block.finishImplicit()
            : Steps.DONE;
    return Steps.runAfter(prepared, () -> execute(portal, statement, options));
  }

  private CompletableFuture<?> execute(
      Portal portal, SqlStatement statement, ExecuteOptions options) {
    session.meter.start(portal);
    // COMMIT and ROLLBACK must end the transaction even if they are interrupted.
    // psqlODBC ignores an error of DEALLOCATE, and would get 42P05 whenever it reused the name.
    if (statement.getKind() != StatementKind.TRANSACTION_CONTROL
        && !(statement.getSyntaxTree() instanceof SessionStatement.Deallocate)) {
      session.transaction.checkNotInterrupted();
    }
    if (portal.startError != null) {
      throw portal.startError;
    }
    if (portal.result != null || portal.completedTag != null) {
      session.block.recordExecution();
      CompletableFuture<?> described =
          options.describeFlags() == 0
              ? Steps.DONE
              : describePortal(portal, options.describeFlags());
      return Steps.runAfter(described, () -> resume(portal, options.rowLimit()));
    }
    portal.completedTag = getInitialTag(statement);
    if (statement.getSyntacticEffects().contains(Effect.CHANGES_SCHEMA)) {
      hasUnconfirmedSchemaChange = true;
      schemaChangeCount++;
    }
    return switch (statement.getKind()) {
      case READ, WRITE ->
          Steps.runAfter(
              Steps.runAfter(
                  session.prepareForStatement(), () -> boundTimeZone.resolveValues(portal)),
              () -> {
                // EXECUTE and its target are one statement, so they form no transaction block.
                if (portal.argumentBinder == null) {
                  session.block.startStatement(options.isInScript());
                }
                session.block.recordWrites(statement);
                session.portals.invalidateRoutineCursors();
                return dataStatements.execute(portal, options);
              });
      case TRANSACTION_CONTROL -> {
        session.block.startStatement(options.isInScript());
        writeDescription(portal, null, options.describeFlags());
        yield statement.getSyntaxTree() instanceof TransactionStatement.SetSnapshot(String name)
            ? ReplicationSession.importSnapshot(session, name)
                .thenCompose(_ -> session.output.complete("SET"))
            : session.block.execute((TransactionStatement) statement.getSyntaxTree());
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
      return portal.isCursor
          ? dataStatements.resumeCursor(portal, portal.result, rowLimit)
          : dataStatements.resume(portal.result, rowLimit);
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
    TransactionStatement.Modes modes = engine.findTransactionModes(statement, session.state);
    if (modes != null) {
      session.block.applyModes(modes);
      return session.output.complete("SET");
    }
    RowDestination destination =
        dataStatements.openDestination(portal, columns, options.rowLimit());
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
          completedFuture(Analysis.of(new Description(declaredTypeOids, null)));
      case SETTING ->
          completedFuture(
              Analysis.of(new Description(declaredTypeOids, describeSetting(statement).columns())));
      case SESSION_CONTROL ->
          sessionCommands
              .describe((SessionStatement) statement.getSyntaxTree(), declaredTypeOids)
              .thenApply(Analysis::of);
    };
  }

  /** A transaction that has started may have changed the schema; otherwise this node's will do. */
  private CompletableFuture<Reply> describeInTransaction(SqlStatement statement) {
    session.block.startAnalysis();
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
