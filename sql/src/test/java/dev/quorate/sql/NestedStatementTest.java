package dev.quorate.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.quorate.sql.function.FunctionRegistry;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.runtime.Extension;
import dev.quorate.transaction.Isolation;
import dev.quorate.transaction.Transaction;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A function executes statements in the middle of a row of another statement. */
class NestedStatementTest extends DatabaseTest {
  private SqlEngine engine;

  @BeforeEach
  void createEngine(@TempDir Path directory) {
    Extension extension =
        new Extension() {
          @Override
          public void defineFunctions(FunctionRegistry.Builder builder) {
            builder
                .define("run_as(text, text) text")
                .markVolatile()
                .asBinary((context, role, sql) ->
                    executeAsRole(ExecutionContext.from(context), (String) role, (String) sql));
          }
        };
    engine = new SqlEngine(directory, this::begin, this::begin, List.of(extension));
    session.execute(
        "CREATE TABLE item (id int PRIMARY KEY, amount int, parent int REFERENCES item)");
    session.execute("INSERT INTO item VALUES (1, 1), (2, 1), (3, 1)");
  }

  @Test
  void onlyTheNestedStatementSeesTheRowsWrittenSoFar() {
    execute(
        """
        UPDATE item SET amount = run_as('quorate', 'SELECT sum(amount) FROM item')::int
          + (SELECT sum(amount) FROM item earlier WHERE earlier.id <= item.id)
        """);
    assertThat(session.query("SELECT amount FROM item ORDER BY id"))
        .containsExactly("4", "8", "16");
  }

  @Test
  void nestedStatementLeavesThePendingChecksOfTheOuterOne() {
    String insert =
        "INSERT INTO item SELECT n, run_as('quorate', 'SELECT 1')::int, %d FROM generate_series(4, 5) n";
    assertThatThrownBy(() -> execute(insert.formatted(6))).hasMessageContaining("foreign key");
    execute(insert.formatted(5));
    assertThat(session.query("SELECT count(*) FROM item WHERE parent = 5")).containsExactly("2");
  }

  @Test
  void planOfAnAssumedRoleServesNoOtherRole() {
    session.execute("CREATE ROLE outsider");
    execute("SELECT run_as('quorate', 'TABLE item')");
    assertThatThrownBy(() -> execute("SELECT run_as('outsider', 'TABLE item')"))
        .hasMessageContaining("permission denied");
  }

  private String executeAsRole(ExecutionContext context, String roleName, String sql) {
    TestSession.Result result = new TestSession.Result();
    context
        .getSecurity()
        .runAsRole(
            context.getCatalog().findRole(roleName),
            () ->
                engine.executeNested(
                    engine.parse(sql).getFirst(), context, SqlEngine.NO_PARAMETERS, result));
    return result.rows.getFirst().getFirst();
  }

  private Transaction begin() {
    return database.getStorage().begin(Isolation.READ_COMMITTED);
  }

  private void execute(String sql) {
    Transaction transaction = begin();
    try {
      transaction.runStatement(() ->
          engine.execute(
              engine.parse(sql).getFirst(),
              session.getState(),
              transaction,
              SqlEngine.NO_PARAMETERS,
              new TestSession.Result()));
      transaction.commit().join();
    } finally {
      transaction.rollback().join();
    }
  }
}
