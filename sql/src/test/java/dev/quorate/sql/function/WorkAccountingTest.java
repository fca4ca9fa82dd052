package dev.quorate.sql.function;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.sql.type.DataType;
import dev.quorate.sql.type.Types;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import org.junit.jupiter.api.Test;

final class WorkAccountingTest {
  private static final FunctionRegistry REGISTRY = FunctionRegistry.createBuilder().build();

  private static final class CountingContext implements FunctionContext {
    private long units;

    @Override
    public void chargeWork(int newUnits) {
      units += newUnits;
    }

    @Override
    public long getStatementTimestamp() {
      return 0;
    }

    @Override
    public long getTransactionTimestamp() {
      return 0;
    }

    @Override
    public ZoneId getTimeZone() {
      return ZoneOffset.UTC;
    }
  }

  @Test
  void largeArgumentsAndResultsAreCharged() {
    assertThat(countUnits("md5", List.of(Types.TEXT), "short")).isZero();
    assertThat(countUnits("md5", List.of(Types.TEXT), "a".repeat(1_000_000))).isGreaterThan(1000);
    assertThat(countUnits("repeat", List.of(Types.TEXT, Types.INT4), "a", 1_000_000L))
        .isGreaterThan(1000);
  }

  @Test
  void longRegexMatchIsChargedWhileItRuns() {
    List<DataType> types = List.of(Types.TEXT, Types.TEXT);
    String text = "a".repeat(100_000);
    assertThat(countUnits("regexp_like", types, text, "a{50}b"))
        .isGreaterThan(10 * countUnits("regexp_like", types, text, "^b{50}"));
  }

  private static long countUnits(String name, List<DataType> types, Object... arguments) {
    CountingContext context = new CountingContext();
    assertThat(REGISTRY.resolveFunction(name, types).call(context, arguments)).isNotNull();
    return context.units;
  }
}
