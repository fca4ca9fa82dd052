package dev.quorate.sql.executor;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.sql.expression.OrderKey;
import dev.quorate.sql.expression.Slot;
import dev.quorate.sql.type.Types;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RowHashTableTest {
  private final RowOrder keys =
      new RowOrder(OrderKey.createAscending(List.of(new Slot(0, Types.INT8, "key"))));
  private final RowHashTable table = new RowHashTable(keys);

  @Test
  void distinctKeysWithOneHashAreToldApart() {
    // All of these hash to 0. The first is the only one whose hash is exact.
    Object[][] rows = {{0L}, {null}, {-1L}, {(1L << 32) + 1}};
    for (Object[] row : rows) {
      assertThat(keys.computeHash(row)).isZero();
      assertThat(table.findFirst(row, 0)).isEqualTo(RowHashTable.NONE);
      table.add(row, 0);
    }
    for (int entry = 0; entry < rows.length; entry++) {
      assertThat(table.findFirst(rows[entry], 0)).isEqualTo(entry);
    }
  }

  @Test
  void exactHashesAreDistinct() {
    long keyCount = 1 << 20;
    assertThat(
            LongStream.range(0, keyCount)
                .map(n -> keys.computeHash(new Object[] {n * 4093}))
                .distinct()
                .count())
        .isEqualTo(keyCount);
  }
}
