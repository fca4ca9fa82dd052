package dev.quorate.sql.binder;

import dev.quorate.sql.ast.FromItem;
import dev.quorate.sql.catalog.Column;
import dev.quorate.sql.catalog.NameResolver;
import dev.quorate.sql.catalog.Relation;
import dev.quorate.sql.catalog.ViewDefinition;
import dev.quorate.sql.executor.PartitionOid;
import dev.quorate.sql.expression.Scalar;
import dev.quorate.sql.expression.Slot;
import dev.quorate.sql.planner.BoundTable;
import dev.quorate.sql.table.PartitionTree;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An item of FROM, as name resolution sees it.
 *
 * @param name null for a join that has no alias
 * @param relation the catalog relation, if the item is one
 * @param relationColumns the present columns of {@code relation}. An alias or a view's text may
 *     know them by other names, and a view's text does not see those that were added later.
 * @param isQualifiedOnly whether an enclosing join supplies the unqualified column names
 * @param isScalar whether the item is a function whose whole-row value is its only column
 * @param presence if not null, a slot that is null when an outer join found no row of the item
 * @param partitionOid {@code tableoid}, if the item is a partitioned table
 */
record Source(
    @Nullable String name,
    @Nullable Relation relation,
    List<BoundColumn> columns,
    List<BoundColumn> relationColumns,
    Lockable lockable,
    boolean isQualifiedOnly,
    boolean isScalar,
    @Nullable Slot presence,
    @Nullable Scalar partitionOid) {
  static Source of(@Nullable String name, List<BoundColumn> columns, Lockable lockable) {
    return new Source(name, null, columns, List.of(), lockable, false, false, null, null);
  }

  /** Returns the source of {@code relation}, which has one value for each position. */
  static Source ofRelation(
      String name, Relation relation, List<? extends Scalar> values, Lockable lockable) {
    List<BoundColumn> columns = new ArrayList<>(values.size());
    for (int position = 0; position < relation.columns().size(); position++) {
      Column column = relation.columns().get(position);
      if (!column.dropped()) {
        columns.add(new BoundColumn(column.name(), values.get(position), relation.oid(), position));
      }
    }
    return new Source(name, relation, columns, columns, lockable, false, false, null, null);
  }

  static Source ofTable(BoundTable table, NameResolver resolver) {
    Source source =
        ofRelation(
            table.getName(),
            table.getTable(),
            table.getColumns(),
            table.getTable().isMaterializedView()
                ? Lockable.forbid("a materialized view")
                : new Lockable(List.of(table), List.of(), null)
                    .withRelation(table.getTable(), resolver));
    PartitionTree partitions = table.getPartitions();
    return partitions == null
        ? source
        : new Source(
            source.name,
            source.relation,
            source.columns,
            source.columns,
            source.lockable,
            false,
            false,
            null,
            new PartitionOid(partitions, table.getKeyAndValueSlots().getFirst()));
  }

  /** Returns the columns as the text of the view that has {@code reference} knows them. */
  Source asSeenByView(ViewDefinition.@Nullable Reference reference) {
    if (reference == null) {
      return this;
    }
    List<String> names = reference.columnNames();
    List<BoundColumn> visible =
        columns.stream()
            .filter(column -> column.position() < names.size())
            .map(column -> column.withName(names.get(column.position())))
            .toList();
    return new Source(
        name,
        relation,
        visible,
        relationColumns,
        lockable,
        isQualifiedOnly,
        isScalar,
        presence,
        partitionOid);
  }

  Source withAlias(FromItem.@Nullable Alias alias) {
    if (alias == null) {
      return this;
    }
    List<BoundColumn> renamed =
        BoundColumn.rename(columns, alias.columnNames(), "table \"" + alias.name() + "\"");
    return new Source(
        alias.name(),
        relation,
        renamed,
        relationColumns,
        lockable,
        isQualifiedOnly,
        isScalar,
        presence,
        partitionOid);
  }

  Source asJoinMember(boolean isNullable) {
    return new Source(
        name,
        relation,
        columns,
        relationColumns,
        isNullable ? lockable.asNullable() : lockable,
        true,
        isScalar,
        presence,
        partitionOid);
  }

  /** Keeps the slot of an inner outer join, which an enclosing one also sets to null. */
  Source withPresence(Slot slot) {
    return presence != null
        ? this
        : new Source(
            name,
            relation,
            columns,
            relationColumns,
            lockable,
            isQualifiedOnly,
            isScalar,
            slot,
            partitionOid);
  }
}
