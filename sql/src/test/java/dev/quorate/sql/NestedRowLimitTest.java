package dev.quorate.sql;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Rows whose number of nested fields doubles with each level. */
class NestedRowLimitTest extends DatabaseTest {
  @ParameterizedTest
  @CsvSource({"10, 00000", "21, 54000"})
  void queryIsLimited(int depth, String expectedState) {
    String query = "SELECT 1 AS nested";
    for (int level = 0; level < depth; level++) {
      query = "SELECT ROW(nested, nested) AS nested FROM (" + query + " OFFSET 0) AS source";
    }

    assertThat(session.getSqlState("SELECT nested = nested FROM (" + query + ") AS source"))
        .isEqualTo(expectedState);
  }

  @ParameterizedTest
  @CsvSource({"10, 00000", "21, 54000"})
  void variableIsLimited(int depth, String expectedState) {
    String block =
        """
        DO $$DECLARE nested record := ROW(1); BEGIN
          FOR level IN 1..%d LOOP nested := ROW(nested, nested); END LOOP;
        END$$
        """
            .formatted(depth);

    assertThat(session.getSqlState(block)).isEqualTo(expectedState);
  }
}
