package dev.quorate.sql.dml;

import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.catalog.CatalogReads;
import dev.quorate.sql.catalog.ClusterVersion;
import dev.quorate.sql.catalog.Column;
import dev.quorate.sql.catalog.Constraint;
import dev.quorate.sql.catalog.Index;
import dev.quorate.sql.catalog.Table;
import dev.quorate.sql.codec.KeyCodec;
import dev.quorate.sql.codec.KeySpace;
import dev.quorate.sql.codec.RowCodec;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.executor.Counters;
import dev.quorate.sql.executor.RelationCounter;
import dev.quorate.sql.function.Cast;
import dev.quorate.sql.function.CastContext;
import dev.quorate.sql.function.Casts;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.table.PartitionTree;
import dev.quorate.sql.table.TableLayout;
import dev.quorate.sql.type.DataType;
import dev.quorate.sql.type.Representation;
import dev.quorate.sql.type.Types;
import dev.quorate.transaction.KeyCursor;
import dev.quorate.transaction.TableLockMode;
import dev.quorate.transaction.Transaction;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Maps between the rows of a foreign key's child table and the keys of its parent's index. */
public final class ForeignKeyMapping {
  /**
   * A key of the referenced index.
   *
   * @param values in the order of the index's columns, and of their types. A timestamp that equals
   *     no date is its text.
   */
  public record Reference(byte[] key, Object[] values) {}

  /** PostgreSQL allows a foreign key within each of these, even with no implicit cast. */
  private static final List<Set<String>> OPERATOR_FAMILIES =
      List.of(
          Set.of("float4", "float8"),
          Set.of("date", "timestamp", "timestamptz"),
          Set.of("cidr", "inet"));

  /** The key of a timestamp that is not at midnight. No date has this value. */
  private static final long NO_DATE = Long.MAX_VALUE - 1;

  final Table child;
  final Table parent;
  final Constraint.ForeignKey constraint;

  /** The columns of each table, in the order of the referenced index. */
  final int[] childPositions;

  final int[] parentPositions;

  final TableLayout parentLayout;

  /** Whether a {@link Reference} is the key of the parent's row, and not of an index entry. */
  final boolean referencesRowKey;

  /**
   * Null unless the parent is partitioned. A {@link Reference} then has the key in its leaf's
   * index.
   */
  private final @Nullable PartitionTree parentPartitions;

  private final Index parentIndex;
  private final TableLayout childLayout;
  private final int[] ascendingChildPositions;
  private final KeyCodec parentCodec;

  /** An element is null where the child's value already has the parent's key encoding. */
  private final Cast[] castsToParent;

  /** An index of the child that starts with the foreign key's columns. */
  private final @Nullable Index childIndex;

  private volatile @Nullable RowCodec referenceCodec;

  /** Throws 42804 or 0A000 if the two tables' columns cannot be compared. */
  public ForeignKeyMapping(Catalog catalog, Table child, Constraint.ForeignKey constraint) {
    this.child = child;
    this.constraint = constraint;
    parent = catalog.get(Table.class, constraint.referencedTableOid());
    childLayout = new TableLayout(child);
    parentPartitions = parent.isPartitioned() ? PartitionTree.of(catalog, parent) : null;
    parentIndex = parent.getIndex(constraint.referencedIndexOid());
    parentLayout = new TableLayout(parent);
    referencesRowKey = parentIndex.isPrimary();
    parentCodec = TableLayout.createKeyCodec(parentIndex);
    parentPositions = parentIndex.keys().stream().mapToInt(Index.Key::position).toArray();
    childPositions =
        Arrays.stream(parentPositions)
            .map(position ->
                constraint.columns().get(constraint.referencedColumns().indexOf(position)))
            .toArray();
    ascendingChildPositions = Arrays.stream(childPositions).distinct().sorted().toArray();
    castsToParent = new Cast[childPositions.length];
    for (int index = 0; index < childPositions.length; index++) {
      castsToParent[index] =
          findCast(
              child.columns().get(childPositions[index]),
              parent.columns().get(parentPositions[index]));
    }
    childIndex =
        Arrays.stream(castsToParent).allMatch(cast -> cast == null)
            ? child.indexes().stream().filter(this::isUsable).findFirst().orElse(null)
            : null;
  }

  /**
   * Throws 42804 or 0A000 unless the types of a new or changed {@code constraint} can be compared.
   * A key of an earlier release can also have a cast that looks up a name, as from text to
   * regclass.
   */
  public static void checkTypes(Catalog catalog, Table child, Constraint.ForeignKey constraint) {
    ForeignKeyMapping mapping = new ForeignKeyMapping(catalog, child, constraint);
    for (int index = 0; index < mapping.childPositions.length; index++) {
      Column childColumn = child.columns().get(mapping.childPositions[index]);
      Column parentColumn = mapping.parent.columns().get(mapping.parentPositions[index]);
      if (refersToNarrowerType(childColumn.type(), parentColumn.type())) {
        catalog.requireClusterVersion(ClusterVersion.V4, "a foreign key to a narrower type");
      }
      if (looksUpName(childColumn.type(), parentColumn.type())) {
        throw mapping.createTypeMismatchError(childColumn, parentColumn);
      }
    }
  }

