package dev.quorate.server.session;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What a prepared statement means after the schema or the search path has changed. */
class PreparedStatementChangeTest extends WireSessionTest {
  private static final String CREATE_PERSON =
      "CREATE TYPE mood AS ENUM ('a', 'b'); CREATE TABLE person AS SELECT 'a'::mood";

  @Test
  void reorderedColumnsAreRefused() throws IOException {
    client.query(
        "CREATE TABLE transfer AS SELECT 1 AS payer, 2 AS payee; CREATE SCHEMA tenant;"
            + " CREATE TABLE tenant.transfer AS SELECT payee, payer FROM transfer");
    for (String sql : List.of("TABLE transfer", "DELETE FROM transfer RETURNING *")) {
      client.query("RESET search_path; DEALLOCATE ALL");
      client.parse("s", sql).add('D', 'S', "s").sync();
      client.query("SET search_path = tenant");
      assertThat(client.bind("", "s").execute("", 0).sync()).isEqualTo("E(0A000) Z(I)");
    }
  }

  @Test
  @ExpectedToFail("Each execution resolves the statement's names again")
  void laterTemporaryTableDoesNotCaptureAStatement() throws IOException {
    client.query("CREATE TABLE note AS SELECT 'permanent' AS body; CREATE TEMP TABLE earlier ()");
    client.query("PREPARE s AS TABLE note; EXECUTE s");
    client.query("CREATE TEMP TABLE note AS SELECT 'temporary' AS body");
    assertThat(client.query("EXECUTE s")).contains("D(permanent)");
  }

  @Test
  void widenedColumnIsAccepted() throws IOException {
    client.query("CREATE TABLE note AS SELECT 'a'::varchar(5) AS body");
    client.query("PREPARE s AS DELETE FROM note RETURNING *");
    client.query("ALTER TABLE note ALTER body TYPE varchar(9)");
    assertThat(client.query("EXECUTE s")).isEqualTo("T D(a) C(DELETE 1) Z(I)");
  }

  @Test
  void unnamedStatementKeepsTheTypeOfABinaryParameter() throws IOException {
    client.query("CREATE TABLE weight (value int)");
    Object[] bindOne = {"", "", (short) 1, (short) 1, (short) 1, Integer.BYTES, 1, (short) 0};
    client.parse("", "INSERT INTO weight VALUES ($1)").add('B', bindOne).execute("", 0).sync();
    queryInOtherSession("ALTER TABLE weight ALTER value TYPE real");
    client.add('B', bindOne).execute("", 0).sync();
    assertThat(client.query("TABLE weight")).contains("D(1) D(1)");
  }

  @Test
  void literalIsReadAgainAfterItsTableOrTheSearchPathChanged() throws IOException {
    client.query(
        "PREPARE s AS SELECT extract(epoch FROM '1970-01-01'::timestamptz)::int FROM item");
    client.query("SET TIME ZONE -1; CREATE TABLE unrelated (id int)");
    assertThat(client.query("EXECUTE s")).contains("D(0)");
    queryInOtherSession("ALTER TABLE item ADD note text");
    assertThat(client.bind("", "s").execute("", 0).sync()).contains("D(3600)");
    assertThat(client.query("SET TIME ZONE -2; EXECUTE s")).contains("D(3600)");
    assertThat(client.query("SET search_path = pg_catalog, public; EXECUTE s")).contains("D(7200)");
    assertThat(client.query("SET TIME ZONE -3; CREATE INDEX ON item (note); EXECUTE s"))
        .contains("D(10800)");
  }

  @Test
  void enumLiteralKeepsItsLabelThroughRenames() throws IOException {
    client.query(CREATE_PERSON);
    client.query("PREPARE s AS SELECT count(*) FROM person WHERE mood = 'a'");
    queryInOtherSession(
        "ALTER TYPE mood RENAME VALUE 'a' TO 'c'; ALTER TYPE mood RENAME VALUE 'b' TO 'a'");
    assertThat(client.query("EXECUTE s")).contains("D(1)");
  }

  @Test
  void everyFormOfEnumLiteralKeepsItsLabel() throws IOException {
    client.query(CREATE_PERSON);
    client
        .parse(
            "s",
            """
             SELECT 'a', mood 'a', E'\\x62'::mood, '[0:2]={b,NULL,a}'::mood[], '{}'::mood[],
              mood=$$a$$, mood IN ('b', 'a'), coalesce(NULL::mood, 'b')
            FROM person GROUP BY mood, coalesce(NULL::mood, 'b')
            """)
        .add('D', 'S', "s")
        .sync();
    queryInOtherSession("ALTER TYPE mood RENAME VALUE 'a' TO 'c d'");
    assertThat(client.bind("", "s").execute("", 0).sync())
        .contains("D(a,c d,b,[0:2]={b,NULL,\"c d\"},{},t,t,b)");
    client.query("BEGIN; ALTER TYPE mood RENAME VALUE 'b' TO 'a'");
    assertThat(client.bind("", "s").execute("", 0).sync())
        .contains("D(a,c d,a,[0:2]={a,NULL,\"c d\"},{},t,t,a)");
  }

