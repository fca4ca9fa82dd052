package dev.quorate.sql.dml;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.sql.DatabaseTest;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ConcurrentMergeTest extends DatabaseTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
          READ COMMITTED; 1; UPDATE counter SET total = 20; 1|21|old
          SERIALIZABLE;   1; UPDATE counter SET total = 20; 1|21|old
          SERIALIZABLE;   1; UPDATE counter SET note = 'changed'; 1|11|changed
          READ COMMITTED; 1; DELETE FROM counter; 1|1|new
          READ COMMITTED; 1; UPDATE counter SET id = 3; 1|1|new
          SERIALIZABLE;   2; INSERT INTO counter VALUES (2, 5, 'first'); 2|6|first
          """)
  void mergeThatWaitsActsOnTheCommittedRow(
      String isolation, int id, String concurrentWrite, String expectedRow) {
    session.execute("CREATE TABLE counter (id int PRIMARY KEY, total int, note text)");
    session.execute("INSERT INTO counter VALUES (1, 10, 'old'); BEGIN; " + concurrentWrite);
    CompletableFuture<String> merge =
        startBlocked(
            """
            BEGIN ISOLATION LEVEL %s;
            MERGE INTO counter USING (VALUES (%d)) v (id) ON counter.id = v.id
            WHEN MATCHED THEN UPDATE SET total = total + 1
            WHEN NOT MATCHED THEN INSERT VALUES (v.id, 1, 'new');
            COMMIT
            """
                .formatted(isolation, id));
    session.execute("COMMIT");

    assertThat(merge.join()).isEqualTo("00000");
    assertThat(session.query("SELECT * FROM counter WHERE id = " + id))
        .containsExactly(expectedRow);
  }

  @Test
  void readCommittedMergeFailsOnAKeyThatWasInsertedMeanwhile() {
    session.execute(
        "CREATE TABLE counter (id int PRIMARY KEY); BEGIN; INSERT INTO counter VALUES (1)");
    CompletableFuture<String> merge =
        startBlocked(
            """
            BEGIN ISOLATION LEVEL READ COMMITTED;
            MERGE INTO counter USING (VALUES (1)) v (id) ON counter.id = v.id
            WHEN NOT MATCHED THEN INSERT VALUES (v.id)\
            """);
    session.execute("COMMIT");
    assertThat(merge.join()).isEqualTo("23505");
  }
}
