package dev.quorate.sql.dml;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.sql.DatabaseTest;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Foreign keys whose columns have different types. */
class ForeignKeyTypesTest extends DatabaseTest {
  @ParameterizedTest
  @CsvSource({
    "float8, float4, 0A000",
    "timestamp(3), date, 0A000",
    "timestamptz, date, 0A000",
    "timestamptz, timestamp, 0A000",
    "inet, cidr, 0A000",
    "date, timestamp, 00000",
    "numeric, int, 42804",
    "timetz, time, 42804"
  })
  void reportsAMismatchOnlyWherePostgresqlDoes(
      String childType, String parentType, String expectedState) {
    session.execute("CREATE TABLE parent (id " + parentType + " PRIMARY KEY)");

    assertThat(session.getSqlState("CREATE TABLE child (id " + childType + " REFERENCES parent)"))
        .isEqualTo(expectedState);
  }
}
