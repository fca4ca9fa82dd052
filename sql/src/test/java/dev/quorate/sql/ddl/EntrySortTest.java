package dev.quorate.sql.ddl;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.sql.DatabaseTest;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class EntrySortTest extends DatabaseTest {
  @Test
  void keyOrderIsThatOfAStableSort() {
    Random random = new Random(1);
    for (int round = 0; round < 300; round++) {
      byte[][] keys = new byte[random.nextInt(round % 10 == 0 ? 5_000 : 40)][];
      int maxLength = 1 + random.nextInt(30);
      // Mostly zeros give long common prefixes, and keys that differ only in their length.
      Arrays.setAll(keys, _ -> generateKey(random, random.nextInt(maxLength)));

      assertThat(KeyOrder.sortIndexes(keys))
          .isEqualTo(
              IntStream.range(0, keys.length)
                  .boxed()
                  .sorted(Comparator.comparing(index -> keys[index], Arrays::compareUnsigned))
                  .mapToInt(Integer::intValue)
                  .toArray());
    }
  }

  private static byte[] generateKey(Random random, int length) {
    byte[] key = new byte[length];
    for (int index = 0; index < length; index++) {
      key[index] = (byte) (random.nextInt(5) > 0 ? 0 : random.nextInt(-1, 2));
    }
    return key;
  }

  @ParameterizedTest
  @CsvSource({
    "n * 7919 % 150001, 1MB",
    "n * 7919 % 150001, 64MB",
    "150001 - n, 1MB",
    "CASE WHEN n % 100 = 0 THEN -n ELSE n END, 1MB",
    "CASE WHEN n < 70000 THEN -n ELSE n END, 1MB"
  })
  void indexHasEveryEntryAndFindsADistantDuplicate(String code, String memory) {
    session.execute("SET maintenance_work_mem = '" + memory + "'");
    session.execute(
        "CREATE TABLE item AS SELECT n AS id, "
            + code
            + " AS code FROM generate_series(1, 150000) n");
    session.execute("CREATE UNIQUE INDEX item_code ON item (code)");

    assertThat(
            session.query(
                "SELECT count(*), sum(id) FROM generate_series(1, 150000) n,"
                    + " LATERAL (SELECT id FROM item WHERE code = "
                    + code
                    + " AND n % 7 = 0 LIMIT 1) found"))
        .containsExactly("21428|1607132142");
    session.execute("DROP INDEX item_code; INSERT INTO item SELECT * FROM item WHERE id = 3");
    assertThat(session.getSqlState("CREATE UNIQUE INDEX ON item (code)")).isEqualTo("23505");
  }
}
