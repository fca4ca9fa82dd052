package dev.quorate.server.subscription;

import dev.quorate.sql.ast.QualifiedName;
import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.catalog.Column;
import dev.quorate.sql.catalog.Schema;
import dev.quorate.sql.catalog.Table;
import dev.quorate.sql.dml.SubscribedTableWriter;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.type.DataType;
import dev.quorate.sql.type.TypeContext;
import dev.quorate.sql.type.Values;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Converts the tuples of a published relation to rows of the local table. Columns match by name.
 */
final class TableMapping {
  private final Table table;

  /** The local position of each published column. */
  private final int[] positions;

  private final DataType[] types;
  private final BitSet publishedColumns = new BitSet();
  private final BitSet identityColumns = new BitSet();
  private final SubscribedTableWriter writer;
  private final boolean hasComputedDefaults;

  TableMapping(ExecutionContext context, StreamMessage.Relation relation, Table table) {
    this.table = table;
    positions = resolveColumns(table, relation.columnNames());
    types = new DataType[positions.length];
    for (int index = 0; index < positions.length; index++) {
      types[index] = table.columns().get(positions[index]).type();
      publishedColumns.set(positions[index]);
      identityColumns.set(positions[index], relation.identityColumns().get(index));
    }
    hasComputedDefaults =
        table.getLivePositions().stream()
            .filter(position -> !publishedColumns.get(position))
            .map(table.columns()::get)
            .anyMatch(column ->
                column.generation() == Column.Generation.NONE && column.expression() != null);
    writer =
        new SubscribedTableWriter(
            context, table, publishedColumns, identityColumns, relation.isFullIdentity());
  }

  /** Returns whether a column that is not published has a default expression. */
  boolean hasComputedDefaults() {
    return hasComputedDefaults;
  }

  static Table resolveTable(Catalog catalog, QualifiedName name) {
    Table table = findTable(catalog, name);
    if (table != null) {
      return table;
    }
    throw new SqlException(
        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
        "logical replication target relation \"" + name + "\" does not exist");
  }

  static @Nullable Table findTable(Catalog catalog, QualifiedName name) {
    Schema schema = catalog.findSchema(Objects.requireNonNull(name.schema()));
    return schema != null
            && catalog.findRelation(schema.oid(), name.name()) instanceof Table table
            && !table.isMaterializedView()
        ? table
        : null;
  }

  static QualifiedName getName(Catalog catalog, Table table) {
    return QualifiedName.of(catalog.get(Schema.class, table.schemaOid()).name(), table.name());
  }

  static int[] resolveColumns(Table table, List<String> names) {
    int[] positions = names.stream().mapToInt(table::findColumn).toArray();
    for (int index = 0; index < positions.length; index++) {
      if (positions[index] < 0
          || table.columns().get(positions[index]).generation() == Column.Generation.STORED) {
        throw new SqlException(
            SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
            "logical replication target relation \"%s\" is missing replicated column: \"%s\""
                .formatted(table.name(), names.get(index)));
      }
    }
    return positions;
  }

  @SuppressWarnings("ReferenceEquality") // An update that keeps its key has one tuple.
  void applyChange(ExecutionContext context, StreamMessage.RowChange change) {
    Object[] identity = change.identity();
    Object[] newTuple = change.newTuple();
    if (newTuple == null) {
      writer.deleteRow(
          context, parseRow(context, Objects.requireNonNull(identity), identityColumns));
      return;
    }
    Object[] newRow = parseRow(context, newTuple, publishedColumns);
    if (identity == null) {
      writer.insertRow(context, newRow);
    } else {
      writer.updateRow(
          context,
          identity == newTuple ? newRow : parseRow(context, identity, identityColumns),
          newRow,
          findSentColumns(newTuple));
    }
  }

  /** Returns the key of the row that {@code identity} names, or null. It is thread-safe. */
  byte @Nullable [] findRowKey(Object[] identity) {
    // This context runs no constraint of a domain.
    return writer.findRowKey(parseRow(TypeContext.DEFAULT, identity, identityColumns));
  }

  private BitSet findSentColumns(Object[] tuple) {
    BitSet columns = publishedColumns;
    for (int index = 0; index < tuple.length; index++) {
      if (StreamMessage.UNCHANGED.equals(tuple[index])) {
        columns = (BitSet) columns.clone();
        columns.clear(positions[index]);
      }
    }
    return columns;
  }

  private Object[] parseRow(TypeContext context, Object[] tuple, BitSet columns) {
    if (tuple.length != positions.length) {
      throw StreamMessage.createViolation(
          "a tuple has %d columns; expected %d".formatted(tuple.length, positions.length));
    }
    Object[] row = new Object[table.columns().size()];
    long rowBytes = 0;
    long parsedBytes = 0;
    for (int index = 0; index < tuple.length; index++) {
      if (columns.get(positions[index])) {
        switch (tuple[index]) {
          case String text -> row[positions[index]] = types[index].parseText(text, context);
          case ByteBuffer bytes ->
              row[positions[index]] = types[index].parseBinary(bytes.duplicate(), context);
          case null -> types[index].checkDomain(null, context);
          default -> {}
        }
        parsedBytes = Values.reserveParsedRow(parsedBytes, row[positions[index]]);
        rowBytes = Values.reserveRow(rowBytes, row[positions[index]]);
      }
    }
    return row;
  }
}
