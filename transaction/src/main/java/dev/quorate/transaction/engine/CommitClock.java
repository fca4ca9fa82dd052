package dev.quorate.transaction.engine;

import dev.quorate.transaction.apply.Payload;
import java.time.Instant;
import java.time.temporal.ChronoUnit;

/**
 * The time in commit records. Below cluster version 4, only a cluster with a log archive has it.
 * See journal/point-in-time-recovery.md.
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
