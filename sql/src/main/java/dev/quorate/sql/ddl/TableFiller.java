package dev.quorate.sql.ddl;

import dev.quorate.sql.catalog.Index;
import dev.quorate.sql.catalog.Table;
import dev.quorate.sql.dml.IndexWriter;
import dev.quorate.sql.dml.RowKeys;
import dev.quorate.sql.dml.TableExpressions;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.table.TableLayout;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Writes the rows and index entries of a table whose storage is new. */
final class TableFiller {
  private final ExecutionContext context;
  private final TableLayout layout;
  private final RowKeys keys;
  private final List<IndexWriter> secondaryIndexes = new ArrayList<>();
  private final BulkWriter output;
  private @Nullable IndexWriter primaryKey;

  /** Stores {@code table} in the catalog. */
  TableFiller(DdlContext ddl, Table table) {
    ddl.editor.put(table);
    context = ddl.createExecutionContext();
    TableExpressions expressions = ddl.createExpressions(table);
    layout = new TableLayout(table);
    keys = new RowKeys(expressions, layout);
    List<Integer> storageIds = new ArrayList<>(List.of(table.storageId()));
    for (Index index : table.indexes()) {
      if (index.isPrimary()) {
        primaryKey = new IndexWriter(expressions, index);
      } else {
        secondaryIndexes.add(new IndexWriter(expressions, index));
        storageIds.add(index.storageId());
      }
    }
    output = new BulkWriter(context, storageIds);
  }

  /**
   * Adds {@code row}. If it is a duplicate, a later call throws {@code duplicateError}'s result.
   */
  void addRow(Object[] row, Function<IndexWriter, SqlException> duplicateError) {
    byte[] key = keys.createKey(context, row);
    IndexWriter primary = primaryKey;
    output.add(
        key,
        layout.getRowCodec().encode(row),
        primary == null ? null : () -> duplicateError.apply(primary));
    for (IndexWriter index : secondaryIndexes) {
      output.addIndexEntry(index, row, key, duplicateError);
    }
  }

  void finish() {
    output.finish();
  }
}
