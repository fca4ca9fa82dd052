package dev.quorate.sql.runtime;

import dev.quorate.sql.catalog.NameResolver;
import java.util.List;

/** Maps the names of a routine's variables to the parameters of one of its statements. */
public interface VariableResolver {
  /** What a name means if it denotes both a variable and a column. */
  enum ConflictRule {
    ERROR,
    USE_VARIABLE,
    USE_COLUMN
  }

  ConflictRule getConflictRule();

  /** Returns {@code keepsOperandDomain} of the routine's definition. */
  boolean keepsOperandDomain();

  /** Returns the resolver of the statement's other names, given that of the routine's caller. */
  default NameResolver adaptResolver(NameResolver resolver) {
    return resolver;
  }

  /** Returns whether {@code names}, followed by {@code .*} if {@code isStar}, is a variable. */
  boolean isVariable(List<String> names, boolean isStar);

  /**
   * Returns the zero-based parameter index of a reference for which {@link #isVariable} holds. It
   * throws if the variable has no such field.
   */
  int resolveParameterIndex(List<String> names, boolean isStar);
}
