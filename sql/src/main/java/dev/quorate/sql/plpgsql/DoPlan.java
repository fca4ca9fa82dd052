package dev.quorate.sql.plpgsql;

import dev.quorate.sql.binder.PlanSize;
import dev.quorate.sql.catalog.Acl;
import dev.quorate.sql.catalog.RoutineDefinition;
import dev.quorate.sql.function.Volatility;
import dev.quorate.sql.runtime.CommandResult;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.runtime.ResolvedRoutine;
import dev.quorate.sql.runtime.ResultSink;
import dev.quorate.sql.runtime.RoutineCall;
import dev.quorate.sql.runtime.StatementPlan;
import dev.quorate.sql.runtime.TransactionControl;
import dev.quorate.sql.type.Collation;
import dev.quorate.sql.type.Types;
import java.util.List;
import java.util.Map;

/** The plan of DO: a procedure without a name or parameters, which each execution compiles. */
public record DoPlan(String source, boolean mayEndTransaction) implements StatementPlan {
  private static final String NAME = "inline_code_block";

  public static DoPlan create(String source, ExecutionContext context) {
    new PlanSize(context).addText(source);
    return new DoPlan(source, TransactionCommands.mayEndTransaction(source, context.getCatalog()));
  }

  @Override
  public CommandResult execute(ExecutionContext context, ResultSink sink) {
    return mayEndTransaction
        ? TransactionControl.runCode(context, () -> runBlock(context))
        : runBlock(context);
  }

  private CommandResult runBlock(ExecutionContext context) {
    context.requireBlocking();
    RoutineDefinition definition =
        new RoutineDefinition(
            0,
            0,
            NAME,
            Acl.ownedBy(context.getCurrentRole().oid()),
            RoutineDefinition.Kind.FUNCTION,
            List.of(),
            Types.VOID.getOid(),
            false,
            new RoutineDefinition.Body(PlpgsqlLanguage.NAME, source, false, List.of()),
            new RoutineDefinition.Attributes(
                Volatility.VOLATILE, false, false, false, 'u', 0, 0, Map.of()));
    boolean checksSyntax =
        context.getSession().getSettings().get("check_function_bodies").equals("on");
    Program program =
        Compiler.compile(
            new ResolvedRoutine(definition, List.of(), Types.VOID, null, Collation.DEFAULT, NAME),
            context,
            checksSyntax);
    ExecutionContext body = context.createForRoutine(false, null);
    try {
      var _ = program.invoke(new RoutineCall(body, new Object[0], _ -> {}, null));
    } finally {
      body.close();
    }
    return CommandResult.of("DO");
  }
}
