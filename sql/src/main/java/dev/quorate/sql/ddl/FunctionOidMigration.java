package dev.quorate.sql.ddl;

import dev.quorate.sql.catalog.ClusterVersion;
import dev.quorate.sql.catalog.Index;
import dev.quorate.sql.catalog.IndexState;
import dev.quorate.sql.catalog.Table;
import dev.quorate.sql.function.FunctionOids;
import dev.quorate.sql.type.ArrayValue;
import dev.quorate.sql.type.DataType;
import dev.quorate.sql.type.Resources;
import dev.quorate.sql.type.Types;
import dev.quorate.transaction.TableLockMode;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Translates the {@code regproc} and {@code regprocedure} values of cluster versions 1 and 2, whose
 * releases each numbered the functions differently, to those of {@link FunctionOids}.
 */
final class FunctionOidMigration {
  /** The OIDs that any release up to cluster version 3 gave to a function. */
  private static final long FIRST_OID = 7000;

  private static final long LAST_OID = 8091;

  /**
   * Is added to an OID that has no translation, as when the two releases of version 1 disagree on
   * it. The sum names no object, so it prints as a number that still shows the old one.
   */
  private static final long UNASSIGNED_OID_OFFSET = 4_000_000_000L;

  private final Map<Long, Long> newOidsByOldOid = new HashMap<>();

  private FunctionOidMigration(ClusterVersion version) {
    // Each range is VERSION,FIRST_OID,LAST_OID,OFFSET.
    for (String range :
        Resources.readWords(FunctionOidMigration.class, "function-oid-ranges.txt")) {
      long[] fields = Arrays.stream(range.split(",", -1)).mapToLong(Long::parseLong).toArray();
      for (long oid = fields[1]; fields[0] == version.getNumber() && oid <= fields[2]; oid++) {
        newOidsByOldOid.put(oid, oid + fields[3]);
      }
    }
  }

  /** Rewrites each table with such a column. No session runs at these versions. */
  static void run(DdlContext context) {
    FunctionOidMigration migration =
        new FunctionOidMigration(context.getCatalog().getClusterVersion());
    for (Table table : context.getCatalog().list(Table.class)) {
      List<Integer> positions =
          table.getLivePositions().stream()
              .filter(position -> namesFunctions(table.columns().get(position).type()))
              .toList();
      if (!positions.isEmpty()) {
        migration.rewriteTable(context, table, positions);
      }
    }
  }

  private static boolean namesFunctions(DataType type) {
    DataType scalarType = type.isArray() ? type.getElementType() : type;
    return scalarType.is(Types.REGPROC) || scalarType.is(Types.REGPROCEDURE);
  }

  /** An index whose build could fail, and so prevent the upgrade, keeps its unused entries. */
  private void rewriteTable(DdlContext context, Table table, List<Integer> positions) {
    context.lockTable(table.oid(), TableLockMode.EXCLUSIVE);
    List<Index> keptIndexes =
        table.indexes().stream()
            .filter(index ->
                !index.valid()
                    || context.getCatalog().needsRepairAfterUpgrade(index)
                    || context.getCatalog().getIndexState(index) == IndexState.DEFECTIVE)
            .toList();
    Table rewritten =
        table.withIndexes(
            table.indexes().stream().filter(index -> !keptIndexes.contains(index)).toList());
    StorageBuilder.rewriteTable(
        context,
        rewritten,
        rewritten,
        oldRow -> {
          Object[] row = oldRow.clone();
          positions.stream()
              .filter(position -> row[position] != null)
              .forEach(position -> row[position] = translateValue(row[position]));
          return row;
        });
    keptIndexes.forEach(
        index -> context.editor.put(context.getTable(table.oid()).withIndex(index)));
  }

  private Object translateValue(Object value) {
    if (value instanceof ArrayValue array) {
      return array.mapElements(this::translateValue);
    }
    return value instanceof Long oid && oid >= FIRST_OID && oid <= LAST_OID
        ? newOidsByOldOid.getOrDefault(oid, oid + UNASSIGNED_OID_OFFSET)
        : value;
  }
}
