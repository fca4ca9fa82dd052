package dev.quorate.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.storage.rows.RowStore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FileDescriptorBudgetTest {
  @ParameterizedTest
  @ValueSource(ints = {1_024, 4_096, 8_192, 65_536})
  void allSharesLeaveDescriptorsForTheLogAndThePeers(int fileLimit) {
    FileDescriptorBudget budget = new FileDescriptorBudget(fileLimit, 8);
    int poolSize = 0;
    while (budget.tryAcquireDescriptor()) {
      poolSize++;
    }
    assertThat(poolSize).isGreaterThan(budget.getMaxSessionCount());
    assertThat(
            poolSize + budget.getMaxHttpConnectionCount() + fileLimit / RowStore.FILE_LIMIT_DIVISOR)
        .isLessThan(fileLimit - 200);
  }

  @Test
  void sessionsGetThreeQuartersOfAHighLimit() {
    assertThat(new FileDescriptorBudget(8_192, 32).getMaxSessionCount()).isEqualTo(6_144);
  }
}
