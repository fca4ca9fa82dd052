package dev.quorate.sql.upgrade;

import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.catalog.Constraint;
import dev.quorate.sql.catalog.DatabaseDefinition;
import dev.quorate.sql.catalog.Index;
import dev.quorate.sql.catalog.Relation;
import dev.quorate.sql.catalog.Schema;
import dev.quorate.sql.catalog.Table;
import dev.quorate.sql.catalog.TimeZoneData;
import dev.quorate.sql.catalog.UpgradeState;
import dev.quorate.sql.codec.KeySpace;
import dev.quorate.sql.dml.GeneratedColumns;
import dev.quorate.sql.dml.IndexWriter;
import dev.quorate.sql.dml.PartitionConstraint;
import dev.quorate.sql.dml.TableExpressions;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.expression.Scalar;
import dev.quorate.sql.expression.Scalars;
import dev.quorate.sql.parser.Identifiers;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.runtime.MaintenanceTimeout;
import dev.quorate.sql.table.TableLayout;
import dev.quorate.transaction.KeyCursor;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Compares the indexes, bounds, generated columns and checks of a table with its rows, in one
 * snapshot.
 */
public final class TableVerifier {
  static final String OTHER_TIME_ZONE_RULES =
      "this node can neither use nor verify it, since its time zone data, %s, is not the coordinator's"
          .formatted(TimeZoneData.LOCAL.version());

  private final ExecutionContext context;
  private final Table table;
  private final TableLayout layout;

  /** A checksum of a set of entries that does not depend on their order, so scans suffice. */
  private static final class EntryChecksum {
    private long entryCount;
    private long sum;

    void addEntry(byte[] key, byte[] locator) {
      long hash = key.length;
      for (byte[] part : List.of(key, locator)) {
        for (byte element : part) {
          hash = (hash ^ (element & 0xff)) * 0x9e3779b97f4a7c15L;
          hash ^= hash >>> 32;
        }
      }
      entryCount++;
      sum += hash;
    }
  }

  public TableVerifier(ExecutionContext context, Table table) {
    this.context = context;
    this.table = table;
    layout = new TableLayout(table);
  }

  /** Returns one line for each problem. It skips the index of an unfinished concurrent build. */
  public List<String> findProblems() {
    return MaintenanceTasks.run(context, table, new MaintenanceTimeout(), this::listProblems);
  }

  private List<String> listProblems() {
    List<String> problems = new ArrayList<>();
    UpgradeState state = context.getCatalog().getUpgradeState();
    for (Index index : table.indexes()) {
      if (index.isPrimary()) {
        continue;
      }
      String problem = state.defectsByStorageId().get(index.storageId());
      if (problem == null && context.getCatalog().hasOtherTimeZoneRules(index)) {
        problem = OTHER_TIME_ZONE_RULES;
      }
      if (problem == null && index.valid()) {
        problem = findMismatch(index);
      }
      if (problem != null) {
        problems.add(describeProblem(context.getCatalog(), index, problem));
      }
    }
    String boundsProblem = table.partition() == null ? null : findBoundsProblem();
    if (boundsProblem != null) {
      problems.add("table " + formatName(context.getCatalog(), table) + ": " + boundsProblem);
    }
    if (context.getCatalog().hasOtherTimeZoneRules(table)) {
      problems.add(describeOtherTimeZoneRules(context.getCatalog(), table));
      return problems;
    }
    String columnProblem = GeneratedColumns.existIn(table) ? findGeneratedColumnProblem() : null;
    if (columnProblem != null) {
      problems.add("table " + formatName(context.getCatalog(), table) + ": " + columnProblem);
    }
    for (Constraint.Check check : findViolatedChecks()) {
      problems.add(
          "table %s: some rows violate the check constraint %s"
              .formatted(formatName(context.getCatalog(), table), Identifiers.quote(check.name())));
    }
    return problems;
  }

  /** Queries that prune partitions miss such rows. */
  private @Nullable String findBoundsProblem() {
    long[] rowCount = {0};
    try {
      PartitionConstraint constraint =
          new PartitionConstraint(new TableExpressions(context, table));
      visitRows((_, value) -> {
        if (!constraint.test(context, layout.getRowCodec().decode(value))) {
          rowCount[0]++;
        }
      });
    } catch (SqlException e) {
      if (e.getState().describesAttempt()) {
        throw e;
      }
      return "a partition key cannot be computed: " + e.getMessage();
    }
    return rowCount[0] == 0
        ? null
        : ("%d rows are outside the bounds of this partition; delete them from it and insert them"
                + " into the partitioned table")
            .formatted(rowCount[0]);
  }

  private @Nullable String findGeneratedColumnProblem() {
    try {
      long staleRowCount =
          visitStaleRows(
              new GeneratedColumns(new TableExpressions(context, table), _ -> true), _ -> {});
      return staleRowCount == 0
          ? null
          : "a generated column differs from its expression in " + staleRowCount + " rows";
    } catch (SqlException e) {
      if (!e.getState().describesDefinition()) {
        throw e;
      }
      return "one of its expressions is no longer valid: " + e.getMessage();
    }
  }

