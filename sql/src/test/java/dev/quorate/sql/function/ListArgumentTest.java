package dev.quorate.sql.function;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.sql.DatabaseTest;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ListArgumentTest extends DatabaseTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "has_table_privilege('pg_class', repeat('select,', 100000) || 'select')",
        "to_regprocedure('abs(' || repeat('int,', 100000) || 'int)')",
        "repeat('1 ', 100000)::int2vector"
      })
  void longListIsRefusedBeforeItIsSplit(String expression) {
    assertThat(session.getSqlState("SELECT " + expression)).isEqualTo("54000");
  }
}
