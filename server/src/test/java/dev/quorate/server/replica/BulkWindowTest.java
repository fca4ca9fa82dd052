package dev.quorate.server.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class BulkWindowTest {
  private static final int EVENT_BYTES = 1 << 20;

  private final BulkWindow window = new BulkWindow();

  /** Appends events with the LSNs from 1 on until the window is full, and returns their size. */
  private long fillWindow() {
    long lsn = 0;
    while (window.getBackpressure() == null) {
      window.addEvent(EVENT_BYTES);
      window.assignLsn(++lsn, EVENT_BYTES);
    }
    return lsn * EVENT_BYTES;
  }

  @Test
  void opensWhenItsEventsCommit() {
    window.updateLimit(true, 0);
    assertThat(fillWindow()).isEqualTo(BulkWindow.SHARED_LIMIT_BYTES);
    CompletableFuture<?> opening = window.getBackpressure();
    window.openIfBelowLimit();
    assertThat(opening).isNotDone();

    window.releaseThrough(1);
    window.openIfBelowLimit();
    assertThat(opening).isDone();
    assertThat(window.getBackpressure()).isNull();
  }

  @Test
  void isLargerWithoutOtherCommits() {
    window.updateLimit(true, 0);
    window.updateLimit(false, BulkWindow.SHARING_NANOS);

    assertThat(fillWindow()).isEqualTo(BulkWindow.EXCLUSIVE_LIMIT_BYTES);
  }

  @Test
  void endOfTheTermReleasesItsWaiters() {
    fillWindow();
    CompletableFuture<?> opening = window.getBackpressure();
    window.close();

    assertThat(opening).isDone();
  }
}