  /**
   * Omits a check that depends on the time or on its writer's settings, which a row may violate
   * without any fault.
   */
  Set<Constraint.Check> findViolatedChecks() {
    Set<Constraint.Check> violated = new LinkedHashSet<>();
    Map<Constraint.Check, Scalar> conditions = new LinkedHashMap<>();
    TableExpressions expressions = new TableExpressions(context, table);
    for (Constraint.Check check : table.getConstraints(Constraint.Check.class)) {
      try {
        if (check.validated()) {
          conditions.put(check, expressions.compileCheck(check.expression()));
        }
      } catch (SqlException e) {
        if (!e.getState().describesDefinition()) {
          throw e;
        }
        violated.add(check);
      }
    }
    conditions
        .values()
        .removeIf(
            condition -> !Scalars.isImmutable(condition) || Scalars.mayFormatFloats(condition));
    if (!conditions.isEmpty()) {
      visitRows((_, value) -> {
        Object[] row = layout.getRowCodec().decode(value);
        conditions.forEach((check, condition) -> {
          if (isViolated(condition, row)) {
            violated.add(check);
          }
        });
      });
    }
    return violated;
  }

  private boolean isViolated(Scalar condition, Object[] row) {
    try {
      return condition.evaluate(row, context) instanceof Boolean holds && !holds;
    } catch (SqlException e) {
      if (e.getState().describesAttempt()) {
        throw e;
      }
      // The writer of the row may have had a privilege that the table's owner lacks.
      return e.getState() != SqlState.INSUFFICIENT_PRIVILEGE;
    }
  }

  static String describeProblem(Catalog catalog, Index index, String problem) {
    return "index " + formatName(catalog, index) + ": " + problem;
  }

  static String describeOtherTimeZoneRules(Catalog catalog, Table table) {
    return "a generated column or check of table %s: %s"
        .formatted(formatName(catalog, table), OTHER_TIME_ZONE_RULES);
  }

  static String formatName(Catalog catalog, Relation relation) {
    return (catalog.getDatabaseOid() == DatabaseDefinition.DEFAULT_OID
            ? ""
            : Identifiers.quote(catalog.getDatabase().name()) + ".")
        + Identifiers.quote(catalog.get(Schema.class, relation.schemaOid()).name())
        + "."
        + Identifiers.quote(relation.name());
  }

  /** Returns how the secondary {@code index} differs from the rows, or null if it agrees. */
  @Nullable String findMismatch(Index index) {
    EntryChecksum expected = new EntryChecksum();
    try {
      IndexWriter writer = new IndexWriter(new TableExpressions(context, table), index);
      int[] positions = writer.getColumns().stream().toArray();
      visitRows((locator, value) -> {
        Object[] row = new Object[table.columns().size()];
        layout.getRowCodec().decodeColumns(value, positions, row, 0);
        for (IndexWriter.Entry entry : writer.computeEntries(context, row, locator)) {
          expected.addEntry(entry.key(), locator);
        }
      });
    } catch (SqlException e) {
      if (e.getState().describesAttempt()) {
        throw e;
      }
      return "an entry cannot be computed: " + e.getMessage();
    }
    EntryChecksum actual = new EntryChecksum();
    visitEntries(index, actual::addEntry);
    return expected.entryCount == actual.entryCount && expected.sum == actual.sum
        ? null
        : "its %d entries differ from the %d that the rows give"
            .formatted(actual.entryCount, expected.entryCount);
  }

  /** Passes the key of each row with a stale generated column, and returns their number. */
  long visitStaleRows(GeneratedColumns columns, Consumer<byte[]> visitor) {
    long[] rowCount = {0};
    visitRows((locator, value) -> {
      if (columns.isStale(context, value)) {
        rowCount[0]++;
        visitor.accept(layout.toRowKey(locator));
      }
    });
    return rowCount[0];
  }

  /** Passes the locator and the encoded value of each row. */
  void visitRows(BiConsumer<byte[], byte[]> visitor) {
    visitStorage(
        table.storageId(), (key, value) -> visitor.accept(TableLayout.toLocator(key), value));
  }

  /** Passes the key and the locator of each entry. */
  void visitEntries(Index index, BiConsumer<byte[], byte[]> visitor) {
    visitStorage(index.storageId(), visitor);
  }

  private void visitStorage(int storageId, BiConsumer<byte[], byte[]> visitor) {
    try (KeyCursor cursor =
        context
            .getReader()
            .scanWithoutValidation(
                KeySpace.DATA.getPrefix(storageId),
                KeySpace.DATA.getPrefix(storageId + 1),
                false)) {
      while (cursor.next()) {
        context
            .getSecurity()
            .runRestrictedAction(table, () -> visitor.accept(cursor.getKey(), cursor.getValue()));
      }
    }
  }
}
