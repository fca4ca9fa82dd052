package dev.quorate.server.session;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.quorate.pgwire.BackendEncoder.Column;
import dev.quorate.pgwire.Formats;
import dev.quorate.server.execution.Description;
import dev.quorate.server.execution.ExecutionServices;
import dev.quorate.server.execution.Reply;
import dev.quorate.server.execution.Request;
import dev.quorate.server.execution.Request.Parameters;
import dev.quorate.server.execution.ResultEncoder;
import dev.quorate.server.session.BufferedResult.RowSink;
import dev.quorate.sql.SqlStatement;
import dev.quorate.sql.ast.Expr;
import dev.quorate.sql.ast.SessionStatement;
import dev.quorate.sql.ast.TypeName;
import dev.quorate.sql.binder.ArgumentCasts;
import dev.quorate.sql.builtin.Notifications;
import dev.quorate.sql.catalog.ClusterVersion;
import dev.quorate.sql.catalog.TemporaryObjects;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.parser.Identifiers;
import dev.quorate.sql.parser.SqlPrinter;
import dev.quorate.sql.runtime.SequenceValues;
import dev.quorate.sql.system.TemporaryStorageFunctions;
import dev.quorate.sql.type.DataType;
import dev.quorate.sql.type.Types;
import dev.quorate.transaction.Transaction;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.StringJoiner;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** PREPARE, EXECUTE, DEALLOCATE, DISCARD, and the statements of cursors. */
final class SessionCommands {
  private static final int[] NO_TYPES = {};

  final RoutineCursorPortals routineCursors;

  private final Session session;
  private final StatementDispatcher dispatcher;
  private final DataStatements dataStatements;

  SessionCommands(Session session, StatementDispatcher dispatcher, DataStatements dataStatements) {
    this.session = session;
    this.dispatcher = dispatcher;
    this.dataStatements = dataStatements;
    routineCursors = new RoutineCursorPortals(session, this, dataStatements);
  }

  CompletableFuture<Description> describe(SessionStatement statement, int[] declaredTypeOids) {
    return switch (statement) {
      case SessionStatement.DeclareCursor declare ->
          prepare(declare.queryText(), declaredTypeOids)
              .thenApply(query -> new Description(getDescription(query).parameterTypeOids(), null));
      case SessionStatement.Execute execute ->
          dispatcher
              .getAnalyzed(execute.name())
              .thenApply(
                  target -> new Description(declaredTypeOids, getDescription(target).columns()));
      case SessionStatement.Fetch fetch when !fetch.isMove() ->
          routineCursors
              .adoptCursor(fetch.cursorName())
              .thenApply(_ -> new Description(declaredTypeOids, findColumns(fetch.cursorName())));
      default -> completedFuture(new Description(declaredTypeOids, null));
    };
  }

  CompletableFuture<?> execute(SessionStatement statement, Portal portal, ExecuteOptions options) {
    if (statement instanceof SessionStatement.Execute execute) {
      return dispatcher
          .getCurrent(execute.name())
          .thenCompose(
              prepared -> executePrepared(execute, prepared, portal, options).thenAccept(_ -> {}));
    }
    if (statement instanceof SessionStatement.Fetch fetch) {
      return Steps.runAfter(
          routineCursors.adoptCursor(fetch.cursorName()), () -> fetch(fetch, portal, options));
    }
    dispatcher.writeDescription(portal, null, options.describeFlags());
    return switch (statement) {
      case SessionStatement.Prepare prepare ->
          resolveTypes(prepare.parameterTypes())
              .thenCompose(typeOids -> prepare(prepare.statementText(), typeOids))
              .thenAccept(prepared -> session.statements.add(prepare.name(), prepared))
              .thenCompose(_ -> session.output.complete("PREPARE"));
      case SessionStatement.Deallocate deallocate -> deallocate(deallocate.name());
      case SessionStatement.Discard discard -> discard(discard.target());
      case SessionStatement.DeclareCursor declare -> declareCursor(declare, portal, options);
      case SessionStatement.CloseCursor close -> closeCursor(close.name());
      default -> {
        Notifications.unlisten(session.state, ((SessionStatement.Unlisten) statement).channel());
        yield session.output.complete("UNLISTEN");
      }
    };
  }

  private @Nullable List<Column> findColumns(String cursorName) {
    Portal cursor = session.portals.find(cursorName);
    Description description = cursor == null ? null : cursor.prepared.getDescription();
    return description == null ? null : description.columns();
  }

