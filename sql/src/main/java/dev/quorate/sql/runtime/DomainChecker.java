package dev.quorate.sql.runtime;

import org.jspecify.annotations.Nullable;

/** Enforces the constraints of domains. */
public interface DomainChecker {
  /** Throws 23502 or 23514 if the domain {@code domainOid} excludes {@code value}. */
  void checkValue(ExecutionContext context, int domainOid, @Nullable Object value);

  /**
   * Returns whether the checks of {@code domainOid} depend only on the value, and have no effect.
   */
  boolean isImmutable(ExecutionContext context, int domainOid);
}
