package dev.quorate.sql.binder;

import dev.quorate.sql.ast.Expr;
import dev.quorate.sql.ast.Position;
import dev.quorate.sql.ast.Query;
import dev.quorate.sql.ast.SelectItem;
import dev.quorate.sql.ast.SortKey;
import dev.quorate.sql.ast.Trees;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Rewrites the names of a query's outputs, and the keys that refer to them, for printing. */
final class OutputNames {
  private OutputNames() {}

  /** Returns null if {@code query}, whose outputs have {@code oldNames}, cannot take aliases. */
  static @Nullable Query tryRenameOutputs(
      Query query, List<String> oldNames, List<String> newNames) {
    return switch (query.body()) {
      case Query.Values _ -> null;
      case Query.Select select -> {
        if (!canRenameItems(query, select, newNames)) {
          yield null;
        }
        List<SelectItem> items = new ArrayList<>();
        select
            .items()
            .forEach(item -> items.add(nameItem(item.expression(), newNames.get(items.size()))));
        yield replaceBody(query, ViewDeparser.replaceItems(select, items), query.orderBy());
      }
      case Query.SetOperation operation -> {
        Query left = tryRenameOutputs(operation.left(), oldNames, newNames);
        Query right = tryRenameOutputs(operation.right(), List.of(), newNames);
        List<SortKey> keys = query.orderBy().stream().map(key -> toOrdinal(key, oldNames)).toList();
        yield left == null || !Trees.findAll(keys, Expr.ColumnRef.class).isEmpty()
            ? null
            : replaceBody(
                query,
                new Query.SetOperation(
                    operation.operator(),
                    operation.all(),
                    left,
                    right == null ? operation.right() : right),
                keys);
      }
    };
  }

  static SelectItem nameItem(Expr value, String name) {
    return new SelectItem(
        value,
        value instanceof Expr.ColumnRef column && column.getColumnName().equals(name)
            ? null
            : name);
  }

  private static SortKey toOrdinal(SortKey key, List<String> outputNames) {
    int index =
        key.expression() instanceof Expr.ColumnRef column
            ? outputNames.indexOf(column.getColumnName())
            : -1;
    return index < 0
        ? key
        : new SortKey(
            new Expr.Literal(Expr.LiteralKind.INTEGER, Integer.toString(index + 1), Position.NONE),
            key.descending(),
            key.nullsFirst());
  }

  /** Returns whether each item is one column, and no key can refer to a name that changes. */
  private static boolean canRenameItems(Query query, Query.Select select, List<String> newNames) {
    if (select.items().stream().anyMatch(item -> item.expression().expandsInList())) {
      return false;
    }
    Set<String> changedNames = new HashSet<>();
    for (int index = 0; index < newNames.size(); index++) {
      String name = getName(select.items().get(index));
      if (!name.equals(newNames.get(index))) {
        changedNames.addAll(List.of(name, newNames.get(index)));
      }
    }
    return Trees.findAll(
            List.of(query.orderBy(), select.groupBy(), select.distinctOn()), Expr.ColumnRef.class)
        .stream()
        .noneMatch(key -> key.names().size() == 1 && changedNames.contains(key.getColumnName()));
  }

  private static Query replaceBody(Query query, Query.Body body, List<SortKey> orderBy) {
    return new Query(
        query.with(),
        body,
        orderBy,
        query.limit(),
        query.offset(),
        query.withTies(),
        query.locking());
  }

  /** Replaces each key that is the name or the ordinal of an output by that output. */
  static Query replaceKeys(Query query, Query.Select select, ResolvedNames names) {
    if (select.items().stream().anyMatch(item -> item.expression().expandsInList())
        || select.groupBy().stream().anyMatch(Expr.GroupingSet.class::isInstance)) {
      return query;
    }
    List<SelectItem> items = select.items();
    return replaceBody(
        query,
        new Query.Select(
            select.distinct(),
            select.distinctOn().stream().map(key -> replaceKey(key, items, names)).toList(),
            items,
            select.from(),
            select.where(),
            select.groupBy().stream().map(key -> replaceKey(key, items, names)).toList(),
            select.having(),
            select.windows()),
        query.orderBy().stream()
            .map(key ->
                new SortKey(
                    replaceKey(key.expression(), items, names), key.descending(), key.nullsFirst()))
            .toList());
  }

  private static Expr replaceKey(Expr key, List<SelectItem> items, ResolvedNames names) {
    int index =
        switch (key) {
          case Expr.Literal literal when literal.kind() == Expr.LiteralKind.INTEGER ->
              Integer.parseInt(literal.text()) - 1;
          case Expr.ColumnRef column when names.findValue(column) == null ->
              items.stream().map(OutputNames::getName).toList().indexOf(column.getColumnName());
          default -> -1;
        };
    if (index < 0) {
      return key;
    }
    Expr value = items.get(index).expression();
    return isUnambiguous(value, items) ? value : key;
  }

  private static String getName(SelectItem item) {
    return item.alias() != null ? item.alias() : ColumnNames.deriveName(item.expression());
  }

  /**
   * As a key, a literal or a bare name would denote another output, a row its fields, and a
   * repeated call the first of its results. Nested subqueries would double the text at each level.
   */
  private static boolean isUnambiguous(Expr value, List<SelectItem> items) {
    return switch (value) {
      case Expr.ColumnRef column -> column.names().size() > 1;
      case Expr.Literal _, Expr.Row _ -> false;
      default ->
          Collections.frequency(items.stream().map(SelectItem::expression).toList(), value) == 1
              && Trees.findAll(value, Query.class).isEmpty();
    };
  }
}
