package dev.quorate.server.logical;

import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.catalog.Publication;
import dev.quorate.sql.catalog.PublishedTable;
import dev.quorate.sql.catalog.ReplicaIdentity;
import dev.quorate.sql.catalog.Table;
import dev.quorate.sql.codec.RowCodec;
import dev.quorate.sql.dml.RowFilters;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.expression.Scalar;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.table.ColumnMap;
import dev.quorate.sql.table.TableLayout;
import dev.quorate.sql.type.DataType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** How the publications of one stream send the changes of one version of a table. */
final class TableMapping {
  /** The table under whose name the changes are sent: the table itself or an ancestor. */
  final Table relation;

  /** The columns that are sent, by their positions in {@link #relation}. */
  final int[] positions;

  final DataType[] types;
  final ReplicaIdentity identity;
  final boolean isViaRoot;

  /** Whether the stream has the relation's description in this version. */
  boolean isDescribed;

  private final RowCodec codec;
  private final ColumnMap columnMap;

  /** Has the published actions. A row must pass one of the filters, unless there is none. */
  private final Map<Publication.Action, List<Scalar>> filtersByAction =
      new EnumMap<>(Publication.Action.class);

  private TableMapping(ExecutionContext context, Table table, List<PublishedTable> publications) {
    Catalog catalog = context.getCatalog();
    relation =
        publications.stream()
            .map(PublishedTable::relation)
            .min(Comparator.comparingInt(candidate -> catalog.listAncestry(candidate).size()))
            .orElseThrow();
    List<PublishedTable> topmost =
        publications.stream()
            .filter(published -> published.relation().oid() == relation.oid())
            .toList();
    if (topmost.stream().map(PublishedTable::listColumns).distinct().count() > 1) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "cannot use different column lists for table \"%s\" in different publications"
              .formatted(relation.name()));
    }
    positions = topmost.getFirst().listColumns().stream().mapToInt(Integer::intValue).toArray();
    types =
        Arrays.stream(positions)
            .mapToObj(position -> relation.columns().get(position).type())
            .toArray(DataType[]::new);
    identity = ReplicaIdentity.get(catalog, relation);
    isViaRoot = topmost.stream().anyMatch(published -> published.publication().viaRoot());
    codec = new TableLayout(table).getRowCodec();
    columnMap = ColumnMap.of(relation, table);
    for (Publication.Action action : Publication.Action.values()) {
      if (publications.stream().anyMatch(published -> published.publishes(action))) {
        filtersByAction.put(action, compileFilters(context, topmost, action));
      }
    }
  }

  /** Returns null if none of {@code publicationOids} includes {@code table}. */
  static @Nullable TableMapping create(
      ExecutionContext context, Table table, Set<Integer> publicationOids) {
    List<PublishedTable> publications =
        PublishedTable.listAll(context.getCatalog(), table).stream()
            .filter(published -> publicationOids.contains(published.publication().oid()))
            .toList();
    if (!table.isPartitioned() && !publications.stream().allMatch(TableMapping::namesOnlyParents)) {
      publications =
          publications.stream().filter(published -> !namesOnlyParents(published)).toList();
    }
    return publications.isEmpty() ? null : new TableMapping(context, table, publications);
  }

  /**
   * Such a publication adds a partitioned table to the TRUNCATE of its partitions, which another
   * one publishes. PostgreSQL needs that name if the table has a foreign key to a truncated one.
   */
  private static boolean namesOnlyParents(PublishedTable published) {
    return published.publication().viaRoot()
        && published.relation().isPartitioned()
        && published.publication().actions().equals(List.of(Publication.Action.TRUNCATE));
  }

  private static List<Scalar> compileFilters(
      ExecutionContext context, List<PublishedTable> publications, Publication.Action action) {
    List<Scalar> filters = new ArrayList<>();
    for (PublishedTable published : publications) {
      String filter = published.findFilter();
      if (published.publishes(action)) {
        if (filter == null) {
          return List.of();
        }
        filters.add(RowFilters.compile(context, published.relation(), filter));
      }
    }
    return filters;
  }

  boolean publishes(Publication.Action action) {
    return filtersByAction.containsKey(action);
  }

  /** Returns the stored row {@code value} in the positions of {@link #relation}. */
  Object[] decodeRow(byte[] value) {
    return columnMap.toParentRow(codec.decode(value));
  }

  boolean passesFilters(ExecutionContext context, Publication.Action action, Object[] row) {
    List<Scalar> filters = Objects.requireNonNull(filtersByAction.get(action));
    return filters.isEmpty()
        || filters.stream().anyMatch(filter -> filter.test(row, context.forStoredExpressions()));
  }
}
