package dev.quorate.sql.catalog;

import dev.quorate.sql.ast.DdlStatement.OnCommit;
import dev.quorate.sql.catalog.RecordDigests.Digest;
import dev.quorate.sql.codec.KeySpace;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.type.DataType;
import dev.quorate.transaction.ColumnMasks;
import dev.quorate.transaction.LockMode;
import dev.quorate.transaction.Transaction;
import dev.quorate.transaction.TransactionException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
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
  /** As for a stored row. */
  private static final int MAX_RECORD_BYTES = 64 << 20;

  private final CatalogStore store;
  private final Transaction transaction;
  private final TemporaryObjectOwner session;
  private final boolean holdsSchemaLock;
  private final CatalogLocks locks;
  private final Set<Integer> changedOids = new TreeSet<>();
  private final Set<Integer> commentedOids = new TreeSet<>();
  private final Map<Integer, OnCommit> onCommit;
  private final Set<Integer> editedOids = new TreeSet<>();
  private final Catalog original;
  private Catalog permanent;

  /** {@link #permanent} as of the last {@link #publish}. */
  private Catalog published;

  /** The committed stamp from which the statement began. */
  private final String stamp;

  /** {@link #permanent} with the temporary objects. */
  private Catalog catalog;

  /** The transaction's last edit that {@link #published} has. */
  private int editNumber;

  private boolean hasPermanentChanges;
  private boolean hasTemporaryChanges;

  CatalogEditor(
      CatalogStore store,
      CatalogLocks locks,
      Transaction transaction,
      TemporaryObjectOwner session,
      Catalog catalog,
      String stamp,
      boolean holdsSchemaLock) {
    this.stamp = stamp;
    this.store = store;
    this.locks = locks;
    editNumber = holdsSchemaLock ? UncommittedCatalog.findEditNumber(transaction) : 0;
    this.transaction = transaction;
    this.session = session;
    this.catalog = catalog;
    original = catalog;
    this.holdsSchemaLock = holdsSchemaLock;
    permanent = catalog.getPermanent();
    published = permanent;
    onCommit = new HashMap<>(session.getTemporaryObjects().getCommitActions());
  }

  /** Returns the catalog with the changes so far. */
  public Catalog getCatalog() {
    return catalog;
  }

  public boolean hasTemporaryChanges() {
    return hasTemporaryChanges;
  }

  /** Returns the catalog without the changes. */
  public Catalog getOriginal() {
    return original;
  }

  /** Returns the objects that were added, replaced or removed, temporary ones included. */
  public Set<Integer> getEditedOids() {
    return Collections.unmodifiableSet(editedOids);
  }

  /**
   * Returns the names, old and new, of the objects that were renamed, moved or dropped. Stored text
   * omits the schema of {@link Catalog#STORED_SEARCH_PATH}, so its rename counts for its members.
   */
  public List<String> listChangedNames() {
    Set<String> names = new TreeSet<>();
    for (int oid : editedOids) {
      addChangedNames(original.find(CatalogObject.class, oid), names);
      if (renamesImplicitSchema(oid)) {
        addMemberNames(oid, names);
      }
      Table table = original.find(Table.class, oid);
      if (table != null) {
        table.indexes().forEach(index -> addChangedNames(index, names));
      }
    }
    return List.copyOf(names);
  }

  private boolean renamesImplicitSchema(int oid) {
    Schema old = original.find(Schema.class, oid);
    Schema schema = catalog.find(Schema.class, oid);
    return old != null
        && schema != null
        && Catalog.STORED_SEARCH_PATH.contains(old.name())
            != Catalog.STORED_SEARCH_PATH.contains(schema.name());
  }

  private void addMemberNames(int schemaOid, Set<String> names) {
    for (CatalogObject object : original.list(CatalogObject.class)) {
      if (object instanceof SchemaObject member && member.schemaOid() == schemaOid) {
        names.add(member.name());
        if (member instanceof Table table) {
          table.indexes().forEach(index -> names.add(index.name()));
        }
      }
    }
  }

  private void addChangedNames(@Nullable CatalogObject old, Set<String> names) {
    if (old == null) {
      return;
    }
    CatalogObject object = catalog.find(CatalogObject.class, old.oid());
    if (object == null || !CatalogMaps.getNameKey(object).equals(CatalogMaps.getNameKey(old))) {
      names.add(old.name());
      names.add((object == null ? old : object).name());
    }
  }

  /** Refuses published changes that grew the catalog past {@link CatalogStore#MAX_SIZE_BYTES}. */
  public void checkGrowth() {
    store.checkGrowth(original, permanent);
    UncommittedCatalog uncommitted = holdsSchemaLock ? UncommittedCatalog.find(transaction) : null;
    if (uncommitted != null
        && permanent.getDigests().sizeBytes() > original.getDigests().sizeBytes()) {
      uncommitted.isLimitedBySize = true;
    }
  }

  /** Returns a new OID or storage ID. */
  public int allocateId() {
    try {
      while (true) {
        int id = Math.toIntExact(transaction.allocateObjectId());
        // It must not be the OID of the array of a row type.
        if (catalog.find(CatalogObject.class, id ^ Relation.ARRAY_OID_BIT) == null) {
          return id;
        }
      }
    } catch (TransactionException e) {
      if (e.getReason() != TransactionException.Reason.SEQUENCE_EXHAUSTED) {
        throw e;
      }
      throw new SqlException(
              SqlState.PROGRAM_LIMIT_EXCEEDED,
              "the cluster has used all object IDs up to " + Integer.MAX_VALUE)
          .with(
              SqlException.Field.HINT,
              "IDs are not reused. Copy the database to a new cluster with pg_dump.");
    }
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
    if (object instanceof Schema schema
        && schema.isSystem()
        && catalog.getDatabaseOid() != DatabaseDefinition.DEFAULT_OID) {
      put(catalog.getDatabase().withSystemSchema(schema));
      return;
    }
    boolean isTemporary = object instanceof Relation relation && relation.isTemporary();
    for (DataType type : object.listUsedTypes()) {
      if (type.needsVersion4()) {
        catalog.requireClusterVersion(ClusterVersion.V4, "storing type " + type.getDisplayName());
      }
    }
    if (!CatalogVersion.isShared(object)) {
      // It throws if the database was dropped after the statement began.
      var _ = catalog.getDatabase();
    }
    if (!isTemporary) {
      requirePermanentTypes(object);
    }
    store(object.oid(), object, isTemporary);
  }

  private void requirePermanentTypes(CatalogObject object) {
    List<DataType> types = new ArrayList<>(object.listUsedTypes());
    if (object instanceof RoutineDefinition routine) {
      types.addAll(RoutineTypes.listParameterTypes(catalog, routine));
      types.add(RoutineTypes.getType(catalog, routine.resultTypeOid()));
    }
    for (DataType type : types) {
      if (catalog.findTypeDefinition(type) instanceof Relation used && used.isTemporary()) {
        throw SqlException.unsupported(
            "a temporary table's row type in permanent object \"" + object.name() + "\"");
      }
    }
  }

  /** Removes the object {@code oid} and its comments. */
  public void remove(int oid) {
    replaceComments(oid, List.of());
    store(oid, null, isTemporary(oid));
  }

  /** Sets a comment, or removes it if {@code text} is null. */
  public void setComment(int objectOid, int columnNumber, @Nullable String text) {
    // Also if the text is unchanged.
    lockIfShared(objectOid);
    lock(new ChangeFootprint().addComments(permanent, objectOid));
    List<Comment> comments = new ArrayList<>(catalog.getComments(objectOid));
    comments.removeIf(comment -> comment.columnNumber() == columnNumber);
    if (text != null) {
      comments.add(new Comment(objectOid, columnNumber, text));
    }
    replaceComments(objectOid, List.copyOf(comments));
  }

  /** Waits for other changes of the object {@code oid} and of its users, and keeps them out. */
  public void lockObject(int oid) {
    lockIfShared(oid);
    lock(new ChangeFootprint().addObject(oid, LockMode.EXCLUSIVE));
  }

  /** Waits for other changes that take or free {@code name} in a schema, and keeps them out. */
  public void lockName(int schemaOid, String name) {
    if (schemaOid != Catalog.TEMPORARY_SCHEMA_OID) {
      lock(new ChangeFootprint().addName(schemaOid, name));
    }
  }

  /** Takes the locks of the changes so far. Call it before work that a rerun must not repeat. */
  public void lockChanges() {
    changedOids.forEach(this::lockIfShared);
    ChangeFootprint footprint = new ChangeFootprint();
    changedOids.forEach(oid -> footprint.addChange(published, permanent, oid));
    commentedOids.forEach(oid -> footprint.addComments(permanent, oid));
    lock(footprint);
  }

  /** It precedes the lock of the object, which a reader of the catalog may come to need. */
  private void lockIfShared(int oid) {
    if (holdsSchemaLock && (published.isShared(oid) || permanent.isShared(oid))) {
      transaction.lockSharedObjects();
    }
  }

  public boolean hasLocks() {
    return !locks.isEmpty();
  }

  private void lock(ChangeFootprint footprint) {
    if (holdsSchemaLock) {
      locks.acquire(footprint, published);
    }
  }

  /** Writes the changes, and makes them visible to the transaction's later reads. */
  public void publish() {
    lockChanges();
    requireTypesInUse();
    for (int oid : changedOids) {
      writeRecord(KeySpace.CATALOG.getPrefix(oid), StoredRecord.findObject(permanent, oid));
    }
    for (int oid : commentedOids) {
      writeRecord(KeySpace.COMMENT.getPrefix(oid), StoredRecord.findComments(permanent, oid));
    }
    if (hasPermanentChanges) {
      CatalogReads.markChanges(transaction, published, permanent, changedOids, commentedOids);
      CatalogHistory.annotate(transaction, permanent, changedOids);
      changedOids.addAll(commentedOids);
      editNumber =
          UncommittedCatalog.addEdit(
              transaction, editNumber, published, permanent, stamp, changedOids, locks.getHeld());
      changedOids.clear();
      commentedOids.clear();

      published = permanent;
      hasPermanentChanges = false;
    }
    if (hasTemporaryChanges) {
      publishTemporaryObjects();
      hasTemporaryChanges = false;
    }
  }

  /** Refuses a catalog in which an object has a type that no longer exists. */
  private void requireTypesInUse() {
    for (int oid : changedOids) {
      CatalogObject object = permanent.find(CatalogObject.class, oid);
      CatalogObject old = published.find(CatalogObject.class, oid);
      List<CatalogObject> users =
          object != null ? List.of(object) : old != null ? permanent.listTypeUsers(old) : List.of();
      for (CatalogObject user : users) {
        if (!permanent.hasTypesOf(user)) {
          throw new SqlException(
              SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
              "cannot drop a type that \"" + user.name() + "\" uses");
        }
      }
    }
  }

  /**
   * Writes {@code record}, or deletes {@code key} if it is null. This node then uses what it
   * decodes from the stored bytes, so no catalog commits that another node would read differently.
   */
  private void writeRecord(byte[] key, @Nullable StoredRecord record) {
    if (record == null) {
      transaction.delete(key);
      edit(false, old -> old.withDigest(ByteBuffer.wrap(key), null));
      return;
    }
    byte[] encoded = record.encode();
    if (encoded.length > MAX_RECORD_BYTES) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "the definition or the comments of one object cannot exceed "
              + MAX_RECORD_BYTES
              + " bytes");
    }
    // The KEY_SHARE lock of a concurrent user is a read of the record's existence.
    boolean exists = permanent.getDigests().byKey().containsKey(ByteBuffer.wrap(key));
    transaction.put(key, encoded, exists ? ~ColumnMasks.EXISTENCE : ColumnMasks.ALL);
    if (CatalogCodec.decode(encoded, permanent) instanceof CatalogObject object) {
      edit(false, old -> old.withObject(object.oid(), object));
    }
    Digest digest = Digest.of(encoded);
    edit(false, old -> old.withDigest(ByteBuffer.wrap(key), digest));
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
    session.setTemporaryObjects(current, afterCommit);
  }

  private void store(int oid, @Nullable CatalogObject object, boolean isTemporary) {
    requireNotTemporarySchema(oid);
    edit(isTemporary, old -> old.withObject(oid, object));
    editedOids.add(oid);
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
    if (!isTemporary) {
      commentedOids.add(objectOid);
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
