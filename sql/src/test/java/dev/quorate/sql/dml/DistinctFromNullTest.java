package dev.quorate.sql.dml;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.sql.DatabaseTest;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DistinctFromNullTest extends DatabaseTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "'null'::json IS DISTINCT FROM NULL",
        "NULL IS NOT DISTINCT FROM NULL::json",
        "ARRAY['1'::json] IS DISTINCT FROM NULL",
        "ROW(NULL, NULL) IS DISTINCT FROM NULL",
        "NULL IS NOT DISTINCT FROM NULL"
      })
  void needsNoEqualityOperator(String condition) {
    assertThat(session.query("SELECT 1 WHERE " + condition)).containsExactly("1");
  }
}
