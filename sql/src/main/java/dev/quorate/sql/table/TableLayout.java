package dev.quorate.sql.table;

import dev.quorate.sql.catalog.Column;
import dev.quorate.sql.catalog.Index;
import dev.quorate.sql.catalog.Table;
import dev.quorate.sql.codec.KeyCodec;
import dev.quorate.sql.codec.KeyColumn;
import dev.quorate.sql.codec.KeySpace;
import dev.quorate.sql.codec.ReorderedRowCodec;
import dev.quorate.sql.codec.RowCodec;
import dev.quorate.sql.type.DataType;
import dev.quorate.sql.type.Types;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The codecs of one version of a table. It is immutable; a plan creates it once. */
public final class TableLayout {
  private final byte[] prefix;
  private final byte[] endKey;
  private final KeyCodec keyCodec;
  private final RowCodec rowCodec;

  /** Null unless this is the layout of a partitioned table, whose rows are those of its leaves. */
  private final @Nullable PartitionTree partitions;

  public TableLayout(Table table) {
    this(table, createRowCodec(table), null);
  }

  TableLayout(PartitionTree root) {
    this(root.getTable(), createRowCodec(root.getTable()), root);
  }

  /** Creates the layout that decodes the rows of {@code partition} as those of {@code root}. */
  TableLayout(Table partition, TableLayout root, ColumnMap columns) {
    this(
        partition,
        columns.isIdentity()
            ? createRowCodec(partition)
            : new ReorderedRowCodec(
                root.rowCodec, createRowCodec(partition), columns::toPartitionPosition),
        null);
  }

  private TableLayout(Table table, RowCodec rowCodec, @Nullable PartitionTree partitions) {
    this.rowCodec = rowCodec;
    this.partitions = partitions;
    prefix = KeySpace.DATA.getPrefix(table.storageId());
    endKey = KeySpace.DATA.getPrefix(table.storageId() + 1);
    Index primaryKey = table.findPrimaryKey();
    keyCodec =
        primaryKey == null
            ? new KeyCodec(prefix, List.of(KeyColumn.createAscending(Types.INT8)))
            : createKeyCodec(primaryKey);
  }

  private static RowCodec createRowCodec(Table table) {
    List<Column> columns = table.columns();
    DataType[] types = new DataType[columns.size()];
    Object[] missingValues = new Object[columns.size()];
    for (int position = 0; position < types.length; position++) {
      Column column = columns.get(position);
      if (!column.dropped()) {
        types[position] = column.type();
        if (column.missingValue() != null) {
          missingValues[position] =
              new RowCodec(List.of(column.type())).decodeColumn(column.missingValue(), 0);
        }
      }
    }
    return new RowCodec(types, missingValues);
  }

  /**
   * Returns the codec of the leading part of {@code index}'s keys. The primary key's codec gives
   * row keys. With no values, a codec gives the start of the index.
   */
  public static KeyCodec createKeyCodec(Index index) {
    return new KeyCodec(
        KeySpace.DATA.getPrefix(index.storageId()),
        index.isInverted()
            ? List.of(KeyColumn.createAscending(Types.INT8))
            : index.keys().stream()
                .map(key -> new KeyColumn(key.type(), key.descending(), key.nullsFirst()))
                .toList());
  }

  /** Returns {@code value} in the form of {@link Column#missingValue}. */
  public static byte[] encodeMissingValue(DataType type, Object value) {
    return new RowCodec(List.of(type)).encode(new Object[] {value});
  }

  /** Returns the codec of row keys: the primary key's columns, or one bigint row ID. */
  public KeyCodec getKeyCodec() {
    return keyCodec;
  }

  public RowCodec getRowCodec() {
    return rowCodec;
  }

  /** Returns the codec of the row with {@code key}, which only a partitioned table needs. */
  public RowCodec getRowCodec(byte @Nullable [] key) {
    return partitions == null
        ? rowCodec
        : partitions.getLeaf(Objects.requireNonNull(key)).getLayout().rowCodec;
  }

  public @Nullable PartitionTree getPartitions() {
    return partitions;
  }

  /** Returns the inclusive start of the table's rows. */
  public byte[] getStartKey() {
    return prefix;
  }

  /** Returns the exclusive end of the table's rows. */
  public byte[] getEndKey() {
    return endKey;
  }

  /** Returns the key of the row whose secondary index entry has the value {@code locator}. */
  public byte[] toRowKey(byte[] locator) {
    return concatenate(prefix, locator);
  }

  public static byte[] toLocator(byte[] rowKey) {
    return Arrays.copyOfRange(rowKey, KeySpace.PREFIX_LENGTH, rowKey.length);
  }

  public static byte[] concatenate(byte[] head, byte[] tail) {
    byte[] result = Arrays.copyOf(head, head.length + tail.length);
    System.arraycopy(tail, 0, result, head.length, tail.length);
    return result;
  }
}
