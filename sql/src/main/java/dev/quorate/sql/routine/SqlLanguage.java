package dev.quorate.sql.routine;

import dev.quorate.sql.ast.DataStatement;
import dev.quorate.sql.binder.Binder;
import dev.quorate.sql.binder.BindingTrace;
import dev.quorate.sql.catalog.NameResolver;
import dev.quorate.sql.catalog.RoutineDefinition;
import dev.quorate.sql.dml.DmlPlanner;
import dev.quorate.sql.function.PolymorphicTypes;
import dev.quorate.sql.parser.ParsedStatement;
import dev.quorate.sql.runtime.CompiledRoutine;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.runtime.ResolvedRoutine;
import dev.quorate.sql.runtime.ResultColumn;
import dev.quorate.sql.runtime.RoutineLanguage;
import dev.quorate.sql.type.Types;
import java.util.List;

/** {@code LANGUAGE sql}: a list of statements, of which the last gives the result. */
public final class SqlLanguage implements RoutineLanguage {
  public static final String NAME = "sql";

  @Override
  public String getName() {
    return NAME;
  }

  @Override
  public void validate(ResolvedRoutine routine, ExecutionContext context) {
    SqlBody body = new SqlBody(routine, context);
    if (routine.parameterTypes().stream().noneMatch(PolymorphicTypes::isPolymorphic)) {
      body.planStatements(context);
    }
  }

  /**
   * Binds the RETURN or BEGIN ATOMIC body of {@code routine} in the catalog of {@code context}, and
   * records its meaning in {@code trace}. With {@code seesLaterOverloads}, its calls are resolved
   * as a restore of its text would resolve them.
   */
  public static void bindStandardBody(
      RoutineDefinition routine,
      ExecutionContext context,
      BindingTrace trace,
      boolean seesLaterOverloads) {
    ExecutionContext binding = context.forBindingOnly();
    ResolvedRoutine resolved = ResolvedRoutine.ofDeclaration(routine, binding);
    SqlParameters parameters = new SqlParameters(resolved);
    binding.setVariables(parameters);
    List<ResultColumn> columns = null;
    for (ParsedStatement parsed : SqlBody.parseBody(routine.body())) {
      NameResolver resolver = binding.createResolver();
      Binder binder =
          DmlPlanner.createBinder(
              binding,
              seesLaterOverloads
                  ? resolver.forStandardBody(_ -> true)
                  : parameters.adaptResolver(resolver),
              parameters.getTypes());
      binder.enableVariables();
      binder.ignoreWriteMechanisms();
      binder.setTrace(trace);
      columns = binder.planStatement((DataStatement) parsed.statement()).columns();
    }
    if (!resolved.resultType().is(Types.VOID)) {
      var _ = new SqlResult(resolved, columns);
    }
  }

  @Override
  public CompiledRoutine compile(ResolvedRoutine routine, ExecutionContext context) {
    return new SqlBody(routine, context);
  }
}
