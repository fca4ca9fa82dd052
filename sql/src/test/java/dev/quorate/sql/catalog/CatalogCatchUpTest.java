package dev.quorate.sql.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.sql.TestDatabase;
import dev.quorate.sql.TestSession;
import dev.quorate.transaction.Isolation;
import dev.quorate.transaction.Transaction;
import dev.quorate.transaction.control.MemoryLimits;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A lagging writer catches up at each 1,024th operation, which can be one of a catalog load. */
class CatalogCatchUpTest {
  private static final int CATCH_UP_INTERVAL_OPERATIONS = 1_024;

  /** More than the scans of one load. */
  private static final int MAX_LOAD_OPERATIONS = 24;

  private static final MemoryLimits LIMITS = MemoryLimits.forHeap(64 << 20);

  /** The second change gives a type a higher OID than its table, so a load reads it later. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "DROP TABLE replaced; CREATE TABLE replaced (id int)",
        "ALTER TABLE replaced DROP COLUMN color; DROP TYPE color;"
            + " CREATE TYPE color AS ENUM ('red'); ALTER TABLE replaced ADD COLUMN color color"
      })
  void catchUpDuringALoadCachesNoMixedCatalog(String change, @TempDir Path directory) {
    try (TestDatabase database = new TestDatabase(directory, ClusterVersion.NEWEST, LIMITS);
        TestSession session = database.connect()) {
      session.execute("CREATE TYPE color AS ENUM ('red'); CREATE TABLE replaced (color color)");
      session.execute("CREATE TABLE padding (id int PRIMARY KEY, content text)");
      session.execute("INSERT INTO padding VALUES (1, '')");
      for (int offset = 0; offset < MAX_LOAD_OPERATIONS; offset++) {
        loadAcrossCatchUp(database, session, change, CATCH_UP_INTERVAL_OPERATIONS - 1 - offset);
      }
    }
  }

  private static void loadAcrossCatchUp(
      TestDatabase database, TestSession session, String change, int earlierOperationCount) {
    CatalogStore store = new CatalogStore(List.of());
    Transaction initialReader = beginReader(database);
    getTableOid(store, initialReader);
    session.execute("BEGIN; " + change + "; COMMIT");
    Transaction reader = beginReader(database);
    Transaction writer = database.getStorage().begin(Isolation.SERIALIZABLE);
    writer.runStatement(() -> {
      for (int count = 0; count < earlierOperationCount; count++) {
        writer.getWithoutValidation(CatalogStore.STAMP_KEY);
      }
      return null;
    });
    session.execute("BEGIN; " + change + "; COMMIT");
    session.execute("UPDATE padding SET content = repeat('x', " + LIMITS.historyBytes() / 3 + ")");
    database.getStorage().waitUntilApplied();

    writer.runStatement(() -> store.getCatalog(writer));

    int expectedOid = getTableOid(new CatalogStore(List.of()), reader);
    assertThat(getTableOid(store, reader)).isEqualTo(expectedOid);
    List.of(initialReader, reader, writer).forEach(Transaction::rollback);
  }

  private static int getTableOid(CatalogStore store, Transaction reader) {
    Catalog catalog = reader.runStatement(() -> store.getCatalog(reader));
    Relation table = catalog.findRelation(Catalog.PUBLIC_SCHEMA_OID, "replaced");
    assertThat(table).as("the table \"replaced\"").isNotNull();
    return table.oid();
  }

  private static Transaction beginReader(TestDatabase database) {
    database.getStorage().waitUntilApplied();
    Transaction reader = database.getStorage().beginReadOnly(Isolation.SERIALIZABLE);
    reader.runStatement(reader::getSchemaVersion);
    return reader;
  }
}
