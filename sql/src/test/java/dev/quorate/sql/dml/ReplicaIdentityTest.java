package dev.quorate.sql.dml;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.sql.TestDatabase;
import dev.quorate.sql.TestSession;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReplicaIdentityTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          UPDATE plain SET id = 1 | 55000
          DELETE FROM plain | 55000
          INSERT INTO plain VALUES (1) ON CONFLICT (id) DO UPDATE SET id = 2 | 55000
          MERGE INTO plain USING event ON true WHEN MATCHED THEN DELETE | 55000
          DELETE FROM event_1 | 55000
          ALTER TABLE event_2 REPLICA IDENTITY DEFAULT; DELETE FROM event | 55000
          DELETE FROM event WHERE day = 2 | 00000
          INSERT INTO plain VALUES (1) ON CONFLICT DO NOTHING | 00000
          """)
  void writeWithoutAnIdentityIsRefusedEvenIfNoRowMatches(
      String sql, String expectedState, @TempDir Path directory) {
    try (TestDatabase database = new TestDatabase(directory);
        TestSession session = database.connect()) {
      session.execute(
          """
          CREATE TABLE plain (id int UNIQUE);
          CREATE TABLE event (day int) PARTITION BY LIST (day);
          CREATE TABLE event_1 PARTITION OF event FOR VALUES IN (1);
          CREATE TABLE event_2 PARTITION OF event FOR VALUES IN (2);
          ALTER TABLE event_2 REPLICA IDENTITY FULL;
          CREATE PUBLICATION everything FOR ALL TABLES\
          """);

      assertThat(session.getSqlState(sql)).isEqualTo(expectedState);
    }
  }
}
