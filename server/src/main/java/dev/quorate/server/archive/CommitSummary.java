package dev.quorate.server.archive;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * What one committed transaction changed.
 *
 * @param partial whether some of its changes precede the events that were read
 */
public record CommitSummary(
    long transactionId,
    long lsn,
    long commitMicros,
    Map<String, TableChanges> changesByTable,
    boolean changesSchema,
    boolean partial) {

  /**
   * The changes to the rows of one table.
   *
   * @param discarded whether all its rows were dropped at once, as by TRUNCATE, DROP or a rewrite
   */
  public record TableChanges(long writtenCount, long deletedCount, boolean discarded) {
    TableChanges add(TableChanges other) {
      return new TableChanges(
          writtenCount + other.writtenCount,
          deletedCount + other.deletedCount,
          discarded || other.discarded);
    }

    private String describeCounts() {
      List<String> parts = new ArrayList<>();
      if (discarded) {
        parts.add("all rows discarded");
      }
      if (deletedCount > 0) {
        parts.add(deletedCount + " deleted");
      }
      if (writtenCount > 0) {
        parts.add(writtenCount + " written");
      }
      return String.join(", ", parts);
    }
  }

  /** Ranks by changed rows. The log has no count for a discarded table, so that ranks highest. */
  public long computeSizeRank() {
    long rowCount = 0;
    for (TableChanges changes : changesByTable.values()) {
      if (changes.discarded() && changesSchema) {
        return Long.MAX_VALUE;
      }
      rowCount += changes.writtenCount() + changes.deletedCount();
    }
    return rowCount;
  }

  public String describeChanges() {
    List<String> parts =
        changesByTable.entrySet().stream()
            .map(entry -> entry.getKey() + ": " + entry.getValue().describeCounts())
            .collect(Collectors.toCollection(ArrayList::new));
    if (changesSchema) {
      parts.addFirst("schema change");
    }
    if (partial) {
      parts.add("and earlier changes");
    }
    return String.join("; ", parts);
  }
}
