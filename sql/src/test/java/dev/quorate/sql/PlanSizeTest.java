package dev.quorate.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.quorate.sql.ast.DataStatement;
import dev.quorate.sql.dml.DmlPlanner;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.transaction.Isolation;
import dev.quorate.transaction.MemoryBudget;
import dev.quorate.transaction.Transaction;
import java.lang.ref.Reference;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Statements whose plans could be far larger than their text. */
class PlanSizeTest {
  private static final long LIMIT_BYTES = MemoryBudget.PROCESS.getCapacityBytes() / 2;

  @AutoClose private TestDatabase database;
  private TestSession session;

  @BeforeEach
  void createWideTable(@TempDir Path directory) {
    database = new TestDatabase(directory);
    session = database.connect();
    session.execute("CREATE TABLE wide (" + formatList("c%d int", 1_600) + ")");
  }

  @Test
  void manyReferencesToALargeViewAreRefused() {
    int length = 4 << 20;
    session.execute("CREATE VIEW v AS SELECT '" + "x".repeat(length) + "'::text AS body");
    String references = formatList("v v%d", LIMIT_BYTES / (4L * length) + 1);
    assertThat(session.getSqlState("SELECT 1 FROM " + references)).isEqualTo("54000");
  }

  @Test
  void manyWholeRowsOfAWideTableAreRefused() {
    String conditions = formatList("w IS NULL", LIMIT_BYTES / (64 * 1_600) + 1);
    assertThat(session.getSqlState("SELECT ARRAY[" + conditions + "] FROM wide w"))
        .isEqualTo("54000");
  }

  @Test
  void computedStatementOfABlockHasTheSameLimit() {
    String block = "DO $$ BEGIN EXECUTE repeat(';', %d); END $$".formatted(LIMIT_BYTES / 100);
    assertThatThrownBy(() -> session.execute(block)).hasMessageContaining("to plan");
  }

  @Test
  void planOfAnInsertDoesNotGrowWithTheColumnsThatItOmits() {
    int rowCount = 30_000;
    SqlStatement insert =
        database
            .getEngine()
            .parse("INSERT INTO wide (c0) VALUES " + formatList("(%d)", rowCount))
            .getFirst();
    long usedBytesBefore = measureLiveBytes();
    Transaction transaction = database.getStorage().begin(Isolation.SERIALIZABLE);
    long usedBytes =
        transaction.runStatement(() -> {
          ExecutionContext context =
              database.getEngine().createContext(session.getState(), transaction);
          Object plan =
              DmlPlanner.createBinder(context, context.createResolver(), List.of())
                  .planStatement((DataStatement) insert.getSyntaxTree());
          try {
            return measureLiveBytes();
          } finally {
            Reference.reachabilityFence(plan);
          }
        });
    transaction.rollback().join();
    assertThat((usedBytes - usedBytesBefore) / rowCount).isLessThan(2_000);
  }

  private static long measureLiveBytes() {
    System.gc();
    return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
  }

  private static String formatList(String format, long count) {
    return IntStream.range(0, (int) count)
        .mapToObj(format::formatted)
        .collect(Collectors.joining(","));
  }
}
