package dev.quorate.replication.protocol;

/** Measures how long work has been pending while a progress counter has stood still. */
final class StallTimer {
  private boolean pending;
  private long progress;
  private long startMillis;

  void update(long nowMillis, boolean nowPending, long nowProgress) {
    if (!pending || nowProgress != progress) {
      startMillis = nowMillis;
    }
    pending = nowPending;
    progress = nowProgress;
  }

  long getStallMillis(long nowMillis) {
    return pending ? nowMillis - startMillis : 0;
  }
}
