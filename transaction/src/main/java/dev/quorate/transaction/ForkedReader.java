package dev.quorate.transaction;

/** A {@link KeyReader#fork}. It is closed at the latest when its attempt ends. */
public interface ForkedReader extends KeyReader, AutoCloseable {
  /** Runs {@code throttle}, which may pause this reader alone, after every few thousand rows. */
  void setThrottle(Runnable throttle);

  /**
   * Passes on the work counted so far, and throws a pending interrupt. A pause of the transaction's
   * throttle pauses all the forks of the statement.
   */
  void reportWork();

  /** Returns how many threads of one statement have the memory to hold the widest stored row. */
  int getMaxThreadCount();

  /** Keeps the later scans of the statement from evicting cached blocks. No fork may be running. */
  void bypassBlockCache();

  /** Closes this reader's cursors. */
  @Override
  void close();
}
