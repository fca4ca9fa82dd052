package dev.quorate.sql.copy;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.quorate.sql.DatabaseTest;
import dev.quorate.transaction.MemoryBudget;
import dev.quorate.transaction.MemoryReservation;
import dev.quorate.transaction.MemoryUse;
import dev.quorate.transaction.StatementMemory;
import java.nio.ByteBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CopyMemoryTest extends DatabaseTest {
  private static final int FIELD_BYTES = 8 << 20;

  /** Enough to decode an ASCII field, but not one that needs UTF-16. */
  private static final int FREE_BYTES = 6 * FIELD_BYTES;

  @ParameterizedTest
  @ValueSource(strings = {"FORMAT text", "FORMAT csv", "ENCODING 'LATIN1'"})
  void refusesARowWhoseDecodingExceedsTheBudget(String option) {
    byte[] data = ("€" + "a".repeat(FIELD_BYTES)).getBytes(UTF_8);

    assertThatThrownBy(() -> copyWithLimitedMemory(option, data))
        .hasMessageContaining("out of memory");
  }

  @Test
  void loadsAnAsciiRowOfTheSameLength() {
    copyWithLimitedMemory("FORMAT text", "a".repeat(FIELD_BYTES).getBytes(UTF_8));

    assertThat(session.query("SELECT length(body) FROM document"))
        .containsExactly(Integer.toString(FIELD_BYTES));
  }

  @Test
  void refusesABinaryFieldBeforeReadingIt() {
    ByteBuffer data = ByteBuffer.allocate(64);
    data.put(CopyOptions.BINARY_SIGNATURE).putLong(0).putShort((short) 1).putInt(FIELD_BYTES);

    assertThatThrownBy(() -> copyWithLimitedMemory("FORMAT binary", data.array()))
        .hasMessageContaining("out of memory");
  }

  private void copyWithLimitedMemory(String option, byte[] data) {
    session.execute("CREATE TABLE document (body text)");
    MemoryBudget budget = MemoryBudget.PROCESS;
    long availableBytes = budget.getCapacityBytes();
    for (MemoryUse use : MemoryUse.values()) {
      availableBytes -= budget.getUsedBytes(use);
    }
    try (MemoryReservation others = budget.createReservation(MemoryUse.TRANSACTIONS, null);
        var _ = StatementMemory.open(_ -> {})) {
      others.resize(availableBytes - FREE_BYTES);
      session.copyIn("COPY document FROM STDIN (" + option + ")", data);
    }
  }
}
