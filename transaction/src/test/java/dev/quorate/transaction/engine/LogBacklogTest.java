package dev.quorate.transaction.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.quorate.transaction.ColumnMasks;
import dev.quorate.transaction.Transaction;
import dev.quorate.transaction.WouldBlockException;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class LogBacklogTest extends TransactionFixture {
  @Test
  void statementThatFillsTheLogMovesToAWorkerInsteadOfFillingItAgain() {
    Transaction writer = begin();
    Runnable writeRows =
        () -> {
          writer.put(encodeKey(1), new byte[4 << 20], ColumnMasks.ALL);
          writer.put(encodeKey(2), encodeValue(2), ColumnMasks.ALL);
        };
    CompletableFuture<Void> drained = new CompletableFuture<>();
    writer.setBlocking(false);
    assertThatThrownBy(() ->
            run(
                writer,
                () -> {
                  writeRows.run();
                  database.reportBacklogUntil(drained);
                }))
        .isInstanceOfSatisfying(
            WouldBlockException.class, wait -> assertThat(wait.getReadiness()).isNull());
    drained.complete(null);
    writer.setBlocking(true);
    run(writer, writeRows);
    writer.commit().join();

    Transaction reader = begin();
    assertThat(get(reader, 2)).isEqualTo(2);
    reader.rollback().join();
  }
}
