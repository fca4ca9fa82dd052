package dev.quorate.sql.dml;

import dev.quorate.sql.catalog.Index;
import dev.quorate.sql.codec.KeyCodec;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.table.TableLayout;
import dev.quorate.transaction.SequenceRange;
import org.jspecify.annotations.Nullable;

/** Gives rows their keys: the primary key, or a row ID from a sequence with the table's OID. */
public final class RowKeys {
  private static final SequenceRange ROW_IDS = new SequenceRange(1, 1, 1, Long.MAX_VALUE, false);

  private final int tableOid;
  private final KeyCodec codec;
  private final @Nullable IndexWriter primaryKey;
  private final int[] positions;

  public RowKeys(TableExpressions expressions, TableLayout layout) {
    tableOid = expressions.getTable().oid();
    codec = layout.getKeyCodec();
    Index index = expressions.getTable().findPrimaryKey();
    primaryKey = index == null ? null : new IndexWriter(expressions, index);
    positions =
        index == null ? new int[0] : index.keys().stream().mapToInt(Index.Key::position).toArray();
  }

  public boolean usesRowIds() {
    return primaryKey == null;
  }

  /** Draws {@code count} consecutive row IDs in one step, and returns the first. */
  public long reserveRowIds(ExecutionContext context, int count) {
    // The values that a replay supplies are single IDs.
    return context
            .getTransaction()
            .nextSequenceValue(tableOid, new SequenceRange(count, count, 1, Long.MAX_VALUE, false))
        - count
        + 1;
  }

  public byte[] encodeRowId(long rowId) {
    return codec.encode(new Object[] {rowId});
  }

  public byte[] createKey(ExecutionContext context, Object[] row) {
    return primaryKey == null
        ? encodeRowId(context.nextSequenceValue(tableOid, ROW_IDS))
        : primaryKey.checkLength(codec.encodeRow(row, positions));
  }

  /** Returns the key of the new {@code row}, which is locked and which no other row has. */
  byte[] claimNewKey(ExecutionContext context, Object[] row) {
    byte[] key = createKey(context, row);
    claimKey(context, key, row);
    // Earlier releases could store a row ID that its sequence had not reserved.
    while (primaryKey == null && context.getTransaction().lockIfAbsent(key) != null) {
      key = createKey(context, row);
    }
    return key;
  }

  /** Locks the primary {@code key} of a row, and throws 23505 if another row has it. */
  void claimKey(ExecutionContext context, byte[] key, Object[] row) {
    if (primaryKey != null && context.getTransaction().lockIfAbsent(key) != null) {
      throw primaryKey.createViolation(context, row);
    }
  }
}
