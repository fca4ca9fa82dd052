package dev.quorate.sql.plpgsql;

import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.runtime.Notice;
import java.util.Arrays;

/** The checks that {@code plpgsql.extra_errors} and {@code plpgsql.extra_warnings} can name. */
enum ExtraCheck {
  SHADOWED_VARIABLES(SqlState.DUPLICATE_ALIAS),
  TOO_MANY_ROWS(SqlState.TOO_MANY_ROWS),
  STRICT_MULTI_ASSIGNMENT(SqlState.DATATYPE_MISMATCH);

  private static final String ERRORS = "plpgsql.extra_errors";
  private static final String WARNINGS = "plpgsql.extra_warnings";

  private final SqlState state;

  ExtraCheck(SqlState state) {
    this.state = state;
  }

  boolean isEnabled(ExecutionContext context) {
    return isListedIn(ERRORS, context) || isListedIn(WARNINGS, context);
  }

  /** Throws or sends {@code message}, if a setting names this check. */
  void reportViolation(ExecutionContext context, String message) {
    if (isListedIn(ERRORS, context)) {
      throw new SqlException(state, message);
    }
    if (isListedIn(WARNINGS, context)) {
      context.sendNotice(new Notice(Notice.Severity.WARNING, state, message));
    }
  }

  private boolean isListedIn(String settingName, ExecutionContext context) {
    String value = context.getSession().getSettings().findCustom(settingName);
    return value != null
        && Arrays.stream(value.split(","))
            .map(String::strip)
            .anyMatch(item -> item.equalsIgnoreCase(name()) || item.equalsIgnoreCase("all"));
  }
}
