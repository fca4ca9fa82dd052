package dev.quorate.sql.function;

import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/** The code of a function. Callers switch on the kind once, at bind time. */
public sealed interface Implementation {
  /** A strict scalar function: the caller returns null itself if the argument is null. */
  @FunctionalInterface
  non-sealed interface Unary extends Implementation {
    @Nullable Object call(FunctionContext context, Object argument);
  }

  /** A strict scalar function: the caller returns null itself if either argument is null. */
  @FunctionalInterface
  non-sealed interface Binary extends Implementation {
    @Nullable Object call(FunctionContext context, Object left, Object right);
  }

  /**
   * A scalar function of any arity. The arguments include nulls unless the function is strict. It
   * neither retains nor modifies the array.
   */
  @FunctionalInterface
  non-sealed interface Nary extends Implementation {
    @Nullable Object call(FunctionContext context, Object[] arguments);
  }

  /**
   * A set-returning function. A strict one with a null argument returns no rows and is not called.
   * Values may be null; where the result type has fields, each value is a {@code RecordValue}.
   */
  @FunctionalInterface
  non-sealed interface SetReturning extends Implementation {
    Iterator<?> open(FunctionContext context, Object[] arguments);
  }

  /** An aggregate. {@code count(*)} is the overload of {@code count} with no parameters. */
  @FunctionalInterface
  non-sealed interface Aggregate extends Implementation {
    Accumulator createAccumulator(FunctionContext context);

    /** Returns the form for a window frame that loses rows, which gives the same results. */
    default Aggregate getMovingForm() {
      return this;
    }
  }

  /** Marks code that runs statements, so only the statement's own thread may call it. */
  interface UserDefined {
    /** Returns whether the routine is declared IMMUTABLE. The planner treats it as STABLE. */
    boolean isDeclaredImmutable();
  }

  /** A window function. The executor defines the subtypes and registers them. */
  non-sealed interface Window extends Implementation {}
}
