package dev.quorate.server.loops;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LoopCountsTest {
  @ParameterizedTest
  @CsvSource({
    "2, aaaaa, 2",
    "8, aaaaa, 8",
    "16, aaaaa, 6",
    "32, aaaaa, 6",
    "32, abbbb, 14",
    "32, aaabb, 10",
    "64, aaaaa, 12"
  })
  void dividesALargeHostAmongItsMembers(int coreCount, String hostLetters, int expectedCount) {
    Map<Integer, InetSocketAddress> cluster = new HashMap<>();
    for (int index = 0; index < hostLetters.length(); index++) {
      cluster.put(
          index + 1,
          InetSocketAddress.createUnresolved(
              hostLetters.substring(index, index + 1), 5541 + index));
    }
    assertThat(LoopCounts.chooseDefault(coreCount, cluster, 1)).isEqualTo(expectedCount);
  }
}
