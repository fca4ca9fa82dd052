package dev.quorate.sql;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** PostgreSQL's behavior with row types and routines, where docs/known-issues.md lists another. */
class RowTypeKnownIssuesTest extends DatabaseTest {
  @BeforeEach
  void createFunction() {
    session.execute(
        """
        CREATE TABLE part (id int) PARTITION BY LIST (id);
        CREATE TABLE other_part PARTITION OF part DEFAULT;
        INSERT INTO part VALUES (1);
        CREATE FUNCTION list_parts() RETURNS SETOF part LANGUAGE sql AS 'TABLE part'
        """);
  }

  @Test
  @ExpectedToFail("A view records the columns of its relations, but not those of its functions")
  void naturalJoinWithAFunctionAllowsANewColumn() {
    session.execute("CREATE VIEW joined AS SELECT * FROM part NATURAL JOIN list_parts()");
    assertThat(session.getSqlState("ALTER TABLE part ADD weight int")).isEqualTo("00000");
  }

  @Test
  @ExpectedToFail("There is no conversion between the row types of a partition and its parent")
  void rowOfAPartitionCanBeCastToItsParent() {
    assertThat(session.getSqlState("SELECT other_part::part FROM other_part")).isEqualTo("00000");
  }

  @Test
  @ExpectedToFail("A qualified name is resolved only as a column")
  void functionCanBeCalledAsAField() {
    session.execute("CREATE FUNCTION get_weight(part) RETURNS int RETURN 7");
    assertThat(session.getSqlState("SELECT part.get_weight FROM part")).isEqualTo("00000");
  }

  @Test
  void transitionFunctionIgnoresAVariadicOverloadOfOtherTypes() {
    session.execute("CREATE FUNCTION array_cat(text, VARIADIC text[]) RETURNS text RETURN $1");
    session.execute("CREATE AGGREGATE collect (int[]) (sfunc = array_cat, stype = int[])");

    assertThat(session.query("SELECT collect(ARRAY[n]) FROM generate_series(1, 2) n"))
        .containsExactly("{1,2}");
  }

  @Test
  void transitionFunctionCanBeVariadic() {
    session.execute("CREATE FUNCTION append(int[], VARIADIC int[]) RETURNS int[] RETURN $1 || $2");
    assertThat(
            session.getSqlState(
                "CREATE AGGREGATE collect (VARIADIC int[]) (sfunc = append, stype = int[])"))
        .isEqualTo("00000");
    assertThat(session.query("SELECT collect(n, -n) FROM generate_series(1, 2) n"))
        .containsExactly("{1,-1,2,-2}");
  }

  @Test
  void variadicTransitionFunctionCanTakeADomainOrTextForVarchar() {
    session.execute(
        """
        CREATE DOMAIN total AS int;
        CREATE FUNCTION add_all(total, text, VARIADIC int[]) RETURNS total RETURN $1 + cardinality($3);
        CREATE AGGREGATE tally (varchar, VARIADIC int[]) (sfunc = add_all, stype = total, initcond = '0')
        """);

    assertThat(session.query("SELECT tally('a', n, n) FROM generate_series(1, 2) n"))
        .containsExactly("4");
  }
}
