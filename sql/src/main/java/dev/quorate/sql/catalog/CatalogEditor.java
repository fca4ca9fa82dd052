package dev.quorate.sql.catalog;

import dev.quorate.sql.table.KeySpace;
import dev.quorate.transaction.ColumnMasks;
import dev.quorate.transaction.Transaction;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Changes the catalog within one statement, under the schema lock. */
public final class CatalogEditor {
  private final CatalogStore store;
  private final Transaction transaction;
  private final Set<Integer> changedOids = new TreeSet<>();
  private Catalog catalog;
  private boolean hasChanges;

  CatalogEditor(CatalogStore store, Transaction transaction, Catalog catalog) {
    this.store = store;
    this.transaction = transaction;
    this.catalog = catalog;
  }

  /** Returns the catalog with the changes so far. */
  public Catalog getCatalog() {
    return catalog;
  }

  /** Returns a new OID or storage ID. */
  public int allocateId() {
    return Math.toIntExact(transaction.allocateObjectId());
  }

  /** Adds or replaces {@code object}. Indexes and constraints are stored with their table. */
  public void put(CatalogObject object) {

    changedOids.add(object.oid());
    boolean changesType = object instanceof EnumType && catalog.findType(object.oid()) != null;
    catalog = catalog.withObject(object.oid(), object);
    if (changesType) {
      catalog = catalog.withRefreshedColumnTypes();
    }
    hasChanges = true;
  }

  /** Removes the object {@code oid} and its comments. */
  public void remove(int oid) {
    changedOids.add(oid);
    catalog = catalog.withObject(oid, null);
    hasChanges = true;
    replaceComments(oid, List.of());
  }

  /** Sets a comment, or removes it if {@code text} is null. */
  public void setComment(int objectOid, int columnNumber, @Nullable String text) {
    List<Comment> comments = new ArrayList<>(catalog.getComments(objectOid));
    comments.removeIf(comment -> comment.columnNumber() == columnNumber);
    if (text != null) {
      comments.add(new Comment(objectOid, columnNumber, text));
    }
    replaceComments(objectOid, List.copyOf(comments));
  }

  /** Writes the changes, and makes them visible to the transaction's later reads. */
  public void publish() {
    for (int oid : changedOids) {
      CatalogObject object = catalog.find(CatalogObject.class, oid);
      if (object == null) {
        transaction.delete(KeySpace.CATALOG.getPrefix(oid));
      } else {
        transaction.put(
            KeySpace.CATALOG.getPrefix(oid), CatalogCodec.encode(object), ColumnMasks.ALL);
      }
    }
    changedOids.clear();
    if (hasChanges) {
      String stamp = UUID.randomUUID().toString();
      transaction.put(
          CatalogStore.STAMP_KEY, stamp.getBytes(StandardCharsets.US_ASCII), ColumnMasks.ALL);
      transaction.markSchemaChanged();
      store.cache(stamp, catalog);
      hasChanges = false;
    }
  }

  private void replaceComments(int objectOid, List<Comment> comments) {
    if (comments.equals(catalog.getComments(objectOid))) {
      return;
    }
    byte[] key = KeySpace.COMMENT.getPrefix(objectOid);
    if (comments.isEmpty()) {
      transaction.delete(key);
    } else {
      transaction.put(key, CatalogCodec.encode(comments.toArray(Comment[]::new)), ColumnMasks.ALL);
    }
    catalog = catalog.withComments(objectOid, comments);
    hasChanges = true;
  }
}
