package dev.quorate.server.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.util.concurrent.DefaultEventExecutor;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class NotificationPacerTest {
  @Test
  void otherTaskRunsAfterOneQuantum() throws Exception {
    DefaultEventExecutor eventLoop = new DefaultEventExecutor();
    try {
      NotificationPacer pacer = new NotificationPacer(eventLoop);
      AtomicInteger deliveryCount = new AtomicInteger();
      CompletableFuture<Integer> countAtOtherTask = new CompletableFuture<>();
      CompletableFuture<Integer> finalCount = new CompletableFuture<>();
      eventLoop.execute(() -> {
        pacer.submitDelivery(
            () -> eventLoop.execute(() -> countAtOtherTask.complete(deliveryCount.get())));
        for (int index = 0; index < 20; index++) {
          pacer.submitDelivery(() -> {
            new CompletableFuture<Boolean>()
                .completeOnTimeout(true, 2, TimeUnit.MILLISECONDS)
                .join();
            deliveryCount.incrementAndGet();
          });
        }
        pacer.submitDelivery(() -> finalCount.complete(deliveryCount.get()));
      });
      assertThat(countAtOtherTask.get(30, TimeUnit.SECONDS)).isLessThanOrEqualTo(1);
      assertThat(finalCount.get(30, TimeUnit.SECONDS)).isEqualTo(20);
    } finally {
      var _ = eventLoop.shutdownGracefully(0, 0, TimeUnit.SECONDS);
    }
  }
}
