package dev.quorate.cluster.admin;

import static dev.quorate.cluster.CommandResult.runQuorate;
import static dev.quorate.cluster.NodeMetrics.readMetric;
import static dev.quorate.cluster.admin.AdminCommands.runCommand;
import static dev.quorate.cluster.admin.AdminCommands.runSql;
import static dev.quorate.cluster.admin.PairWriters.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.cli.local.LocalCluster;
import dev.quorate.cluster.CommandResult;
import dev.quorate.replication.EventStatus;
import dev.quorate.replication.LogEvent;
import dev.quorate.server.NodeStatus;
import dev.quorate.server.archive.ArchiveWriter;
import dev.quorate.server.archive.LogArchive;
import dev.quorate.storage.log.DurableFiles;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PointInTimeRecoveryIT {
  /** 10 KB for each n, which take as much in the log. */
  private static final String INCOMPRESSIBLE_TEXT =
      "(SELECT string_agg(encode(sha512((n || '.' || m)::bytea), 'base64'), '') FROM generate_series(1, 113) m)";

  @TempDir Path directory;
  private Path archive;
  private Path backup;

  @BeforeEach
  void choosePaths() {
    archive = directory.resolve("archive");
    backup = directory.resolve("backup");
  }

  @Test
  void undoesADeleteAfterTwoFailoversUnderTheLedger() throws Exception {
    Set<Long> earlierPairIds;
    long firstLaterPairId;
    int deletedCount;
    String loadEndTime;
    try (LocalCluster cluster =
        AdminCommands.createBuilder(directory.resolve("original")).memory("1g").start()) {
      runCommand(cluster, "bench", "load", "--shipments=10000").assertSuccess();
      loadEndTime = runSql(cluster, 1, "SELECT clock_timestamp()");
      try (BackgroundCommand archiver = startArchiver(cluster);
          BackgroundCommand ledger =
              new BackgroundCommand(
                  cluster,
                  directory.resolve("ledger.log"),
                  "bench run --seconds=600 --warmup=0 --clients=6 --rate=50 --batch-rate=0.3"
                      .split(" "));
          PairWriters writers = new PairWriters(cluster, List.of(1))) {
        waitForDispatch(cluster, ledger);
        runCommand(cluster, "backup", backup.toString()).assertSuccess();
        for (int failover = 0; failover < 2; failover++) {
          int coordinatorId = cluster.waitForCoordinator();
          cluster.kill(coordinatorId);
          waitForDispatch(cluster, ledger);
          cluster.start(coordinatorId);
          cluster.waitUntilCaughtUp();
          // The archiver's source dies too, so that it continues from another node's log.
          waitUntilArchived(cluster, archiver);
          if (failover == 0) {
            cluster.restart(
                Integer.parseInt(
                    archiver.readOutput().replaceAll("(?s).*archiving from node (\\d).*", "$1")));
            cluster.waitUntilCaughtUp();
          }
        }
        writers.waitForCommits();
        try (Connection connection = cluster.connect(2);
            Statement statement = connection.createStatement()) {
          statement.execute("BEGIN ISOLATION LEVEL READ COMMITTED; LOCK TABLE ledger_entry");
          deletedCount = statement.executeUpdate("DELETE FROM ledger_entry");
          earlierPairIds = writers.getAcknowledgedIds();
          statement.execute("COMMIT");
          firstLaterPairId = writers.getLastStartedId() + 1;
        }
        writers.waitForCommits();
        waitForDispatch(cluster, ledger);
        waitUntilArchived(cluster, archiver);
        assertThat(archiver.readOutput()).contains("(follower)");
      }
    }

    // The load replaces the storage of the table, which ranks above any deletion.
    String[] mistake =
        listTransaction("--largest", "--table=ledger_entry", "--since=" + loadEndTime);
    assertThat(mistake[3]).isEqualTo("ledger_entry: " + deletedCount + " deleted");
    String target = "--before-transaction=" + mistake[1];
    runRestore("restored", "--members=1,2,3", target).assertSuccess();
    try (LocalCluster cluster =
        AdminCommands.createBuilder(directory.resolve("restored")).memory("1g").start()) {
      assertThat(countLedgerEntries(cluster)).isEqualTo(deletedCount);
      PairWriters.assertStored(cluster, 2, earlierPairIds);
      assertThat(Long.valueOf(runSql(cluster, 3, "SELECT max(id) FROM pair")))
          .isLessThan(firstLaterPairId);
      assertThat(runSql(cluster, 1, "SELECT txid_status(" + mistake[1] + ")")).isEqualTo("aborted");
      runCommand(cluster, "bench", "check").assertSuccess();
      runCommand(cluster, "verify").assertSuccess();
    }

    String[] verification = {"verify", "--backup=" + backup, "--archive=" + archive};
    assertThat(runQuorate(verification).assertSuccess()).contains("The archive is intact");
    Path file = DurableFiles.listDirectory(archive.resolve("log")).getFirst();
    byte[] contents = Files.readAllBytes(file);
    Files.write(file, Arrays.copyOf(contents, contents.length / 4));
    assertRestoreFails("the archive is incomplete", target);
    assertThat(runQuorate(verification).exitCode()).isOne();
  }

  @Test
  void keepsTheLogForAStoppedArchiverAndRestoresToATimeOrAnLsn() throws Exception {
    String time;
    try (LocalCluster cluster =
        AdminCommands.createBuilder(directory.resolve("original"))
            .nodeCount(1)
            .serverArguments(_ -> List.of("--log-retention=0"))
            .start()) {
      assertThat(readAge(cluster, "backup")).isNaN();
      assertThat(readAge(cluster, "archive")).isNaN();
      runSql(cluster, 1, "CREATE TABLE item (id int PRIMARY KEY); INSERT INTO item VALUES (1)");
      Path base = directory.resolve("base");
      runCommand(cluster, "backup", base.toString()).assertSuccess();
      try (BackgroundCommand archiver = startArchiver(cluster)) {
        waitUntilArchived(cluster, archiver);
        assertThat(runCommand(cluster, "archive", "run", archive.toString()).output())
            .contains("another process");
      }
      assertThat(runCommand(cluster, "archive", "run", archive + "2").output())
          .contains("archived to another directory");

      runSql(cluster, 1, "INSERT INTO item VALUES (2)");
      padLog(cluster);
      assertThat(runCommand(cluster, "backup", backup.toString(), "--base=" + base).assertSuccess())
          .containsPattern("Reused [1-9]");
      DurableFiles.deleteRecursively(base);
      runSql(cluster, 1, "INSERT INTO item VALUES (3)");
      time = runSql(cluster, 1, "SELECT clock_timestamp()");
      runSql(cluster, 1, "TRUNCATE item");
      // The backups have flushed the rows, so only the archive's position keeps this log.
      cluster.stop(1);
      cluster.start(1);
      cluster.waitUntilCaughtUp();
      try (BackgroundCommand archiver = startArchiver(cluster)) {
        waitUntilArchived(cluster, archiver);
      }
      assertThat(readAge(cluster, "backup")).isBetween(0.0, 600.0);
      assertThat(readAge(cluster, "archive")).isBetween(0.0, 600.0);

      long archivedLsn = LogArchive.open(archive, _ -> {}).getLastLsn();
      runCommand(cluster, "archive", "release").assertSuccess();
      // The archiver can continue while the event's segment exists, which outlasts first_lsn.
      for (int count = 0; hasEvent(cluster, archivedLsn); count++) {
        assertThat(count).as("flushes that have left LSN %d", archivedLsn).isLessThan(20);
        padLog(cluster);
        padLog(cluster);
        runCommand(cluster, "backup", directory.resolve("flush" + count).toString())
            .assertSuccess();
      }
      waitUntil(() -> cluster.getStatus(1).map(NodeStatus::firstLsn).orElse(0L) > archivedLsn);
      assertThat(readAge(cluster, "archive")).isNaN();
      assertThat(runCommand(cluster, "archive", "run", archive.toString()).output())
          .contains("cannot be continued");
      // The node is listed twice, so that a majority of the hosts answer.
      try (Socket unlistening = new Socket()) {
        unlistening.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
        assertArchiverExits(
            cluster,
            "cannot be continued",
            "--hosts=127.0.0.1:"
                + unlistening.getLocalPort()
                + ","
                + cluster.getSqlAddresses().getFirst());
      }
    }

    String[] truncation = listTransaction("--table=item");
    assertThat(truncation[3]).isEqualTo("schema change; item: all rows discarded");
    runQuorate("archive", "prune", archive.toString(), "--backup=" + backup).assertSuccess();
    assertThat(restoreItems("to-time", "--to-time=" + time)).isEqualTo("1,2,3");
    assertThat(restoreItems("to-lsn", "--to-lsn=" + truncation[2])).isNull();
    assertRestoreFails("has no commit after", "--to-time=2999-01-01T00:00:00Z");
  }

  @Test
  void listsATableByEitherNameUnderAnySearchPath() throws Exception {
    try (LocalCluster cluster =
        AdminCommands.createBuilder(directory.resolve("original")).nodeCount(1).start()) {
      runSql(
          cluster,
          1,
          "CREATE SCHEMA app; CREATE TABLE item (id int); CREATE TABLE app.item (id int)");
      runSql(cluster, 1, "ALTER DATABASE quorate SET search_path = app");
      try (BackgroundCommand archiver = startArchiver(cluster)) {
        waitUntilArchived(cluster, archiver);
        runSql(cluster, 1, "INSERT INTO public.item VALUES (1)");
        runSql(cluster, 1, "INSERT INTO app.item VALUES (1), (2)");
        waitUntilArchived(cluster, archiver);
        waitUntil(() -> Files.exists(archive.resolve("tables.json")));
      }
    }

    assertThat(listTransaction("--table=item")[3]).startsWith("item: 1 ");
    assertThat(listTransaction("--table=public.item")[3]).startsWith("item: 1 ");
    assertThat(listTransaction("--table=app.item")[3]).startsWith("app.item: 2 ");
    assertThat(runQuorate("archive", "list", archive.toString(), "--table=Item").assertSuccess())
        .contains("Tables that changed in that period: app.item, item");
  }

  @Test
  void listsThePartitionsOfATable() throws Exception {
    try (LocalCluster cluster =
        AdminCommands.createBuilder(directory.resolve("original")).nodeCount(1).start()) {
      runSql(
          cluster,
          1,
          """
          CREATE SCHEMA app; CREATE TABLE item (id int) PARTITION BY RANGE (id);
          CREATE TABLE app.middle PARTITION OF item DEFAULT PARTITION BY RANGE (id);
          CREATE TABLE leaf PARTITION OF app.middle DEFAULT\
          """);
      try (BackgroundCommand archiver = startArchiver(cluster)) {
        waitUntilArchived(cluster, archiver);
        runSql(cluster, 1, "INSERT INTO item VALUES (1)");
        waitUntilArchived(cluster, archiver);
        waitUntil(() -> Files.exists(archive.resolve("tables.json")));
      }
    }

    for (String name : new String[] {"item", "app.middle"}) {
      assertThat(listTransaction("--table=" + name)[3]).startsWith("leaf: 1 ");
    }
  }

  @Test
  void archivesAnEventThatExceedsTheLimitOfAFunctionResult() throws Exception {
    try (LocalCluster cluster =
            AdminCommands.createBuilder(directory.resolve("original")).nodeCount(1).start();
        BackgroundCommand archiver = startArchiver(cluster)) {
      runCommand(cluster, "backup", backup.toString()).assertSuccess();
      runSql(cluster, 1, "CREATE TABLE item (id int PRIMARY KEY, head text, tail text)");
      runSql(cluster, 1, "INSERT INTO item VALUES (1, repeat('x', 4500000), repeat('y', 4500000))");
      runSql(cluster, 1, "INSERT INTO item VALUES (2)");
      waitUntilArchived(cluster, archiver);
    }
    long lastLsn = LogArchive.open(archive, _ -> {}).getLastLsn();
    assertThat(restoreItems("restored", "--to-lsn=" + lastLsn)).isEqualTo("1,2");
  }

  @Test
  void listsAndRestoresATransactionThatSpilled() throws Exception {
    try (LocalCluster cluster =
            AdminCommands.createBuilder(directory.resolve("original")).nodeCount(1).start();
        BackgroundCommand archiver = startArchiver(cluster)) {
      runCommand(cluster, "backup", backup.toString()).assertSuccess();
      runSql(cluster, 1, "CREATE TABLE item (id int PRIMARY KEY, body text)");
      runSql(cluster, 1, "INSERT INTO item VALUES (0)");
      runSql(
          cluster,
          1,
          "INSERT INTO item SELECT n, repeat('x', 10000) FROM generate_series(1, 9000) n");
      runSql(cluster, 1, "DELETE FROM item WHERE id BETWEEN 2 AND 8999");
      waitUntilArchived(cluster, archiver);
    }
    String[] insertion = listTransaction("--largest", "--table=item");
    assertThat(insertion[3]).startsWith("item: 9000 ");
    assertThat(restoreItems("before", "--before-transaction=" + insertion[1])).isEqualTo("0");
    long lastLsn = LogArchive.open(archive, _ -> {}).getLastLsn();
    assertThat(restoreItems("after", "--to-lsn=" + lastLsn)).isEqualTo("0,1,9000");
  }

  @Test
  void newArchiveContinuesABackupThatIsStillRunning() throws Exception {
    try (LocalCluster cluster =
        AdminCommands.createBuilder(directory.resolve("original")).nodeCount(1).start()) {
      runSql(cluster, 1, "CREATE TABLE item (id int PRIMARY KEY); INSERT INTO item VALUES (1)");
      runCommand(cluster, "backup", backup.toString()).assertSuccess();
      // Hides the backup's position, which a running backup has not recorded yet.
      runSql(cluster, 1, "SELECT quorate_record_backup(0, 0)");
      runSql(cluster, 1, "INSERT INTO item VALUES (2)");
      try (BackgroundCommand archiver = startArchiver(cluster)) {
        runSql(cluster, 1, "INSERT INTO item VALUES (3)");
        waitUntilArchived(cluster, archiver);
      }
    }
    long lastLsn = LogArchive.open(archive, _ -> {}).getLastLsn();
    assertThat(restoreItems("restored", "--to-lsn=" + lastLsn)).isEqualTo("1,2,3");
  }

  @Test
  void archiveThatWasInterruptedBeforeItsFirstEventKeepsItsStart() throws Exception {
    try (LocalCluster cluster =
        AdminCommands.createBuilder(directory.resolve("original")).nodeCount(1).start()) {
      // An archiver reports its position before it reads the log.
      try (ArchiveWriter writer =
          ArchiveWriter.open(archive, cluster.getStatus(1).orElseThrow().clusterId())) {
        String archiveId = writer.getManifest().archiveId();
        runSql(cluster, 1, "SELECT quorate_record_archive('" + archiveId + "', 0, 0)");
      }
      runSql(cluster, 1, "CREATE TABLE item (id int PRIMARY KEY); INSERT INTO item VALUES (1)");
      runCommand(cluster, "backup", backup.toString()).assertSuccess();
      runSql(cluster, 1, "INSERT INTO item VALUES (2)");
      runCommand(cluster, "backup", directory.resolve("later").toString()).assertSuccess();
      try (BackgroundCommand archiver = startArchiver(cluster)) {
        waitUntilArchived(cluster, archiver);
      }
    }
    long lastLsn = LogArchive.open(archive, _ -> {}).getLastLsn();
    assertThat(restoreItems("restored", "--to-lsn=" + lastLsn)).isEqualTo("1,2");
  }

  @Test
  void refusesAnotherHistoryWithTheSameClusterIdAndTerm() throws Exception {
    try (LocalCluster cluster =
        AdminCommands.createBuilder(directory.resolve("original")).nodeCount(1).start()) {
      NodeStatus status = cluster.getStatus(1).orElseThrow();
      try (ArchiveWriter writer = ArchiveWriter.open(archive, status.clusterId())) {
        writer.appendEvents(
            List.of(
                LogEvent.of(
                    status.term(), status.commitLsn(), 1, EventStatus.ABORTED, new byte[0])));
        writer.syncEvents();
      }
      assertArchiverExits(cluster, "different histories");
    }
  }

  private void assertArchiverExits(LocalCluster cluster, String expectedMessage, String... options)
      throws IOException {
    List<String> command = new ArrayList<>(List.of("archive", "run", archive.toString()));
    command.addAll(List.of(options));
    try (BackgroundCommand archiver =
        new BackgroundCommand(
            cluster, directory.resolve("archiver.log"), command.toArray(String[]::new))) {
      waitUntil(() -> !archiver.isAlive());
      assertThat(archiver.readOutput()).contains(expectedMessage);
    }
  }

  private static boolean hasEvent(LocalCluster cluster, long lsn) {
    try {
      runSql(cluster, 1, "SELECT length(quorate_read_log(" + lsn + "))");
      return true;
    } catch (SQLException e) {
      assertThat(e.getMessage()).contains("is trimmed");
      return false;
    }
  }

  /** A node trims its log in steps, which a few rows would not fill. */
  private static void padLog(LocalCluster cluster) throws SQLException {
    runSql(cluster, 1, "CREATE TABLE IF NOT EXISTS padding (label text)");
    runSql(
        cluster,
        1,
        "INSERT INTO padding SELECT " + INCOMPRESSIBLE_TEXT + " FROM generate_series(1, 400) n");
  }

  private BackgroundCommand startArchiver(LocalCluster cluster) throws IOException {
    BackgroundCommand archiver =
        new BackgroundCommand(
            cluster, directory.resolve("archiver.log"), "archive", "run", archive.toString());
    try {
      archiver.waitUntil(() -> archiver.readOutput().contains("archiving from node"));
      return archiver;
    } catch (AssertionError e) {
      archiver.close();
      throw e;
    }
  }

  private void waitUntilArchived(LocalCluster cluster, BackgroundCommand archiver)
      throws Exception {
    long commitLsn = cluster.getStatus(cluster.waitForCoordinator()).orElseThrow().commitLsn();
    archiver.waitUntil(() -> {
      try {
        return LogArchive.open(archive, _ -> {}).getLastLsn() >= commitLsn;
      } catch (IOException e) {
        assertThat(e).hasMessageContaining("no events yet");
        return false;
      }
    });
  }

  private static void waitForDispatch(LocalCluster cluster, BackgroundCommand ledger)
      throws Exception {
    cluster.waitForCoordinator();
    long initialCount = countLedgerEntries(cluster);
    ledger.waitUntil(() -> countLedgerEntries(cluster) >= initialCount + 10);
  }

  private static long countLedgerEntries(LocalCluster cluster) {
    try {
      int nodeId = cluster.getRunningNodeIds().getFirst();
      return Long.parseLong(runSql(cluster, nodeId, "SELECT count(*) FROM ledger_entry"));
    } catch (SQLException e) {
      throw new AssertionError(e);
    }
  }

  /** Returns the time, ID, LSN and changes of the first transaction that is listed. */
  private String[] listTransaction(String... options) throws Exception {
    List<String> command =
        new ArrayList<>(List.of("archive", "list", archive.toString(), "--limit=1"));
    command.addAll(List.of(options));
    return runQuorate(command.toArray(String[]::new))
        .assertSuccess()
        .lines()
        .toList()
        .getLast()
        .split(" +", 4);
  }

  private CommandResult runRestore(String name, String members, String target) throws Exception {
    return runQuorate(
        "restore",
        backup.toString(),
        "--archive=" + archive,
        "--data-dir=" + directory.resolve(name),
        members,
        target);
  }

  @Test
  void restoresTheDatabasesOfTheBackupAndOfTheArchive() throws Exception {
    String time;
    try (LocalCluster cluster =
            AdminCommands.createBuilder(directory.resolve("original")).nodeCount(1).start();
        BackgroundCommand archiver = startArchiver(cluster)) {
      runSql(cluster, 1, "CREATE DATABASE billing");
      runInDatabase(
          cluster, "billing", "CREATE TABLE item AS SELECT 1 AS id; CREATE INDEX ON item (id)");
      waitUntilArchived(cluster, archiver);
      runCommand(cluster, "backup", backup.toString()).assertSuccess();
      runSql(cluster, 1, "CREATE DATABASE copy TEMPLATE billing");
      runInDatabase(cluster, "copy", "INSERT INTO item VALUES (2)");
      time = runSql(cluster, 1, "SELECT clock_timestamp()");
      runSql(cluster, 1, "DROP DATABASE billing");
      waitUntilArchived(cluster, archiver);
    }

    assertThat(listTransaction("--table=billing.public.item")[3]).contains("all rows discarded");
    runRestore("restored", "--members=1", "--to-time=" + time).assertSuccess();
    try (LocalCluster cluster =
        AdminCommands.createBuilder(directory.resolve("restored")).nodeCount(1).start()) {
      assertThat(runInDatabase(cluster, "billing", "SELECT sum(id) FROM item")).isEqualTo("1");
      assertThat(runInDatabase(cluster, "copy", "SELECT sum(id) FROM item")).isEqualTo("3");
      assertThat(runCommand(cluster, "verify").assertSuccess()).contains("All indexes");
    }
  }

  private static String runInDatabase(LocalCluster cluster, String database, String sql)
      throws SQLException {
    try (Connection connection =
        DriverManager.getConnection(
            "jdbc:postgresql://127.0.0.1:%d/%s?user=quorate"
                .formatted(cluster.getSqlPort(1), database))) {
      return AdminCommands.runSql(connection, sql);
    }
  }

  private String restoreItems(String name, String target) throws Exception {
    runRestore(name, "--members=1", target).assertSuccess();
    try (LocalCluster cluster =
        AdminCommands.createBuilder(directory.resolve(name)).nodeCount(1).start()) {
      assertThat(readAge(cluster, "archive")).as("the original's archive").isNaN();
      return runSql(cluster, 1, "SELECT string_agg(id::text, ',' ORDER BY id) FROM item");
    }
  }

  private void assertRestoreFails(String expectedMessage, String target) throws Exception {
    CommandResult result = runRestore("failed", "--members=1,2,3", target);
    assertThat(result.exitCode()).isOne();
    assertThat(result.output()).contains(expectedMessage);
    assertThat(directory.resolve("failed")).doesNotExist();
  }

  private static double readAge(LocalCluster cluster, String subject) throws IOException {
    return readMetric(cluster, 1, "quorate_" + subject + "_age_seconds");
  }
}
