package dev.quorate.cli.admin;

import dev.quorate.storage.snapshot.SnapshotArchive;
import java.time.Duration;

/** Prints a long operation's progress to stderr, one line per interval. It is thread-safe. */
public final class ProgressPrinter {
  private final IntervalTimer timer = new IntervalTimer(Duration.ofSeconds(1));

  public void printProgress(String line) {
    if (isDue()) {
      System.err.println(line);
    }
  }

  /** Returns true once in each interval, for a line that is costly to compute. */
  public synchronized boolean isDue() {
    return timer.restartIfElapsed();
  }

  SnapshotArchive.ProgressListener createListener(String verb) {
    return (bytes, totalBytes) ->
        printProgress("%s %,d of %,d MiB".formatted(verb, bytes >> 20, totalBytes >> 20));
  }
}
