package dev.quorate.sql.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.sql.TestDatabase;
import dev.quorate.sql.TestSession;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MaintenanceTimeoutTest {
  @Test
  void verificationReportsAFunctionThatNeverReturns(@TempDir Path directory) {
    try (TestDatabase database = new TestDatabase(directory);
        TestSession session = database.connect()) {
      session.execute(
          """
          CREATE TABLE switch (id int);
          CREATE FUNCTION spin(id int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$
          BEGIN
            WHILE EXISTS (TABLE public.switch) LOOP
              BEGIN PERFORM 1; EXCEPTION WHEN OTHERS THEN NULL; END;
            END LOOP;
            RETURN id;
          END $$;
          CREATE TABLE item (id int, copy int GENERATED ALWAYS AS (spin(id)) STORED);
          CREATE INDEX spinning ON item (spin(id));
          CREATE INDEX plain ON item (id);
          INSERT INTO item SELECT generate_series(1, 100);
          INSERT INTO switch VALUES (1)
          """);

      assertThat(CatalogRecords.findProblems(database, "item"))
          .containsExactly(
              "index public.spinning: an entry cannot be computed: function spin did not return within 10 s",
              "table public.item: a generated column differs from its expression in 100 rows");
    }
  }
}
