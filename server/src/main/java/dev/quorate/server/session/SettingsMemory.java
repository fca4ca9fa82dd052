package dev.quorate.server.session;

import dev.quorate.sql.settings.SessionSettings;
import dev.quorate.transaction.MemoryBudget;
import dev.quorate.transaction.MemoryReservation;
import dev.quorate.transaction.MemoryUse;
import org.jspecify.annotations.Nullable;

/** Reserves the settings of one session, and its savepoints, each of which can keep its own. */
final class SettingsMemory {
  private static final int SAVEPOINT_BYTES = 150;

  /** The reservation is a multiple of this, rounded down, so most sessions have none. */
  private static final long STEP_BYTES = SessionSettings.MIN_RESERVED_BYTES;

  private final MemoryReservation reservation =
      MemoryBudget.PROCESS.createReservation(MemoryUse.SESSIONS, null);
  private @Nullable SessionSettings lastSettings;
  private @Nullable SessionSettings lastSettingsAtStart;
  private long settingsBytes;
  private boolean isClosed;

  /**
   * Returns the size of a savepoint with {@code settings} that follows one with {@code previous}.
   */
  static long estimateSavepointBytes(SessionSettings settings, SessionSettings previous) {
    return SAVEPOINT_BYTES + settings.estimateAddedBytes(previous);
  }

  /**
   * Reserves {@code settings}, those at the start of the transaction and {@code savepointBytes} in
   * place of the last, or throws 53200.
   */
  @SuppressWarnings("ReferenceEquality")
  void resize(SessionSettings settings, SessionSettings settingsAtStart, long savepointBytes) {
    if (settings != lastSettings || settingsAtStart != lastSettingsAtStart) {
      lastSettings = settings;
      lastSettingsAtStart = settingsAtStart;
      settingsBytes =
          settingsAtStart.estimateAddedBytes(null) + settings.estimateAddedBytes(settingsAtStart);
    }
    if (!isClosed) {
      reservation.resize((settingsBytes + savepointBytes) / STEP_BYTES * STEP_BYTES);
    }
  }

  void close() {
    isClosed = true;
    reservation.close();
  }
}
