package dev.quorate.sql.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.sql.TestDatabase;
import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.catalog.DatabaseDefinition;
import dev.quorate.sql.catalog.Table;
import dev.quorate.sql.codec.KeySpace;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.runtime.SessionState;
import dev.quorate.transaction.ColumnMasks;
import dev.quorate.transaction.Isolation;
import dev.quorate.transaction.Transaction;
import java.nio.charset.StandardCharsets;
import java.util.List;

/** Reads and edits the stored catalog, to simulate what another release wrote. */
public final class CatalogRecords {
  private CatalogRecords() {}

  static Catalog readCatalog(TestDatabase database) {
    Transaction reader = database.getStorage().beginReadOnly(Isolation.SERIALIZABLE);
    Catalog catalog = reader.runStatement(() -> database.getEngine().getCatalog(reader));
    var _ = reader.rollback();
    return catalog;
  }

  /** Returns what the verifier reports for {@code tableName} in the public schema. */
  public static List<String> findProblems(TestDatabase database, String tableName) {
    Transaction reader = database.getStorage().getDatabase().beginReadOnly(Isolation.SERIALIZABLE);
    try {
      return reader.runStatement(() -> {
        ExecutionContext context =
            database
                .getEngine()
                .createContext(
                    SessionState.createInternal(DatabaseDefinition.DEFAULT_OID, 0), reader);
        return new TableVerifier(
                context,
                (Table) context.getCatalog().findRelation(Catalog.PUBLIC_SCHEMA_OID, tableName))
            .findProblems();
      });
    } finally {
      var _ = reader.rollback();
    }
  }

  /** Edits the record of the object {@code oid}, and fails over so that no cache hides it. */
  static void replaceText(TestDatabase database, int oid, String oldText, String newText) {
    byte[] key = KeySpace.CATALOG.getPrefix(oid);
    Transaction transaction = database.getStorage().begin(Isolation.READ_COMMITTED);
    transaction.runStatement(() -> {
      transaction.lockSchema();
      String record =
          new String(transaction.get(key, ColumnMasks.ALL), StandardCharsets.ISO_8859_1);
      assertThat(record).contains(oldText);
      transaction.put(
          key,
          record.replace(oldText, newText).getBytes(StandardCharsets.ISO_8859_1),
          ColumnMasks.ALL);
      transaction.markSchemaChanged();
      return null;
    });
    transaction.commit().join();
    database.failOver();
  }
}
