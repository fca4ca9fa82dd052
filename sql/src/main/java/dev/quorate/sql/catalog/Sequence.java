package dev.quorate.sql.catalog;

import dev.quorate.sql.type.DataType;
import dev.quorate.sql.type.Types;
import dev.quorate.transaction.SequenceRange;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A sequence's definition. Its position is kept by the transaction layer.
 *
 * @param storageId the ID of that position; RESTART replaces it, which makes RESTART transactional
 * @param firstValue the first value under {@code storageId}: the START or RESTART value
 * @param owner the column that the sequence is dropped with
 */
public record Sequence(
    int oid,
    int schemaOid,
    String name,
    Acl acl,
    int storageId,
    long firstValue,
    DataType type,
    SequenceRange range,
    long cacheSize,
    @Nullable Owner owner)
    implements Relation {

  private static final List<Column> COLUMNS =
      List.of(
          Column.of("last_value", Types.INT8),
          Column.of("log_cnt", Types.INT8),
          Column.of("is_called", Types.BOOL));

  /** An identity column, a serial column, or the target of OWNED BY. */
  public record Owner(int tableOid, int position, boolean identity) {}

  @Override
  public List<Column> columns() {
    return COLUMNS;
  }

  /** Returns the range of the values under {@link #storageId}. */
  public SequenceRange toStorageRange() {
    return firstValue == range.start()
        ? range
        : new SequenceRange(
            firstValue, range.increment(), range.minimum(), range.maximum(), range.cycle());
  }

  public Sequence withName(int newSchemaOid, String newName) {
    return new Sequence(
        oid, newSchemaOid, newName, acl, storageId, firstValue, type, range, cacheSize, owner);
  }

  public Sequence withAcl(Acl newAcl) {
    return new Sequence(
        oid, schemaOid, name, newAcl, storageId, firstValue, type, range, cacheSize, owner);
  }

  public Sequence withStorage(int newStorageId, long newFirstValue) {
    return new Sequence(
        oid, schemaOid, name, acl, newStorageId, newFirstValue, type, range, cacheSize, owner);
  }

  /** Returns this unused sequence with the range and cache size of {@code other}. */
  public Sequence withParametersOf(Sequence other) {
    return new Sequence(
        oid,
        schemaOid,
        name,
        acl,
        storageId,
        other.range.start(),
        type,
        other.range,
        other.cacheSize,
        owner);
  }

  public Sequence withOwner(@Nullable Owner newOwner) {
    return new Sequence(
        oid, schemaOid, name, acl, storageId, firstValue, type, range, cacheSize, newOwner);
  }
}
