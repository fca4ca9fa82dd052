package dev.quorate.server.session;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SessionTimerTest implements SessionTimer.Listener {
  private final List<Long> keepAliveMillis = new ArrayList<>();

  /** Since the request's arrival. */
  private long ageMillis;

  @ParameterizedTest
  @CsvSource({
    "0, 0, 250, 500",
    "0, 100, 250, 500",
    "10000, 0, 700, 1400",
    "10000, 300, 700, 1400",
    "10000, 800, 900, 1600"
  })
  void firstKeepAliveCountsFromTheArrivalOfTheRequest(
      int waitingCount, long unreadMillis, long expectedFirstMillis, long expectedSecondMillis) {
    EmbeddedChannel channel = new EmbeddedChannel();
    channel.freezeTime();
    KeepAlivePacer pacer = new KeepAlivePacer();
    for (int index = 0; index < waitingCount; index++) {
      pacer.addWaitingSession();
    }
    ageMillis = unreadMillis;

    new SessionTimer(channel.eventLoop(), pacer, new DeferredLockPacer(), this).startStep(0);
    while (ageMillis < expectedSecondMillis) {
      ageMillis++;
      channel.advanceTimeBy(1, MILLISECONDS);
      channel.runPendingTasks();
    }

    assertThat(keepAliveMillis).containsExactly(expectedFirstMillis, expectedSecondMillis);
  }

  @Override
  public boolean trySendKeepAlive() {
    return keepAliveMillis.add(ageMillis);
  }

  @Override
  public long readRequestAgeNanos() {
    return MILLISECONDS.toNanos(ageMillis);
  }

  @Override
  public long chooseClientTimeoutMillis() {
    return 0;
  }

  @Override
  public void handleClientTimeout() {}

  @Override
  public void handleStatementTimeout() {}

  @Override
  public boolean hasDeferredLocks() {
    return false;
  }

  @Override
  public boolean tryTakeDeferredLocks() {
    return false;
  }
}
