package dev.quorate.sql;

import dev.quorate.sql.ast.BlockStatement;
import dev.quorate.sql.ast.DdlStatement;
import dev.quorate.sql.ast.UtilityStatement;
import dev.quorate.sql.binder.PlanSize;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.parser.Parser;
import dev.quorate.sql.runtime.CommandResult;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.runtime.Notice;
import dev.quorate.sql.runtime.ResultSink;
import dev.quorate.sql.runtime.SessionState;
import dev.quorate.sql.runtime.StatementPlan;
import dev.quorate.sql.type.Types;
import dev.quorate.sql.type.Values;
import dev.quorate.transaction.Transaction;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Executes one attempt at a {@code DO} statement. The block is one statement to the transaction, so
 * a conflict reruns all of it. See journal/do-blocks.md.
 */
final class BlockExecutor {
  /**
   * The SQLSTATE classes that no handler catches: a refused feature, which PostgreSQL would have
   * executed, an aborted transaction, a cancellation, and an internal error.
   */
  private static final Set<String> UNHANDLED_CLASSES = Set.of("0A", "40", "57", "XX");

  private final SqlEngine engine;
  private final ExecutionContext context;
  private final SessionState session;
  private final Transaction transaction;
  private final ResultSink clientSink;

  private BlockExecutor(SqlEngine engine, ExecutionContext context, ResultSink clientSink) {
    this.engine = engine;
    this.context = context;
    this.clientSink = clientSink;
    session = context.getSession();
    transaction = context.getTransaction();
  }

  static StatementPlan createPlan(SqlEngine engine, UtilityStatement.Do statement) {
    return (context, sink) -> {
      context.requireBlocking();
      new BlockExecutor(engine, context, sink).executeOutermostBlock(statement.body());
      return CommandResult.of("DO");
    };
  }

  private void executeOutermostBlock(String body) {
    boolean wasInTransactionBlock = session.isInTransactionBlock();
    session.setInTransactionBlock(true);
    try {
      new PlanSize(context).addText(body);
      executeBlock(Parser.parseBlock(body));
      // For the deferred checks of a commit that follows.
      applyLockTimeout();
    } catch (SqlException e) {
      // It is an offset in a part of the body, not in the client's text.
      throw e.without(SqlException.Field.POSITION);
    } finally {
      session.setInTransactionBlock(wasInTransactionBlock);
    }
  }

  private void executeBlock(BlockStatement.Block block) {
    int start = transaction.getWritePosition();
    SessionState.Checkpoint checkpoint = session.createCheckpoint();
    try {
      executeBody(block.body());
    } catch (SqlException e) {
      // Throws a pending interrupt, which no handler may catch, whatever its SQLSTATE.
      context.chargeWork(0);
      BlockStatement.Handler handler =
          findHandler(block, e.getState().getCode()).orElseThrow(() -> e);
      transaction.undoWritesSince(start);
      session.rollBackTo(checkpoint);
      executeBody(handler.body());
    }
  }

  private static Optional<BlockStatement.Handler> findHandler(
      BlockStatement.Block block, String sqlState) {
    if (UNHANDLED_CLASSES.contains(sqlState.substring(0, 2))) {
      return Optional.empty();
    }
    return block.handlers().stream()
        .filter(handler -> handler.sqlStatePrefixes().stream().anyMatch(sqlState::startsWith))
        .findFirst();
  }

  private void executeBody(List<BlockStatement> body) {
    for (BlockStatement statement : body) {
      switch (statement) {
        case BlockStatement.Block block -> executeBlock(block);
        case BlockStatement.If conditional -> executeBody(selectBranch(conditional));
        case BlockStatement.Raise raise -> executeRaise(raise);
        case BlockStatement.StaticSql sql -> executeStaticSql(sql);
        case BlockStatement.DynamicSql(String commandQuery) -> {
          String command = evaluateScalar(commandQuery);
          if (command == null) {
            throw new SqlException(
                SqlState.NULL_VALUE_NOT_ALLOWED, "query string argument of EXECUTE is null");
          }
          parseSql(command).forEach(this::executeSql);
        }
      }
    }
  }

