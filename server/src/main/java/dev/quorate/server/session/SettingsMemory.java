package dev.quorate.server.session;

import dev.quorate.sql.settings.SessionSettings;
import dev.quorate.sql.settings.Settings;
import dev.quorate.transaction.MemoryBudget;
import dev.quorate.transaction.MemoryReservation;
import dev.quorate.transaction.MemoryUse;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Reserves the settings of one session, and its savepoints, each of which can keep its own. */
final class SettingsMemory {
  private static final int SAVEPOINT_BYTES = 150;
  private static final int VALUE_OVERHEAD_BYTES = 100;

  /** The reservation is a multiple of this, rounded down, so most sessions have none. */
  private static final long STEP_BYTES = 16 << 10;

  private final MemoryReservation reservation =
      MemoryBudget.PROCESS.createReservation(MemoryUse.SESSIONS, null);
  private @Nullable SessionSettings lastSettings;
  private long settingsBytes;
  private boolean isClosed;

  /**
   * Returns the size of a savepoint with {@code settings} that follows one with {@code previous}.
   */
  @SuppressWarnings("ReferenceEquality") // Only the same instance takes no more memory.
  static long estimateSavepointBytes(SessionSettings settings, SessionSettings previous) {
    return SAVEPOINT_BYTES + (settings == previous ? 0 : estimateBytes(settings));
  }

  /** Reserves {@code settings} and {@code savepointBytes} in place of the last, or throws 53200. */
  @SuppressWarnings("ReferenceEquality")
  void resize(SessionSettings settings, long savepointBytes) {
    if (settings != lastSettings) {
      lastSettings = settings;
      settingsBytes = estimateBytes(settings);
    }
    if (!isClosed) {
      reservation.resize((settingsBytes + savepointBytes) / STEP_BYTES * STEP_BYTES);
    }
  }

  void close() {
    isClosed = true;
    reservation.close();
  }

  /** The session's and the local values share most of their strings. */
  private static long estimateBytes(SessionSettings settings) {
    return Math.max(estimateBytes(settings.session()), estimateBytes(settings.current()));
  }

  private static long estimateBytes(Settings settings) {
    long bytes = 0;
    for (Map.Entry<String, String> entry : settings.getChangedValues().entrySet()) {
      bytes += VALUE_OVERHEAD_BYTES + entry.getKey().length() + entry.getValue().length();
    }
    return bytes;
  }
}
