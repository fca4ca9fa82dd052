package dev.quorate.sql.ast;

import java.util.List;

/** The clauses of declarative partitioning. */
public sealed interface PartitionClause {
  /** {@code PARTITION BY}. */
  record Key(String strategy, List<SortKey> parts) implements PartitionClause {}

  /** {@code PARTITION OF}. The statement's column definitions then only add options. */
  record Parent(QualifiedName name, Bound bound) implements PartitionClause {}

  /** {@code FOR VALUES} or {@code DEFAULT}. */
  sealed interface Bound extends PartitionClause {}

  record Default() implements Bound {}

  record Range(List<Expr> from, List<Expr> to) implements Bound {}

  record Values(List<Expr> values) implements Bound {}

  record Hash(int modulus, int remainder) implements Bound {}
}
