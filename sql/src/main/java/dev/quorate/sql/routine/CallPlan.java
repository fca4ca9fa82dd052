package dev.quorate.sql.routine;

import dev.quorate.sql.ast.UtilityStatement;
import dev.quorate.sql.binder.Binder;
import dev.quorate.sql.catalog.RoutineDefinition;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.expression.Constant;
import dev.quorate.sql.expression.Scalar;
import dev.quorate.sql.expression.Scalars;
import dev.quorate.sql.runtime.CommandResult;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.runtime.ResultColumn;
import dev.quorate.sql.runtime.ResultSink;
import dev.quorate.sql.runtime.StatementPlan;
import dev.quorate.sql.runtime.TransactionControl;
import dev.quorate.sql.type.DataType;
import dev.quorate.sql.type.RecordValue;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The plan of CALL. A procedure with output parameters returns them as one row. */
public final class CallPlan implements StatementPlan {
  private final Scalar call;
  private final int frameSize;
  private final @Nullable List<ResultColumn> columns;
  private final RoutineDefinition procedure;
  private final List<Integer> argumentPositions;
  private final boolean mayEndTransaction;

  public CallPlan(Binder binder, UtilityStatement.Call statement, ExecutionContext context) {
    call = binder.bindProcedureCall(statement.call());
    frameSize = binder.getFrameSize();
    procedure = Objects.requireNonNull(binder.findRoutine(statement.call()));
    argumentPositions = binder.getArgumentPositions(statement.call());
    // As in PostgreSQL, a procedure that changes the role or the settings cannot commit.
    mayEndTransaction =
        !procedure.attributes().isSecurityDefiner()
            && procedure.attributes().listVisibleSettings().isEmpty()
            && context
                .getEnvironment()
                .routines()
                .resolveLanguage(procedure.body().language())
                .mayEndTransaction(procedure.body().source(), context.getCatalog());
    List<DataType.Field> outputs = call.type().getFields();
    columns =
        outputs.isEmpty()
            ? null
            : outputs.stream().map(field -> ResultColumn.of(field.name(), field.type())).toList();
  }

  public RoutineDefinition getProcedure() {
    return procedure;
  }

  /** Returns the index of the declared parameter of each written argument. */
  public List<Integer> getArgumentPositions() {
    return argumentPositions;
  }

  @Override
  public @Nullable List<ResultColumn> getColumns() {
    return columns;
  }

  @Override
  public boolean mayEndTransaction() {
    return mayEndTransaction;
  }

  private @Nullable Object callProcedure(ExecutionContext context) {
    TransactionControl control = context.getTransactionControl();
    if (control == null) {
      return call.evaluate(new Object[frameSize], context);
    }
    // The arguments may read and write, which is part of the procedure's first transaction.
    List<Scalar> arguments =
        control.runStatement(
            context,
            statementContext ->
                Scalars.mapAll(
                    call.getChildren(),
                    argument ->
                        new Constant(
                            argument.type(),
                            argument.evaluate(new Object[frameSize], statementContext))));
    return call.withChildren(arguments).evaluate(new Object[0], context);
  }

  @Override
  public CommandResult execute(ExecutionContext context, ResultSink sink) {
    Object result =
        mayEndTransaction
            ? TransactionControl.runCode(context, () -> callProcedure(context))
            : callProcedure(context);
    if (columns != null) {
      if (!(result instanceof RecordValue outputs)) {
        throw new SqlException(SqlState.INTERNAL_ERROR, "procedure returned null record");
      }
      sink.startRows(columns, context);
      sink.startRow();
      sink.addRow(outputs.values());
    }
    return CommandResult.of("CALL");
  }
}
