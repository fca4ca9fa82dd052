package dev.quorate.sql.executor;

import dev.quorate.sql.catalog.CatalogReads;
import dev.quorate.sql.table.PartitionTree;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Selects the direct partitions of a table that a scan must read.
 *
 * @param bounds alternative conditions on the partition key, or null if the scan has none
 */
public record PartitionSelector(PartitionTree table, @Nullable List<KeyBounds> bounds) {
  /**
   * Selecting costs far less than a row, and a query with a LIMIT may open few of its partitions.
   */
  private static final int PARTITIONS_PER_WORK_UNIT = 16;

  /** Returns their OIDs, and makes the transaction's validation depend on the selection. */
  public Set<Integer> selectPartitions(Object[] frame, QueryContext context) {
    Set<Integer> oids = new HashSet<>();
    boolean isCovered = bounds != null;
    if (bounds == null) {
      table.getChildren().forEach(child -> oids.add(child.getTable().oid()));
    } else {
      for (KeyBounds.Span span : KeyBounds.computeSpans(bounds, frame, context)) {
        isCovered &=
            table.getMap().selectPartitions(span.from(), span.to(), span.isPoint(), oids::add);
      }
    }
    context.chargeWork(oids.size() / PARTITIONS_PER_WORK_UNIT);
    if (!isCovered) {
      CatalogReads.recordMissingPartition(context.getTransaction(), table.getTable().oid());
    }
    oids.forEach(oid -> CatalogReads.record(context.getTransaction(), oid));
    return oids;
  }
}
