package dev.quorate.sql.function;

import dev.quorate.sql.effect.PlanEffects;
import dev.quorate.sql.type.TypeContext;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The state of the running statement that built-in functions read. Functions registered by other
 * packages cast it to their own subtype.
 */
public interface FunctionContext extends TypeContext {
  /** Returns {@code statement_timestamp()}, in microseconds since 2000-01-01 UTC. */
  long getStatementTimestamp();

  /**
   * Accounts for {@code units} of computation, each about the cost of reading one row. Functions
   * whose time is not linear in their input call it periodically. It throws to cancel the statement
   * or to move it off the event loop.
   */
  void chargeWork(int units);

  /**
   * Returns the next value of {@code generator}, or in a replay the one that it returned before.
   */
  default long getVolatileValue(VolatileSource source, LongSupplier generator) {
    return generator.getAsLong();
  }

  /** Precedes an effect or a result that running the statement on another node would not repeat. */
  default void forbidReplay() {}

  /**
   * Returns the result of a function that needs the coordinator. A transaction that can perform the
   * call itself gets it from {@code body}.
   */
  default @Nullable Object callOnCoordinator(
      Signature signature, PlanEffects effects, Object[] arguments, Implementation.Nary body) {
    return body.call(this, arguments);
  }
}
