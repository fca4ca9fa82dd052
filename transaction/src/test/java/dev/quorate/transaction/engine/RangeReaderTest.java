package dev.quorate.transaction.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.transaction.ColumnMasks;
import dev.quorate.transaction.Isolation;
import dev.quorate.transaction.KeyCursor;
import dev.quorate.transaction.KeyReader;
import dev.quorate.transaction.Transaction;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.TreeSet;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Checks that successive scans of one statement are exact, whether or not they share an iterator.
 */
class RangeReaderTest extends TransactionFixture {
  private static final int ID_LIMIT = 70_000;

  @ParameterizedTest
  @ValueSource(ints = {1, 8, 400})
  void successiveRangesReturnTheirOwnRows(int maxGap) {
    Random random = new Random(maxGap);
    TreeSet<Integer> ids = new TreeSet<>(random.ints(20_000, 0, ID_LIMIT).boxed().toList());
    Transaction writer = begin();
    run(
        writer,
        () -> ids.forEach(id -> writer.put(encodeKey(id), encodeValue(id), ColumnMasks.ALL)));
    writer.commit().join();

    Transaction reader = database.beginReadOnly(Isolation.SERIALIZABLE);
    run(
        reader,
        () -> {
          for (int from = 0; from < ID_LIMIT + 1000; ) {
            int to = from + 1 + random.nextInt(12);
            int limit = random.nextInt(5);
            assertThat(readIds(reader, from, to, limit))
                .isEqualTo(ids.subSet(from, to).stream().limit(limit).toList());
            // Now and then a range goes back, which ends a run.
            from = random.nextInt(200) == 0 ? Math.max(from - 50, 0) : to + random.nextInt(maxGap);
          }
        });
    reader.rollback();
  }

  private static List<Integer> readIds(KeyReader reader, int from, int to, int limit) {
    List<Integer> ids = new ArrayList<>();
    try (KeyCursor rows = reader.scan(encodeKey(from), encodeKey(to), false, VALUE_COLUMN, null)) {
      while (ids.size() < limit && rows.next()) {
        ids.add(decodeKey(rows.getKey()));
        assertThat(decodeValue(rows.getValue())).isEqualTo((long) ids.getLast());
      }
    }
    return ids;
  }
}