  CompletableFuture<PreparedStatement> prepare(String sql, int[] parameterTypeOids) {
    return dispatcher.parseStatement(sql, parameterTypeOids).thenCompose(dispatcher::analyze);
  }

  /** Resolves the names as a query's casts would, with the session's search path and catalog. */
  private CompletableFuture<int[]> resolveTypes(List<TypeName> names) {
    if (names.isEmpty()) {
      return completedFuture(NO_TYPES);
    }
    // A parameter is described with its domain, and a result column with the base type.
    String sql =
        IntStream.range(0, names.size())
            .mapToObj(index -> "$" + (index + 1) + "::" + SqlPrinter.print(names.get(index)))
            .collect(Collectors.joining(", ", "SELECT ", ""));
    return prepare(sql, NO_TYPES).thenApply(query -> getDescription(query).parameterTypeOids());
  }

  private CompletableFuture<?> executePrepared(
      SessionStatement.Execute execute,
      PreparedStatement prepared,
      Portal portal,
      ExecuteOptions options) {
    int[] typeOids = getDescription(prepared).parameterTypeOids();
    if (typeOids.length != execute.arguments().size()) {
      throw new SqlException(
              SqlState.SYNTAX_ERROR,
              "wrong number of parameters for prepared statement \"" + execute.name() + "\"")
          .with(
              SqlException.Field.DETAIL,
              "Expected %d parameters but got %d."
                  .formatted(typeOids.length, execute.arguments().size()));
    }

    Portal target = new Portal(prepared, Parameters.NONE, portal.resultFormats);
    target.argumentBinder =
        () ->
            evaluateArguments(execute.arguments(), typeOids)
                .thenAccept(parameters -> target.parameters = parameters);
    return session
        .prepareForStatement()
        .thenCompose(_ -> target.bindArguments())
        .thenCompose(_ -> {
          return dispatcher
              .execute(target, options)
              .whenComplete((_, _) -> {
                portal.completedTag = target.completedTag;
                if (target.result != null) {
                  session.portals.attachResult(portal, target.result);
                }
              });
        });
  }

  /** Evaluates {@code arguments} as a query of one row, in the session's transaction. */
  private CompletableFuture<Parameters> evaluateArguments(List<Expr> arguments, int[] typeOids) {
    if (arguments.isEmpty()) {
      return completedFuture(Parameters.NONE);
    }
    boolean hasUserType = Arrays.stream(typeOids).anyMatch(oid -> Types.findByOid(oid) == null);
    return supportsArgumentCasts(hasUserType)
        .thenCompose(assignsArguments -> queryArguments(arguments, typeOids, assignsArguments));
  }

  /**
   * Returns whether every node knows {@link ArgumentCasts}. The cluster version never falls, so the
   * applied one suffices unless {@code confirmsRefusal}.
   */
  CompletableFuture<Boolean> supportsArgumentCasts(boolean confirmsRefusal) {
    ExecutionServices services = session.services.execution();
    Function<Transaction, Boolean> query =
        reader ->
            services.engine().getCatalog(reader).getClusterVersion().isAtLeast(ClusterVersion.V5);
    boolean isSupported = Boolean.TRUE.equals(services.tryReadAppliedData(query));
    return isSupported || !confirmsRefusal
        ? completedFuture(isSupported)
        : services.readCurrentData(session.eventLoop, query);
  }

  private CompletableFuture<Parameters> queryArguments(
      List<Expr> arguments, int[] typeOids, boolean assignsArguments) {
    StringJoiner sql = new StringJoiner(", ", "SELECT ", "");
    boolean[] isBinary = new boolean[typeOids.length];
    for (int index = 0; index < typeOids.length; index++) {
      DataType type = Types.findByOid(typeOids[index]);
      // The text of a float or a date can be inexact, and the arguments can change the settings.
      isBinary[index] =
          type == null ? assignsArguments : type.hasFloats() || ResultEncoder.hasDates(type);
      if (assignsArguments) {
        sql.add(ArgumentCasts.formatCast(SqlPrinter.print(arguments.get(index)), typeOids[index]));
        continue;
      }
      String cast = type == null ? "" : "::pg_catalog." + Identifiers.quote(type.getName());
      sql.add("(" + SqlPrinter.print(arguments.get(index)) + ")" + cast);
    }
    return queryRow(sql.toString(), Formats.of(isBinary));
  }

