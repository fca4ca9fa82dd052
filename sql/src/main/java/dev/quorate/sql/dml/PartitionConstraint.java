package dev.quorate.sql.dml;

import dev.quorate.sql.catalog.CatalogReads;
import dev.quorate.sql.catalog.Table;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.expression.Scalar;
import dev.quorate.sql.expression.Scalars;
import dev.quorate.sql.expression.Slot;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.table.PartitionMap;
import dev.quorate.sql.table.PartitionTree;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/** Tests whether a row belongs in a partition: each table above it must route the row toward it. */
public final class PartitionConstraint {
  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  private record Level(Table parent, Scalar[] key, PartitionMap map, int expectedOid) {}

  private final Table table;
  private final List<Level> levels = new ArrayList<>();

  public PartitionConstraint(TableExpressions expressions) {
    table = expressions.getTable();
    List<Table> ancestry = expressions.getCatalog().listAncestry(table);
    for (int index = 1; index < ancestry.size(); index++) {
      Table parent = ancestry.get(index);
      levels.add(
          new Level(
              parent,
              PartitionRouter.compileKey(expressions, parent),
              PartitionTree.of(expressions.getCatalog(), parent).getMap(),
              ancestry.get(index - 1).oid()));
    }
  }

  /** Returns the columns that {@link #test} reads. */
  public BitSet getColumns() {
    return Scalars.getSlots(levels.stream().flatMap(level -> Arrays.stream(level.key)).toList());
  }

  public boolean test(ExecutionContext context, Object[] row) {
    for (Level level : levels) {
      if (level.map.findPartition(evaluateKey(context, level, row)) != level.expectedOid) {
        return false;
      }
    }
    return true;
  }

  /** In maintenance, a key gets no privilege from a partition that has another owner. */
  private static Object[] evaluateKey(ExecutionContext context, Level level, Object[] row) {
    return context.isInRestrictedOperation()
            && context.getCurrentRole().oid() != level.parent.acl().ownerOid()
            && !Arrays.stream(level.key).allMatch(Slot.class::isInstance)
        ? context
            .getSecurity()
            .runRestricted(level.parent, () -> PartitionRouter.evaluateKey(context, level.key, row))
        : PartitionRouter.evaluateKey(context, level.key, row);
  }

  SqlException createViolation(ExecutionContext context, Object[] row) {
    // A handler can commit what it has learned of a sibling, whose removal locks no default.
    for (Level level : levels) {
      int oid = level.map.findPartition(evaluateKey(context, level, row));
      if (oid != level.expectedOid && oid != PartitionMap.NO_PARTITION) {
        CatalogReads.record(context.getTransaction(), oid);
      }
    }
    return Violations.create(
        context,
        SqlState.CHECK_VIOLATION,
        table,
        "new row for relation \"" + table.name() + "\" violates partition constraint",
        Violations.describeRow(context, table, row));
  }
}
