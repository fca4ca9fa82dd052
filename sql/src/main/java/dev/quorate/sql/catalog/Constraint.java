package dev.quorate.sql.catalog;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A named constraint of a table. NOT NULL is a property of a {@link Column}. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
@JsonSubTypes({
  @JsonSubTypes.Type(Constraint.Check.class),
  @JsonSubTypes.Type(Constraint.Unique.class),
  @JsonSubTypes.Type(Constraint.ForeignKey.class)
})
public sealed interface Constraint extends CatalogObject {
  /** Returns the positions of the constrained columns. */
  List<Integer> columns();

  Constraint withName(String newName);

  /**
   * A CHECK constraint.
   *
   * @param expression the SQL text of the condition
   * @param noInherit false for a constraint from before {@link ClusterVersion#V4}
   * @param validated false if existing rows were not checked (NOT VALID)
   */
  record Check(
      int oid,
      String name,
      List<Integer> columns,
      String expression,
      boolean validated,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean noInherit)
      implements Constraint {
    public Check withValidated(boolean isValidated) {
      return new Check(oid, name, columns, expression, isValidated, noInherit);
    }

    public Check withExpression(String newExpression) {
      return new Check(oid, name, columns, newExpression, validated, noInherit);
    }

    @Override
    public Check withName(String newName) {
      return new Check(oid, newName, columns, expression, validated, noInherit);
    }
  }

  /** A PRIMARY KEY, UNIQUE or EXCLUDE constraint, enforced by the index of the same name. */
  record Unique(int oid, String name, List<Integer> columns, int indexOid, boolean primary)
      implements Constraint {
    @Override
    public Unique withName(String newName) {
      return new Unique(oid, newName, columns, indexOid, primary);
    }
  }

  /**
   * A FOREIGN KEY constraint.
   *
   * @param referencedIndexOid the unique index on {@code referencedColumns}
   * @param onDeleteColumns the columns that {@code onDelete} sets, or null for all. A list needs
   *     {@link ClusterVersion#V3}
   * @param validated false if existing rows were not checked (NOT VALID)
   */
  record ForeignKey(
      int oid,
      String name,
      List<Integer> columns,
      int referencedTableOid,
      List<Integer> referencedColumns,
      int referencedIndexOid,
      boolean matchFull,
      Action onUpdate,
      Action onDelete,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<Integer> onDeleteColumns,
      Timing timing,
      boolean validated)
      implements Constraint {
    @Override
    public ForeignKey withName(String newName) {
      return copy(newName, timing, validated);
    }

    public ForeignKey asValidated() {
      return copy(name, timing, true);
    }

    public ForeignKey withTiming(Timing newTiming) {
      return copy(name, newTiming, validated);
    }

    private ForeignKey copy(String newName, Timing newTiming, boolean newValidated) {
      return new ForeignKey(
          oid,
          newName,
          columns,
          referencedTableOid,
          referencedColumns,
          referencedIndexOid,
          matchFull,
          onUpdate,
          onDelete,
          onDeleteColumns,
          newTiming,
          newValidated);
    }
  }

  /** What a change to a referenced key does to the rows that reference it. */
  enum Action {
    NO_ACTION,
    RESTRICT,
    CASCADE,
    SET_NULL,
    SET_DEFAULT
  }

  /** When a foreign key or a unique constraint is checked. */
  enum Timing {
    NOT_DEFERRABLE,
    INITIALLY_IMMEDIATE,
    INITIALLY_DEFERRED
  }
}