  /** Runs a query of one row in the session's transaction. */
  CompletableFuture<Parameters> queryRow(String sql, Formats formats) {
    return dispatcher
        .parseStatement(sql, NO_TYPES)
        .thenCompose(query -> {
          Portal portal = new Portal(query, Parameters.NONE, formats);
          return dataStatements
              .start(portal, 0, 0, false)
              .thenCompose(reply -> dataStatements.attachResult(portal, reply, false));
        })
        .thenCompose(result -> {
          Parameters[] parameters = {Parameters.NONE};
          return result
              .fill(Long.MAX_VALUE)
              .thenCompose(_ ->
                  result.readAt(
                      1, row -> parameters[0] = new Parameters(formats, DataRows.readValues(row))))
              .whenComplete((_, _) -> result.close())
              .thenApply(_ -> parameters[0]);
        });
  }

  private CompletableFuture<?> deallocate(@Nullable String name) {
    if (name == null) {
      session.statements.removeNamed();
      return session.output.complete("DEALLOCATE ALL");
    }
    session.statements.get(name);
    session.statements.remove(name);
    return session.output.complete("DEALLOCATE");
  }

  private CompletableFuture<?> discard(SessionStatement.DiscardTarget target) {
    boolean discardsAll = target == SessionStatement.DiscardTarget.ALL;
    if (discardsAll && session.state.isInTransactionBlock()) {
      throw new SqlException(
          SqlState.ACTIVE_SQL_TRANSACTION, "DISCARD ALL cannot run inside a transaction block");
    }
    return Steps.runAfter(
        discardsAll ? session.portals.closeCursors() : session.portals.drainRunning(),
        () -> {
          TemporaryObjects earlierObjects = session.state.getSessionSettings().temporaryObjects();
          if (discardsAll) {
            session.statements.removeNamed();
            session.state.setSessionSettings(session.state.getSessionSettings().discardAll());
          }
          if (target == SessionStatement.DiscardTarget.TEMP) {
            session.state.setSessionSettings(
                session.state.getSessionSettings().discardTemporaryObjects());
          }
          if (discardsAll || target == SessionStatement.DiscardTarget.SEQUENCES) {
            session.state.setSequenceValues(SequenceValues.EMPTY);
          }
          CompletableFuture<?> freed =
              earlierObjects.equals(session.state.getSessionSettings().temporaryObjects())
                  ? Steps.DONE
                  : callFunction(TemporaryStorageFunctions.FREE_DISCARDED_FUNCTION);
          return Steps.runAfter(
              discardsAll ? Steps.runAfter(freed, this::finishDiscardAll) : freed,
              () -> session.output.complete("DISCARD " + target));
        });
  }

  /** Calls a built-in function without arguments, in the session's transaction. */
  private CompletableFuture<Reply> callFunction(String name) {
    return dispatcher
        .parseStatement("SELECT pg_catalog." + name + "()", NO_TYPES)
        .thenCompose(call ->
            dataStatements.start(new Portal(call, Parameters.NONE, Formats.TEXT), 0, 0, false))
        .thenApply(Reply::requireSuccess);
  }

  private CompletableFuture<?> finishDiscardAll() {
    // Closing the backend would release the advisory locks too, but no reply would say when.
    CompletableFuture<?> unlocked =
        session.transaction.holdsSessionLocks()
            ? callFunction("pg_advisory_unlock_all")
            : Steps.DONE;
    // An error later in the pipeline must not bring back the discarded settings.
    return Steps.runAfter(unlocked, session.block::finishImplicit)
        .thenRun(session.transaction::releaseResources);
  }

  private CompletableFuture<?> declareCursor(
      SessionStatement.DeclareCursor declare, Portal portal, ExecuteOptions options) {
    if (!declare.hold() && !session.state.isInTransactionBlock()) {
      throw new SqlException(
          SqlState.NO_ACTIVE_SQL_TRANSACTION,
          "DECLARE CURSOR can only be used in transaction blocks");
    }
    // A routine's cursor can have the name.
    return routineCursors
        .adoptCursor(declare.name())
        .thenCompose(_ -> session.prepareForStatement())
        .thenCompose(
            _ -> prepare(declare.queryText(), portal.prepared.getSource().parameterTypeOids()))
        .thenCompose(query -> {
          SqlStatement statement = Objects.requireNonNull(query.getStatement());
          checkCursorQuery(declare, statement);
          Portal cursor =
              new Portal(
                  query, portal.parameters, declare.binary() ? Formats.BINARY : Formats.TEXT);
          cursor.isCursor = true;
          cursor.isHoldable = declare.hold();
          session.portals.addDeclaredCursor(declare.name(), cursor);
          boolean isAlone = options.isLast() && !session.state.isInTransactionBlock();
          return startCursor(cursor, declare, isAlone);
        })
        // The commit computes the remaining rows, and its error must replace the tag.
        .thenCompose(_ ->
            Steps.runAfter(
                declare.hold() && options.isLast() ? session.block.finishImplicit() : Steps.DONE,
                () -> session.output.complete("DECLARE CURSOR")));
  }

