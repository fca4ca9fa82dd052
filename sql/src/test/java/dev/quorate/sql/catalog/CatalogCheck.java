package dev.quorate.sql.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.sql.SqlEngine;
import dev.quorate.transaction.Isolation;
import dev.quorate.transaction.Transaction;
import dev.quorate.transaction.engine.EmbeddedDatabase;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** Compares a cached catalog with a follower's, and with the one that a restart would load. */
public final class CatalogCheck {
  private CatalogStore follower = new CatalogStore(List.of());

  public CatalogCheck(EmbeddedDatabase storage) {
    // Its next load follows the change log.
    var _ = listRecords(storage, follower::getCatalog);
  }

  /** For a test that edits records without the change log. */
  public void restartFollower() {
    follower = new CatalogStore(List.of());
  }

  public void assertEqualsStoredCatalog(EmbeddedDatabase storage, SqlEngine engine) {
    List<Object> expected = listRecords(storage, new CatalogStore(List.of())::getCatalog);
    assertThat(listRecords(storage, engine::getCatalog))
        .as("the cached catalog")
        .isEqualTo(expected);
    assertThat(listRecords(storage, follower::getCatalog))
        .as("a follower's catalog")
        .isEqualTo(expected);
  }

  private static List<Object> listRecords(
      EmbeddedDatabase storage, Function<Transaction, Catalog> loader) {
    Transaction reader = storage.beginReadOnly(Isolation.SERIALIZABLE);
    try {
      List<Object> records = new ArrayList<>();
      for (Catalog catalog :
          reader.runStatement(() -> loader.apply(reader)).listDatabaseCatalogs()) {
        for (CatalogObject object : catalog.list(CatalogObject.class)) {
          // A default's bytes have no value equality, and a record has only the OIDs of its types.
          records.add(CatalogCodec.toTree(object));
          Catalog.listUserTypes(object)
              .forEach(type -> records.add(List.of(type.getFields(), type.getEnumLabels())));
        }
        records.addAll(catalog.listComments());
      }
      return records;
    } finally {
      reader.rollback().join();
    }
  }
}
