package dev.quorate.sql.settings;

import dev.quorate.sql.catalog.Catalog;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The immutable settings of a session. To roll back, restore the value from the start of the
 * transaction or the savepoint; at commit, take {@link #dropLocalValues}.
 *
 * @param initial the values that RESET restores
 * @param session the values that outlast the transaction
 * @param current those in force, which include SET LOCAL
 */
public record SessionSettings(Settings initial, Settings session, Settings current) {
  /** Returns the settings of a new session of {@code user}. Bad values throw, as in SET. */
  public static SessionSettings create(String user, Map<String, String> startupValues) {
    return create(user, Map.of(), startupValues);
  }

  /** Also takes {@code nodeValues}, for the unchangeable settings that differ between nodes. */
  public static SessionSettings create(
      String user, Map<String, String> nodeValues, Map<String, String> startupValues) {
    Settings settings = new Settings(user, nodeValues);
    for (Map.Entry<String, String> entry : startupValues.entrySet()) {
      settings = settings.withValue(entry.getKey(), entry.getValue());
    }
    return new SessionSettings(settings, settings, settings);
  }

  /** Is the inverse of {@link #toMaps}. */
  public static SessionSettings fromMaps(String user, List<Map<String, String>> maps) {
    Settings initial = new Settings(user, maps.get(0));
    Settings session = maps.get(1).equals(maps.get(0)) ? initial : new Settings(user, maps.get(1));
    Settings current = maps.get(2).equals(maps.get(1)) ? session : new Settings(user, maps.get(2));
    return new SessionSettings(initial, session, current);
  }

  /** Returns three maps that, with the authenticated user's name, determine this value. */
  public List<Map<String, String>> toMaps() {
    return List.of(
        initial.getChangedValues(), session.getChangedValues(), current.getChangedValues());
  }

  /** Sets {@code name} to {@code value}, or to its initial value if that is null. */
  public SessionSettings set(String name, @Nullable String value, boolean local) {
    Settings newCurrent =
        value == null ? current.withValueOf(name, initial) : current.withValue(name, value);
    if (local) {
      return new SessionSettings(initial, session, newCurrent);
    }
    return new SessionSettings(
        initial,
        session == current ? newCurrent : session.withValueOf(name, newCurrent),
        newCurrent);
  }

  /** Binds the session to the roles that its settings name, at login and after a change of them. */
  public SessionSettings resolveRoles(Catalog catalog) {
    Settings newInitial = initial.resolveRoles(catalog);
    Settings newSession = session == initial ? newInitial : session.resolveRoles(catalog);
    return new SessionSettings(
        newInitial, newSession, current == session ? newSession : current.resolveRoles(catalog));
  }

  /** Sets the encoded temporary objects: those in force, and those that outlast the transaction. */
  public SessionSettings withTemporaryObjects(String currentObjects, String sessionObjects) {
    Settings newCurrent = current.withInternalValue(Settings.TEMPORARY_OBJECTS, currentObjects);
    return new SessionSettings(
        initial,
        session == current && currentObjects.equals(sessionObjects)
            ? newCurrent
            : session.withInternalValue(Settings.TEMPORARY_OBJECTS, sessionObjects),
        newCurrent);
  }

  /** Sets the encoded constraint modes until the end of the transaction. */
  public SessionSettings withConstraintModes(String modes) {
    return new SessionSettings(
        initial, session, current.withInternalValue(Settings.CONSTRAINT_MODES, modes));
  }

  /** Does RESET ALL, which keeps the role, the session authorization and what is no setting. */
  public SessionSettings resetAll() {
    return new SessionSettings(initial, resetExceptRoles(session), resetExceptRoles(current))
        .withTemporaryObjects(current.getTemporaryObjects(), session.getTemporaryObjects())
        .withConstraintModes(current.getConstraintModes());
  }

  /** Returns the settings as they were when the session began, for DISCARD ALL. */
  public SessionSettings discardAll() {
    return new SessionSettings(initial, initial, initial);
  }

  /** Returns the settings that follow a commit: this instance if SET LOCAL was not used. */
  public SessionSettings dropLocalValues() {
    return current == session ? this : new SessionSettings(initial, session, session);
  }

  private Settings resetExceptRoles(Settings settings) {
    return settings.getEnvironment().equals(initial.getEnvironment())
        ? initial
        : initial.withValueOf("session_authorization", settings).withValueOf("role", settings);
  }
}