  private static boolean looksUpName(DataType source, DataType target) {
    return (source.isArray() && target.isArray())
        ? looksUpName(source.getElementType(), target.getElementType())
        : (source.getRepresentation() == Representation.STRING && Types.isOidAlias(target));
  }

  /** Returns what {@code childRow} references, or null if one of its columns is null. */
  public @Nullable Reference fromChildRow(ExecutionContext context, Object[] childRow) {
    Object[] values = new Object[childPositions.length];
    for (int index = 0; index < values.length; index++) {
      Object value = childRow[childPositions[index]];
      if (value == null) {
        return null;
      }
      values[index] =
          castsToParent[index] == null
              ? value
              : castsToParent[index].function().call(context, value);
    }
    return fromValues(values);
  }

  /** Returns the key of {@code parentRow}, or null if it has a null and so has no referrers. */
  @Nullable Reference fromParentRow(Object[] parentRow) {
    Object[] values = new Object[parentPositions.length];
    Arrays.setAll(values, index -> parentRow[parentPositions[index]]);
    return Arrays.asList(values).contains(null) ? null : fromValues(values);
  }

  Reference fromValues(Object[] values) {
    Object[] keyValues = values;
    for (int index = 0; index < values.length; index++) {
      if (isUnmatchedTimestamp(values, index)) {
        keyValues = keyValues.clone();
        keyValues[index] = NO_DATE;
      }
    }
    byte[] key = parentCodec.encode(keyValues);
    PartitionTree leaf =
        parentPartitions != null && Arrays.equals(keyValues, values)
            ? findParentLeaf(parentPartitions, values)
            : null;
    if (leaf != null) {
      System.arraycopy(
          KeySpace.DATA.getPrefix(leaf.getInheritedIndex(parentIndex).storageId()),
          0,
          key,
          0,
          KeySpace.PREFIX_LENGTH);
    }
    return new Reference(key, values);
  }

  /** Returns {@code reference} in the form of a temporary file. */
  byte[] encodeReference(Reference reference) {
    Object[] values = reference.values();
    Object[] fields = new Object[2 * values.length];
    for (int index = 0; index < values.length; index++) {
      fields[2 * index + (values[index] instanceof String ? 1 : 0)] = values[index];
    }
    return getReferenceCodec().encode(fields);
  }

  Reference decodeReference(byte[] encoded) {
    Object[] fields = getReferenceCodec().decode(encoded);
    Object[] values = new Object[parentPositions.length];
    Arrays.setAll(values, index -> fields[2 * index + (fields[2 * index] == null ? 1 : 0)]);
    return fromValues(values);
  }

  /**
   * Has two fields for each value, of which the second is for text, which can stand for a date. An
   * integer can be wider than the parent's column.
   */
  private RowCodec getReferenceCodec() {
    RowCodec codec = referenceCodec;
    if (codec == null) {
      List<DataType> types = new ArrayList<>();
      for (int position : parentPositions) {
        DataType type = parent.columns().get(position).type().getBaseType();
        types.add(type.isInteger() ? Types.INT8 : type);
        types.add(Types.TEXT);
      }
      codec = new RowCodec(types);
      referenceCodec = codec;
    }
    return codec;
  }

  /** Returns the child, or the partitioned table from which it inherits the constraint. */
  Table findDeclaringTable(Catalog catalog) {
    Table table = child;
    int oid = constraint.oid();
    while (table.partition() != null && table.partition().inheritedOids().containsKey(oid)) {
      oid = table.partition().inheritedOids().get(oid);
      table = catalog.get(Table.class, table.partition().parentOid());
    }
    return table;
  }

  /** A unique index has the partition keys of all levels as plain columns. */
  private @Nullable PartitionTree findParentLeaf(PartitionTree root, Object[] values) {
    Object[] row = new Object[parent.columns().size()];
    for (int index = 0; index < values.length; index++) {
      row[parentPositions[index]] = values[index];
    }
    PartitionTree node = root;
    while (node != null && !node.isLeaf()) {
      node =
          node.findChild(
              node.getMap().getKeyIndex().keys().stream()
                  .map(node::toRootKey)
                  .map(key -> row[key.position()])
                  .toArray());
    }
    return node;
  }

