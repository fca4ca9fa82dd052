package dev.quorate.jdbc;

import org.postgresql.core.BaseConnection;

/**
 * Reads the ParameterStatus values by which a node reports what its statements did, including those
 * of routines, triggers and views. A node of an earlier release sends none.
 */
final class SessionReport {
  private SessionReport() {}

  /** The result changes with the session's settings, temporary objects and LISTEN channels. */
  static String getStateVersion(BaseConnection physical) {
    return String.valueOf(physical.getParameterStatus("quorate.session_state_version"));
  }

  static boolean holdsSessionLocks(BaseConnection physical) {
    return "on".equals(physical.getParameterStatus("quorate.holds_session_locks"));
  }

  /**
   * The result changes before an effect that needs no commit, unless its statement's text shows it.
   */
  static String getImmediateEffectId(BaseConnection physical) {
    return String.valueOf(physical.getParameterStatus("quorate.immediate_effect_id"));
  }

  /** The result changes during each transaction with an effect that no rollback undoes. */
  static String getIrreversibleEffectVersion(BaseConnection physical) {
    return String.valueOf(physical.getParameterStatus("quorate.irreversible_effect_version"));
  }
}
