package dev.quorate.sql;

import dev.quorate.sql.catalog.Acl;
import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.catalog.ClusterVersion;
import dev.quorate.sql.catalog.Column;
import dev.quorate.sql.catalog.Privilege;
import dev.quorate.sql.catalog.Table;
import dev.quorate.sql.type.TypeCategory;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Detects the changes of tables after which PostgreSQL reads a prepared statement's text again.
 * Every node computes the same hash of collections of strings and numbers, but not of enums.
 */
final class TableDigests {
  private TableDigests() {}

  static long computeDigest(Catalog catalog, Collection<Integer> tableOids) {
    // Members of earlier releases compare their digests with those of this one.
    boolean isVersion5 = catalog.getClusterVersion().isAtLeast(ClusterVersion.V5);
    long digest = 1;
    for (int oid : tableOids) {
      Table table = catalog.get(Table.class, oid);
      digest +=
          List.of(
                  table.name(),
                  table.storageId(),
                  table.getStorageIds().stream().sorted().toList(),
                  table.constraints().stream().map(constraint -> constraint.oid()).toList(),
                  table.columns().stream()
                      .map(column -> describeColumn(column, isVersion5))
                      .toList())
              .hashCode();
      if (isVersion5) {
        digest += List.of(table.estimatedRowCount(), describeAcl(table.acl())).hashCode();
      }
    }
    return digest;
  }

  private static List<Object> describeColumn(Column column, boolean isVersion5) {
    // The rename of a label rewrites the text of a default, which is no change of the table.
    boolean omitsText =
        isVersion5 && column.type().contains(part -> part.getCategory() == TypeCategory.ENUM);
    return List.of(
        column.name(),
        column.type().getDeclaredOid(),
        column.type().getTypmod(),
        column.notNull(),
        column.dropped(),
        omitsText ? column.expression() != null : String.valueOf(column.expression()));
  }

  private static List<Object> describeAcl(Acl acl) {
    return List.of(
        acl.ownerOid(),
        describeGrants(acl.grants()),
        collectNames(acl.revokedFromOwner()),
        collectNames(acl.rowSecurity()));
  }

  private static Map<Integer, Set<String>> describeGrants(Map<Integer, Set<Privilege>> grants) {
    return grants.entrySet().stream()
        .collect(Collectors.toMap(Map.Entry::getKey, grant -> collectNames(grant.getValue())));
  }

  private static Set<String> collectNames(Set<? extends Enum<?>> values) {
    return values.stream().map(Enum::name).collect(Collectors.toSet());
  }
}
