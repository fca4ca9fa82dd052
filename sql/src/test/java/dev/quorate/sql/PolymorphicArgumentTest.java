package dev.quorate.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PolymorphicArgumentTest {
  @Test
  void argumentWithoutAnActualTypeIsATypeError(@TempDir Path directory) {
    try (TestDatabase database = new TestDatabase(directory);
        TestSession session = database.connect()) {
      for (String sql :
          List.of(
              "CREATE VIEW v AS SELECT array_agg(NULL::anyarray)",
              "SELECT unnest(NULL::anyarray)")) {
        assertThat(session.getSqlState(sql)).as(sql).isEqualTo("42804");
      }
    }
  }
}
