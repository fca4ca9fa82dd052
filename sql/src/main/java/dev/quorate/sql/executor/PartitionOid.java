package dev.quorate.sql.executor;

import dev.quorate.sql.expression.EvaluationContext;
import dev.quorate.sql.expression.Scalar;
import dev.quorate.sql.table.PartitionTree;
import dev.quorate.sql.type.DataType;
import dev.quorate.sql.type.Types;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * {@code tableoid} of a partitioned table: the OID of the leaf that has the row with {@code key}.
 */
public record PartitionOid(PartitionTree partitions, Scalar key) implements Scalar {
  @Override
  public DataType type() {
    return Types.OID;
  }

  @Override
  public @Nullable Object evaluate(Object[] frame, EvaluationContext context) {
    return key.evaluate(frame, context) instanceof byte[] rowKey
        ? Long.valueOf(partitions.getLeaf(rowKey).getTable().oid())
        : null;
  }

  @Override
  public List<Scalar> getChildren() {
    return List.of(key);
  }

  @Override
  public Scalar withChildren(List<Scalar> children) {
    return new PartitionOid(partitions, children.getFirst());
  }

  @Override
  public String toString() {
    return "tableoid";
  }
}
