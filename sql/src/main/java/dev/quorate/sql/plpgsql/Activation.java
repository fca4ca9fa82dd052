package dev.quorate.sql.plpgsql;

import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.runtime.CommandResult;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.runtime.NestedStatement;
import dev.quorate.sql.runtime.RoutineCall;
import dev.quorate.sql.runtime.SessionState;
import dev.quorate.sql.runtime.TransactionControl;
import dev.quorate.sql.type.DataType;
import dev.quorate.sql.type.RecordValue;
import dev.quorate.transaction.Transaction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The state of one call of a routine, or of one attempt at a DO block. */
final class Activation {
  /** The state to which a handler rolls back. */
  record Savepoint(int position, SessionState.Checkpoint checkpoint) {}

  final RoutineCall call;
  final Object[] values;

  /** The running statement, or null while parameters or the result are handled. */
  @Nullable Step step;

  /** ROW_COUNT. */
  long rowCount;

  @Nullable Object result;

  /** The error of the innermost running handler, with this call in its context. */
  @Nullable SqlException handledError;

  private final Program program;

  /** Its parameters are those of the inline expression that is being evaluated. */
  private final ExecutionContext context;

  /** Null unless the code can commit. Its statements are then not nested in the caller's. */
  private final @Nullable TransactionControl control;

  /** The catalog whose row types the variables have. */
  private Catalog typeCatalog;

  /** Null until the fields of a variable's type have changed. */
  private @Nullable VariableTypes changedTypes;

  private boolean isCatalogCurrent;
  private @Nullable Command runningCommand;

  /** The last error that has this call in its context. */
  private @Nullable SqlException describedError;

  Activation(Program program, RoutineCall call) {
    this.program = program;
    this.call = call;
    values = new Object[program.slotCount()];
    context = call.context();
    typeCatalog = context.getCatalog();
    control = context.getTransactionControl();
    context.startRoutineBody(new Object[program.maxParameterCount()], this::describeCall);
  }

  /** Returns the context for conversions and inline expressions. */
  ExecutionContext getContext() {
    if (!isCatalogCurrent) {
      Catalog catalog = context.getEnvironment().statements().readCatalog(context);
      if (!catalog.equals(context.getCatalog())) {
        context.updateCatalog(catalog);
      }
      isCatalogCurrent = true;
      if (!catalog.equals(typeCatalog)) {
        typeCatalog = catalog;
        VariableTypes types = changedTypes == null ? new VariableTypes() : changedTypes;
        if (types.refresh(program.rowVariables(), values, context)) {
          changedTypes = types;
        }
      }
    }
    return context;
  }

  /** Brings the variables up to date with the catalog, and returns null if no type has changed. */
  @Nullable VariableTypes findChangedTypes() {
    var _ = getContext();
    return changedTypes;
  }

  /** Returns the declared type of {@code variable}, with its present fields. */
  DataType getType(Variable variable) {
    VariableTypes types = findChangedTypes();
    return types == null ? variable.type() : types.getType(variable);
  }

  /** Returns the type of the value of {@code variable}, which for a {@code record} has fields. */
  DataType getValueType(Variable variable) {
    DataType declaredType = getType(variable);
    return values[variable.slot()] instanceof RecordValue row ? row.type() : declaredType;
  }

  /** Returns the value of {@code variable} with the fields that the routine's caller expects. */
  @Nullable Object readResult(Variable variable) {
    Object value = values[variable.slot()];
    return changedTypes == null || value == null
        ? value
        : new Conversion().convert(value, changedTypes.getType(variable), variable.type(), context);
  }

  void setFound(boolean isFound) {
    values[program.foundSlot()] = isFound;
  }

  /** Lets a cancel or a timeout end a loop, and moves a long one off the event loop. */
  void countIteration() {
    context.chargeWork(1);
  }

  NestedStatement.@Nullable InlineExpression findInlineExpression(NestedStatement statement) {
    return statement.findInlineExpression(getContext());
  }

