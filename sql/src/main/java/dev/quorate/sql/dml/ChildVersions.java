package dev.quorate.sql.dml;

import dev.quorate.sql.runtime.SessionState;
import dev.quorate.transaction.Key;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Follows the rows that have left a deferred foreign key check through later writes. PostgreSQL
 * skips the check of a replaced version, and checks the new one at the position of the update.
 */
final class ChildVersions {
  /** The heap size of a tracked row with its undo action, without the key's bytes. */
  static final int ENTRY_BYTES = 160;

  /** The newest version of one row. */
  static final class Version {
    /** Null if the row has left its table. */
    private byte @Nullable [] key;

    /** The {@link DeferredTriggers#getPosition} of the row's last write. */
    private long position;

    private Version(byte[] key, long position) {
      this.key = key;
      this.position = position;
    }

    byte @Nullable [] getKey() {
      return key;
    }

    long getPosition() {
      return position;
    }
  }

  private Map<Key, Version> versionsByKey = new HashMap<>();

  /** Returns the version of the row that was just written under {@code rowKey}. */
  Version trackRow(SessionState session, byte[] rowKey) {
    return versionsByKey.computeIfAbsent(
        new Key(rowKey),
        key -> {
          session.addUndoAction(() -> versionsByKey.remove(key));
          return new Version(rowKey, DeferredTriggers.getPosition(session));
        });
  }

  boolean isTracked(byte[] rowKey) {
    return !versionsByKey.isEmpty() && versionsByKey.containsKey(new Key(rowKey));
  }

  /** Records that the row {@code oldKey} now has {@code newKey}, or is gone if that is null. */
  void recordReplacement(SessionState session, byte[] oldKey, byte @Nullable [] newKey) {
    Version version = versionsByKey.isEmpty() ? null : versionsByKey.get(new Key(oldKey));
    long position = DeferredTriggers.getPosition(session);
    if (version != null && (version.position != position || !Arrays.equals(oldKey, newKey))) {
      long oldPosition = version.position;
      moveVersion(version, newKey, position);
      session.addUndoAction(() -> moveVersion(version, oldKey, oldPosition));
    }
  }

  private void moveVersion(Version version, byte @Nullable [] newKey, long position) {
    if (version.key != null) {
      versionsByKey.remove(new Key(version.key));
    }
    if (newKey != null) {
      versionsByKey.put(new Key(newKey), version);
    }
    version.key = newKey;
    version.position = position;
  }

  void clear() {
    if (!versionsByKey.isEmpty()) {
      // A cleared map would keep its capacity.
      versionsByKey = new HashMap<>();
    }
  }
}
