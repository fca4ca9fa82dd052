package dev.quorate.sql.dml;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.sql.DatabaseTest;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Foreign keys whose columns have different types. */
class ForeignKeyTypesTest extends DatabaseTest {
  @ParameterizedTest
  @CsvSource({
    "float8, float4, 00000",
    "timestamp(3), date, 00000",
    "timestamptz, date, 0A000",
    "timestamptz, timestamp, 0A000",
    "inet, cidr, 00000",
    "regtype, regclass, 0A000",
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

  /** Releases have stored such keys, so their dumps must restore. */
  @ParameterizedTest
  @CsvSource({
    "int[], bigint[], {1}, {2}",
    "varchar[], text[], {a}, {b}",
    "date[], timestamp[], {2020-01-01}, {2020-01-02}",
    "text, \"char\", a, ab",
    "\"char\", name, a, b"
  })
  void enforcesAKeyThatOnlyPostgresqlRefuses(
      String childType, String parentType, String presentKey, String absentKey) {
    session.execute("CREATE TABLE parent (id " + parentType + " PRIMARY KEY)");
    session.execute("CREATE TABLE child (id " + childType + " REFERENCES parent)");
    session.execute("INSERT INTO parent VALUES ('" + presentKey + "')");
    session.execute("INSERT INTO child VALUES ('" + presentKey + "')");

    assertThat(session.getSqlState("INSERT INTO child VALUES ('" + absentKey + "')"))
        .isEqualTo("23503");
    assertThat(session.getSqlState("DELETE FROM parent")).isEqualTo("23503");
  }
}
