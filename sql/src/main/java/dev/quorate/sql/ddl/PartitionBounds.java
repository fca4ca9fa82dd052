package dev.quorate.sql.ddl;

import dev.quorate.sql.ast.Expr;
import dev.quorate.sql.ast.PartitionClause;
import dev.quorate.sql.ast.Trees;
import dev.quorate.sql.catalog.Column;
import dev.quorate.sql.catalog.Index;
import dev.quorate.sql.catalog.PartitionBound;
import dev.quorate.sql.catalog.PartitionKey;
import dev.quorate.sql.catalog.Table;
import dev.quorate.sql.dml.TableExpressions;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.table.PartitionMap;
import dev.quorate.sql.table.PartitionTree;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Evaluates and checks the bound of a new partition. */
final class PartitionBounds {
  private final DdlContext context;
  private final Table parent;
  private final PartitionKey key;

  PartitionBounds(DdlContext context, Table parent) {
    this.context = context;
    this.parent = parent;
    key = Objects.requireNonNull(parent.partitionKey());
  }

  /** Returns the bound of the partition {@code name}, which overlaps no other. */
  PartitionBound defineBound(String name, PartitionClause.Bound clause) {
    PartitionBound bound = evaluateBound(clause);
    PartitionMap map = PartitionTree.of(context.getCatalog(), parent).getMap();
    if (bound instanceof PartitionBound.Hash hash && !map.acceptsModulus(hash.modulus())) {
      throw new SqlException(
          SqlState.INVALID_OBJECT_DEFINITION,
          "every hash partition modulus must be a factor of the next larger modulus");
    }
    if (map.listIntervals(bound, 0).stream()
        .anyMatch(interval -> Arrays.compareUnsigned(interval.from(), interval.to()) >= 0)) {
      throw new SqlException(
          SqlState.INVALID_OBJECT_DEFINITION,
          "empty range bound specified for partition \"" + name + "\"");
    }
    int otherOid = map.findOverlap(bound);
    if (otherOid != PartitionMap.NO_PARTITION) {
      throw new SqlException(
          SqlState.INVALID_OBJECT_DEFINITION,
          "partition \"%s\" %s partition \"%s\""
              .formatted(
                  name,
                  bound instanceof PartitionBound.Default
                      ? "conflicts with existing default"
                      : "would overlap",
                  context.getTable(otherOid).name()));
    }
    return bound;
  }

  private PartitionBound evaluateBound(PartitionClause.Bound clause) {
    PartitionKey.Strategy strategy = key.strategy();
    return switch (clause) {
      case PartitionClause.Default _ when strategy != PartitionKey.Strategy.HASH ->
          new PartitionBound.Default();
      case PartitionClause.Values list when strategy == PartitionKey.Strategy.LIST ->
          new PartitionBound.Values(
              list.values().stream()
                  .map(value ->
                      PartitionBound.Datum.encode(
                          key.keys().getFirst().type(), evaluateValue(value, 0)))
                  .distinct()
                  .toList());
      case PartitionClause.Range range when strategy == PartitionKey.Strategy.RANGE ->
          new PartitionBound.Range(
              evaluateLimit(range.from(), "FROM"), evaluateLimit(range.to(), "TO"));
      case PartitionClause.Hash(int modulus, int remainder)
          when strategy == PartitionKey.Strategy.HASH -> {
        if (remainder >= modulus) {
          throw new SqlException(
              SqlState.INVALID_TABLE_DEFINITION,
              "remainder "
                  + remainder
                  + " for hash partition must be less than modulus "
                  + modulus);
        }
        yield new PartitionBound.Hash(modulus, remainder);
      }
      default ->
          throw new SqlException(
              SqlState.INVALID_TABLE_DEFINITION,
              "invalid bound specification for a "
                  + strategy.name().toLowerCase(Locale.ROOT)
                  + " partition");
    };
  }

  private List<PartitionBound.Datum> evaluateLimit(List<Expr> values, String clauseName) {
    if (values.size() != key.keys().size()) {
      throw new SqlException(
          SqlState.INVALID_TABLE_DEFINITION,
          clauseName + " must specify exactly one value per partitioning column");
    }
    List<PartitionBound.Datum> datums = new ArrayList<>();
    for (Expr value : values) {
      PartitionBound.Datum datum = evaluateRangeDatum(value, datums.size());
      PartitionBound.Datum.Kind previous =
          datums.isEmpty() ? PartitionBound.Datum.Kind.VALUE : datums.getLast().kind();
      if (previous != PartitionBound.Datum.Kind.VALUE && datum.kind() != previous) {
        throw new SqlException(
            SqlState.DATATYPE_MISMATCH,
            "every bound following " + previous + " must also be " + previous);
      }
      datums.add(datum);
    }
    return List.copyOf(datums);
  }

  private PartitionBound.Datum evaluateRangeDatum(Expr expression, int keyIndex) {
    if (expression instanceof Expr.ColumnRef reference
        && Set.of(List.of("minvalue"), List.of("maxvalue")).contains(reference.names())) {
      return new PartitionBound.Datum(
          PartitionBound.Datum.Kind.valueOf(reference.getColumnName().toUpperCase(Locale.ROOT)),
          "");
    }
    Object value = evaluateValue(expression, keyIndex);
    if (value == null) {
      throw new SqlException(
          SqlState.INVALID_OBJECT_DEFINITION, "cannot specify NULL in range bound");
    }
    return PartitionBound.Datum.encode(key.keys().get(keyIndex).type(), value);
  }

  private @Nullable Object evaluateValue(Expr expression, int keyIndex) {
    if (Trees.anyMatch(expression, Expr.ColumnRef.class::isInstance)) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "cannot use column reference in partition bound expression");
    }
    StoredExpressions.requireNoParameters(expression);
    Index.Key part = key.keys().get(keyIndex);
    ExecutionContext execution = context.createExecutionContext();
    return execution
        .getSession()
        .getActiveStatements()
        .evaluateConstant(() ->
            TableExpressions.forUserText(execution, parent)
                .compileDefault(expression, Column.of(part.name(), part.type()))
                .evaluate(new Object[0], execution));
  }
}
