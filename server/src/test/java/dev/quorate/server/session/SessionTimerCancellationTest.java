package dev.quorate.server.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import java.lang.reflect.Proxy;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class SessionTimerCancellationTest {
  private static final long NO_TASK = -1;

  private final EmbeddedChannel channel = new EmbeddedChannel();
  private final SessionTimer timer =
      new SessionTimer(
          channel.eventLoop(), new KeepAlivePacer(), new DeferredLockPacer(), createListener());

  private long clientTimeoutMillis;
  private int clientTimeoutCount;

  @Test
  void idleSessionWithoutDeadlinesLeavesNoTask() {
    timer.startStep(0);
    timer.startIdle(false);

    assertThat(channel.runScheduledPendingTasks()).isEqualTo(NO_TASK);
  }

  @Test
  void deadlineAfterACancellationIsServed() {
    timer.startStep(0);
    timer.startIdle(false);
    clientTimeoutMillis = 60_000;

    timer.startIdle(false);
    channel.advanceTimeBy(61, TimeUnit.SECONDS);
    channel.runPendingTasks();

    assertThat(clientTimeoutCount).isEqualTo(1);
  }

  private SessionTimer.Listener createListener() {
    return (SessionTimer.Listener)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {SessionTimer.Listener.class},
            (_, method, _) ->
                switch (method.getName()) {
                  case "chooseClientTimeoutMillis" -> clientTimeoutMillis;
                  case "handleClientTimeout" -> ++clientTimeoutCount;
                  default -> method.getReturnType() == long.class ? (Object) 0L : false;
                });
  }
}
