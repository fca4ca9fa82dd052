package dev.quorate.sql.ddl;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.sql.TestDatabase;
import dev.quorate.sql.TestSession;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A row trigger also fires for direct writes to a partition, with the writer's privileges. */
class PartitionTriggerPrivilegeTest {
  private static final String ROW_TRIGGER =
      "CREATE TRIGGER audit AFTER INSERT ON item FOR EACH ROW EXECUTE FUNCTION ignore_row()";

  private TestDatabase database;
  private TestSession admin;
  private TestSession auditor;

  @BeforeEach
  void createTables(@TempDir Path directory) {
    database = new TestDatabase(directory);
    admin = database.connect();
    admin.execute(
        """
        CREATE USER auditor;
        CREATE TABLE item (id int) PARTITION BY LIST (id);
        CREATE TABLE branch PARTITION OF item DEFAULT PARTITION BY LIST (id);
        CREATE TABLE leaf PARTITION OF branch DEFAULT;
        CREATE FUNCTION ignore_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
        GRANT TRIGGER ON item, branch TO auditor
        """);
    auditor = database.connectTo("quorate", "auditor");
  }

  @AfterEach
  void closeDatabase() {
    auditor.close();
    admin.close();
    database.close();
  }

  @Test
  void rowTriggerNeedsThePrivilegeOnEveryPartition() {
    assertThat(auditor.getSqlState(ROW_TRIGGER)).isEqualTo("42501");

    admin.execute("GRANT TRIGGER ON leaf TO auditor");
    auditor.execute(ROW_TRIGGER);
    assertThat(admin.query("SELECT count(*) FROM pg_trigger")).containsExactly("3");
  }

  @Test
  void statementTriggerNeedsItOnlyOnTheParent() {
    auditor.execute(ROW_TRIGGER.replace("EACH ROW", "EACH STATEMENT"));
    assertThat(admin.query("SELECT count(*) FROM pg_trigger")).containsExactly("1");
  }
}
