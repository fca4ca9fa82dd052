package dev.quorate.sql.catalog;

import dev.quorate.sql.ast.DdlStatement.OnCommit;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The temporary tables and sequences of one session, which overlay the permanent catalog.
 *
 * <p>Their definitions are session state, an immutable part of its {@code SessionSettings}. So they
 * roll back, reach the coordinator and survive a failover as settings do, and changing them takes
 * no schema lock and invalidates no other session's plans. Their rows are replicated like any
 * others. See journal/temporary-tables.md.
 */
public final class TemporaryObjects {
  public static final TemporaryObjects NONE = new TemporaryObjects(List.of(), Map.of());

  /** In Base64, as a forwarded request carries the records, this is 1 MiB. */
  private static final int MAX_SIZE_BYTES = 768 << 10;

  /** Every session sees its own schema under one OID and name. */
  public static final Schema SCHEMA =
      new Schema(
          Catalog.TEMPORARY_SCHEMA_OID,
          "pg_temp_1",
          Acl.ownedBy(Catalog.BOOTSTRAP_ROLE_OID)
              .grant(Acl.PUBLIC, Set.of(Privilege.USAGE, Privilege.CREATE)));

  private final List<byte[]> records;
  private final Map<Integer, OnCommit> onCommit;

  /** Computed once, because every statement looks up its catalog by this value. */
  private final int hashCode;

  /**
   * Creates a value.
   *
   * @param records the objects and comments, as {@link CatalogCodec} stores them; only a permanent
   *     catalog can resolve their types
   * @param onCommit by table OID, the actions other than PRESERVE ROWS
   */
  public TemporaryObjects(List<byte[]> records, Map<Integer, OnCommit> onCommit) {
    this.records = List.copyOf(records);
    this.onCommit = Map.copyOf(onCommit);
    hashCode = Arrays.deepHashCode(records.toArray());
  }

  /** Returns whether {@code name} is the schema's name or its alias. */
  public static boolean isSchemaName(String name) {
    return name.equals("pg_temp") || name.equals(SCHEMA.name());
  }

  /** Returns the records, which must not be modified. */
  public List<byte[]> getRecords() {
    return records;
  }

  public Map<Integer, OnCommit> getCommitActions() {
    return onCommit;
  }

  public boolean isEmpty() {
    return records.isEmpty();
  }

  public int getSizeBytes() {
    return records.stream().mapToInt(record -> record.length).sum();
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return this == other
        || (other instanceof TemporaryObjects objects
            && hashCode == objects.hashCode
            && onCommit.equals(objects.onCommit)
            && Arrays.deepEquals(records.toArray(), objects.records.toArray()));
  }

  @Override
  public int hashCode() {
    return hashCode;
  }

  /**
   * Returns the temporary objects of {@code catalog} but for the tables in {@code excludedOids}.
   */
  static TemporaryObjects collect(
      Catalog catalog, Map<Integer, OnCommit> onCommit, Set<Integer> excludedOids) {
    List<byte[]> records = new ArrayList<>();
    Map<Integer, OnCommit> keptActions = new HashMap<>();
    for (Relation relation : catalog.listTemporaryRelations()) {
      int ownerOid =
          relation instanceof Sequence sequence && sequence.owner() != null
              ? sequence.owner().tableOid()
              : relation.oid();
      if (excludedOids.contains(ownerOid)) {
        continue;
      }
      records.add(
          relation instanceof Table table
              ? DefaultReferences.encodeTable(
                  TemporaryDependents.removeRowTypeColumns(table, excludedOids), catalog)
              : CatalogCodec.encode(relation));
      for (int oid : listOids(relation)) {
        if (!catalog.getComments(oid).isEmpty()) {
          records.add(CatalogCodec.encode(catalog.getComments(oid).toArray(Comment[]::new)));
        }
      }
      OnCommit action = onCommit.get(relation.oid());
      if (action != null) {
        keptActions.put(relation.oid(), action);
      }
    }
    TemporaryObjects objects = new TemporaryObjects(records, keptActions);
    if (objects.getSizeBytes() > MAX_SIZE_BYTES) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "the temporary table definitions of a session cannot exceed "
              + MAX_SIZE_BYTES
              + " bytes");
    }
    return objects;
  }

  /** Returns the OIDs of {@code relation} and of its indexes and constraints. */
  static List<Integer> listOids(Relation relation) {
    List<Integer> oids = new ArrayList<>(List.of(relation.oid()));
    if (relation instanceof Table table) {
      table.indexes().forEach(index -> oids.add(index.oid()));
      table.constraints().forEach(constraint -> oids.add(constraint.oid()));
    }
    return oids;
  }

  /** Returns {@code permanent} with these objects, but for the tables whose types were dropped. */
  Catalog overlay(Catalog permanent) {
    Catalog catalog = permanent.withObject(SCHEMA.oid(), SCHEMA);
    Map<Integer, byte[]> recordsByTableOid = new HashMap<>();
    for (byte[] record : records) {
      Object decoded = CatalogCodec.decode(record, permanent);
      if (decoded instanceof Table table) {
        recordsByTableOid.put(table.oid(), record);
      }
      catalog =
          decoded instanceof Comment[] comments
              ? catalog.withComments(comments[0].objectOid(), List.of(comments))
              : catalog.withObject(((Relation) decoded).oid(), (Relation) decoded);
    }
    for (boolean mayLackTypes = true; mayLackTypes; ) {
      mayLackTypes = false;
      for (Relation relation : catalog.listTemporaryRelations()) {
        if (!catalog.hasTypesOf(relation)) {
          catalog = removeTable(catalog, relation);
          // Another table may have a column of its row type.
          mayLackTypes = true;
        }
      }
    }
    for (Relation relation : catalog.listTemporaryRelations()) {
      if (relation instanceof Table original) {
        byte[] record = Objects.requireNonNull(recordsByTableOid.get(original.oid()));
        Table table =
            TemporaryDependents.removeDroppedCalls(
                DefaultReferences.removeDroppedDefaults(original, record, catalog), catalog);
        catalog = table.equals(original) ? catalog : catalog.withObject(table.oid(), table);
      }
    }
    return catalog.asOverlayOf(permanent);
  }

  private static Catalog removeTable(Catalog original, Relation table) {
    Catalog catalog = original;
    for (Catalog.Referrer referrer : original.getReferrers(table.oid())) {
      Table child = catalog.get(Table.class, referrer.table().oid());
      List<Constraint> constraints = new ArrayList<>(child.constraints());
      constraints.remove(referrer.foreignKey());
      catalog = catalog.withObject(child.oid(), child.withConstraints(constraints));
    }
    for (Sequence sequence : original.getOwnedSequences(table.oid())) {
      catalog = catalog.withObject(sequence.oid(), null);
    }
    for (int oid : listOids(table)) {
      catalog = catalog.withComments(oid, List.of());
    }
    return catalog.withObject(table.oid(), null);
  }
}
