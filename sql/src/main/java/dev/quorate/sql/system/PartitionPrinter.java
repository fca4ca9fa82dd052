package dev.quorate.sql.system;

import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.catalog.Index;
import dev.quorate.sql.catalog.PartitionBound;
import dev.quorate.sql.catalog.PartitionKey;
import dev.quorate.sql.catalog.Table;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.type.DataType;
import dev.quorate.sql.type.Types;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Prints partition keys and bounds, with the output settings of a session. */
final class PartitionPrinter {
  /**
   * With the partition's OID appended, this is {@code relpartbound}, which {@code pg_get_expr}
   * prints.
   */
  static final String BOUND_PREFIX = "{PARTITIONBOUNDSPEC :relid ";

  private final ExecutionContext context;
  private final Catalog catalog;

  PartitionPrinter(ExecutionContext context) {
    this.context = context.forBindingOnly();
    catalog = context.getCatalog();
  }

  String printKey(Table table) {
    return getKey(table).strategy() + " (" + String.join(", ", printKeyParts(table)) + ")";
  }

  /** Returns null if the partition that {@code node} names no longer exists. */
  @Nullable String printBound(String node) {
    Table table =
        catalog.find(Table.class, Integer.parseInt(node.substring(BOUND_PREFIX.length())));
    if (table == null || table.partition() == null) {
      return null;
    }
    Table parent = catalog.get(Table.class, table.partition().parentOid());
    return switch (table.partition().bound()) {
      case PartitionBound.Default _ -> "DEFAULT";
      case PartitionBound.Values list -> "FOR VALUES IN " + printDatums(parent, list.values());
      case PartitionBound.Range range ->
          "FOR VALUES FROM "
              + printDatums(parent, range.from())
              + " TO "
              + printDatums(parent, range.to());
      case PartitionBound.Hash hash ->
          "FOR VALUES WITH (modulus " + hash.modulus() + ", remainder " + hash.remainder() + ")";
    };
  }

  /** Returns the condition that the rows of {@code table} satisfy, or null if there is none. */
  @Nullable String printConstraint(Table table) {
    List<String> conditions =
        catalog.listAncestry(table).reversed().stream()
            .skip(1)
            .map(this::printOwnConstraint)
            .filter(Objects::nonNull)
            .toList();
    return conditions.isEmpty() ? null : joinConditions(conditions, "AND");
  }

  private @Nullable String printOwnConstraint(Table table) {
    Table parent = Objects.requireNonNull(catalog.findParent(table));
    List<String> parts = printKeyParts(parent);
    return switch (Objects.requireNonNull(table.partition()).bound()) {
      case PartitionBound.Default _ -> {
        List<String> others =
            catalog.getPartitions(parent).stream()
                .filter(other -> other.oid() != table.oid())
                .map(this::printOwnConstraint)
                .toList();
        yield others.isEmpty() ? null : "(NOT " + joinConditions(others, "OR") + ")";
      }
      case PartitionBound.Values list -> {
        DataType type = getKey(parent).keys().getFirst().type();
        List<PartitionBound.Datum> values =
            list.values().stream().filter(datum -> datum.decode(type) != null).toList();
        boolean hasNull = values.size() < list.values().size();
        List<String> tests =
            new ArrayList<>(
                List.of("(" + parts.getFirst() + (hasNull ? " IS NULL)" : " IS NOT NULL)")));
        if (!values.isEmpty()) {
          tests.add(
              "("
                  + parts.getFirst()
                  + (values.size() == 1
                      ? " = " + printDatum(type, values.getFirst())
                      : " IN " + printDatums(parent, values))
                  + ")");
        }
        yield joinConditions(tests, hasNull ? "OR" : "AND");
      }
      case PartitionBound.Range range -> {
        List<String> tests =
            new ArrayList<>(parts.stream().map(part -> "(" + part + " IS NOT NULL)").toList());
        addLimitTest(tests, parent, range.from(), ">=", ">");
        addLimitTest(tests, parent, range.to(), "<", "<=");
        yield joinConditions(tests, "AND");
      }
      case PartitionBound.Hash hash ->
          "satisfies_hash_partition('%d'::oid, %d, %d, %s)"
              .formatted(parent.oid(), hash.modulus(), hash.remainder(), String.join(", ", parts));
    };
  }

  private void addLimitTest(
      List<String> tests,
      Table parent,
      List<PartitionBound.Datum> limit,
      String operator,
      String operatorBeforeMaximum) {
    List<PartitionBound.Datum> values =
        limit.stream().takeWhile(datum -> datum.kind() == PartitionBound.Datum.Kind.VALUE).toList();
    String comparison =
        limit.getLast().kind() == PartitionBound.Datum.Kind.MAXVALUE
            ? operatorBeforeMaximum
            : operator;
    List<String> parts = printKeyParts(parent).subList(0, values.size());
    if (values.size() == 1) {
      tests.add(
          "("
              + parts.getFirst()
              + " "
              + comparison
              + " "
              + printDatum(getKey(parent).keys().getFirst().type(), values.getFirst())
              + ")");
    } else if (!values.isEmpty()) {
      tests.add(
          "(("
              + String.join(", ", parts)
              + ") "
              + comparison
              + " "
              + printDatums(parent, values)
              + ")");
    }
  }

  private static String joinConditions(List<String> conditions, String operator) {
    return conditions.size() == 1
        ? conditions.getFirst()
        : "(" + String.join(" " + operator + " ", conditions) + ")";
  }

  private List<String> printKeyParts(Table table) {
    DefinitionPrinter printer = new DefinitionPrinter(context, false);
    return getKey(table).keys().stream().map(part -> printer.printKey(table, part)).toList();
  }

  /** The values of a list all have the type of the only key column. */
  private String printDatums(Table parent, List<PartitionBound.Datum> datums) {
    List<Index.Key> keys = getKey(parent).keys();
    return IntStream.range(0, datums.size())
        .mapToObj(index ->
            printDatum(keys.get(Math.min(index, keys.size() - 1)).type(), datums.get(index)))
        .collect(Collectors.joining(", ", "(", ")"));
  }

  private String printDatum(DataType type, PartitionBound.Datum datum) {
    Object value = datum.decode(type);
    if (value == null) {
      return datum.kind() == PartitionBound.Datum.Kind.VALUE ? "NULL" : datum.kind().name();
    }
    if (type.is(Types.BOOL)) {
      return value.toString();
    }
    String text = type.formatText(value, context);
    boolean isPlainNumber =
        Character.isDigit(text.isEmpty() ? ' ' : text.charAt(0))
            && (type.is(Types.INT4) || (type.is(Types.NUMERIC) && text.contains(".")));
    return isPlainNumber ? text : "'" + text.replace("'", "''") + "'";
  }

  private static PartitionKey getKey(Table table) {
    return Objects.requireNonNull(table.partitionKey());
  }
}
