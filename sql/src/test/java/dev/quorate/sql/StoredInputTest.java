package dev.quorate.sql;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** Earlier releases stored rows whose values a query now rejects. */
class StoredInputTest extends DatabaseTest {
  @Test
  void indexedJsonWithAnUnpairedSurrogateCanBeCorrected() {
    session.execute("CREATE TABLE message (body json)");
    session.execute("INSERT INTO message VALUES ('[1, \"\\ud801\"]')");
    session.execute("CREATE INDEX ON message ((body ->> 0))");
    assertThat(session.getSqlState("SELECT body -> 0 FROM message")).isEqualTo("22P02");
    session.execute("UPDATE message SET body = '[1]'");
    assertThat(session.execute("SELECT body FROM message WHERE body ->> 0 = '1'").formatRows())
        .containsExactly("[1]");
  }
}
