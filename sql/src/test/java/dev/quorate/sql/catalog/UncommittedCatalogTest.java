package dev.quorate.sql.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.sql.DatabaseTest;
import dev.quorate.sql.codec.KeySpace;
import dev.quorate.transaction.Transaction;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.Proxy;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class UncommittedCatalogTest extends DatabaseTest {
  private static final int CALL_COUNT = 200;

  @Test
  void concurrentChangeDoesNotMakeEachCallReadTheCatalog() {
    session.execute(
        """
        CREATE FUNCTION get_inner(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT $1';
        CREATE FUNCTION get_outer(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT public.get_inner($1)';
        SELECT pg_advisory_lock(1)
        """);
    AtomicInteger fullReadCount = new AtomicInteger();
    other.setTransactionDecorator(transaction ->
        (Transaction)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {Transaction.class},
                (_, method, arguments) -> {
                  if (method.getName().equals("scanWithoutValidation")
                      && Arrays.equals((byte[]) arguments[1], KeySpace.COMMENT.getEnd())) {
                    fullReadCount.incrementAndGet();
                  }
                  return MethodHandles.lookup()
                      .unreflect(method)
                      .bindTo(transaction)
                      .invokeWithArguments(arguments);
                }));
    other.execute("BEGIN ISOLATION LEVEL READ COMMITTED; CREATE TABLE added (id int)");
    CompletableFuture<String> calls =
        startBlocked(
            "SELECT sum(get_outer(n)) FROM generate_series(1, %d) n WHERE n > 1 OR pg_advisory_lock(1) IS NOT NULL"
                .formatted(CALL_COUNT));
    session.execute("CREATE TABLE unrelated (id int)");
    session.execute("SELECT pg_advisory_unlock(1)");

    assertThat(calls.join()).isEqualTo("00000");
    assertThat(fullReadCount).hasValueLessThan(CALL_COUNT / 10);
    assertThat(other.getSqlState("SELECT FROM added, unrelated")).isEqualTo("00000");
  }
}
