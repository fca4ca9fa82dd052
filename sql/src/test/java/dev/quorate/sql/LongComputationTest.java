package dev.quorate.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.transaction.Transaction;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Work that reads no rows must still notice a cancel request or a timeout. */
class LongComputationTest {
  private static final int CHECKS_BEFORE_CANCEL = 100;

  @AutoClose private TestDatabase database;
  private TestSession session;

  @BeforeEach
  void createTable(@TempDir Path directory) {
    database = new TestDatabase(directory);
    session = database.connect();
    session.execute("CREATE TABLE t (a int)");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          SELECT ARRAY[%s] FROM t | sum(a + %d)
          SELECT 1 FROM t GROUP BY %s | a + %d
          SELECT ARRAY[%s] FROM t | generate_series(1, %d)
          SELECT ARRAY[%s] FROM t | t IS NULL
          DO $$ BEGIN EXECUTE repeat('SET app.note = 1;', 1000); END $$ | ""
          DO $$ BEGIN LOOP BEGIN RAISE 'x'; EXCEPTION WHEN others THEN END; END LOOP; END $$ | ""
          DO $$ BEGIN FOR i IN 1..100000 LOOP END LOOP; END $$ | ""
          SELECT gcd(3::numeric ^ 27000, 7::numeric ^ 15000) | ""
          SELECT lcm(3::numeric ^ 27000, 7::numeric ^ 15000) | ""
          """)
  void statementChecksForACancelAsItWorks(String statement, String item) {
    session.setTransactionDecorator(LongComputationTest::addLateCancel);
    String items =
        IntStream.range(0, 5_000).mapToObj(item::formatted).collect(Collectors.joining(","));
    assertThat(session.getSqlState(statement.formatted(items))).isEqualTo("57014");
  }

  @Test
  void gcdOfLargeNumbersIsExact() {
    assertThat(
            session.query(
                """
                SELECT gcd(-(n * 3 ^ e), n * 7 ^ e) = n, gcd(11 * 3 ^ e, -11 * 7 ^ e) = 11, gcd(0, -n) = n
                FROM (VALUES (factorial(1000), 3000::numeric)) v (n, e)\
                """))
        .containsExactly("t|t|t");
  }

  private static Transaction addLateCancel(Transaction transaction) {
    AtomicInteger checkCount = new AtomicInteger();
    return (Transaction)
        Proxy.newProxyInstance(
            Transaction.class.getClassLoader(),
            new Class<?>[] {Transaction.class},
            (_, method, arguments) -> {
              if (method.getName().equals("countWork")
                  && checkCount.incrementAndGet() == CHECKS_BEFORE_CANCEL) {
                transaction.interrupt(new SqlException(SqlState.QUERY_CANCELED, "canceled"));
              }
              try {
                return method.invoke(transaction, arguments);
              } catch (InvocationTargetException e) {
                throw e.getCause();
              }
            });
  }
}
