package dev.quorate.sql.copy;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ByteSearchTest {
  @Test
  void findsTheFirstOfThreeCharactersAmongAnyBytes() {
    Random random = new Random(1);
    for (int round = 0; round < 20_000; round++) {
      byte[] bytes = new byte[random.nextInt(100)];
      random.nextBytes(bytes);
      int end = random.nextInt(bytes.length + 1);
      int start = random.nextInt(end + 1);
      int first = random.nextInt(128);

      assertThat(ByteSearch.findAny(bytes, start, end, first, '\n', '\r'))
          .isEqualTo(
              IntStream.range(start, end)
                  .filter(offset ->
                      bytes[offset] == first || bytes[offset] == '\n' || bytes[offset] == '\r')
                  .findFirst()
                  .orElse(end));
    }
  }
}
