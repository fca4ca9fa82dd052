package dev.quorate.cli.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.lang.reflect.Proxy;
import java.sql.SQLException;
import java.sql.Statement;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LedgerLoaderTest {
  private int attemptCount;

  @Test
  void repeatsAStatementThatFailoversAborted() throws SQLException {
    LedgerLoader.executeWithRetries(createFailingStatement("40001", 2), "INSERT");
    assertThat(attemptCount).isEqualTo(3);
  }

  @ParameterizedTest
  @CsvSource({"08007, 1", "40001, 10"})
  void stopsAtAnUnknownOutcomeOrTheAttemptLimit(String sqlState, int expectedAttemptCount) {
    Statement statement = createFailingStatement(sqlState, Integer.MAX_VALUE);
    assertThatThrownBy(() -> LedgerLoader.executeWithRetries(statement, "INSERT"))
        .hasMessage(sqlState);
    assertThat(attemptCount).isEqualTo(expectedAttemptCount);
  }

  private Statement createFailingStatement(String sqlState, int failureCount) {
    return (Statement)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {Statement.class},
            (_, _, _) -> {
              if (++attemptCount <= failureCount) {
                throw new SQLException(sqlState, sqlState);
              }
              return false;
            });
  }
}