  /** Is {@link #execute} for dynamic SQL, in which a procedure cannot commit. */
  CommandResult executeAtomically(Command command, RowSink sink) {
    if (control == null) {
      return execute(command, sink);
    }
    return runCommand(
        command,
        sink,
        () ->
            control.runStatement(
                context, statementContext -> command.execute(statementContext, sink)));
  }

  CommandResult execute(Command command, RowSink sink) {
    return runCommand(command, sink, () -> command.execute(context, sink));
  }

  private CommandResult runCommand(
      Command command, RowSink sink, Supplier<CommandResult> execution) {
    // The errors of a loop's body are not those of its query.
    boolean isInContext = !sink.runsStatements() && !command.isSimpleExpression();
    runningCommand = isInContext ? command : null;
    isCatalogCurrent = false;
    try {
      return execution.get();
    } catch (SqlException e) {
      throwInterrupt();
      throw isInContext || e.getFields().containsKey(SqlException.Field.POSITION)
          ? command.addContext(e)
          : e;
    } finally {
      runningCommand = null;
      isCatalogCurrent = false;
    }
  }

  /** Throws a pending interrupt unchanged. No handler may catch it, whatever its SQLSTATE. */
  void throwInterrupt() {
    context.chargeWork(0);
  }

  Savepoint createSavepoint() {
    SessionState session = context.getSession();
    if (control != null) {
      return new Savepoint(control.enterSubtransaction(), session.createCheckpoint());
    }
    session.getActiveStatements().enterHandlerBlock(context);
    return new Savepoint(context.getTransaction().getWritePosition(), session.createCheckpoint());
  }

  /** Follows {@link #createSavepoint}, when the statements that it guards have ended. */
  void leaveSavepoint() {
    if (control != null) {
      control.leaveSubtransaction();
    } else {
      context.getSession().getActiveStatements().leaveHandlerBlock();
    }
  }

  void rollBackTo(Savepoint savepoint) {
    Transaction transaction = context.getTransaction();
    if (control == null) {
      transaction.rejectPlaceholders();
      transaction.undoWritesSince(savepoint.position());
    } else {
      control.rollBackToSavepoint(savepoint.position());
    }
    context.getSession().rollBackTo(savepoint.checkpoint());
    transaction.setLockTimeout(context.getSession().getSettings().getLockTimeoutMillis());
    isCatalogCurrent = false;
  }

  /** Returns {@code error} with the running statement in its context, unless it has this call. */
  SqlException addContext(SqlException error) {
    SqlException described =
        error.equals(describedError) ? error : error.addContext(describeStep());
    describedError = described;
    return described;
  }

  /** Returns the error of the running handler for RAISE to throw again, with its first context. */
  SqlException prepareRethrow(SqlException error) {
    describedError = error;
    return error;
  }

  private String describeStep() {
    return "PL/pgSQL function "
        + program.signatureText()
        + (step == null ? "" : " line " + step.line() + " " + step.description());
  }

  private String describeCall() {
    return runningCommand == null
        ? describeStep()
        : runningCommand.describe() + "\n" + describeStep();
  }

  SqlException requireHandledError(String statementName) {
    if (handledError == null) {
      throw new SqlException(
          SqlState.STACKED_DIAGNOSTICS_ACCESSED_WITHOUT_ACTIVE_HANDLER,
          statementName + " cannot be used outside an exception handler");
    }
    return handledError;
  }

  /** Returns whether other statements can run between the rows of {@code command}. */
  boolean mayStreamRows(Command command) {
    return control == null && command.statement().isQueryWithoutWrites();
  }

  void endTransaction(boolean commits, boolean chains) {
    if (control == null) {
      throw new SqlException(
          SqlState.INVALID_TRANSACTION_TERMINATION, "invalid transaction termination");
    }
    control.endTransaction(commits, chains);
  }
}
