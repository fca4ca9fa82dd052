package dev.quorate.sql.runtime;

import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.settings.SessionSettings;
import dev.quorate.sql.settings.Settings;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The SET clauses of a running routine, which last until it returns. */
public final class RoutineSettings {
  private final SessionState session;
  private final Set<String> names;
  private final SessionSettings before;
  private final SessionSettings entered;

  private RoutineSettings(SessionState session, Set<String> names, SessionSettings before) {
    this.session = session;
    this.names = names;
    this.before = before;
    entered = session.getSessionSettings();
  }

  /** Sets {@code values} by name, and returns how to restore them, or null if there are none. */
  public static @Nullable RoutineSettings apply(
      Map<String, String> values, ExecutionContext context) {
    if (values.isEmpty()) {
      return null;
    }
    SessionState session = context.getSession();
    SessionSettings before = session.getSessionSettings();
    SessionSettings changed = before;
    for (Map.Entry<String, String> entry : values.entrySet()) {
      context.getSecurity().requireSettable(entry.getKey());
      changed = changed.set(entry.getKey(), entry.getValue(), true);
    }
    session.setSessionSettings(changed);
    if (values.containsKey("role") || values.containsKey("session_authorization")) {
      try {
        context.getSecurity().applyRoleSettings();
      } catch (SqlException e) {
        session.setSessionSettings(before);
        throw e;
      }
    }
    return new RoutineSettings(session, values.keySet(), before);
  }

  /** As in PostgreSQL, a SET without LOCAL in the body outlasts the routine. */
  @SuppressWarnings("ReferenceEquality") // Any change creates another instance.
  public void restore() {
    SessionSettings now = session.getSessionSettings();
    if (now == entered) {
      session.setSessionSettings(entered.rollBackTo(before));
      return;
    }
    Settings outer = entered.rollBackTo(before).current();
    for (String name : names) {
      if (Objects.equals(now.session().find(name), entered.session().find(name))) {
        now = now.restoreLocalValue(name, outer);
      }
    }
    session.setSessionSettings(now);
  }
}