  /**
   * Keeps DDL off the table or partition that would store {@code reference}, and returns its
   * layout.
   */
  TableLayout lockParentStorage(Transaction transaction, Reference reference) {
    transaction.lockTable(parent.oid(), TableLockMode.WRITE);
    if (parentPartitions == null) {
      return parentLayout;
    }
    PartitionTree leaf = parentPartitions.findLeaf(reference.key());
    if (leaf == null) {
      parentPartitions
          .streamNodes()
          .filter(node -> !node.isLeaf())
          .forEach(node -> CatalogReads.recordMissingPartition(transaction, node.getTable().oid()));
      return parentLayout;
    }
    transaction.lockPartition(leaf.getTable().oid());
    return leaf.getLayout();
  }

  /** Returns whether both exist and are equal. Unmatched timestamps all have the same key. */
  boolean isSameReference(@Nullable Reference first, @Nullable Reference second) {
    if (first == null || second == null || !Arrays.equals(first.key(), second.key())) {
      return false;
    }
    for (int index = 0; index < first.values().length; index++) {
      if (isUnmatchedTimestamp(first.values(), index)
          && !first.values()[index].equals(second.values()[index])) {
        return false;
      }
    }
    return true;
  }

  private boolean isUnmatchedTimestamp(Object[] values, int index) {
    return castsToParent[index] != null
        && values[index] instanceof String
        && parent.columns().get(parentPositions[index]).type().is(Types.DATE);
  }

  /** Returns whether the child row that is stored as {@code childValue} has {@code reference}. */
  boolean isReferencing(ExecutionContext context, byte[] childValue, Reference reference) {
    Reference actual = fromStoredChild(context, childValue);
    return actual != null && Arrays.equals(actual.key(), reference.key());
  }

  /**
   * Passes {@code visitor} the key of each child row that has {@code reference} at the newest
   * commit. Returns false, and reads nothing, if the child has no suitable index.
   */
  boolean tryScanChildIndex(
      ExecutionContext context, Reference reference, Consumer<byte[]> visitor) {
    if (childIndex == null) {
      return false;
    }
    Transaction transaction = context.getTransaction();
    Counters<RelationCounter> counters = context.getCounters(child, childIndex);
    counters.increment(RelationCounter.SCANS);
    byte[] prefix =
        TableLayout.createKeyCodec(childIndex)
            .encode(reorder(reference.values(), childIndex), childPositions.length);
    try (KeyCursor cursor = transaction.scanForConstraint(prefix, KeyCodec.getSuccessor(prefix))) {
      while (cursor.next()) {
        counters.increment(RelationCounter.READ_ROWS);
        visitor.accept(
            childIndex.isPrimary() ? cursor.getKey() : childLayout.toRowKey(cursor.getValue()));
      }
    }
    transaction.recordConstraintScan(prefix, KeyCodec.getSuccessor(prefix));
    return true;
  }

  /** Passes {@code visitor} the reference and the key of each child row at the newest commit. */
  void scanChildTable(ExecutionContext context, BiConsumer<Reference, byte[]> visitor) {
    Transaction transaction = context.getTransaction();
    Counters<RelationCounter> counters = context.getCounters(child, null);
    counters.increment(RelationCounter.SCANS);
    try (KeyCursor cursor =
        transaction.scanForConstraint(childLayout.getStartKey(), childLayout.getEndKey())) {
      while (cursor.next()) {
        counters.increment(RelationCounter.READ_ROWS);
        Reference reference = fromStoredChild(context, cursor.getValue());
        if (reference != null) {
          visitor.accept(reference, cursor.getKey());
        }
      }
    }
    transaction.recordConstraintScan(childLayout.getStartKey(), childLayout.getEndKey());
  }

  /** Throws 23503 if {@code childRow}, which has a null in the key, breaks MATCH FULL. */
  public void checkNulls(ExecutionContext context, Object[] childRow) {
    if (constraint.matchFull()
        && Arrays.stream(childPositions).anyMatch(position -> childRow[position] != null)) {
      throw createChildViolation(
          context, "MATCH FULL does not allow mixing of null and nonnull key values.");
    }
  }

  public SqlException createMissingParentError(ExecutionContext context, Reference reference) {
    return createChildViolation(
        context,
        describe(context, child, childPositions, reference)
            + " is not present in table \""
            + parent.name()
            + "\".");
  }

  SqlException createStillReferencedError(ExecutionContext context, Reference reference) {
    String message =
        "update or delete on table \"%s\" violates foreign key constraint \"%s\" on table \"%s\""
            .formatted(parent.name(), constraint.name(), child.name());
    String detail =
        describe(context, parent, parentPositions, reference)
            + " is still referenced from table \""
            + child.name()
            + "\".";
    return Violations.create(
            context, SqlState.FOREIGN_KEY_VIOLATION, child, message, detail, parent)
        .with(SqlException.Field.CONSTRAINT, constraint.name());
  }

