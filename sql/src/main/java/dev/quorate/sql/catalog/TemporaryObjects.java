package dev.quorate.sql.catalog;

import dev.quorate.sql.ast.DdlStatement.OnCommit;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The temporary tables and sequences of one session, which overlay the permanent catalog.
 *
 * <p>Their definitions are session state, carried as text with the settings. So they roll back,
 * reach the coordinator and survive a failover as settings do, and changing them takes no schema
 * lock and invalidates no other session's plans. Their rows are replicated like any others. See
 * journal/temporary-tables.md.
 *
 * @param records the encoded objects and comments
 * @param onCommit by table OID, the actions other than PRESERVE ROWS
 */
public record TemporaryObjects(List<byte[]> records, Map<Integer, OnCommit> onCommit) {
  /** Every session sees its own schema under one OID and name. */
  public static final Schema SCHEMA =
      new Schema(
          Catalog.TEMPORARY_SCHEMA_OID,
          "pg_temp_1",
          Acl.ownedBy(Catalog.BOOTSTRAP_ROLE_OID)
              .grant(Acl.PUBLIC, Set.of(Privilege.USAGE, Privilege.CREATE)));

  /** Returns whether {@code name} is the schema's name or its alias. */
  public static boolean isSchemaName(String name) {
    return name.equals("pg_temp") || name.equals(SCHEMA.name());
  }

  /** Returns whether the objects that {@code text} encodes need any work at commit. */
  public static boolean hasCommitActions(String text) {
    return !text.isEmpty() && text.charAt(0) != ';';
  }

  /** Is the inverse of {@link #encode}. */
  public static TemporaryObjects decode(String text) {
    List<byte[]> records = new ArrayList<>();
    Map<Integer, OnCommit> onCommit = new HashMap<>();
    int separator = text.indexOf(';');
    if (separator >= 0) {
      for (String action : split(text.substring(0, separator))) {
        int colon = action.indexOf(':');
        onCommit.put(
            Integer.parseInt(action.substring(0, colon)),
            OnCommit.valueOf(action.substring(colon + 1)));
      }
      split(text.substring(separator + 1))
          .forEach(record -> records.add(Base64.getDecoder().decode(record)));
    }
    return new TemporaryObjects(records, onCommit);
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
      records.add(CatalogCodec.encode(relation));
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
    return new TemporaryObjects(records, keptActions);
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

  /** Returns {@code oid:action,...;record,...} with the records in Base64, or "" for no objects. */
  String encode() {
    if (records.isEmpty()) {
      return "";
    }
    return onCommit.entrySet().stream()
            .map(entry -> entry.getKey() + ":" + entry.getValue())
            .collect(Collectors.joining(",", "", ";"))
        + records.stream()
            .map(Base64.getEncoder()::encodeToString)
            .collect(Collectors.joining(","));
  }

  /** Returns {@code permanent} with these objects, or with none if a type they use was dropped. */
  Catalog overlay(Catalog permanent) {
    Catalog catalog = permanent.withObject(SCHEMA.oid(), SCHEMA);
    try {
      for (byte[] record : records) {
        Object decoded = CatalogCodec.decode(record, permanent);
        catalog =
            decoded instanceof Comment[] comments
                ? catalog.withComments(comments[0].objectOid(), List.of(comments))
                : catalog.withObject(((Relation) decoded).oid(), (Relation) decoded);
      }
    } catch (UncheckedIOException _) {
      return permanent;
    }
    return catalog.asOverlayOf(permanent);
  }

  private static List<String> split(String list) {
    return list.isEmpty() ? List.of() : List.of(list.split(",", -1));
  }
}
