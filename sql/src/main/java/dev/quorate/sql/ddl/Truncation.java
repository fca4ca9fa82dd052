package dev.quorate.sql.ddl;

import dev.quorate.sql.ast.DdlStatement;
import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.catalog.NameResolver;
import dev.quorate.sql.catalog.Privilege;
import dev.quorate.sql.catalog.Sequence;
import dev.quorate.sql.catalog.Table;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.transaction.TableLockMode;
import java.util.ArrayList;
import java.util.List;

/** TRUNCATE, which gives tables new storage and so takes constant time. */
final class Truncation {
  private Truncation() {}

  static void truncate(DdlContext context, DdlStatement.Truncate statement) {
    NameResolver resolver = context.createResolver();
    Catalog catalog = context.getCatalog();
    List<Table> tables =
        new ArrayList<>(
            statement.tables().stream().map(resolver::resolveTable).distinct().toList());
    for (int index = 0; index < tables.size(); index++) {
      Table table = tables.get(index);
      resolver.requireTablePrivilege(table, Privilege.TRUNCATE);
      for (Catalog.Referrer referrer : catalog.getReferrers(table.oid())) {
        Table child = referrer.table();
        if (tables.stream().noneMatch(listed -> listed.oid() == child.oid())) {
          if (!statement.cascade()) {
            throw new SqlException(
                    SqlState.FEATURE_NOT_SUPPORTED,
                    "cannot truncate a table referenced in a foreign key constraint")
                .with(
                    SqlException.Field.DETAIL,
                    "Table \"" + child.name() + "\" references \"" + table.name() + "\".")
                .with(
                    SqlException.Field.HINT,
                    "Truncate table \""
                        + child.name()
                        + "\" at the same time, or use TRUNCATE ... CASCADE.");
          }
          context.addNotice(
              SqlState.SUCCESSFUL_COMPLETION,
              "truncate cascades to table \"" + child.name() + "\"");
          tables.add(child);
        }
      }
    }
    for (Table table : tables) {
      context.lockTable(table.oid(), TableLockMode.EXCLUSIVE);
      context.discardStorage(table);
      context.editor.put(StorageBuilder.assignNewStorage(context, table).withEstimatedRowCount(-1));
      if (statement.restartIdentity()) {
        for (Sequence sequence : catalog.getOwnedSequences(table.oid())) {
          context.requireOwner(sequence);
          SequenceDdl.restart(context, sequence, sequence.range().start());
        }
      }
    }
  }
}
