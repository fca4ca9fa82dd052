package dev.quorate.sql.ddl;

import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.catalog.ClusterVersion;
import dev.quorate.sql.catalog.Constraint;
import dev.quorate.sql.catalog.PublicationMember;
import dev.quorate.sql.catalog.Table;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;

/**
 * The rules of UNLOGGED tables. They are stored and replicated like all others, but keep
 * PostgreSQL's restrictions, so that it can restore a dump of them.
 */
final class UnloggedTables {
  private UnloggedTables() {}

  /** Nodes of cluster version 3 cannot read the flag, and ignore the clause. */
  static boolean canStoreFlag(DdlContext context) {
    return context.getCatalog().getClusterVersion().isAtLeast(ClusterVersion.V4);
  }

  static void checkForeignKey(Table table, Table parent) {
    if (parent.unlogged() && !table.unlogged()) {
      throw new SqlException(
          SqlState.INVALID_TABLE_DEFINITION,
          "permanent table \"%s\" cannot reference unlogged table \"%s\""
              .formatted(table.name(), parent.name()));
    }
  }

  static void setUnlogged(DdlContext context, Table table, boolean isUnlogged) {
    if (table.isTemporary()) {
      throw new SqlException(
          SqlState.INVALID_TABLE_DEFINITION,
          "cannot change logged status of table \"" + table.name() + "\" because it is temporary");
    }
    if (table.unlogged() == isUnlogged || !canStoreFlag(context)) {
      return;
    }
    Catalog original = context.getCatalog();
    if (original.list(PublicationMember.class).stream()
        .anyMatch(member -> member.targetOid() == table.oid())) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "cannot change table \""
              + table.name()
              + "\" to unlogged because it is part of a publication");
    }
    Table changed = table.withUnlogged(isUnlogged);
    for (Constraint.ForeignKey key : table.getConstraints(Constraint.ForeignKey.class)) {
      if (key.referencedTableOid() != table.oid()) {
        checkForeignKey(changed, original.get(Table.class, key.referencedTableOid()));
      }
    }
    for (Catalog.Referrer referrer : original.getReferrersOfRows(table)) {
      if (referrer.table().oid() != table.oid()) {
        checkForeignKey(referrer.table(), changed);
      }
    }
    // PostgreSQL 15 changes only a table that has storage.
    if (!table.isPartitioned()) {
      context.editor.put(changed);
    }
  }
}
