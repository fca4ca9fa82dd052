package dev.quorate.transaction.engine;

import dev.quorate.transaction.apply.Payload;
import java.time.Instant;
import java.time.temporal.ChronoUnit;

/**
 * The time in commit records. Only a log archive uses it, so a cluster without one reads no clock
 * and logs no time. See journal/point-in-time-recovery.md.
 */
final class CommitClock {
  private volatile boolean enabled;

  void enable() {
    enabled = true;
  }

  long readMicros() {
    return enabled ? ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now()) : Payload.NO_TIME;
  }
}
