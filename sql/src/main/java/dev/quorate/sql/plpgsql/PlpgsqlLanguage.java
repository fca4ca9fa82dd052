package dev.quorate.sql.plpgsql;

import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.function.PolymorphicTypes;
import dev.quorate.sql.runtime.CompiledRoutine;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.runtime.ResolvedRoutine;
import dev.quorate.sql.runtime.RoutineLanguage;

/** {@code LANGUAGE plpgsql}. */
public final class PlpgsqlLanguage implements RoutineLanguage {
  static final String NAME = "plpgsql";

  @Override
  public String getName() {
    return NAME;
  }

  @Override
  public boolean mayEndTransaction(String source, Catalog catalog) {
    return TransactionCommands.mayEndTransaction(source, catalog);
  }

  @Override
  public void validate(ResolvedRoutine routine, ExecutionContext context) {
    ResolvedRoutine sample =
        new ResolvedRoutine(
            routine.definition(),
            routine.parameterTypes().stream().map(PolymorphicTypes::instantiateSample).toList(),
            PolymorphicTypes.instantiateSample(routine.resultType()),
            null,
            routine.collation(),
            routine.signatureText());
    var _ = Compiler.compile(sample, context, true);
  }

  @Override
  public CompiledRoutine compile(ResolvedRoutine routine, ExecutionContext context) {
    return Compiler.compile(routine, context, false);
  }
}
