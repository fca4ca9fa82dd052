package dev.quorate.sql.binder;

import dev.quorate.sql.runtime.ExecutionContext;
import org.jspecify.annotations.Nullable;

/**
 * The check of a domain for an element or field of a literal, if that check is not immutable. A
 * plan is shared and may be made several times, so each execution runs the check instead.
 */
public record LiteralCheck(int domainOid, @Nullable Object value) {
  public void run(ExecutionContext context) {
    context
        .getSession()
        .getActiveStatements()
        .evaluateConstant(() -> {
          context.checkDomain(domainOid, value);
          return true;
        });
  }
}
