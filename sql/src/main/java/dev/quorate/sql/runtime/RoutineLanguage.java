package dev.quorate.sql.runtime;

import dev.quorate.sql.catalog.Catalog;

/** A language of routine bodies. It is thread-safe. */
public interface RoutineLanguage {
  /** Returns the name in LANGUAGE clauses. */
  String getName();

  /** Returns whether the body {@code source} may reach COMMIT or ROLLBACK. */
  default boolean mayEndTransaction(String source, Catalog catalog) {
    return false;
  }

  /**
   * Checks the body of a new routine, if {@code check_function_bodies} is on. Polymorphic types are
   * unresolved, and a trigger function has no relation.
   */
  void validate(ResolvedRoutine routine, ExecutionContext context);

  /**
   * Compiles {@code routine} at its first call. All sessions share the result for as long as the
   * catalog and {@link ExecutionContext#getPlanEnvironment} are those of {@code context}, to which
   * it must keep no reference.
   */
  CompiledRoutine compile(ResolvedRoutine routine, ExecutionContext context);
}
