package dev.quorate.sql.catalog;

import dev.quorate.sql.ast.AlterAction.SetReplicaIdentity;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * The columns by which a consumer finds a changed row of a table. A table without a stored record
 * has the kind DEFAULT.
 *
 * @param indexOid 0 unless the kind is INDEX. If that index is dropped, no column remains
 */
public record ReplicaIdentity(int oid, int tableOid, SetReplicaIdentity.Kind kind, int indexOid)
    implements CatalogObject {

  public static ReplicaIdentity get(Catalog catalog, Table table) {
    ReplicaIdentity stored =
        catalog.findByName(
            ReplicaIdentity.class, CatalogMaps.GLOBAL_SCOPE, Integer.toString(table.oid()));
    return stored == null
        ? new ReplicaIdentity(0, table.oid(), SetReplicaIdentity.Kind.DEFAULT, 0)
        : stored;
  }

  @Override
  public String name() {
    return Integer.toString(tableOid);
  }

  /** Returns {@code pg_class.relreplident}. */
  public char getCode() {
    return Character.toLowerCase(kind.name().charAt(0));
  }

  public boolean isFull() {
    return kind == SetReplicaIdentity.Kind.FULL;
  }

  public @Nullable Index findIndex(Table table) {
    return table.indexes().stream()
        .filter(index ->
            kind == SetReplicaIdentity.Kind.DEFAULT ? index.isPrimary() : index.oid() == indexOid)
        .findFirst()
        .orElse(null);
  }

  public BitSet findColumns(Table table) {
    BitSet columns = new BitSet();
    Index index = findIndex(table);
    if (isFull()) {
      for (int position : table.getLivePositions()) {
        columns.set(position);
      }
    } else if (index != null) {
      index.keys().forEach(key -> columns.set(key.position()));
    }
    return columns;
  }
}
