package dev.quorate.transaction.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.transaction.LockMode;
import dev.quorate.transaction.Transaction;
import dev.quorate.transaction.locks.LockOwner;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The order of grants in a long queue. */
class LockOrderTest extends TransactionFixture {
  private static final int HOT_ROW = 1;
  private static final int OTHER_ROW = 2;
  private static final int LONG_QUEUE_LENGTH = 10;

  private Transaction hotHolder;
  private Transaction otherHolder;

  @BeforeEach
  void lockRows() {
    hotHolder = begin();
    otherHolder = begin();
    put(hotHolder, HOT_ROW, 0);
    put(otherHolder, OTHER_ROW, 0);
  }

  private static CompletableFuture<?> waitFor(Transaction transaction, int id, LockMode mode) {
    return assertWaits(
        transaction,
        () -> run(transaction, () -> transaction.getForUpdate(encodeKey(id), mode, VALUE_COLUMN)));
  }

  private List<CompletableFuture<?>> fillHotQueue(int length, LockMode mode) {
    List<CompletableFuture<?>> waits = new ArrayList<>();
    while (waits.size() < length) {
      waits.add(waitFor(begin(), HOT_ROW, mode));
    }
    return waits;
  }

  @Test
  void holderThatBlocksAnEarlierWaiterGoesFirst() {
    waitFor(begin(), OTHER_ROW, LockMode.UPDATE);
    List<CompletableFuture<?>> laterWaits = fillHotQueue(LONG_QUEUE_LENGTH, LockMode.UPDATE);
    CompletableFuture<?> holderWait = waitFor(otherHolder, HOT_ROW, LockMode.UPDATE);

    hotHolder.commit();
    assertThat(holderWait).isDone();
    assertThat(laterWaits).noneMatch(CompletableFuture::isDone);
  }

  @Test
  void queuedHolderMovesAheadWhenItBlocksAnEarlierWaiter() {
    Transaction earliest = begin();
    Transaction thirdHolder = begin();
    put(thirdHolder, 3, 0);
    waitFor(earliest, 3, LockMode.UPDATE);
    thirdHolder.commit();
    fillHotQueue(LONG_QUEUE_LENGTH, LockMode.UPDATE);
    CompletableFuture<?> holderWait = waitFor(otherHolder, HOT_ROW, LockMode.UPDATE);
    waitFor(earliest, OTHER_ROW, LockMode.UPDATE);

    hotHolder.commit();
    assertThat(holderWait).isDone();
  }

  @Test
  void holderNeverPassesRequestsThatWaitedBeforeThoseThatItBlocks() {
    List<CompletableFuture<?>> earlierWaits = fillHotQueue(LONG_QUEUE_LENGTH, LockMode.UPDATE);
    waitFor(begin(), OTHER_ROW, LockMode.UPDATE);
    waitFor(otherHolder, HOT_ROW, LockMode.UPDATE);

    hotHolder.commit();
    assertThat(earlierWaits.getFirst()).isDone();
  }

  @Test
  void shortQueueKeepsArrivalOrder() {
    waitFor(begin(), OTHER_ROW, LockMode.UPDATE);
    List<CompletableFuture<?>> waits = fillHotQueue(2, LockMode.UPDATE);
    waitFor(otherHolder, HOT_ROW, LockMode.UPDATE);

    hotHolder.commit();
    assertThat(waits.getFirst()).isDone();
  }

  @Test
  void requestNeverPassesOneOfAnotherMode() {
    waitFor(begin(), OTHER_ROW, LockMode.UPDATE);
    List<CompletableFuture<?>> sharedWaits = fillHotQueue(LONG_QUEUE_LENGTH, LockMode.SHARE);
    CompletableFuture<?> holderWait = waitFor(otherHolder, HOT_ROW, LockMode.UPDATE);

    hotHolder.commit();
    assertThat(sharedWaits).allMatch(CompletableFuture::isDone);
    assertThat(holderWait).isNotDone();
  }

  /** Detection can still refer to a holder when its session's next transaction starts to wait. */
  @Test
  void endedTransactionIsNotBlockedByTheRestOfItsGroup() {
    LockOwner locks = ((ReadWriteTransaction) otherHolder).locks;
    waitFor(otherHolder.beginInSameLockGroup(), HOT_ROW, LockMode.UPDATE);
    assertThat(locks.getBlockingRequest()).isNotNull();

    otherHolder.rollback();
    assertThat(locks.getBlockingRequest()).isNull();
  }
}
