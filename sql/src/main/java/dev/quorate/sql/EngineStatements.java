package dev.quorate.sql;

import dev.quorate.sql.ast.DataStatement;
import dev.quorate.sql.ast.DdlStatement;
import dev.quorate.sql.ast.Query;
import dev.quorate.sql.ast.Statement;
import dev.quorate.sql.ast.Trees;
import dev.quorate.sql.ast.UtilityStatement;
import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.catalog.CatalogStore;
import dev.quorate.sql.ddl.DdlPlan;
import dev.quorate.sql.effect.Effect;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.parser.ParsedStatement;
import dev.quorate.sql.parser.Parser;
import dev.quorate.sql.runtime.CommandResult;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.runtime.NestedSink;
import dev.quorate.sql.runtime.NestedStatement;
import dev.quorate.sql.runtime.NestedStatements;
import dev.quorate.sql.runtime.ResultColumn;
import dev.quorate.sql.runtime.SessionState;
import dev.quorate.sql.runtime.StatementPlan;
import dev.quorate.sql.runtime.TransactionControl;
import dev.quorate.sql.runtime.VariableResolver;
import dev.quorate.sql.type.DataType;
import dev.quorate.sql.type.Types;
import dev.quorate.transaction.TableLockMode;
import dev.quorate.transaction.Transaction;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Gives the languages of routines the statements of an engine. */
final class EngineStatements implements NestedStatements {
  private final SqlEngine engine;
  private final CatalogStore catalogStore;

  EngineStatements(SqlEngine engine, CatalogStore catalogStore) {
    this.engine = engine;
    this.catalogStore = catalogStore;
  }

  @Override
  public NestedStatement prepare(
      ParsedStatement parsed, List<DataType> parameterTypes, @Nullable VariableResolver variables) {
    return new Prepared(
        new SqlStatement(
            parsed,
            engine.getClassifier().findEffects(parsed.statement()),
            parameterTypes,
            variables));
  }

  @Override
  public List<NestedStatement> prepareScript(String sql, List<DataType> parameterTypes) {
    // The cache's key has only OIDs, which do not identify the fields of a record.
    if (parameterTypes.stream()
        .anyMatch(type -> (type.isArray() ? type.getElementType() : type).is(Types.RECORD))) {
      return Parser.parseScript(sql).stream()
          .map(parsed -> prepare(parsed, parameterTypes, null))
          .toList();
    }
    return engine
        .parseCached(sql, parameterTypes.stream().mapToInt(DataType::getDeclaredOid).toArray())
        .stream()
        .<NestedStatement>map(Prepared::new)
        .toList();
  }

  @Override
  public void finishTransaction(ExecutionContext context) {
    if (engine.hasDeferredWork(context.getSession(), context.getTransaction())) {
      engine.finishTransaction(context.getSession(), context.getTransaction(), context::sendNotice);
    }
  }

  @Override
  public Catalog readCatalog(ExecutionContext caller) {
    TransactionControl control = caller.getTransactionControl();
    if (control != null) {
      return control.runStatement(caller, this::getCatalog);
    }
    Transaction transaction = caller.getTransaction();
    // The caller's frame does not see the schema changes of the statements nested in it, nor
    // those that other sessions have committed since it began.
    return transaction.getSchemaVersion() >= 0 && !caller.mayHaveNewerSchema()
        ? getCatalog(caller)
        : transaction.runNestedStatement(() -> getCatalog(caller));
  }

  private Catalog getCatalog(ExecutionContext caller) {
    return catalogStore.getCatalog(caller.getTransaction(), caller.getSession());
  }

  private final class Prepared implements NestedStatement {
    private final SqlStatement statement;

    Prepared(SqlStatement statement) {
      this.statement = statement;
    }

    @Override
    public Statement getSyntaxTree() {
      return statement.getSyntaxTree();
    }

    @Override
    public String getText() {
      return statement.getText();
    }

    @Override
    public StatementPlan getPlan(ExecutionContext caller) {
      TransactionControl control = caller.getTransactionControl();
      if (control != null) {
        return control.runStatement(caller, this::getPlan);
      }
      return engine
          .getPlan(statement, caller.createNested(readCatalog(caller), SqlEngine.NO_PARAMETERS))
          .plan();
    }

    @Override
    public boolean isSingleExpression() {
      return statement.isSingleExpression();
    }

    @Override
    public boolean isQueryWithoutWrites() {
      return statement.isQueryWithoutWrites();
    }