  private static void checkCursorQuery(SessionStatement.DeclareCursor declare, SqlStatement query) {
    if (!query.isQueryWithoutWrites()) {
      throw SqlException.unsupported("DECLARE CURSOR with a data-modifying statement in WITH");
    }
    if ((declare.hold() || declare.scroll()) && !declare.query().locking().isEmpty()) {
      throw SqlException.unsupported("a locking clause in a SCROLL or WITH HOLD cursor");
    }
  }

  private CompletableFuture<BufferedResult> startCursor(
      Portal cursor, SessionStatement.DeclareCursor declare, boolean isAlone) {
    // The commit that follows an autocommit cursor needs all of its rows.
    if (!isAlone && session.transaction.supportsPortalCalls()) {
      return dataStatements.openQuery(cursor, Request.Execute.BOTH_FORMATS, 0, declare.scroll());
    }
    return dataStatements
        .start(cursor, Request.Execute.BOTH_FORMATS, 0, isAlone)
        .thenCompose(reply -> dataStatements.attachResult(cursor, reply, declare.scroll()));
  }

  private CompletableFuture<?> fetch(
      SessionStatement.Fetch fetch, Portal portal, ExecuteOptions options) {
    Portal cursor = session.portals.get(fetch.cursorName(), "cursor");
    BufferedResult result = cursor.result;
    List<Column> columns = fetch.isMove() ? null : findColumns(fetch.cursorName());
    if (result == null || (columns == null && !fetch.isMove())) {
      throw SqlException.unsupported("FETCH from a portal that Bind created");
    }
    // Bind chooses the formats; a simple query has none, and gets those of the cursor.
    Portal formatSource = options.isExtended() ? portal : cursor;
    dispatcher.writeDescription(formatSource, columns, options.describeFlags());
    RowDestination destination =
        dataStatements.openDestination(portal, columns, options.rowLimit());
    RowSink sink =
        columns == null
            ? _ -> {}
            : new FetchSink(
                session,
                result,
                columns,
                cursor.resultFormats,
                formatSource.resultFormats,
                destination);
    return moveCursor(result, fetch.direction(), fetch.count(), sink)
        .thenCompose(rowCount -> {
          session.meter.setRowCount(rowCount);
          return destination.complete((fetch.isMove() ? "MOVE " : "FETCH ") + rowCount);
        });
  }

  private static CompletableFuture<Long> moveCursor(
      BufferedResult result, SessionStatement.FetchDirection direction, long count, RowSink sink) {
    long position = result.getPosition();
    return switch (direction) {
      case FORWARD, BACKWARD -> {
        if (count == 0) {
          yield result.readAt(position, sink);
        }
        long distance = Math.abs(Math.max(count, -Long.MAX_VALUE));
        boolean isForward = (count > 0) == (direction == SessionStatement.FetchDirection.FORWARD);
        yield isForward ? result.readForward(distance, sink) : result.readBackward(distance, sink);
      }
      case RELATIVE -> result.readAt(position + Math.min(count, Long.MAX_VALUE - position), sink);
      case ABSOLUTE ->
          count >= 0
              ? result.readAt(count, sink)
              : result
                  .fill(Long.MAX_VALUE)
                  .thenCompose(_ -> result.readAt(result.getRowCount() + 1 + count, sink));
    };
  }

  private CompletableFuture<?> closeCursor(@Nullable String name) {
    if (name == null) {
      return session
          .portals
          .closeCursors()
          .thenCompose(_ -> routineCursors.closeCursors(null))
          .thenCompose(_ -> session.output.complete("CLOSE CURSOR ALL"));
    }
    return routineCursors
        .closeCursors(name)
        .thenCompose(isClosed -> {
          Portal portal = session.portals.find(name);
          CompletableFuture<?> closed = session.portals.close(name);
          if (!isClosed && (portal == null || portal.isRoutineCursor)) {
            throw Portals.createMissingError(name, "cursor");
          }
          return Steps.runAfter(closed, () -> session.output.complete("CLOSE CURSOR"));
        });
  }

  private static Description getDescription(PreparedStatement analyzed) {
    return Objects.requireNonNull(analyzed.getDescription(), "description");
  }
}
