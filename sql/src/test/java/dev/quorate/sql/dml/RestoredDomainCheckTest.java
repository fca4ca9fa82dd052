package dev.quorate.sql.dml;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.sql.DatabaseTest;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.junitpioneer.jupiter.cartesian.CartesianTest;

/** A superuser restores definitions before the grants that a domain's check needs. */
class RestoredDomainCheckTest extends DatabaseTest {
  @CartesianTest
  void valueOfADefinitionNeedsNoGrant(
      @CartesianTest.Values(strings = {"IMMUTABLE", "VOLATILE"}) String volatility,
      @CartesianTest.Values(
              strings = {
                "CREATE TABLE item (tags code[] DEFAULT '{%s}')",
                "CREATE TABLE item (value pair DEFAULT '(%s,1)')",
                "CREATE VIEW item AS SELECT '{%s}'::code[] AS tags",
                "CREATE MATERIALIZED VIEW item AS SELECT '{%s}'::code[] AS tags WITH NO DATA",
                "CREATE TABLE IF NOT EXISTS item (tags code[]); ALTER TABLE item ALTER tags SET DEFAULT '{%s}'",
                "CREATE TABLE item PARTITION OF parent FOR VALUES IN ('%s')"
              })
          String definitionFormat) {
    createDomain(volatility);

    assertThat(session.getSqlState(definitionFormat.formatted("x"))).isEqualTo("23514");
    assertThat(session.getSqlState(definitionFormat.formatted("us"))).isEqualTo("00000");
    assertThat(session.query("SELECT count(*) FROM audit")).containsExactly("0");
  }

  @CartesianTest
  void storedRowIsAlwaysChecked(
      @CartesianTest.Values(strings = {"IMMUTABLE", "VOLATILE"}) String volatility,
      @CartesianTest.Values(
              strings = {
                "ALTER TABLE country ALTER name TYPE code",
                "ALTER TABLE country ADD other code DEFAULT 'us'",
                "ALTER TABLE country ADD others code[] DEFAULT '{invalid}'",
                "ALTER TABLE country ALTER name TYPE code[] USING '{invalid}'",
                "CREATE TABLE copied AS SELECT '{invalid}'::code[]",
                "CREATE MATERIALIZED VIEW copied AS SELECT '{invalid}'::code[]",
                "CREATE TABLE copied AS SELECT name::code FROM country"
              })
          String sql) {
    createDomain(volatility);
    session.execute("CREATE TABLE country AS SELECT 'invalid' AS name");

    assertThat(session.getSqlState(sql)).isIn("42501", "23514");
  }

  @Test
  @ExpectedToFail("A stored literal is not checked again")
  void invalidDefaultIsNotStored() {
    createDomain("IMMUTABLE");

    assertThat(
            session.getSqlState(
                "CREATE TABLE item (tags code[] DEFAULT '{invalid}'); INSERT INTO item DEFAULT VALUES"))
        .isIn("42501", "23514");
  }

  private void createDomain(String volatility) {
    session.execute(
        """
        CREATE ROLE alice; CREATE SCHEMA util; CREATE TABLE audit (value text);
        GRANT INSERT ON audit TO alice;
        CREATE FUNCTION util.is_code(value text) RETURNS bool IMMUTABLE RETURN length(value) = 2;
        CREATE FUNCTION is_valid(value text) RETURNS bool LANGUAGE plpgsql %s AS $$ BEGIN
          IF value = 'x' THEN RETURN false; END IF;
          %s
          RETURN util.is_code(value);
        END $$;
        CREATE DOMAIN code AS text CHECK (is_valid(VALUE)); ALTER DOMAIN code OWNER TO alice;
        CREATE TYPE pair AS (first code, second int);
        CREATE TABLE parent (id code) PARTITION BY LIST (id);
        SET check_function_bodies = off
        """
            .formatted(
                volatility,
                volatility.equals("VOLATILE") ? "INSERT INTO public.audit VALUES (value);" : ""));
  }
}
