package dev.quorate.sql.catalog;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A catalog object or the comments of one, with the database that it is stored for. That of a
 * shared object is {@link DatabaseDefinition#DEFAULT_OID}.
 */
record StoredRecord(int databaseOid, Object value) {
  /** Returns the object {@code oid} of {@code catalog}, or null if it has none. */
  static @Nullable StoredRecord findObject(Catalog catalog, int oid) {
    int databaseOid = getDatabaseOid(catalog, oid);
    CatalogObject object =
        (catalog.isShared(oid) ? catalog.inDatabase(databaseOid) : catalog)
            .find(CatalogObject.class, oid);
    return object == null ? null : new StoredRecord(databaseOid, object);
  }

  /** Returns the comments of the object {@code oid}, or null if it has none. */
  static @Nullable StoredRecord findComments(Catalog catalog, int oid) {
    List<Comment> comments = catalog.getComments(oid);
    return comments.isEmpty()
        ? null
        : new StoredRecord(getDatabaseOid(catalog, oid), comments.toArray(Comment[]::new));
  }

  private static int getDatabaseOid(Catalog catalog, int oid) {
    return catalog.isShared(oid) ? DatabaseDefinition.DEFAULT_OID : catalog.getDatabaseOid();
  }

  byte[] encode() {
    return CatalogCodec.encode(databaseOid, value);
  }
}