  private SqlException createChildViolation(ExecutionContext context, String detail) {
    String message =
        "insert or update on table \""
            + child.name()
            + "\" violates foreign key constraint \""
            + constraint.name()
            + "\"";
    return Violations.create(context, SqlState.FOREIGN_KEY_VIOLATION, child, message, detail)
        .with(SqlException.Field.CONSTRAINT, constraint.name());
  }

  private String describe(
      ExecutionContext context, Table table, int[] positions, Reference reference) {
    List<String> names = new ArrayList<>();
    List<DataType> types = new ArrayList<>();
    for (int index = 0; index < positions.length; index++) {
      names.add(table.columns().get(positions[index]).name());
      Column column =
          castsToParent[index] == null
              ? table.columns().get(positions[index])
              : parent.columns().get(parentPositions[index]);
      types.add(isUnmatchedTimestamp(reference.values(), index) ? Types.TEXT : column.type());
    }
    return Violations.describeKey(context, names, types, reference.values());
  }

  @Nullable Reference fromStoredChild(ExecutionContext context, byte[] childValue) {
    Object[] row = new Object[child.columns().size()];
    childLayout.getRowCodec().decodeColumns(childValue, ascendingChildPositions, row, 0);
    return fromChildRow(context, row);
  }

  private boolean isUsable(Index index) {
    int[] leadingPositions =
        index.keys().stream()
            .limit(childPositions.length)
            .mapToInt(Index.Key::position)
            .sorted()
            .toArray();
    return index.valid()
        && !index.isInverted()
        && index.predicate() == null
        && leadingPositions.length == childPositions.length
        && Arrays.equals(leadingPositions, ascendingChildPositions);
  }

  private Object[] reorder(Object[] values, Index index) {
    Object[] reordered = new Object[values.length];
    for (int target = 0; target < values.length; target++) {
      for (int source = 0; source < values.length; source++) {
        if (childPositions[source] == index.keys().get(target).position()) {
          reordered[target] = values[source];
        }
      }
    }
    return reordered;
  }

  private @Nullable Cast findCast(Column childColumn, Column parentColumn) {
    DataType source = childColumn.type();
    DataType target = parentColumn.type().getBaseType().withoutTypmod();
    if (source.is(target)
        || (source.isInteger() && target.isInteger())
        || (source.isComparable()
            && source.getRepresentation() == Representation.STRING
            && target.getRepresentation() == Representation.STRING)) {
      return null;
    }
    if (refersToNarrowerType(source, target)) {
      return target.is(Types.DATE) ? createExactDateCast() : null;
    }
    Cast cast = Casts.find(source, target, CastContext.IMPLICIT);
    if (cast == null) {
      if (haveSameOperatorFamily(source, target)) {
        throw SqlException.unsupported(
            "a foreign key from type %s to type %s"
                .formatted(source.getDisplayName(), target.getDisplayName()));
      }
      throw createTypeMismatchError(childColumn, parentColumn);
    }
    return cast;
  }

  private SqlException createTypeMismatchError(Column childColumn, Column parentColumn) {
    return new SqlException(
            SqlState.DATATYPE_MISMATCH,
            "foreign key constraint \"" + constraint.name() + "\" cannot be implemented")
        .with(
            SqlException.Field.DETAIL,
            "Key columns \"%s\" and \"%s\" are of incompatible types: %s and %s."
                .formatted(
                    childColumn.name(),
                    parentColumn.name(),
                    childColumn.type().getDisplayName(),
                    parentColumn.type().getDisplayName()));
  }

  /** Excludes {@code timestamptz}, whose parent row would depend on the session's time zone. */
  private static boolean refersToNarrowerType(DataType source, DataType target) {
    return (source.is(Types.FLOAT8) && target.is(Types.FLOAT4))
        || (source.is(Types.INET) && target.is(Types.CIDR))
        || (source.is(Types.TIMESTAMP) && target.is(Types.DATE));
  }

  private static Cast createExactDateCast() {
    Cast toDate = Casts.resolve(Types.TIMESTAMP, Types.DATE, CastContext.ASSIGNMENT);
    Cast toTimestamp = Casts.resolve(Types.DATE, Types.TIMESTAMP, CastContext.IMPLICIT);
    return new Cast(
        (context, timestamp) -> {
          Object date = Objects.requireNonNull(toDate.function().call(context, timestamp));
          return timestamp.equals(toTimestamp.function().call(context, date))
              ? date
              : Types.TIMESTAMP.formatText(timestamp, context.forIsoDates());
        },
        toDate.volatility(),
        false);
  }

  private static boolean haveSameOperatorFamily(DataType source, DataType target) {
    return (Types.isOidAlias(source) && Types.isOidAlias(target))
        || OPERATOR_FAMILIES.stream()
            .anyMatch(
                family -> family.contains(source.getName()) && family.contains(target.getName()));
  }
}
