package dev.quorate.sql.planner;

import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.catalog.Index;
import dev.quorate.sql.catalog.IndexState;
import dev.quorate.sql.codec.KeyCodec;
import dev.quorate.sql.expression.Compare;
import dev.quorate.sql.expression.Implications;
import dev.quorate.sql.expression.Junction;
import dev.quorate.sql.expression.OrderKey;
import dev.quorate.sql.expression.Scalar;
import dev.quorate.sql.expression.Scalars;
import dev.quorate.sql.table.PartitionTree;
import dev.quorate.sql.table.TableLayout;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An index as the planner sees it, with its keys as expressions over the slots of one table.
 *
 * @param definition null for the hidden row ID of a table that has no primary key
 * @param order the keys, followed by those of the primary key, by which equal keys are ordered
 * @param predicate the conjuncts of a partial index
 */
record BoundIndex(
    @Nullable Index definition,
    KeyCodec codec,
    List<OrderKey> keys,
    List<OrderKey> order,
    List<Scalar> predicate) {
  /** Returns the usable indexes of both kinds of {@code table}, starting with the table itself. */
  static List<BoundIndex> bindAll(BoundTable table, Planner.IndexBinder binder, Catalog catalog) {
    Index primaryKey = table.getTable().findPrimaryKey();
    List<OrderKey> primaryKeys =
        primaryKey == null ? List.of() : bindKeys(primaryKey, table, binder);
    List<BoundIndex> indexes = new ArrayList<>();
    indexes.add(
        new BoundIndex(
            primaryKey, table.getLayout().getKeyCodec(), primaryKeys, primaryKeys, List.of()));
    for (Index index : table.getTable().indexes()) {
      if (index.valid()
          && !index.isPrimary()
          && catalog.getIndexState(index) == IndexState.TRUSTED) {
        List<OrderKey> keys = bindKeys(index, table, binder);
        List<OrderKey> order = new ArrayList<>(keys);
        order.addAll(primaryKeys);
        List<Scalar> predicate =
            index.predicate() == null
                ? List.of()
                : Junction.getConjuncts(binder.bindExpression(table, index.predicate()));
        indexes.add(
            new BoundIndex(index, TableLayout.createKeyCodec(index), keys, order, predicate));
      }
    }
    return indexes;
  }

  /** Returns whether a key or the predicate can depend on {@code extra_float_digits}. */
  boolean mayFormatFloats() {
    return Stream.concat(OrderKey.getValues(keys).stream(), predicate.stream())
        .anyMatch(Scalars::mayFormatFloats);
  }

  /**
   * Returns the partition key of {@code table} as an index, so that pruning derives bounds as a
   * scan does.
   */
  static BoundIndex bindPartitionKey(
      BoundTable table, PartitionTree node, Planner.IndexBinder binder) {
    Index stored = node.getMap().getKeyIndex();
    Index index = stored.withDefinition(stored.keys().stream().map(node::toRootKey).toList(), null);
    List<OrderKey> keys = bindKeys(index, table, binder);
    return new BoundIndex(index, TableLayout.createKeyCodec(index), keys, keys, List.of());
  }

  private static List<OrderKey> bindKeys(
      Index index, BoundTable table, Planner.IndexBinder binder) {
    List<OrderKey> keys = new ArrayList<>();
    for (Index.Key key : index.keys()) {
      Scalar value =
          key.expression() == null
              ? table.getColumns().get(key.position())
              : binder.bindExpression(table, key.expression());
      keys.add(new OrderKey(value, key.descending(), key.nullsFirst()));
    }
    return keys;
  }

  boolean isTable() {
    return definition == null || definition.isPrimary();
  }

  boolean isInverted() {
    return definition != null && definition.isInverted();
  }

  /** See {@link Index#callsRoutine}. */
  boolean mayHaveStaleEntries() {
    return definition != null && definition.callsRoutine();
  }

  boolean isUnique() {
    return definition != null && definition.isUnique();
  }

  /** Returns whether every row that satisfies {@code conjuncts} has an entry. */
  boolean coversRows(List<Scalar> conjuncts) {
    return predicate.isEmpty()
        || Implications.implies(Junction.and(conjuncts), Junction.and(predicate));
  }

  /** Returns 1 if the right operand is a lower bound, -1 if it is an upper bound, and else 0. */
  static int getDirection(Compare compare) {
    return switch (compare.comparison()) {
      case GREATER, GREATER_OR_EQUAL -> 1;
      case LESS, LESS_OR_EQUAL -> -1;
      case EQUAL, NOT_EQUAL -> 0;
    };
  }
}
