package dev.quorate.sql.catalog;

import dev.quorate.sql.ast.DdlStatement.OnCommit;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.runtime.SessionState;
import dev.quorate.sql.table.KeySpace;
import dev.quorate.transaction.ColumnMasks;
import dev.quorate.transaction.Transaction;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Changes the catalog within one statement. Permanent objects need the schema lock; the session's
 * temporary ones do not.
 */
public final class CatalogEditor {
  private final CatalogStore store;
  private final Transaction transaction;
  private final SessionState session;
  private final boolean holdsSchemaLock;
  private final Set<Integer> changedOids = new TreeSet<>();
  private final Set<Integer> commentedOids = new TreeSet<>();
  private final Map<Integer, OnCommit> onCommit;
  private Catalog permanent;

  /** {@link #permanent} as of the last {@link #publish}. */
  private Catalog published;

  /** The stamp of {@link #published}. */
  private String stamp;

  /** {@link #permanent} with the temporary objects. */
  private Catalog catalog;

  private boolean hasPermanentChanges;
  private boolean hasTemporaryChanges;

  CatalogEditor(
      CatalogStore store,
      Transaction transaction,
      SessionState session,
      Catalog catalog,
      String stamp,
      boolean holdsSchemaLock) {
    this.stamp = stamp;
    this.store = store;
    this.transaction = transaction;
    this.session = session;
    this.catalog = catalog;
    this.holdsSchemaLock = holdsSchemaLock;
    permanent = catalog.getPermanent();
    published = permanent;
    onCommit = new HashMap<>(session.getSessionSettings().temporaryObjects().getCommitActions());
  }

  /** Returns the catalog with the changes so far. */
  public Catalog getCatalog() {
    return catalog;
  }

  /** Returns a new OID or storage ID. */
  public int allocateId() {
    return Math.toIntExact(transaction.allocateObjectId());
  }

  /** Returns the session's temporary schema, which exists only while it has an object. */
  public Schema openTemporarySchema() {
    edit(true, old -> old.withObject(Catalog.TEMPORARY_SCHEMA_OID, TemporaryObjects.SCHEMA));
    return TemporaryObjects.SCHEMA;
  }

  public OnCommit getOnCommit(int tableOid) {
    return onCommit.getOrDefault(tableOid, OnCommit.PRESERVE_ROWS);
  }

  public void setOnCommit(int tableOid, OnCommit action) {
    if (action != OnCommit.PRESERVE_ROWS) {
      onCommit.put(tableOid, action);
    }
  }

  /** Adds or replaces {@code object}. Indexes and constraints are stored with their table. */
  public void put(CatalogObject object) {
    boolean isTemporary = object instanceof Relation relation && relation.isTemporary();
    boolean changesType = object instanceof EnumType && catalog.findType(object.oid()) != null;
    requireReadableByAllMembers(object);
    store(object.oid(), object, isTemporary);
    if (changesType) {
      edit(false, Catalog::withRefreshedColumnTypes);
    }
  }

