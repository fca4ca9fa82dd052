package dev.quorate.sql.executor;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;

/**
 * Prunes the partitions of a table each time that it opens, and reads the others.
 *
 * @param inputs the scans of the partitions, all of which write the same slots
 * @param inputIndexesByOid the index in {@code inputs} of each partition that {@code selector} can
 *     select
 * @param combiner appends or merges some of the inputs
 */
public record PartitionScan(
    PartitionSelector selector,
    List<Operator> inputs,
    Map<Integer, Integer> inputIndexesByOid,
    Function<List<Operator>, Operator> combiner)
    implements Operator {
  @Override
  public Cursor open(Object[] frame, QueryContext context) {
    Set<Integer> oids = selector.selectPartitions(frame, context);
    Operator selected =
        oids.size() == 1
            ? inputs.get(Objects.requireNonNull(inputIndexesByOid.get(oids.iterator().next())))
            : combiner.apply(
                oids.stream().map(inputIndexesByOid::get).sorted().map(inputs::get).toList());
    return selected.open(frame, context);
  }

  @Override
  public OperatorDescription describe() {
    return combiner
        .apply(inputs)
        .describe()
        .withDetail("Partition Pruning", selector.bounds() == null ? null : "at execution");
  }
}
