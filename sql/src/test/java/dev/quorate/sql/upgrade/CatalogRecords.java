package dev.quorate.sql.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.sql.TestDatabase;
import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.codec.KeySpace;
import dev.quorate.transaction.ColumnMasks;
import dev.quorate.transaction.Isolation;
import dev.quorate.transaction.Transaction;
import java.nio.charset.StandardCharsets;

/** Reads and edits the stored catalog, to simulate what another release wrote. */
final class CatalogRecords {
  private CatalogRecords() {}

  static Catalog readCatalog(TestDatabase database) {
    Transaction reader = database.getStorage().beginReadOnly(Isolation.SERIALIZABLE);
    Catalog catalog = reader.runStatement(() -> database.getEngine().getCatalog(reader));
    var _ = reader.rollback();
    return catalog;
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
