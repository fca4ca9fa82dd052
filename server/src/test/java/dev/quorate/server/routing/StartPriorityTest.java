package dev.quorate.server.routing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.server.execution.LockWaitDeadline;
import dev.quorate.server.execution.Reply;
import dev.quorate.server.execution.TransactionPacer.Work;
import org.junit.jupiter.api.Test;

class StartPriorityTest {
  private long nowNanos;
  private final StartPriority priority = new StartPriority(() -> nowNanos);

  @Test
  void blockAfterARefusedStartIsARetry() {
    priority.recordFailedStart();
    assertThat(priority.chooseBlockWork()).isEqualTo(Work.RETRIED_BLOCK);
    priority.recordStart();
    priority.recordReply(Reply.createLost());
    assertThat(priority.chooseBlockWork()).isEqualTo(Work.BLOCK);
  }

  @Test
  void deferralOutlastsRefusedStartsUntilItExpires() {
    priority.recordReply(
        Reply.createFailure(Reply.Status.FAILED, LockWaitDeadline.createOverloadRefusal(0)));
    priority.recordFailedStart();
    nowNanos = StartPriority.DEFERRAL_NANOS - 1;
    assertThat(priority.chooseBlockWork()).isEqualTo(Work.DEFERRED_BLOCK);
    nowNanos++;
    assertThat(priority.chooseBlockWork()).isEqualTo(Work.BLOCK);
  }
}