  @Test
  void enumLiteralIsReadAgainAfterItsTableChanged() throws IOException {
    client.query(CREATE_PERSON);
    client.query("PREPARE s AS UPDATE person SET mood = 'a' RETURNING mood::text");
    client.query("ALTER TYPE mood RENAME VALUE 'a' TO 'c'; ALTER TYPE mood ADD VALUE 'a'");
    assertThat(client.query("EXECUTE s")).contains("D(c)");
    client.query("ALTER TABLE person ADD note text");
    assertThat(client.query("EXECUTE s")).contains("D(a)");
    client.query("ALTER TYPE mood RENAME VALUE 'a' TO 'd'; CREATE TYPE grade AS ENUM ('a')");
    client.query("ALTER TABLE person ALTER mood TYPE grade USING 'a'");
    assertThat(client.query("EXECUTE s")).contains("D(a)");
  }

  @Test
  void activityShowsTheTextOfTheClient() throws IOException {
    client.query(CREATE_PERSON);
    String sql = "SELECT 'a'::mood, query FROM pg_stat_activity WHERE pid = pg_backend_pid()";
    client.parse("s", sql).add('D', 'S', "s").sync();
    assertThat(client.bind("", "s").execute("", 0).sync()).contains("D(a," + sql + ")");
  }

  @ParameterizedTest
  @ValueSource(strings = {"force_generic_plan", "force_custom_plan"})
  void enumLiteralKeepsItsLabelInRowsAndRanges(String planCacheMode) throws IOException {
    client.query(CREATE_PERSON);
    client.query(
        """
        ALTER TABLE person ALTER mood SET DEFAULT 'a';
        CREATE TYPE moods AS RANGE (subtype = mood);
        CREATE DOMAIN temper AS mood;
        PREPARE s AS SELECT '(b)'::person, '[a,b]'::moods, 'a'::temper FROM person WHERE mood<='a'
        """);
    client.query(
        "ALTER TYPE mood RENAME VALUE 'a' TO 'c'; ALTER TYPE mood RENAME VALUE 'b' TO 'a'");
    assertThat(client.query("SET plan_cache_mode = " + planCacheMode + "; EXECUTE s"))
        .contains("D((a),[c,a],c)");
  }

  @Test
  @ExpectedToFail("A literal with a time value follows the names of its labels")
  void enumLiteralKeepsItsLabelInARowWithADate() throws IOException {
    client.query(CREATE_PERSON);
    client.query(
        """
        CREATE TYPE visit AS (mood mood, day date);
        PREPARE s AS SELECT ('(a,2020-01-01)'::visit).mood
        """);
    client.query(
        "ALTER TYPE mood RENAME VALUE 'a' TO 'c'; ALTER TYPE mood RENAME VALUE 'b' TO 'a'");
    assertThat(client.query("EXECUTE s")).contains("D(c)");
  }

  @Test
  void literalKeepsTheTimeZoneOfItsFirstUseAsATimeValue() throws IOException {
    client.query("CREATE TABLE event (created text); SET TIME ZONE 'UTC'");
    client.query("PREPARE s AS INSERT INTO event VALUES ('1970-01-01')");
    client.query("ALTER TABLE event ALTER created TYPE timestamptz USING NULL; EXECUTE s");
    client.query("SET TIME ZONE -1; EXECUTE s");
    assertThat(client.query("SELECT extract(epoch FROM created)::int FROM event"))
        .contains("D(0) D(0)");
  }

  @Test
  void literalIsReadAgainAfterItsColumnBecameText() throws IOException {
    client.query("CREATE TABLE event (created timestamptz)");
    client.query("PREPARE s AS INSERT INTO event VALUES ('1970-01-01')");
    client.query("ALTER TABLE event ALTER created TYPE text; EXECUTE s");
    assertThat(client.query("TABLE event")).contains("D(1970-01-01)");
  }

  @Test
  void literalNowIsTheStartOfItsPipeline() throws IOException {
    assertThat(
            client
                .parse("s", "SELECT 'now'::timestamptz = now()")
                .bind("", "s")
                .execute("", 0)
                .sync())
        .contains("D(t)");
  }
}
