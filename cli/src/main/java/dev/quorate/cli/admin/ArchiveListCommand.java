package dev.quorate.cli.admin;

import dev.quorate.server.archive.CommitScanner;
import dev.quorate.server.archive.CommitSummary;
import dev.quorate.server.archive.CommitTimes;
import dev.quorate.server.archive.LogArchive;
import dev.quorate.server.archive.TableNames;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Lists an archive's newest or largest commits, to find the target of a restore. */
@Command(name = "list", description = "Lists the newest or the largest committed transactions.")
final class ArchiveListCommand implements Callable<Integer> {
  private static final long DEFAULT_PERIOD_MICROS =
      TimeUnit.MICROSECONDS.convert(Duration.ofHours(1));
  private static final String ROW_FORMAT = "%-27s  %18s  %12s  %s%n";

  @Parameters(paramLabel = "DIR", description = "The archive.")
  Path directory = Path.of("");

  @Option(
      names = "--since",
      paramLabel = "TIME",
      converter = TimeConverter.class,
      description = "Default: one hour before --until.")
  @Nullable Long sinceMicros;

  @Option(
      names = "--until",
      paramLabel = "TIME",
      converter = TimeConverter.class,
      description = "Default: the end of the archive.")
  @Nullable Long untilMicros;

  @Option(
      names = "--table",
      paramLabel = "NAME",
      description = "Only transactions that changed this table, or a partition of it.")
  @Nullable String tableName;

  @Option(names = "--largest", description = "Choose by the number of changed rows, not by time.")
  boolean largest;

  @Option(names = "--limit", paramLabel = "COUNT", description = "Default: ${DEFAULT-VALUE}.")
  int limit = 20;

  @Override
  public Integer call() throws IOException {
    if (limit < 1) {
      throw new IllegalArgumentException("--limit " + limit + " is not positive");
    }
    LogArchive archive = LogArchive.open(directory, new ProgressPrinter()::printProgress);
    long toMicros = untilMicros == null ? Long.MAX_VALUE : untilMicros;
    long fromMicros =
        sinceMicros != null
            ? sinceMicros
            : Math.min(toMicros, archive.getManifest().lastCommitMicros()) - DEFAULT_PERIOD_MICROS;
    Comparator<CommitSummary> byLsn = Comparator.comparingLong(CommitSummary::lsn);
    Comparator<CommitSummary> order =
        largest
            ? Comparator.comparingLong(CommitSummary::computeSizeRank).thenComparing(byLsn)
            : byLsn;
    Queue<CommitSummary> selected = new PriorityQueue<>(order);
    Set<String> changedTableNames = new TreeSet<>();
    Set<String> matchingNames = listMatchingNames();
    CommitScanner.scanCommits(
        archive,
        fromMicros,
        toMicros,
        commit -> {
          Set<String> names = commit.changesByTable().keySet();
          changedTableNames.addAll(names);
          if (tableName == null
              || names.stream()
                  .map(ArchiveListCommand::removePublicSchema)
                  .anyMatch(matchingNames::contains)) {
            selected.add(commit);
            if (selected.size() > limit) {
              selected.remove();
            }
          }
        });
    System.out.println("The archive has " + archive.describeContents() + ".");
    if (selected.isEmpty()) {
      System.out.println(
          "No transaction since " + CommitTimes.formatTime(fromMicros) + " matches.");
      if (!changedTableNames.isEmpty()) {
        System.out.println(
            "Tables that changed in that period: " + String.join(", ", changedTableNames));
      }
      return 0;
    }
    System.out.printf(ROW_FORMAT, "COMMITTED", "TRANSACTION", "LSN", "ROWS");
    for (CommitSummary commit : selected.stream().sorted(order.reversed()).toList()) {
      System.out.printf(
          ROW_FORMAT,
          CommitTimes.formatTime(commit.commitMicros()),
          commit.transactionId(),
          commit.lsn(),
          commit.describeChanges());
    }
    return 0;
  }

  private Set<String> listMatchingNames() {
    Set<String> names = new TreeSet<>();
    if (tableName != null) {
      String name = removePublicSchema(tableName);
      names.add(name);
      names.addAll(TableNames.read(directory).partitionsByTable().getOrDefault(name, Set.of()));
    }
    return names;
  }

  private static String removePublicSchema(String name) {
    return name.startsWith("public.") ? name.substring("public.".length()) : name;
  }
}
