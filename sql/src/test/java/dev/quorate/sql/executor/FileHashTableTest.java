package dev.quorate.sql.executor;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.sql.DatabaseTest;
import dev.quorate.transaction.Transaction;
import java.lang.management.BufferPoolMXBean;
import java.lang.management.ManagementFactory;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.util.concurrent.atomic.LongAccumulator;
import org.junit.jupiter.api.Test;

class FileHashTableTest extends DatabaseTest {
  private static final BufferPoolMXBean MAPPED_FILES =
      ManagementFactory.getPlatformMXBeans(BufferPoolMXBean.class).stream()
          .filter(pool -> pool.getName().equals("mapped"))
          .findAny()
          .orElseThrow();

  @Test
  void rowsOfASpilledJoinAreNotMapped() {
    long initialBytes = MAPPED_FILES.getMemoryUsed();
    LongAccumulator peakBytes = new LongAccumulator(Math::max, 0);
    session.execute("SET work_mem = '64kB'");
    session.setTransactionDecorator(transaction ->
        (Transaction)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {Transaction.class},
                (_, method, arguments) -> {
                  peakBytes.accumulate(MAPPED_FILES.getMemoryUsed() - initialBytes);
                  try {
                    return method.invoke(transaction, arguments);
                  } catch (InvocationTargetException e) {
                    throw e.getCause();
                  }
                }));
    // The lengths vary, so records cross and exceed the blocks that the build reads.
    String rows = "(SELECT g, repeat('x', g * g % 80000) AS body FROM generate_series(1, 600) g)";

    assertThat(
            session.query(
                "SELECT count(*) FROM %1$s a FULL JOIN %1$s b USING (g, body)".formatted(rows)))
        .containsExactly("600");
    assertThat(peakBytes.get()).isBetween(1L, 1L << 20);
  }
}
