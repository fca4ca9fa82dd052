package dev.quorate.sql.ddl;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.sql.TestSession;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Which schema changes of two sessions, in one database or in two, wait for or fail each other. */
class DatabaseSchemaLockTest extends dev.quorate.sql.DatabaseTest {
  @BeforeEach
  void createDatabase() {
    session.execute("CREATE DATABASE billing");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          CREATE PUBLICATION changes FOR ALL TABLES | billing | CREATE PUBLICATION changes FOR ALL TABLES | 00000
          CREATE PUBLICATION changes FOR ALL TABLES | billing | CREATE ROLE clerk | 00000
          CREATE PUBLICATION changes FOR ALL TABLES | quorate | CREATE TABLE invoice () | 55P03
          CREATE TABLE item () | billing | CREATE TABLE invoice (); CREATE PUBLICATION changes | 00000
          CREATE TABLE item () | quorate | CREATE PUBLICATION changes | 55P03
          TABLE pg_attribute; CREATE TABLE item () | billing | CREATE TABLE invoice () | 00000
          TABLE pg_attribute; CREATE TABLE item () | billing | TABLE pg_attribute; CREATE TABLE invoice () | 00000
          TABLE pg_attribute; CREATE TABLE item () | billing | CREATE ROLE clerk | 55P03
          TABLE pg_attribute; CREATE TABLE item () | billing | COMMENT ON DATABASE billing IS 'x' | 55P03
          TABLE pg_attribute; CREATE TABLE item () | quorate | CREATE TABLE invoice () | 55P03
          DROP FUNCTION IF EXISTS absent; DROP SCHEMA IF EXISTS absent | billing | CREATE ROLE clerk | 00000
          DROP FUNCTION IF EXISTS absent | quorate | CREATE FUNCTION absent() RETURNS int RETURN 1 | 55P03
          DROP ROLE IF EXISTS clerk | billing | DROP ROLE IF EXISTS clerk | 55P03
          CREATE ROLE auditor | billing | CREATE ROLE clerk | 00000
          """)
  void changeWaitsOnlyForWhatItWouldInvalidate(
      String first, String databaseName, String second, String expectedState) {
    try (TestSession concurrent = database.connectTo(databaseName, "quorate")) {
      session.execute("BEGIN; " + first);
      concurrent.execute("SET lock_timeout = 1");

      assertThat(concurrent.getSqlState(second)).isEqualTo(expectedState);
      assertThat(session.getSqlState("CREATE TABLE last (); COMMIT")).isEqualTo("00000");
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          billing | CREATE ROLE clerk | DROP FUNCTION IF EXISTS absent | 00000
          billing | CREATE ROLE clerk | DROP ROLE IF EXISTS clerk | 40001
          quorate | CREATE FUNCTION absent() RETURNS int RETURN 1 | DROP FUNCTION IF EXISTS absent | 40001
          billing | CREATE TABLE invoice () | TABLE pg_shdepend | 40001
          """)
  void readFailsOnlyForAnOpenChangeThatInvalidatesIt(
      String databaseName, String change, String read, String expectedState) {
    try (TestSession concurrent = database.connectTo(databaseName, "quorate")) {
      concurrent.execute("BEGIN; " + change);
      session.execute("BEGIN; " + read);
      concurrent.execute("COMMIT");

      assertThat(session.getSqlState("CREATE TABLE last (); COMMIT")).isEqualTo(expectedState);
    }
  }

  @Test
  void refusedPublicationKeepsNoLock() {
    session.execute("CREATE ROLE guest");
    session.execute("BEGIN; SET ROLE guest; SAVEPOINT attempt");
    assertThat(session.getSqlState("CREATE PUBLICATION changes")).isEqualTo("42501");
    session.execute("ROLLBACK TO attempt");
    other.execute("SET lock_timeout = 1");

    assertThat(other.getSqlState("CREATE PUBLICATION changes")).isEqualTo("00000");
  }

  @Test
  void changeThatWaitedForAPublicationObeysIt() {
    session.execute("CREATE TABLE item (id int PRIMARY KEY)");
    session.execute("BEGIN; CREATE PUBLICATION changes FOR TABLE item");
    CompletableFuture<String> state = startBlocked("ALTER TABLE item SET UNLOGGED");
    session.execute("COMMIT");

    assertThat(state.join()).isEqualTo("55000");
  }
}
