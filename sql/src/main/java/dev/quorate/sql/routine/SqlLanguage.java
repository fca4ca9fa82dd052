package dev.quorate.sql.routine;

import dev.quorate.sql.function.PolymorphicTypes;
import dev.quorate.sql.runtime.CompiledRoutine;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.runtime.ResolvedRoutine;
import dev.quorate.sql.runtime.RoutineLanguage;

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

  @Override
  public CompiledRoutine compile(ResolvedRoutine routine, ExecutionContext context) {
    return new SqlBody(routine, context);
  }
}
