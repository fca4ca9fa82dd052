package dev.quorate.sql.plpgsql;

import dev.quorate.sql.catalog.CatalogReads;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.expression.RoutineMemory;
import dev.quorate.sql.runtime.CompiledRoutine;
import dev.quorate.sql.runtime.RoutineCall;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A compiled body.
 *
 * @param parameters the variables of the routine's parameters, in order
 * @param rowVariables the variables whose values have fields
 * @param catalogReadIds the parts of the catalog that its declarations use
 * @param rowTypeOids the row types within the types of its variables
 * @param maxParameterCount the most variables that one of its statements names
 */
record Program(
    String signatureText,
    List<Variable> parameters,
    List<Variable> rowVariables,
    @Nullable TriggerVariables triggerVariables,
    ReturnStatements returns,
    Action body,
    int slotCount,
    int foundSlot,
    int maxParameterCount,
    long[] catalogReadIds,
    int[] rowTypeOids)
    implements CompiledRoutine {
  @Override
  public @Nullable Object invoke(RoutineCall call) {
    if (catalogReadIds.length > 0) {
      CatalogReads.record(call.context().getTransaction(), catalogReadIds);
    }
    // Rows are assigned by position, so the variables and the statements must agree on the fields.
    if (!call.context().isNonVolatileRoutine()) {
      for (int oid : rowTypeOids) {
        call.context().getTransaction().pinDefinition(oid);
      }
    }
    Activation activation = new Activation(this, call);
    try (var _ = RoutineMemory.open(activation.values)) {
      for (int index = 0; index < parameters.size(); index++) {
        activation.values[parameters.get(index).slot()] = call.arguments()[index];
      }
      if (triggerVariables != null) {
        triggerVariables.initialize(activation.values, Objects.requireNonNull(call.trigger()));
      }
      activation.setFound(false);
      return returns.computeResult(activation, Jump.RETURN.equals(body.execute(activation)));
    } catch (SqlException e) {
      activation.throwInterrupt();
      throw activation.addContext(e);
    }
  }
}
