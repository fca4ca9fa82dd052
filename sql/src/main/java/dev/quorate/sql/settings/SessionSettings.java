package dev.quorate.sql.settings;

import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.catalog.TemporaryObjects;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.SortedSet;
import org.jspecify.annotations.Nullable;

/**
 * The immutable settings of a session, with its other transactional state. To roll back, pass
 * {@link #rollBackTo} the value from the start of the transaction or the savepoint; at commit, take
 * {@link #dropLocalValues}.
 *
 * @param initial the values that RESET restores
 * @param session the values that outlast the transaction
 * @param current those in force, which include SET LOCAL
 * @param temporaryObjects those in force
 * @param sessionScopedTemporaryObjects those that outlast the transaction
 * @param channels those of LISTEN. The set is never modified
 */
public record SessionSettings(
    Settings initial,
    Settings session,
    Settings current,
    TemporaryObjects temporaryObjects,
    TemporaryObjects sessionScopedTemporaryObjects,
    ConstraintModes constraintModes,
    SortedSet<String> channels) {
  /** Smaller settings take nothing from the memory budget. */
  public static final int MIN_RESERVED_BYTES = 16 << 10;

  private static final int VALUE_OVERHEAD_BYTES = 100;

  /** A tree node and a name of the maximum length. */
  private static final int CHANNEL_BYTES = 144;

  private static final int CONSTRAINT_MODE_BYTES = 48;

  /** Returns the settings of a new session of {@code user}. Bad values throw, as in SET. */
  public static SessionSettings create(String user, Map<String, String> startupValues) {
    return create(new Settings(user, Map.of(), RoleOids.UNRESOLVED), startupValues);
  }

  static SessionSettings create(Settings defaults, Map<String, String> startupValues) {
    Settings settings = defaults;
    for (Map.Entry<String, String> entry : startupValues.entrySet()) {
      settings = settings.withValue(entry.getKey(), entry.getValue());
    }
    return startFrom(settings);
  }

  /** Sets {@code name} to {@code value}, or to its initial value if that is null. */
  public SessionSettings set(String name, @Nullable String value, boolean local) {
    Settings newCurrent =
        value == null ? current.withValueOf(name, initial) : applyValue(name, value);
    // As in PostgreSQL, a custom setting exists from now on, with an empty initial value.
    Settings newInitial = initial.find(name) == null ? initial.withValue(name, "") : initial;
    if (local) {
      return withSettings(newInitial, addCustomNames(session, newInitial), newCurrent);
    }
    return withSettings(
        newInitial,
        session == current ? newCurrent : session.withValueOf(name, newCurrent),
        newCurrent);
  }

  /** In a DateStyle, the word DEFAULT stands for the session's initial value. */
  private Settings applyValue(String name, String value) {
    return current.withValue(
        name,
        name.equalsIgnoreCase(Settings.DATE_STYLE)
            ? SettingValues.parseDateStyle(value, current.getDateStyle(), initial.getDateStyle())
                .toString()
            : value);
  }

  /** Gives {@code name} the value that it has in {@code source}, until the transaction ends. */
  public SessionSettings restoreLocalValue(String name, Settings source) {
    return withSettings(initial, session, current.withValueOf(name, source));
  }

  /** Returns {@code earlier}, with the custom settings that were created since left empty. */
  public SessionSettings rollBackTo(SessionSettings earlier) {
    if (initial == earlier.initial) {
      return earlier;
    }
    Settings newSession = addCustomNames(earlier.session, initial);
    return earlier.withSettings(
        addCustomNames(earlier.initial, initial),
        newSession,
        earlier.current == earlier.session ? newSession : addCustomNames(earlier.current, initial));
  }

  /** It ignores the limit on the total length, because a rollback must not fail. */
  private static Settings addCustomNames(Settings target, Settings source) {
    Map<String, String> values = new HashMap<>(target.getChangedValues());
    source.getChangedValues().keySet().stream()
        .filter(name -> target.find(name) == null)
        .forEach(name -> values.put(name, ""));
    return values.size() == target.getChangedValues().size()
        ? target
        : new Settings(
            target.getEnvironment().authenticatedUser().name(), values, target.getRoleOids());
  }

  /** Binds the session to the roles that its settings name, at login and after a change of them. */
  public SessionSettings resolveRoles(Catalog catalog) {
    Settings newInitial = initial.resolveRoles(catalog);
    Settings newSession = session == initial ? newInitial : session.resolveRoles(catalog);
    return withSettings(
        newInitial, newSession, current == session ? newSession : current.resolveRoles(catalog));
  }

  public SessionSettings withTemporaryObjects(
      TemporaryObjects objects, TemporaryObjects sessionScopedObjects) {
    return new SessionSettings(
        initial, session, current, objects, sessionScopedObjects, constraintModes, channels);
  }

  public SessionSettings discardTemporaryObjects() {
    return withTemporaryObjects(TemporaryObjects.NONE, TemporaryObjects.NONE);
  }

  /** Sets the constraint modes until the end of the transaction. */
  public SessionSettings withConstraintModes(ConstraintModes modes) {
    return new SessionSettings(
        initial,
        session,
        current,
        temporaryObjects,
        sessionScopedTemporaryObjects,
        modes,
        channels);
  }

  public SessionSettings withChannels(SortedSet<String> newChannels) {
    return new SessionSettings(
        initial,
        session,
        current,
        temporaryObjects,
        sessionScopedTemporaryObjects,
        constraintModes,
        newChannels);
  }

  /** Sets {@code transaction_deferrable} until the end of the transaction. */
  public SessionSettings withDeferrable(boolean isDeferrable) {
    return isDeferrable == current.isDeferrable()
        ? this
        : withSettings(initial, session, current.withDeferrable(isDeferrable));
  }

  /** Returns the settings for a portal whose Bind had the search path {@code boundPath}. */
  public SessionSettings enterPortal(String boundPath) {
    return withSettings(initial, session, current.enterPortal(boundPath));
  }

  /** Undoes {@link #enterPortal}, but keeps a search path that the portal has set. */
  public SessionSettings leavePortal(String boundPath) {
    return withSettings(initial, session, current.leavePortal(boundPath));
  }

  /** Does RESET ALL, which keeps the role, the session authorization and what is no setting. */
  public SessionSettings resetAll() {
    return withSettings(initial, resetExceptRoles(session), resetExceptRoles(current))
        .withDeferrable(current.isDeferrable());
  }

  /** Returns the settings as they were when the session began, for DISCARD ALL. */
  public SessionSettings discardAll() {
    return startFrom(initial);
  }

  /** Returns the settings that follow a commit: this instance if nothing ends with it. */
  public SessionSettings dropLocalValues() {
    return current == session
            && temporaryObjects.equals(sessionScopedTemporaryObjects)
            && constraintModes.equals(ConstraintModes.DEFAULT)
        ? this
        : new SessionSettings(
            initial,
            session,
            session,
            sessionScopedTemporaryObjects,
            sessionScopedTemporaryObjects,
            ConstraintModes.DEFAULT,
            channels);
  }

  /** Returns the heap that this value retains beside {@code other}, which is also retained. */
  @SuppressWarnings("ReferenceEquality") // Only the same instance takes no more memory.
  public long estimateAddedBytes(@Nullable SessionSettings other) {
    if (this == other) {
      return 0;
    }
    long bytes = 0;
    if (other == null || session != other.session || current != other.current) {
      // The session's and the local values share most of their strings.
      bytes += Math.max(estimateBytes(session), estimateBytes(current));
    }
    if (other == null || temporaryObjects != other.temporaryObjects) {
      bytes += temporaryObjects.getSizeBytes();
    }
    if (sessionScopedTemporaryObjects != temporaryObjects
        && (other == null
            || sessionScopedTemporaryObjects != other.sessionScopedTemporaryObjects)) {
      bytes += sessionScopedTemporaryObjects.getSizeBytes();
    }
    if (other == null || constraintModes != other.constraintModes) {
      bytes += (long) CONSTRAINT_MODE_BYTES * constraintModes.deferredByOid().size();
    }
    if (other == null || channels != other.channels) {
      bytes += (long) CHANNEL_BYTES * channels.size();
    }
    return bytes;
  }

  private static long estimateBytes(Settings settings) {
    long bytes = 0;
    for (Map.Entry<String, String> entry : settings.getChangedValues().entrySet()) {
      bytes += VALUE_OVERHEAD_BYTES + entry.getKey().length() + entry.getValue().length();
    }
    return bytes;
  }

  /**
   * Returns this value with the instances of {@code previous} for its equal components, so that the
   * savepoints of a session whose settings come from another node do not each keep a copy.
   */
  public SessionSettings shareComponents(SessionSettings previous) {
    if (temporaryObjects.isEmpty()
        && sessionScopedTemporaryObjects.isEmpty()
        && channels.isEmpty()) {
      return this;
    }
    TemporaryObjects objects = share(temporaryObjects, previous.temporaryObjects);
    return withTemporaryObjects(
            objects,
            share(
                share(sessionScopedTemporaryObjects, previous.sessionScopedTemporaryObjects),
                objects))
        .withChannels(share(channels, previous.channels));
  }

  private static <T> T share(T value, T existing) {
    return value.equals(existing) ? existing : value;
  }

  private static SessionSettings startFrom(Settings settings) {
    return new SessionSettings(
        settings,
        settings,
        settings,
        TemporaryObjects.NONE,
        TemporaryObjects.NONE,
        ConstraintModes.DEFAULT,
        Collections.emptySortedSet());
  }

  private SessionSettings withSettings(
      Settings newInitial, Settings newSession, Settings newCurrent) {
    return new SessionSettings(
        newInitial,
        newSession,
        newCurrent,
        temporaryObjects,
        sessionScopedTemporaryObjects,
        constraintModes,
        channels);
  }

  private Settings resetExceptRoles(Settings settings) {
    return settings.getEnvironment().equals(initial.getEnvironment())
        ? initial
        : initial.withValueOf("session_authorization", settings).withValueOf("role", settings);
  }
}