  private List<BlockStatement> selectBranch(BlockStatement.If conditional) {
    for (BlockStatement.Branch branch : conditional.branches()) {
      String value = evaluateScalar(branch.conditionQuery());
      if (value != null && (Boolean) Types.BOOL.parseText(value, session)) {
        return branch.body();
      }
    }
    return conditional.elseBody();
  }

  private void executeStaticSql(BlockStatement.StaticSql sql) {
    SqlStatement statement = parseSql(sql.text()).getFirst();
    // In PL/pgSQL, the target of SELECT INTO is a variable and not a new table.
    if (statement.getSyntaxTree() instanceof DdlStatement.CreateTableAs create
        && !sql.text().toLowerCase(Locale.ROOT).startsWith("create")) {
      throw new SqlException(
          SqlState.SYNTAX_ERROR, "\"" + create.name() + "\" is not a known variable");
    }
    if (executeSql(statement).hasResultSet() && !sql.discardsRows()) {
      throw new SqlException(SqlState.SYNTAX_ERROR, "query has no destination for result data")
          .with(SqlException.Field.HINT, "To discard the results of a SELECT, use PERFORM.");
    }
  }

  private void executeRaise(BlockStatement.Raise raise) {
    List<@Nullable String> arguments = evaluateRow(raise.argumentQuery());
    List<String> parts = raise.messageParts();
    if (arguments.size() != parts.size() - 1) {
      throw new SqlException(
          SqlState.SYNTAX_ERROR,
          "RAISE has %d placeholders but %d parameters"
              .formatted(parts.size() - 1, arguments.size()));
    }
    StringBuilder message = new StringBuilder(parts.getFirst());
    for (int index = 0; index < arguments.size(); index++) {
      String argument = Objects.requireNonNullElse(arguments.get(index), "<NULL>");
      Values.checkBytes(Character.BYTES * ((long) message.length() + argument.length()));
      message.append(argument).append(parts.get(index + 1));
    }
    if (raise.level() == BlockStatement.RaiseLevel.EXCEPTION) {
      throw new SqlException(SqlState.RAISE_EXCEPTION, message.toString());
    }
    Notice.Severity severity = Notice.Severity.valueOf(raise.level().name());
    if (severity == Notice.Severity.INFO
        || session.getSettings().isMessageLevelEnabled(severity.name())) {
      SqlState state =
          severity == Notice.Severity.WARNING ? SqlState.WARNING : SqlState.SUCCESSFUL_COMPLETION;
      clientSink.addNotice(new Notice(severity, state, message.toString()));
    }
  }

  private @Nullable String evaluateScalar(String query) {
    List<@Nullable String> row = evaluateRow(query);
    if (row.size() != 1) {
      throw new SqlException(SqlState.SYNTAX_ERROR, "query returned " + row.size() + " columns");
    }
    return row.getFirst();
  }

  private List<@Nullable String> evaluateRow(String query) {
    return executeSql(parseSql(query).getFirst()).formatOnlyRow();
  }

  private List<SqlStatement> parseSql(String sql) {
    new PlanSize(context).addText(sql);
    return engine.parse(sql);
  }

  private SubstatementSink executeSql(SqlStatement statement) {
    context.chargeWork(1);
    if (statement.getSyntaxTree() instanceof UtilityStatement.Do) {
      throw SqlException.unsupported("DO in DO");
    }
    applyLockTimeout();
    SubstatementSink sink = new SubstatementSink(clientSink);
    switch (statement.getKind()) {
      case READ, WRITE -> engine.executeNested(statement, context, SqlEngine.NO_PARAMETERS, sink);
      case SETTING -> engine.executeSetting(statement, session, sink);
      case TRANSACTION_CONTROL, SESSION_CONTROL ->
          throw SqlException.unsupported(
              "a transaction, cursor or prepared statement command in DO");
    }
    return sink;
  }

  /** A statement of the block, or a handler's rollback, may have changed the setting. */
  private void applyLockTimeout() {
    transaction.setLockTimeout(session.getSettings().getLockTimeoutMillis());
  }
}
