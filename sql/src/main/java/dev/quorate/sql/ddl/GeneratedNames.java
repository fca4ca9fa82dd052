package dev.quorate.sql.ddl;

import dev.quorate.sql.binder.ColumnNames;
import dev.quorate.sql.catalog.Constraint;
import dev.quorate.sql.catalog.Table;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Names indexes, constraints and sequences as PostgreSQL does: {@code table_columns_label}. */
final class GeneratedNames {
  private static final int MAX_NAME_BYTES = 63;

  private GeneratedNames() {}

  static String chooseRelationName(
      DdlContext context, Table table, List<String> columnNames, String label) {
    return choose(
        context,
        table,
        ColumnNames.numberDuplicates(columnNames),
        label,
        name -> context.getCatalog().findRelation(table.schemaOid(), name) != null);
  }

  static String chooseConstraintName(
      DdlContext context, Table table, List<String> columnNames, String label) {
    return choose(context, table, columnNames, label, _ -> false);
  }

  private static String choose(
      DdlContext context,
      Table table,
      List<String> columnNames,
      String label,
      Predicate<String> isTaken) {
    String columns = String.join("_", columnNames);

    Set<String> constraintNames =
        table.constraints().stream().map(Constraint::name).collect(Collectors.toSet());
    for (int suffix = 0; ; suffix++) {
      String name = join(table.name(), columns, suffix == 0 ? label : label + suffix);
      // The choice also depends on each name that it skips.
      context.editor.lockName(table.schemaOid(), name);
      if (!constraintNames.contains(name)
          && !context.getCatalog().hasConstraintName(table.schemaOid(), name)
          && !isTaken.test(name)) {
        return name;
      }
    }
  }

  /** Shortens the longer of the first two parts until the name fits. */
  private static String join(String tableName, String columns, String label) {
    String first = tableName;
    String second = columns;
    int availableBytes = MAX_NAME_BYTES - label.length() - (columns.isEmpty() ? 1 : 2);
    while (countBytes(first) + countBytes(second) > availableBytes) {
      if (countBytes(first) > countBytes(second)) {
        first = dropLastCodePoint(first);
      } else {
        second = dropLastCodePoint(second);
      }
    }
    return first + (columns.isEmpty() ? "" : "_" + second) + "_" + label;
  }

  private static int countBytes(String text) {
    return text.getBytes(StandardCharsets.UTF_8).length;
  }

  private static String dropLastCodePoint(String text) {
    return text.substring(0, text.offsetByCodePoints(text.length(), -1));
  }
}
