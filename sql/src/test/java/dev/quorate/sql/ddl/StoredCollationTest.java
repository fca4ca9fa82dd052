package dev.quorate.sql.ddl;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.sql.DatabaseTest;
import org.junit.jupiter.api.Test;

class StoredCollationTest extends DatabaseTest {
  @Test
  void everyNodeHasTheSameCollationsOfColumns() {
    String query = "SELECT upper(title), upper(note || code), upper(declared) FROM label";
    session.execute(
        """
        CREATE TABLE label AS
          SELECT 'é'::name COLLATE "default" AS title, 'é' COLLATE "default" AS note, 'é' COLLATE "C" AS code;
        ALTER TABLE label ADD declared name COLLATE "default" DEFAULT 'é'
        """);

    assertThat(session.query(query)).containsExactly("É|éé|É");
    database.failOver();
    assertThat(session.query(query)).containsExactly("É|éé|É");
  }
}
