package dev.quorate.server.execution;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.quorate.sql.error.SqlState;
import dev.quorate.transaction.MemoryBudget;
import dev.quorate.transaction.TransactionException;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PlanningMemoryTest {
  private final PlanningMemory memory = new PlanningMemory(new MemoryBudget(2 << 20, () -> false));

  @Test
  void longLiteralFitsWhereAsManyTokensDoNot() {
    String list = "1,".repeat(20_000);

    assertThat(memory.runWithin("SELECT '" + list + "'", () -> "ran")).isEqualTo("ran");
    assertThatThrownBy(() -> memory.runWithin("SELECT " + list, () -> "ran"))
        .extracting("state")
        .isEqualTo(SqlState.PROGRAM_LIMIT_EXCEEDED);
  }

  @Test
  void concurrentStatementsShareTheLimitAndAFailureReleasesItsShare() {
    String sql = "1,".repeat(8_000);
    Supplier<String> pair = () -> memory.runWithin(sql, () -> memory.runWithin(sql, () -> "ran"));

    assertThatThrownBy(() -> memory.runWithin(sql, pair))
        .extracting("reason")
        .isEqualTo(TransactionException.Reason.OUT_OF_MEMORY);
    assertThat(pair.get()).isEqualTo("ran");
  }

  @ParameterizedTest
  @ValueSource(strings = {"-- don't\n", "/* ' */", "$$'$$,", "E'\\'',", "\"'\","})
  void apostropheThatStartsNoLiteralHidesNoTokens(String prefix) {
    String sql = "SELECT " + prefix + "1,".repeat(20_000);

    assertThatThrownBy(() -> memory.runWithin(sql, () -> "ran"))
        .extracting("state")
        .isEqualTo(SqlState.PROGRAM_LIMIT_EXCEEDED);
  }
}
