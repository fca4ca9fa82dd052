package dev.quorate.sql.expression;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.sql.type.Types;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class ImplicationsTest {
  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void searchOfDeeplyNestedJunctionsEnds() {
    assertThat(Implications.implies(nestJunctions(0), nestJunctions(100))).isFalse();
    assertThat(Implications.implies(nestJunctions(0), nestJunctions(0))).isTrue();
  }

  private static Scalar nestJunctions(int firstSlot) {
    Scalar condition = new Slot(firstSlot, Types.BOOL, "flag");
    for (int depth = 1; depth < 100; depth++) {
      condition =
          Junction.create(
              depth % 2 == 0, List.of(condition, new Slot(firstSlot + depth, Types.BOOL, "flag")));
    }
    return condition;
  }
}
