package dev.quorate.sql.executor;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.sql.DatabaseTest;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The plans and the isolation of GIN scans. scripts/index-methods.sql has their results. */
class InvertedIndexTest extends DatabaseTest {
  @BeforeEach
  void createTable() {
    session.execute(
        """
        CREATE TABLE event (id int PRIMARY KEY, body jsonb, tags int[]);
        CREATE INDEX by_body ON event USING gin (body);
        CREATE INDEX by_tags ON event USING gin (tags);
        INSERT INTO event SELECT n, jsonb_build_object('kind', 'a', 'number', n), ARRAY[n] FROM generate_series(1, 2000) n
        """);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "body @> '{\"number\": 7}'",
        "body ? 'x'",
        "body ?| '{x,y}'",
        "tags @> '{7}'",
        "'{7}' <@ tags",
        "tags && '{7,8}'"
      })
  void queryUsesTheIndex(String condition) {
    assertThat(String.join("\n", session.query("EXPLAIN SELECT * FROM event WHERE " + condition)))
        .contains("Index Scan using by_");
  }

  @Test
  void serializableReaderConflictsOnlyWithWritersOfTheRarestToken() {
    String read =
        "BEGIN ISOLATION LEVEL SERIALIZABLE; SELECT id FROM event WHERE body @> '{\"kind\": \"a\", \"number\": 7}'";
    assertThat(session.query(read)).containsExactly("7");
    other.execute("INSERT INTO event VALUES (3000, '{\"kind\": \"a\", \"number\": 8}')");
    assertThat(session.getSqlState("INSERT INTO event VALUES (3001); COMMIT")).isEqualTo("00000");

    session.execute(read);
    other.execute("INSERT INTO event VALUES (3002, '{\"kind\": \"a\", \"number\": 7}')");
    assertThat(session.getSqlState("INSERT INTO event VALUES (3003); COMMIT")).isEqualTo("40001");
  }
}
