package dev.quorate.sql.catalog;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.quorate.sql.type.DataType;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An index of a table. The primary key's index is the table itself, and has its storage ID.
 *
 * @param includedColumns the positions of the INCLUDE columns, which are recorded but not stored
 * @param predicate the SQL text of a partial index's condition
 * @param valid false while a concurrent build runs: writers maintain the index, readers ignore it
 * @param deferral null unless the index is that of a deferrable constraint
 * @param method null for a B-tree
 */
public record Index(
    int oid,
    int schemaOid,
    String name,
    int tableOid,
    int storageId,
    Kind kind,
    List<Key> keys,
    List<Integer> includedColumns,
    @Nullable String predicate,
    boolean valid,
    @JsonInclude(JsonInclude.Include.NON_NULL) Constraint.@Nullable Timing deferral,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable IndexMethod method)
    implements Relation {

  public enum Kind {
    PRIMARY,
    UNIQUE,
    UNIQUE_NULLS_NOT_DISTINCT,
    NON_UNIQUE
  }

  /**
   * One part of an index's key.
   *
   * @param position the table column, or -1 if the part is an expression
   * @param expression the SQL text of the expression, or null if the part is a column
   */
  public record Key(
      int position,
      @Nullable String expression,
      String name,
      DataType type,
      boolean descending,
      boolean nullsFirst) {
    public Key withSource(@Nullable String newExpression, String newName, DataType newType) {
      return new Key(position, newExpression, newName, newType, descending, nullsFirst);
    }
  }

  /** Returns whether the index has neither a predicate nor an expression. */
  public boolean coversPlainColumns() {
    return predicate == null && keys.stream().allMatch(key -> key.expression() == null);
  }

  /**
   * Returns whether a key or the predicate calls a user's function. An entry is deleted by
   * computing it again, and such a function can change its result, so an entry then only locates a
   * candidate.
   */
  public boolean callsRoutine() {
    return !coversPlainColumns()
        && getExpressions().stream().anyMatch(RoutineDefinition::mayBeCalledBy);
  }

  public String getMethodName() {
    return method == null ? IndexMethod.BTREE : method.name();
  }

  /**
   * Returns whether a row has an entry for each token of its keys, in place of one ordered entry.
   */
  public boolean isInverted() {
    return getMethodName().equals(IndexMethod.GIN);
  }

  public boolean isExclusion() {
    return method != null && !method.exclusionOperators().isEmpty();
  }

  public boolean isPrimary() {
    return kind == Kind.PRIMARY;
  }

  /** Returns whether no two rows ever have one key, which a deferrable index does not ensure. */
  public boolean isUnique() {
    return kind != Kind.NON_UNIQUE && deferral == null;
  }

  /** An index has no privileges of its own; its table's owner controls it. */
  @Override
  public Acl acl() {
    return Acl.ownedBy(Catalog.BOOTSTRAP_ROLE_OID);
  }

  @Override
  public List<Column> columns() {
    return keys.stream().map(key -> Column.of(key.name(), key.type())).toList();
  }

  /** Returns the text of the key expressions and of the predicate. */
  public List<String> getExpressions() {
    return Stream.concat(keys.stream().map(Key::expression), Stream.ofNullable(predicate))
        .filter(Objects::nonNull)
        .toList();
  }

  public Index withName(int newSchemaOid, String newName) {
    return new Index(
        oid,
        newSchemaOid,
        newName,
        tableOid,
        storageId,
        kind,
        keys,
        includedColumns,
        predicate,
        valid,
        deferral,
        method);
  }

  public Index withDefinition(List<Key> newKeys, @Nullable String newPredicate) {
    return new Index(
        oid,
        schemaOid,
        name,
        tableOid,
        storageId,
        kind,
        newKeys,
        includedColumns,
        newPredicate,
        valid,
        deferral,
        method);
  }

  public Index withStorageId(int newStorageId) {
    return withState(newStorageId, valid, deferral);
  }

  public Index withValid(boolean newValid) {
    return withState(storageId, newValid, deferral);
  }

  public Index withDeferral(Constraint.@Nullable Timing newDeferral) {
    return withState(storageId, valid, newDeferral);
  }

  private Index withState(
      int newStorageId, boolean newValid, Constraint.@Nullable Timing newDeferral) {
    return new Index(
        oid,
        schemaOid,
        name,
        tableOid,
        newStorageId,
        kind,
        keys,
        includedColumns,
        predicate,
        newValid,
        newDeferral,
        method);
  }

  public Index withMethod(@Nullable IndexMethod newMethod) {
    return new Index(
        oid,
        schemaOid,
        name,
        tableOid,
        storageId,
        kind,
        keys,
        includedColumns,
        predicate,
        valid,
        deferral,
        newMethod);
  }
}
