package dev.quorate.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.cli.local.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.Statement;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Compares the live heap of a transaction with the limit that is meant to bound it. */
class TransactionHeapIT {
  private static final int ROW_COUNT = 300_000;

  /** What the budget counts: 900,000 narrow rows for each 27% of a GiB. */
  private static final long MAX_BYTES_PER_ROW = (27L << 30) / 100 / 900_000;

  private static final Pattern HISTOGRAM_TOTAL = Pattern.compile("(?m)^Total +\\d+ +(\\d+)");

  @Test
  @ExpectedToFail(
      value = "The estimate assumes compressed references, which ZGC lacks",
      withExceptions = AssertionError.class)
  void narrowRowsFitTheirShareOfTheLimitUnderZgc(@TempDir Path directory) throws Exception {
    try (LocalCluster cluster = LocalCluster.builder(directory).nodeCount(1).memory("6g").start();
        Connection connection = cluster.connect(1);
        Statement statement = connection.createStatement()) {
      statement.execute("CREATE TABLE item (id int PRIMARY KEY, amount int)");
      long initialBytes = measureLiveBytes(cluster.getProcess(1));

      statement.execute("BEGIN");
      statement.execute(
          "INSERT INTO item SELECT g, g FROM generate_series(1, " + ROW_COUNT + ") g");
      statement.execute("SELECT count(*) FROM item");

      long bytesPerRow = (measureLiveBytes(cluster.getProcess(1)) - initialBytes) / ROW_COUNT;
      assertThat(bytesPerRow).isLessThanOrEqualTo(MAX_BYTES_PER_ROW);
    }
  }

  private static long measureLiveBytes(Process node) throws IOException, InterruptedException {
    String jcmd = Path.of(System.getProperty("java.home"), "bin", "jcmd").toString();
    String histogram =
        CommandResult.run(new ProcessBuilder(jcmd, Long.toString(node.pid()), "GC.class_histogram"))
            .output();
    Matcher total = HISTOGRAM_TOTAL.matcher(histogram);
    if (!total.find()) {
      throw new IOException("GC.class_histogram printed no total: " + histogram);
    }
    return Long.parseLong(total.group(1));
  }
}
