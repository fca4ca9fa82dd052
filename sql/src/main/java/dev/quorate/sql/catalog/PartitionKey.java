package dev.quorate.sql.catalog;

import java.util.List;
import java.util.Objects;

/** What decides the partition of a row of a partitioned table. */
public record PartitionKey(Strategy strategy, List<Index.Key> keys) {
  public enum Strategy {
    RANGE,
    LIST,
    HASH
  }

  public List<String> getExpressions() {
    return keys.stream().map(Index.Key::expression).filter(Objects::nonNull).toList();
  }
}
