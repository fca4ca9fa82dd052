package dev.quorate.sql.dml;

import dev.quorate.sql.ast.Expr;
import dev.quorate.sql.ast.Position;
import dev.quorate.sql.catalog.CatalogReads;
import dev.quorate.sql.catalog.Index;
import dev.quorate.sql.catalog.Table;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.expression.Scalar;
import dev.quorate.sql.expression.Scalars;
import dev.quorate.sql.expression.Slot;
import dev.quorate.sql.parser.Parser;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.table.PartitionTree;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Finds the leaf of a partitioned table for a row, which has the positions of the table that
 * compiled the keys.
 */
final class PartitionRouter {
  private final PartitionTree root;
  private final Map<PartitionTree, Scalar[]> keysByNode = new HashMap<>();

  PartitionRouter(TableExpressions expressions) {
    root = PartitionTree.of(expressions.getCatalog(), expressions.getTable());
    root.streamNodes()
        .filter(node -> !node.isLeaf())
        .forEach(node -> keysByNode.put(node, compileKey(expressions, node.getTable())));
  }

  /** Compiles the partition key of {@code owner} over the columns of a table above or below it. */
  static Scalar[] compileKey(TableExpressions expressions, Table owner) {
    return Objects.requireNonNull(owner.partitionKey()).keys().stream()
        .map(key ->
            expressions.compileIndexKey(
                key.expression() == null
                    ? new Expr.ColumnRef(
                        List.of(owner.columns().get(key.position()).name()), Position.NONE)
                    : Parser.parseExpression(key.expression())))
        .toArray(Scalar[]::new);
  }

  static Object[] evaluateKey(ExecutionContext context, Scalar[] key, Object[] row) {
    Object[] values = new Object[key.length];
    for (int index = 0; index < key.length; index++) {
      values[index] =
          key[index].evaluate(
              row, key[index] instanceof Slot ? context : context.forStoredExpressions());
    }
    return values;
  }

  PartitionTree getRoot() {
    return root;
  }

  /** Returns the columns that decide the leaf. */
  BitSet getKeyColumns() {
    return Scalars.getSlots(keysByNode.values().stream().flatMap(Arrays::stream).toList());
  }

  /** Returns the leaf for {@code row}, locked for writing, or throws 23514. */
  PartitionTree lockLeaf(ExecutionContext context, Object[] row) {
    PartitionTree node = root;
    while (!node.isLeaf()) {
      Object[] values = evaluateKey(context, Objects.requireNonNull(keysByNode.get(node)), row);
      PartitionTree child = node.findChild(values);
      if (child == null) {
        throw createNoPartitionError(context, node.getTable(), values);
      }
      node = child;
      context.getTransaction().lockPartition(node.getTable().oid());
    }
    return node;
  }

  private static SqlException createNoPartitionError(
      ExecutionContext context, Table table, Object[] values) {
    CatalogReads.recordMissingPartition(context.getTransaction(), table.oid());
    List<Index.Key> keys = Objects.requireNonNull(table.partitionKey()).keys();
    List<String> names =
        keys.stream()
            .map(key ->
                key.expression() == null
                    ? table.columns().get(key.position()).name()
                    : key.expression())
            .toList();
    return Violations.create(
        context,
        SqlState.CHECK_VIOLATION,
        table,
        "no partition of relation \"" + table.name() + "\" found for row",
        "Partition key of the failing row contains (%s) = (%s)."
            .formatted(
                String.join(", ", names),
                Violations.formatValues(
                    context, keys.stream().map(Index.Key::type).toList(), values)));
  }
}