    @Override
    public CommandResult execute(ExecutionContext caller, Object[] parameters, NestedSink sink) {
      TransactionControl control = caller.getTransactionControl();
      if (control == null) {
        return executeAtomically(caller, parameters, sink);
      }
      StatementPlan plan =
          (getSyntaxTree() instanceof UtilityStatement.Call
                      || getSyntaxTree() instanceof UtilityStatement.Do)
                  && parameters.length >= statement.getParameterCount()
              ? getPlan(caller)
              : null;
      if (plan == null || !plan.mayEndTransaction()) {
        return control.runStatement(
            caller, context -> executeAtomically(context, parameters, sink));
      }
      ExecutionContext context = caller.createNested(readCatalog(caller), parameters);
      context.setTransactionControl(control);
      try {
        return plan.execute(context, sink);
      } finally {
        context.close();
      }
    }

    private CommandResult executeAtomically(
        ExecutionContext caller, Object[] parameters, NestedSink sink) {
      if (caller.isNonVolatileRoutine()) {
        requireReadOnly();
      }
      SessionState session = caller.getSession();
      if (!statement.isDataStatement() && !(getSyntaxTree() instanceof UtilityStatement.Call)) {
        if (statement.getSyntacticEffects().contains(Effect.PREVENTS_REPLAY)) {
          caller.forbidReplay();
        } else {
          session.getVolatileValues().recordUtilityStatement(statement.getText());
        }
      }
      boolean wasInTransactionBlock = session.isInTransactionBlock();
      // Other statements share the transaction, so checks are deferred and SET LOCAL applies.
      session.setInTransactionBlock(true);
      applyLockTimeout(caller);
      try {
        session.getActiveStatements().prepareForLockTimeout(caller);
        if (statement.getCommand() == Command.LOCK_TABLES
            && statement.getSyntacticEffects().needsCoordinator()
            && caller.getTransaction().isReadOnly()) {
          caller.lockOnCoordinator(statement.getText());
          return CommandResult.of("LOCK TABLE");
        }
        return switch (statement.getKind()) {
          case READ, WRITE -> engine.executeNested(statement, caller, parameters, sink);
          case SETTING -> {
            if (engine.findTransactionModes(statement, session) != null) {
              throw SqlException.unsupported("a transaction mode in a routine or a DO block");
            }
            SettingCommands.checkNestedReset(statement.getSyntaxTree(), caller);
            caller.chargeWork(1);
            yield engine.executeSetting(statement, session, sink);
          }
          case TRANSACTION_CONTROL, SESSION_CONTROL ->
              throw SqlException.unsupported(
                  "a transaction, cursor or prepared statement command in a routine or a DO block");
        };
      } finally {
        session.setInTransactionBlock(wasInTransactionBlock);
        applyLockTimeout(caller);
      }
    }

    private void requireReadOnly() {
      // A call of pg_notify has the effects of a write, but PostgreSQL permits it.
      boolean isQuery =
          statement.isQueryWithoutWrites()
              || (getSyntaxTree() instanceof Query
                  && Trees.findAll(getSyntaxTree(), DataStatement.class).stream()
                      .allMatch(Query.class::isInstance));
      if (!isQuery || statement.getSyntacticEffects().contains(Effect.LOCKS_READ_ROWS)) {
        String command =
            switch (statement.getSyntaxTree()) {
              case Query _ -> isQuery ? "SELECT FOR UPDATE" : "SELECT";
              case DdlStatement ddl -> DdlPlan.getCommand(ddl);
              default -> statement.getText().split("\\W", 2)[0].toUpperCase(Locale.ROOT);
            };
        throw new SqlException(
            SqlState.FEATURE_NOT_SUPPORTED, command + " is not allowed in a non-volatile function");
      }
    }

    private static void applyLockTimeout(ExecutionContext caller) {
      caller
          .getTransaction()
          .setLockTimeout(caller.getSession().getSettings().getLockTimeoutMillis());
    }

    @Override
    public @Nullable List<ResultColumn> describe(ExecutionContext caller) {
      return switch (statement.getKind()) {
        case READ, WRITE -> getPlan(caller).getColumns();
        case SETTING -> engine.describeSetting(statement).columns();
        case TRANSACTION_CONTROL, SESSION_CONTROL -> null;
      };
    }

    @Override
    public @Nullable InlineExpression findInlineExpression(ExecutionContext context) {
      if (!statement.isSingleExpression() || context.getTransactionControl() != null) {
        return null;
      }
      CompiledStatement compiled = engine.getPlan(statement, context);
      InlineExpression expression = compiled.inlineExpression();
      if (expression != null) {
        for (long readId : compiled.readIds()) {
          // A positive ID is an OID. The routines behind it would run at the caller's older schema.
          if (readId > 0 && context.mayHaveNewerSchema()) {
            return null;
          }
          context.getTransaction().lockTable(readId, TableLockMode.READ);
        }
      }
      return expression;
    }
  }
}
