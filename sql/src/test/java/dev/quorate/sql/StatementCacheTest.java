package dev.quorate.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.settings.Settings;
import dev.quorate.transaction.Isolation;
import dev.quorate.transaction.Transaction;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StatementCacheTest {
  @Test
  void partsForPartitionsAddToTheWeightOfAPlan(@TempDir Path directory) {
    try (TestDatabase database = new TestDatabase(directory);
        TestSession session = database.connect()) {
      session.execute("CREATE TABLE parcel (code int CHECK (code >= 0)) PARTITION BY LIST (code)");
      for (int code = 0; code < 50; code++) {
        session.execute(
            "CREATE TABLE parcel_%d PARTITION OF parcel FOR VALUES IN (%<d)".formatted(code));
      }
      session.execute("CREATE TABLE source AS SELECT 0 AS code");
      SqlStatement insert =
          database.getEngine().parse("INSERT INTO parcel TABLE source").getFirst();
      session.execute(insert);
      long firstBytes = insert.getPlanBytes();

      session.execute("INSERT INTO source SELECT generate_series(1, 49)");
      session.execute(insert);
      long fullBytes = insert.getPlanBytes();
      assertThat(fullBytes).isGreaterThan(firstBytes + 49 * 1_000);
      session.execute(insert);
      assertThat(insert.getPlanBytes()).isEqualTo(fullBytes);
    }
  }

  @Test
  void plansOfShortStatementsOverALargeViewAreEvictedBySize(@TempDir Path directory) {
    try (TestDatabase database = new TestDatabase(directory);
        TestSession session = database.connect()) {
      String branches =
          IntStream.range(0, 1_000)
              .mapToObj(index -> "WHEN code = %d THEN %<d".formatted(index))
              .collect(Collectors.joining(" "));
      session.execute(
          "CREATE TABLE parcel (code int); CREATE VIEW zone AS SELECT CASE "
              + branches
              + " END FROM parcel");
      SqlStatement planned = database.getEngine().parse("TABLE zone").getFirst();
      session.execute(planned);
      Transaction transaction = database.getStorage().begin(Isolation.SERIALIZABLE);
      Catalog catalog =
          transaction.runStatement(() -> database.getEngine().getCatalog(transaction));
      transaction.rollback().join();
      Settings.Environment environment = session.getState().getSettings().getEnvironment();
      CompiledStatement plan = planned.findPlan(catalog, environment);
      assertThat(plan.sizeBytes()).isGreaterThan(100_000);

      StatementCache cache = new StatementCache(14 * plan.sizeBytes());
      List<SqlStatement> prepared =
          IntStream.range(0, 50)
              .mapToObj(index -> database.getEngine().parse("TABLE zone -- " + index).getFirst())
              .toList();
      prepared.forEach(statement -> cache.addPlan(statement, plan));

      assertThat(prepared).filteredOn(SqlStatement::retainsPlans).hasSize(10);
    }
  }
}
