package dev.quorate.server.session;

import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.settings.SessionSettings;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The unreleased savepoints of a transaction block, oldest first. */
final class SavepointStack {
  private static final int MAX_COUNT = 100_000;

  /**
   * {@code totalBytes} is the size of this savepoint and all earlier ones. One with an {@code
   * error} may exist only in the session, and a rollback to it keeps that error.
   */
  record Savepoint(
      String name,
      int position,
      SessionSettings settings,
      boolean isReadOnly,
      long portalMark,
      long totalBytes,
      @Nullable SqlException error) {
    Savepoint withError(SqlException newError) {
      return new Savepoint(name, position, settings, isReadOnly, portalMark, totalBytes, newError);
    }
  }

  private final List<Savepoint> savepoints = new ArrayList<>();

  boolean isEmpty() {
    return savepoints.isEmpty();
  }

  long getSizeBytes() {
    return savepoints.isEmpty() ? 0 : savepoints.getLast().totalBytes();
  }

  /** Returns the size with one more savepoint that has {@code settings}, or throws 54000. */
  long checkAddition(SessionSettings settings, SessionSettings settingsAtStart) {
    if (savepoints.size() == MAX_COUNT) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a transaction cannot have more than " + MAX_COUNT + " unreleased savepoints");
    }
    return getSizeBytes()
        + SettingsMemory.estimateSavepointBytes(
            settings, savepoints.isEmpty() ? settingsAtStart : savepoints.getLast().settings());
  }

  void add(Savepoint savepoint) {
    savepoints.add(savepoint);
  }

  Savepoint get(int index) {
    return savepoints.get(index);
  }

  /** Returns the index of the newest savepoint {@code name}, or throws 3B001. */
  int findIndex(String name) {
    for (int index = savepoints.size() - 1; index >= 0; index--) {
      if (savepoints.get(index).name().equals(name)) {
        return index;
      }
    }
    throw new SqlException(
        SqlState.INVALID_SAVEPOINT_SPECIFICATION, "savepoint \"" + name + "\" does not exist");
  }

  /** Removes and returns the newest savepoint {@code name}, and removes all later ones. */
  Savepoint release(String name) {
    int index = findIndex(name);
    Savepoint released = savepoints.get(index);
    truncate(index);
    return released;
  }

  void truncate(int keptCount) {
    while (savepoints.size() > keptCount) {
      savepoints.removeLast();
    }
  }

  /**
   * pgjdbc gives its automatic savepoints one name, and rolls back to it after any error. If
   * SAVEPOINT itself failed, that would undo the previous statement, which had succeeded.
   */
  void invalidate(String name, SqlException error) {
    savepoints.replaceAll(
        savepoint -> savepoint.name().equals(name) ? savepoint.withError(error) : savepoint);
  }

  void invalidateAll(SqlException error) {
    savepoints.replaceAll(savepoint -> savepoint.withError(error));
  }
}
