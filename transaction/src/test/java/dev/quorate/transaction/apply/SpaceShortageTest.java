package dev.quorate.transaction.apply;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.quorate.replication.EventStatus;
import dev.quorate.replication.LogEvent;
import dev.quorate.replication.TransactionIds;
import dev.quorate.storage.rows.RowStore;
import dev.quorate.storage.rows.RowStoreException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Each form of a large transaction, on a disk that fills. */
class SpaceShortageTest {
  private record TestPut(Change.Kind kind, byte[] key, byte[] value) implements Change {}

  private static final long FIRST_ID = TransactionIds.of(1, 1);
  private static final long SECOND_ID = TransactionIds.of(1, 2);
  private static final long AMPLE_BYTES = 1L << 40;

  @TempDir Path directory;

  private final List<LogEvent> log = new ArrayList<>();
  private final Map<Long, LoggedChanges> loggedById = new HashMap<>();
  private long usableBytes = AMPLE_BYTES;
  private RowStore store;
  private Applier applier;

  @BeforeEach
  void open() {
    store = RowStore.open(directory, 0);
    applier = new Applier(store, Applier.DEFAULT_MAX_UNSTAGED_COST, () -> usableBytes);
  }

  @AfterEach
  void close() {
    applier.close();
    applier.getSnapshot().rows().close();
    store.close();
  }

  @Test
  void requestsAnAbortBeforeTheDiskIsFullAndCanStillCommit() {
    usableBytes = SpaceShortages.ABORT_THRESHOLD_BYTES - 1;
    addRow(FIRST_ID, 1);
    assertThat(applier.pollIdsShortOfSpace()).isEmpty();
    addSorted(FIRST_ID, createWidePut(2));
    assertThat(applier.pollIdsShortOfSpace()).containsExactly(FIRST_ID);

    commit(FIRST_ID);
    assertThat(applier.pollIdsShortOfSpace()).isEmpty();
    assertThat(List.of(hasRow(1), hasRow(2))).containsOnly(true);
  }

  @ParameterizedTest
  @EnumSource(names = {"ABORTED", "OPENING"})
  void passesTheEndOfATransactionThatDidNotFit(EventStatus end) {
    addRowsBeyondTheDisk();
    append(FIRST_ID, end, Payload.EMPTY);
    assertThat(applier.pollIdsShortOfSpace()).isEmpty();

    addRow(SECOND_ID, 4);
    commit(SECOND_ID);
    assertThat(List.of(hasRow(1), hasRow(3), hasRow(4))).containsExactly(false, false, true);
  }

  @Test
  void commitThatDidNotFitFailsAndIsReplayedWhole() {
    addRowsBeyondTheDisk();
    assertThatThrownBy(() -> commit(FIRST_ID))
        .isInstanceOfSatisfying(
            RowStoreException.class, failure -> assertThat(failure.isOutOfSpace()).isTrue());
    assertThat(hasRow(1)).isFalse();

    restart();
    assertThat(List.of(hasRow(1), hasRow(2), hasRow(3))).containsOnly(true);
  }

  @Test
  void replayOfAnAppliedCommitNeedsNoSpace() {
    append(SECOND_ID, EventStatus.ACTIVE, Payload.encodeChanges(List.of(createPut(9))));
    addRow(FIRST_ID, 1);
    commit(FIRST_ID);
    close();

    open();
    log.subList(0, 2).forEach(this::applyEvent);
    assertThat(directory.resolve("undecided")).doesNotExist();
    applyEvent(log.getLast());
    assertThat(hasRow(1)).isTrue();
  }

  @Test
  void requestsTheAbortOfALargeTransactionInMemory() {
    Change wide = createWidePut(1);
    usableBytes = SpaceShortages.ABORT_THRESHOLD_BYTES + SpaceShortages.MIN_CHECKED_BYTES * 3 / 2;
    append(FIRST_ID, EventStatus.ACTIVE, Payload.encodeChanges(List.of(wide)));
    assertThat(applier.pollIdsShortOfSpace()).isEmpty();
    append(FIRST_ID, EventStatus.ACTIVE, Payload.encodeChanges(List.of(wide)));
    usableBytes = 0;
    append(SECOND_ID, EventStatus.ACTIVE, Payload.encodeChanges(List.of(createPut(2))));
    assertThat(applier.pollIdsShortOfSpace()).containsExactly(FIRST_ID);
  }

  @Test
  void requestsTheAbortOfBulkLoadsWhileTheirBatchesArrive() {
    byte[] batch =
        Payload.encodeCommit(
            Payload.COMMIT, new LoggedChanges(), List.of(createPut(1)), Payload.NO_TIME);
    Payload.markAsLoaded(batch);
    append(FIRST_ID, EventStatus.COMMITTED, batch);
    assertThat(applier.pollIdsShortOfSpace()).isEmpty();

    usableBytes = SpaceShortages.ABORT_THRESHOLD_BYTES;
    append(SECOND_ID, EventStatus.COMMITTED, batch);
    assertThat(applier.pollIdsShortOfSpace()).containsExactly(TransactionIds.NONE);
    assertThat(applier.pollIdsShortOfSpace()).isEmpty();
  }

  private void addRowsBeyondTheDisk() {
    addRow(FIRST_ID, 1);
    usableBytes = ChangeBuffer.MIN_FREE_BYTES;
    addSorted(FIRST_ID, createWidePut(2));
    usableBytes = AMPLE_BYTES;
    addRow(FIRST_ID, 3);
    assertThat(applier.pollIdsShortOfSpace()).containsExactly(FIRST_ID);
  }

  private void restart() {
    close();
    open();
    long replayLsn = applier.getSnapshot().state().replayLsn();
    log.stream().filter(event -> event.getLsn() >= replayLsn).forEach(this::applyEvent);
  }

  private static Change createPut(int number) {
    return new TestPut(Change.Kind.PUT, new byte[] {1, 0, 0, 0, 1, (byte) number}, new byte[1]);
  }

  private static Change createWidePut(int number) {
    return new TestPut(
        Change.Kind.PUT, createPut(number).key(), new byte[(int) SpaceShortages.MIN_CHECKED_BYTES]);
  }

  private boolean hasRow(int number) {
    return applier.getSnapshot().rows().get(createPut(number).key()) != null;
  }

  private void addRow(long transactionId, int number) {
    addSorted(transactionId, createPut(number));
  }

  private void addSorted(long transactionId, Change change) {
    byte[] payload = Payload.encodeSortedChanges(List.of(change));
    loggedById
        .computeIfAbsent(transactionId, _ -> new LoggedChanges())
        .add(ByteBuffer.wrap(payload));
    append(transactionId, EventStatus.ACTIVE, payload);
  }

  private void commit(long transactionId) {
    LoggedChanges logged = loggedById.getOrDefault(transactionId, new LoggedChanges());
    append(
        transactionId,
        EventStatus.COMMITTED,
        Payload.encodeCommit(Payload.COMMIT, logged, List.of(), Payload.NO_TIME));
  }

  private void append(long transactionId, EventStatus status, byte[] payload) {
    log.add(LogEvent.of(1, log.size() + 1, transactionId, status, payload));
    applyEvent(log.getLast());
  }

  private void applyEvent(LogEvent event) {
    AppliedSnapshot previous = applier.getSnapshot();
    applier.add(event);
    if (applier.write()) {
      previous.rows().close();
    }
  }
}
