package dev.quorate.server.session;

import dev.quorate.pgwire.BackendEncoder;
import dev.quorate.sql.settings.SessionSettings;
import java.util.HashMap;
import java.util.Map;

/**
 * Tells the JDBC wrapper what the text of a statement does not show: that the session has state
 * which another node would lack, or that a transaction must not be repeated. Each is a
 * ParameterStatus message ahead of ReadyForQuery.
 */
final class WrapperReporter {
  /** What outlasts a transaction, and differs from a new session with the same login. */
  private record PersistentState(
      Map<String, String> values, boolean hasTemporaryObjects, boolean hasChannels) {
    static PersistentState of(SessionSettings settings) {
      Map<String, String> values = new HashMap<>(settings.session().getChangedValues());
      values
          .entrySet()
          .removeIf(entry -> entry.getValue().equals(settings.initial().find(entry.getKey())));
      return new PersistentState(
          values,
          !settings.sessionScopedTemporaryObjects().isEmpty(),
          !settings.channels().isEmpty());
    }
  }

  private final Session session;
  private SessionSettings checkedSettings;
  private long stateVersion;
  private long irreversibleEffectVersion;
  private boolean holdsSessionLocks;

  WrapperReporter(Session session) {
    this.session = session;
    checkedSettings = session.state.getSessionSettings();
  }

  @SuppressWarnings("ReferenceEquality") // It only skips the comparison of the values.
  void reportChanges() {
    SessionSettings settings = session.state.getSessionSettings();
    if (settings != checkedSettings) {
      if (!PersistentState.of(settings).equals(PersistentState.of(checkedSettings))) {
        writeParameter("quorate.session_state_version", Long.toString(++stateVersion));
      }
      checkedSettings = settings;
    }
    if (session.transaction.holdsSessionLocks() != holdsSessionLocks) {
      holdsSessionLocks = !holdsSessionLocks;
      writeParameter("quorate.holds_session_locks", holdsSessionLocks ? "on" : "off");
    }
    if (session.state.hasIrreversibleEffect()) {
      writeParameter(
          "quorate.irreversible_effect_version", Long.toString(++irreversibleEffectVersion));
    }
  }

  private void writeParameter(String name, String value) {
    BackendEncoder.writeParameterStatus(session.output.getBuffer(), name, value);
  }
}
