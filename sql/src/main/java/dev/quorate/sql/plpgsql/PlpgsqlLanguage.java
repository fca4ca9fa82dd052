package dev.quorate.sql.plpgsql;

import java.util.Objects;
import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.function.PolymorphicTypes;
import dev.quorate.sql.runtime.CompiledRoutine;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.runtime.ResolvedRoutine;
import dev.quorate.sql.runtime.RoutineLanguage;
import dev.quorate.sql.type.DataType;
import dev.quorate.sql.type.Types;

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
            routine.parameterTypes().stream().map(PlpgsqlLanguage::instantiateType).toList(),
            instantiateType(routine.resultType()),
            null,
            routine.signatureText());
    var _ = Compiler.compile(sample, context, true);
  }

  /** As in PostgreSQL, a polymorphic body is checked with integers. */
  private static DataType instantiateType(DataType type) {
    if (type.is(Types.ANYARRAY) || type.is(Types.ANYCOMPATIBLEARRAY)) {
      return Types.INT4.getArrayType();
    }
    if (type.is(Types.ANYRANGE) || type.is(Types.ANYMULTIRANGE)) {
      return Objects.requireNonNull(Types.findByName(type.is(Types.ANYRANGE) ? "int4range" : "int4multirange"));
    }
    return PolymorphicTypes.isPolymorphic(type) ? Types.INT4 : type;
  }

  @Override
  public CompiledRoutine compile(ResolvedRoutine routine, ExecutionContext context) {
    return Compiler.compile(routine, context, false);
  }
}
