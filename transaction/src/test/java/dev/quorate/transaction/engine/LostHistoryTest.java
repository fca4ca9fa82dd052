package dev.quorate.transaction.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.storage.rows.Keys;
import dev.quorate.transaction.ColumnMasks;
import dev.quorate.transaction.Key;
import dev.quorate.transaction.MemoryBudget;
import dev.quorate.transaction.TableLockMode;
import dev.quorate.transaction.Transaction;
import dev.quorate.transaction.TransactionException.Reason;
import dev.quorate.transaction.control.MemoryLimits;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Map;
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
