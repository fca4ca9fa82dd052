package dev.quorate.sql.binder;

import dev.quorate.sql.catalog.NameResolver;
import dev.quorate.sql.catalog.Privilege;
import dev.quorate.sql.catalog.Relation;
import dev.quorate.sql.expression.Scalar;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Checks SELECT on each column that a statement reads through one reference to a relation. */
final class ColumnReads {
  /** Each reference has its own slots, but a view shares them with the tables that it reads. */
  record Key(int relationOid, Scalar value) {}

  private final Relation relation;
  private final NameResolver resolver;
  private boolean hasReads;

  /** Only the text that {@code resolver} resolves counts, and not a policy or a view below it. */
  ColumnReads(Relation relation, NameResolver resolver) {
    this.relation = relation;
    this.resolver = resolver;
  }

  /**
   * Returns the reads that a use of {@code column} in {@code scope} belongs to, if they are
   * tracked.
   */
  static @Nullable ColumnReads find(Scope scope, BoundColumn column) {
    ColumnReads reads =
        scope.statement.readsByColumn.get(new Key(column.relationOid(), column.value()));
    return reads != null && reads.resolver.equals(scope.resolver) ? reads : null;
  }

  void trackSource(Source source, StatementState statement) {
    source
        .relationColumns()
        .forEach(
            column -> statement.readsByColumn.put(new Key(relation.oid(), column.value()), this));
  }

  /** Without {@code positions}, it records a read that needs the privilege on any one column. */
  void recordColumns(List<Integer> positions) {
    resolver.requireColumnPrivilege(relation, Privilege.SELECT, positions);
    hasReads = true;
  }

  void recordSystemColumn() {
    resolver.requirePrivilege(relation, Privilege.SELECT);
    hasReads = true;
  }

  boolean hasReads() {
    return hasReads;
  }
}
