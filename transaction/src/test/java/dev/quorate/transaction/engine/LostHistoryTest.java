package dev.quorate.transaction.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.storage.rows.Keys;
import dev.quorate.transaction.ColumnMasks;
import dev.quorate.transaction.Key;
import dev.quorate.transaction.LockMode;
import dev.quorate.transaction.MemoryBudget;
import dev.quorate.transaction.RowPredicate;
import dev.quorate.transaction.TableLockMode;
import dev.quorate.transaction.Transaction;
import dev.quorate.transaction.TransactionException.Reason;
import dev.quorate.transaction.control.MemoryLimits;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A writer whose snapshot is older than all the commits that the coordinator keeps. */
class LostHistoryTest extends TransactionFixture {
  @Override
  MemoryLimits getMemoryLimits() {
    return new MemoryLimits(1 << 28, new MemoryBudget(1 << 28, () -> false), 5_000, Duration.ZERO);
  }

  private Transaction beginWriter(boolean scans) {
    commitValue(1, 1);
    database.waitUntilApplied();
    Transaction writer = begin();
    run(writer, () -> writer.lockTable(TABLE_ID, TableLockMode.READ));
    assertThat(scans ? scan(writer, 0, 5, false).get(1) : get(writer, 1)).isEqualTo(1);
    put(writer, 10, 10);
    return writer;
  }

  /** Commits to another table until all earlier commits are pruned. */
  private void pruneHistory() {
    int id = 0;
    do {
      byte[] key = encodeOtherKey(id++);
      Transaction filler = begin();
      run(filler, () -> filler.put(key, new byte[5_000], ColumnMasks.ALL));
      filler.commit().join();
    } while (database.getCoordinator().rows.find(new Key(encodeOtherKey(0))) != null);
  }

  private static byte[] encodeOtherKey(int id) {
    return ByteBuffer.wrap(encodeKey(id)).putInt(1, (int) TABLE_ID + 1).array();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void commitsIfOnlyOtherTablesWereWritten(boolean scans) {
    Transaction writer = beginWriter(scans);
    pruneHistory();
    add(writer, 1, 1);
    pruneHistory();
    writer.commit().join();

    assertThat(readCommittedRows()).isEqualTo(Map.of(1, 2L, 10, 10L));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void failsIfAPrunedCommitChangedItsRead(boolean scans) {
    Transaction writer = beginWriter(scans);
    commitValue(1, 2);
    pruneHistory();

    assertFails(Reason.SERIALIZATION_FAILURE, () -> writer.commit().join());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void failsIfACommitAfterThePrunedOnesChangedItsRead(boolean scans) {
    Transaction writer = beginWriter(scans);
    pruneHistory();
    database.setStalled(true);
    Transaction other = begin();
    put(other, 1, 2);
    var _ = other.commit();

    var result = writer.commit();
    database.setStalled(false);
    assertFails(Reason.SERIALIZATION_FAILURE, result::join);
  }

  @Test
  void failsIfAPrunedCommitAlteredItsTable() {
    Transaction writer = beginWriter(false);
    commitAlterations(LongStream.of(TABLE_ID));
    pruneHistory();

    assertFails(Reason.SERIALIZATION_FAILURE, () -> writer.commit().join());
  }

  @Test
  void commitsIfAPrunedCommitAlteredManyOtherObjects() {
    Transaction writer = beginWriter(false);
    commitAlterations(LongStream.range(TABLE_ID + 1, 50_000));
    pruneHistory();
    writer.commit().join();

    assertThat(readCommittedRows()).containsEntry(10, 10L);
  }

  @ParameterizedTest
  @ValueSource(longs = {1L << 14, 1L << 32})
  void commitsIfAPrunedCommitWroteAPrefixWithTheSameLowBits(long offset) {
    Transaction writer = beginWriter(false);
    byte[] key = Keys.encodeTablePrefix(Keys.getTablePrefix(encodeKey(1)) + offset);
    Transaction other = begin();
    run(other, () -> other.put(key, new byte[1], ColumnMasks.ALL));
    other.commit().join();
    pruneHistory();

    writer.commit().join();

    assertThat(get(begin(), 10)).isEqualTo(10);
  }

  @Test
  void readerThatCatchesUpDuringACommitKeepsItsSnapshot() {
    commitValue(1, 1);
    database.waitUntilApplied();
    Transaction reader = begin();
    assertThat(get(reader, 1)).isEqualTo(1);
    AtomicBoolean isValidated = new AtomicBoolean();
    RowPredicate commitOnce =
        (_, _) -> {
          if (!isValidated.getAndSet(true)) {
            commitValue(1, 2);
            database.waitUntilApplied();
          }
          return false;
        };
    run(reader, () -> reader.recordScan(encodeKey(5), encodeKey(6), ColumnMasks.ALL, commitOnce));
    commitValue(7, 7);
    database.waitUntilApplied();
    // This is enough history for the reader to catch up, and too little for it to be pruned.
    Transaction writer = begin();
    run(writer, () -> writer.getForUpdate(encodeKey(5), LockMode.UPDATE, ColumnMasks.NONE));
    run(writer, () -> writer.put(encodeKey(5), new byte[1_000], ColumnMasks.ALL));
    writer.commit().join();
    database.waitUntilApplied();
    for (int count = 0; count < 1_024; count++) {
      assertThat(get(reader, 1)).isEqualTo(1);
    }
    assertThat(isValidated).isTrue();

    pruneHistory();

    assertThat(get(reader, 1)).isEqualTo(1);
  }

  private void commitAlterations(LongStream objectIds) {
    Transaction alter = begin();
    run(
        alter,
        () -> {
          alter.lockSchema();
          objectIds.forEach(alter::markAltered);
          alter.markSchemaChanged();
        });
    alter.commit().join();
  }
}
