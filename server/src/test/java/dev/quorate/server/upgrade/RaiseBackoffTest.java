package dev.quorate.server.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.sql.error.SqlException;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class RaiseBackoffTest {
  private final AtomicLong clock = new AtomicLong();
  private final AtomicInteger attemptCount = new AtomicInteger();
  private final RaiseBackoff backoff = new RaiseBackoff(clock::get);

  @Test
  void errorOfTheRaiseIsContainedAndRetriedAfterTheInterval() {
    failAttempt(SqlException.unsupported("a stored definition"));
    backoff.runIfDue(attemptCount::incrementAndGet);
    assertThat(attemptCount).hasValue(1);

    clock.addAndGet(RaiseBackoff.RETRY_INTERVAL.toNanos());
    backoff.runIfDue(attemptCount::incrementAndGet);
    assertThat(attemptCount).hasValue(2);
  }

  @Test
  void failedCommitIsRetriedAtOnce() {
    failAttempt(new CompletionException(new IllegalStateException("the term has ended")));
    backoff.runIfDue(attemptCount::incrementAndGet);

    assertThat(attemptCount).hasValue(2);
  }

  private void failAttempt(RuntimeException failure) {
    backoff.runIfDue(() -> {
      attemptCount.incrementAndGet();
      throw failure;
    });
  }
}
