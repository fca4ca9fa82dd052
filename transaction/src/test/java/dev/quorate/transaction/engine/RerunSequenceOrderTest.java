package dev.quorate.transaction.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.quorate.transaction.ColumnMasks;
import dev.quorate.transaction.Isolation;
import dev.quorate.transaction.LockMode;
import dev.quorate.transaction.SequenceRange;
import dev.quorate.transaction.Transaction;
import dev.quorate.transaction.WouldBlockException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RerunSequenceOrderTest {
  private static final SequenceRange RANGE = new SequenceRange(1, 1, 1, Long.MAX_VALUE, false);
  private static final int LONG_STATEMENT_ROW_COUNT = 600;

  @ParameterizedTest
  @CsvSource({"stream, 3", "unrelated, 1"})
  void longStatementDrawsAgainOnlyBehindAnotherHolderOfItsLock(
      String otherKey, long expectedValue, @TempDir Path directory) throws IOException {
    try (EmbeddedDatabase database = EmbeddedDatabase.open(directory)) {
      Transaction transaction = database.begin(Isolation.SERIALIZABLE);
      transaction.setBlocking(false);
      assertThatThrownBy(() -> writeAndDraw(transaction, "stream"))
          .isInstanceOf(WouldBlockException.class);
      Transaction other = database.begin(Isolation.SERIALIZABLE);
      assertThat(writeAndDraw(other, otherKey)).isEqualTo(2);
      other.commit().join();
      transaction.setBlocking(true);

      assertThat(writeAndDraw(transaction, "stream")).isEqualTo(expectedValue);
      transaction.commit().join();
    }
  }

  private static long writeAndDraw(Transaction transaction, String name) {
    byte[] key = name.getBytes(StandardCharsets.UTF_8);
    return transaction.runStatement(() -> {
      transaction.getForUpdate(key, LockMode.UPDATE, ColumnMasks.NONE);
      transaction.put(key, key, ColumnMasks.ALL);
      long value = transaction.nextSequenceValue(1, RANGE);
      transaction.countWork(LONG_STATEMENT_ROW_COUNT);
      return value;
    });
  }
}
