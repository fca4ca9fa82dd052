package dev.quorate.sql.ddl;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.sql.DatabaseTest;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SequenceDdlTest extends DatabaseTest {
  @ParameterizedTest
  @ValueSource(
      strings = {"SELECT nextval('t_id_seq')", "INSERT INTO t DEFAULT VALUES RETURNING id"})
  void transactionThatBeganBeforeARestartDrawsFromTheNewPosition(String draw) {
    session.execute(
        "CREATE TABLE t (id int GENERATED ALWAYS AS IDENTITY); INSERT INTO t DEFAULT VALUES");
    session.execute("BEGIN; SELECT 1");
    other.execute("ALTER SEQUENCE t_id_seq RESTART WITH 500");
    assertThat(session.query(draw)).containsExactly("500");
  }
}
