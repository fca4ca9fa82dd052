package dev.quorate.server.loops;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.StringReader;
import java.util.Properties;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LoopSchedulingTest {
  @ParameterizedTest
  @CsvSource({
    "'', 4, true, true",
    "'', 5, true, false",
    "quorate.pinLoops=true, 8, true, true",
    "quorate.pinLoops=false, 4, true, false",
    "quorate.shareLoops=false, 4, false, true"
  })
  void pinsOnlySmallNodesUnlessConfigured(
      String setting, int loopCount, boolean mayShare, boolean mayPin) throws IOException {
    Properties properties = new Properties();
    properties.load(new StringReader(setting));

    assertThat(LoopScheduling.readFrom(properties, loopCount))
        .isEqualTo(new LoopScheduling(mayShare, mayPin));
  }
}
