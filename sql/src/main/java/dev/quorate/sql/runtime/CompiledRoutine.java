package dev.quorate.sql.runtime;

import org.jspecify.annotations.Nullable;

/**
 * The executable body of a routine, which concurrent calls share. Its caller has applied EXECUTE
 * privileges, STRICT, SET clauses, SECURITY DEFINER and the limit on recursion.
 */
public interface CompiledRoutine {
  /**
   * Runs the body, and returns a value of {@link ResolvedRoutine#resultType}. A row is a {@code
   * RecordValue}. The result is ignored for {@code void}, and for a set, whose rows go to {@link
   * RoutineCall#resultRows}.
   */
  @Nullable Object invoke(RoutineCall call);
}