  /** Removes the object {@code oid} and its comments. */
  public void remove(int oid) {
    replaceComments(oid, List.of());
    store(oid, null, isTemporary(oid));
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
      CatalogObject object = permanent.find(CatalogObject.class, oid);
      if (object == null) {
        transaction.delete(KeySpace.CATALOG.getPrefix(oid));
      } else {
        transaction.put(
            KeySpace.CATALOG.getPrefix(oid), CatalogCodec.encode(object), ColumnMasks.ALL);
      }
    }
    if (hasPermanentChanges) {
      CatalogReads.markChanges(transaction, published, permanent, changedOids);
      published = permanent;
      changedOids.addAll(commentedOids);
      stamp =
          permanent.getClusterVersion().isAtLeast(ClusterVersion.V2)
              ? CatalogChangeLog.append(transaction, stamp, changedOids)
              : CatalogChangeLog.createUnloggedStamp();
      changedOids.clear();
      commentedOids.clear();
      transaction.put(
          CatalogStore.STAMP_KEY, stamp.getBytes(StandardCharsets.US_ASCII), ColumnMasks.ALL);
      transaction.markSchemaChanged();
      store.cache(stamp, permanent);
      hasPermanentChanges = false;
    }
    if (hasTemporaryChanges) {
      publishTemporaryObjects();
      hasTemporaryChanges = false;
    }
  }

  /**
   * At {@link ClusterVersion#V1} a member may run 0.1.0, unless the catalog already has an object
   * that it could not read.
   */
  private void requireReadableByAllMembers(CatalogObject object) {
    if (object instanceof Table table
        && table.columns().stream().anyMatch(column -> column.type().hasDeclaredCollation())) {
      permanent.requireClusterVersion(ClusterVersion.V2, "a column with the collation \"C\"");
    }
    String versionedFeature = CatalogCodec.findVersionedFeature(object);
    if (versionedFeature != null) {
      permanent.requireClusterVersion(ClusterVersion.V2, versionedFeature);
    }
    String feature = CatalogCodec.findExtendedFeature(object);
    if (feature != null
        && permanent.getClusterVersion() == ClusterVersion.V1
        && permanent.list(CatalogObject.class).stream()
            .allMatch(stored -> CatalogCodec.findExtendedFeature(stored) == null)) {
      permanent.requireClusterVersion(ClusterVersion.V2, feature);
    }
  }

  private void publishTemporaryObjects() {
    TemporaryStorage.updateClaims(transaction, session.getProcessId(), catalog);
    // A rerun would start from the changed session state.
    transaction.forbidRerun();
    Set<Integer> droppedAtCommit = new HashSet<>(onCommit.keySet());
    droppedAtCommit.removeIf(oid -> getOnCommit(oid) != OnCommit.DROP);
    TemporaryObjects current = TemporaryObjects.collect(catalog, onCommit, Set.of());
    TemporaryObjects afterCommit =
        droppedAtCommit.isEmpty()
            ? current
            : TemporaryObjects.collect(catalog, onCommit, droppedAtCommit);
    session.setSessionSettings(
        session.getSessionSettings().withTemporaryObjects(current, afterCommit));
  }

  private void store(int oid, @Nullable CatalogObject object, boolean isTemporary) {
    requireNotTemporarySchema(oid);
    edit(isTemporary, old -> old.withObject(oid, object));
    if (!isTemporary) {
      changedOids.add(oid);
    }
  }

  private void replaceComments(int objectOid, List<Comment> comments) {
    if (comments.equals(catalog.getComments(objectOid))) {
      return;
    }
    requireNotTemporarySchema(objectOid);
    boolean isTemporary = isTemporary(objectOid);
    edit(isTemporary, old -> old.withComments(objectOid, comments));
    if (isTemporary) {
      return;
    }
    commentedOids.add(objectOid);
    byte[] key = KeySpace.COMMENT.getPrefix(objectOid);
    if (comments.isEmpty()) {
      transaction.delete(key);
    } else {
      transaction.put(key, CatalogCodec.encode(comments.toArray(Comment[]::new)), ColumnMasks.ALL);
    }
  }

  private void edit(boolean isTemporary, UnaryOperator<Catalog> change) {
    if (isTemporary) {
      catalog = change.apply(catalog);
      hasTemporaryChanges = true;
      return;
    }
    if (!holdsSchemaLock) {
      throw SqlException.unsupported("changing a permanent object through a temporary one");
    }
    boolean hasOverlay = catalog != permanent;
    permanent = change.apply(permanent);
    catalog = hasOverlay ? change.apply(catalog) : permanent;
    hasPermanentChanges = true;
  }

  /** Returns whether {@code oid} is, or was until this statement, part of a temporary object. */
  private boolean isTemporary(int oid) {
    return catalog != permanent
        && permanent.find(CatalogObject.class, oid) == null
        && permanent.getComments(oid).isEmpty()
        && (!catalog.getComments(oid).isEmpty()
            || catalog.listTemporaryRelations().stream()
                .anyMatch(relation -> TemporaryObjects.listOids(relation).contains(oid)));
  }

  private static void requireNotTemporarySchema(int oid) {
    if (oid == Catalog.TEMPORARY_SCHEMA_OID) {
      throw SqlException.unsupported("changing the temporary schema");
    }
  }
}
