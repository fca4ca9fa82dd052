package dev.quorate.cluster.admin;

import static dev.quorate.cluster.admin.AdminCommands.runSql;
import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.cli.local.LocalCluster;
import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.postgresql.PGConnection;

/** A stream has the writes that take another path than a short transaction's. */
class DecodedWritesIT {
  private static final Pattern COLUMN_NAME = Pattern.compile("(?<= )\\w+(?=:)");
  private static final String CREATE_PUBLICATION = "CREATE PUBLICATION everything FOR ALL TABLES";
  private static final String CREATE_SLOT =
      "SELECT pg_create_logical_replication_slot('billing', 'pgoutput')";

  @TempDir static Path directory;
  private static LocalCluster cluster;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster = AdminCommands.startCluster(directory);
  }

  @AfterAll
  static void stopCluster() throws Exception {
    cluster.close();
  }

  @AfterEach
  void dropObjects() throws SQLException {
    runSql(cluster, 1, "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots");
    runSql(cluster, 1, "DROP PUBLICATION IF EXISTS everything");
    runSql(cluster, 1, "DROP SCHEMA public CASCADE; CREATE SCHEMA public");
  }

  @Test
  void spilledTransactionArrivesInTheOrderOfItsWrites() throws Exception {
    int rowCount = 60_000;
    runSql(cluster, 1, "CREATE TABLE item (id int PRIMARY KEY, label text)");
    runSql(cluster, 1, CREATE_PUBLICATION);
    runSql(cluster, 1, CREATE_SLOT);
    int coordinatorId = cluster.waitForCoordinator();
    List<Path> oldStores = listStores(coordinatorId);
    try (Connection connection = cluster.connect(coordinatorId);
        Statement statement = connection.createStatement()) {
      statement.execute("BEGIN; INSERT INTO item VALUES (0, 'first')");
      statement.execute(
          "INSERT INTO item SELECT n, lpad(n::text, 500) FROM generate_series(%d, 1, -1) AS n"
              .formatted(rowCount));
      assertThat(listStores(coordinatorId)).anyMatch(store -> !oldStores.contains(store));
      statement.execute("SAVEPOINT attempt; UPDATE item SET label = label || 'undone'");
      statement.execute("ROLLBACK TO attempt; ALTER TABLE item ADD size int DEFAULT 5");
      statement.execute("UPDATE item SET id = -1 WHERE id = 0; DELETE FROM item WHERE id = 1");
      statement.execute("COMMIT");
    }

    List<String> expected = new ArrayList<>(List.of("I null [0, first]"));
    for (int id = rowCount; id > 0; id--) {
      expected.add("I null [%d, %500d]".formatted(id, id));
    }
    expected.addAll(List.of("U [0, null, null] [-1, first, 5]", "D [1, null, null] null"));
    try (SlotConsumer consumer = new SlotConsumer(cluster, coordinatorId % 3 + 1, "billing")) {
      List<String> changes = new ArrayList<>();
      consumer.readTransaction(
          message -> changes.add(message.type() + " " + message.oldRow() + " " + message.newRow()));
      assertThat(changes).hasSameSizeAs(expected);
      IntStream.range(0, changes.size())
          .forEach(index -> assertThat(changes.get(index)).isEqualTo(expected.get(index)));
    }
  }

  /** Each character of {@code steps} is a statement; the result is an error or a row count. */
  @ParameterizedTest
  @CsvSource({
    "DWSC, 42704",
    "SDWC, 42704",
    "D/SWC, 42704",
    "DWRSC, 42704",
    "SDW(C)C, 42704",
    "WD(WS)SRCW, 2"
  })
  void spilledTransactionHidesNoWriteBetweenTwoPublications(String steps, String expected)
      throws Exception {
    String createPublication = "CREATE PUBLICATION everything FOR TABLE item";
    runSql(cluster, 1, "CREATE TABLE item (id int); CREATE TABLE filler (label text)");
    runSql(cluster, 1, createPublication);
    runSql(cluster, 1, CREATE_SLOT);
    int coordinatorId = cluster.waitForCoordinator();
    List<Path> oldStores = listStores(coordinatorId);
    try (Connection connection = cluster.connect(coordinatorId);
        Statement statement = connection.createStatement()) {
      statement.execute("BEGIN; INSERT INTO filler VALUES ('prevents a bulk load')");
      for (int index = 0; index < steps.length(); index++) {
        char step = steps.charAt(index);
        statement.execute(
            switch (step) {
              case 'D' -> "DROP PUBLICATION everything";
              case 'C' -> createPublication;
              case 'W' -> "INSERT INTO item VALUES (1)";
              case 'R' -> "ALTER TABLE item ALTER id TYPE bigint";
              case 'S' -> "INSERT INTO filler SELECT lpad('', 50000) FROM generate_series(1, 1000)";
              case '(' -> "SAVEPOINT attempt";
              case ')' -> "ROLLBACK TO attempt";
              case '/' -> "COMMIT; BEGIN";
              default -> throw new IllegalArgumentException("unknown step " + step);
            });
      }
      assertThat(listStores(coordinatorId)).anyMatch(store -> !oldStores.contains(store));
      statement.execute("COMMIT");
    }
    String result;
    try {
      result =
          runSql(
              cluster,
              1,
              """
              SELECT count(*) FROM pg_logical_slot_get_binary_changes('billing', NULL, NULL,
                'proto_version', '1', 'publication_names', 'everything') WHERE get_byte(data, 0) = 73\
              """);
    } catch (SQLException e) {
      result = e.getSQLState();
    }
    assertThat(result).isEqualTo(expected);
  }

  /** Lists the RocksDB instances of a node. A spilled transaction has its own. */
  private static List<Path> listStores(int nodeId) throws IOException {
    try (Stream<Path> files = Files.walk(cluster.getDataDirectory(nodeId))) {
      return files.filter(file -> file.endsWith("CURRENT")).toList();
    }
  }

  @Test
  void bulkLoadsSendTheirRowsAndRewritesSendNone() throws Exception {
    int rowCount = 30_000;
    List<String> keys = IntStream.rangeClosed(1, rowCount).mapToObj(Integer::toString).toList();
    String series =
        "SELECT n AS id, lpad('', 300) AS label FROM generate_series(1, " + rowCount + ") AS n";
    runSql(cluster, 1, CREATE_PUBLICATION);
    runSql(cluster, 1, CREATE_SLOT);
    try (SlotConsumer consumer = new SlotConsumer(cluster, 2, "billing");
        Connection connection = cluster.connect(1);
        Statement statement = connection.createStatement()) {
      statement.execute("BEGIN; CREATE TABLE item (id int PRIMARY KEY, label text)");
      copyItems(connection, keys);
      statement.execute("COMMIT");
      assertThat(consumer.readKeys()).isEqualTo(keys);

      statement.execute("CREATE TABLE copied AS " + series);
      assertThat(consumer.readKeys()).isEqualTo(keys);

      statement.execute("ALTER TABLE copied ADD PRIMARY KEY (id)");
      statement.execute("ALTER TABLE item ALTER id TYPE bigint; CREATE INDEX ON item (label)");
      statement.execute("CREATE MATERIALIZED VIEW frozen AS " + series);
      statement.execute("TRUNCATE item");
      List<Character> types = new ArrayList<>();
      consumer.readTransaction(message -> types.add(message.type()));
      assertThat(types).containsExactly('T');

      statement.execute("INSERT INTO item " + series);
      assertThat(consumer.readKeys()).isEqualTo(keys);
    }
  }

  private static void copyItems(Connection connection, List<String> keys)
      throws SQLException, IOException {
    String rows = keys.stream().collect(Collectors.joining("\tlabel\n", "", "\tlabel\n"));
    connection
        .unwrap(PGConnection.class)
        .getCopyAPI()
        .copyIn("COPY item FROM STDIN", new StringReader(rows));
  }

  /** The transaction's plans and its snapshot have no publication, so it may log no annotations. */
  @Test
  void transactionThatSpansTheCreationOfASlotIsSentOrFails() throws Exception {
    int coordinatorId = cluster.waitForCoordinator();
    runSql(cluster, 1, "CREATE TABLE item (id int PRIMARY KEY, label text)");
    for (int nodeId : List.of(coordinatorId, coordinatorId % 3 + 1)) {
      for (String isolation : List.of("READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE")) {
        for (boolean writesFirst : new boolean[] {false, true}) {
          checkSpanningTransaction(nodeId, isolation, writesFirst);
          runSql(cluster, 1, "SELECT pg_drop_replication_slot('billing')");
          runSql(cluster, 1, "DROP PUBLICATION everything; TRUNCATE item");
        }
      }
    }
  }

  private static void checkSpanningTransaction(int nodeId, String isolation, boolean writesFirst)
      throws Exception {
    try (Connection writer = cluster.connect(nodeId);
        Statement statement = writer.createStatement()) {
      statement.execute(
          "PREPARE add_item (int) AS INSERT INTO item VALUES ($1); EXECUTE add_item (1)");
      statement.execute("BEGIN ISOLATION LEVEL " + isolation);
      statement.execute(writesFirst ? "EXECUTE add_item (2)" : "SELECT * FROM item WHERE id = 1");
      runSql(cluster, 1, CREATE_PUBLICATION);
      // The creation waits for a writer that holds its locks on the coordinator.
      boolean isCreated = tryRun(cluster, "SET statement_timeout = 300; " + CREATE_SLOT, "57014");
      String visibleKeys = "SELECT string_agg(id::text, ' ' ORDER BY id) FROM item WHERE id > ";
      boolean isCommitted = tryRun(statement, "EXECUTE add_item (3); COMMIT", "40001");
      if (!isCreated) {
        runSql(cluster, 1, CREATE_SLOT);
        return;
      }
      runSql(cluster, 1, "INSERT INTO item VALUES (4)");
      List<String> keys = new ArrayList<>();
      try (SlotConsumer consumer = new SlotConsumer(cluster, nodeId, "billing")) {
        while (!keys.contains("4")) {
          keys.addAll(consumer.readKeys());
        }
        consumer.finish();
      }
      assertThat(String.join(" ", keys))
          .as(
              "%s on node %d, writesFirst %b, isCommitted %b",
              isolation, nodeId, writesFirst, isCommitted)
          .isEqualTo(runSql(cluster, 1, visibleKeys + 1));
    }
  }

  /** Returns false if {@code sql} fails with one of {@code allowedStates}. */
  private static boolean tryRun(Statement statement, String sql, String... allowedStates) {
    try {
      statement.execute(sql);
      return true;
    } catch (SQLException e) {
      assertThat(e.getSQLState()).as("%s: %s", sql, e).isIn((Object[]) allowedStates);
      return false;
    }
  }

  private static boolean tryRun(LocalCluster target, String sql, String... allowedStates)
      throws SQLException {
    try (Connection connection = target.connect(1);
        Statement statement = connection.createStatement()) {
      return tryRun(statement, sql, allowedStates);
    }
  }

  @Test
  void rowsHaveTheColumnsOfTheirTimeUnderConcurrentSchemaChanges() throws Exception {
    runSql(cluster, 1, CREATE_PUBLICATION);
    for (int nodeId : cluster.getNodeIds()) {
      runSql(cluster, 1, "CREATE TABLE item" + nodeId + " (id int PRIMARY KEY, c0 int DEFAULT 0)");
    }
    runSql(cluster, 1, CREATE_SLOT);
    Map<String, String> expected = new ConcurrentHashMap<>();
    AtomicInteger lastId = new AtomicInteger();
    try (ExecutorService executor = Executors.newCachedThreadPool()) {
      List<Future<?>> tasks = new ArrayList<>();
      for (int nodeId : cluster.getNodeIds()) {
        Future<?> changes = executor.submit(() -> changeSchema(nodeId, lastId, expected));
        tasks.add(changes);
        tasks.add(executor.submit(() -> insertRows(nodeId, changes, lastId, expected)));
      }
      for (Future<?> task : tasks) {
        task.get();
      }
    }
    runSql(cluster, 1, "INSERT INTO item1 (id) VALUES (0)");

    // Each connection restores the catalog of its start from the history.
    Map<String, String> received = new HashMap<>();
    for (int round = 0; !received.containsKey("0"); round++) {
      try (SlotConsumer consumer = new SlotConsumer(cluster, round % 3 + 1, "billing")) {
        for (int count = 0; count <= expected.size() / 12 && !received.containsKey("0"); count++) {
          consumer.readTransaction(message -> {
            List<String> names =
                COLUMN_NAME
                    .matcher(message.detail())
                    .results()
                    .map(match -> match.group())
                    .toList();
            assertThat(
                    received.put(
                        message.newRow().getFirst(), message.table() + names + message.newRow()))
                .isNull();
          });
        }
        consumer.confirm();
        consumer.finish();
      }
    }
    received.remove("0");
    assertThat(received).isEqualTo(expected);
  }

  /** Alters the table of {@code nodeId}, in transactions that insert a row after each change. */
  private static Void changeSchema(int nodeId, AtomicInteger lastId, Map<String, String> expected)
      throws SQLException {
    try (Connection connection = cluster.connect(nodeId);
        Statement statement = connection.createStatement()) {
      for (int round = 1; round <= 15; round++) {
        for (String change :
            List.of(
                "ADD c%1$d int DEFAULT %1$d",
                "ALTER c%1$d TYPE text USING 't' || c%1$d", "DROP c%2$d")) {
          String sql = "ALTER TABLE item" + nodeId + " " + change.formatted(round, round - 1);
          while (!tryInsertRow(statement, "BEGIN; " + sql, nodeId, lastId, expected)) {
            Thread.onSpinWait();
          }
        }
      }
    }
    return null;
  }

  /** Writes the table of {@code tableNumber} from the next node, until {@code changes} ends. */
  private static Void insertRows(
      int tableNumber, Future<?> changes, AtomicInteger lastId, Map<String, String> expected)
      throws SQLException {
    try (Connection connection = cluster.connect(tableNumber % 3 + 1);
        Statement statement = connection.createStatement()) {
      for (int count = 0; !changes.isDone(); count++) {
        String isolation = count % 2 == 0 ? "READ COMMITTED" : "SERIALIZABLE";
        tryInsertRow(
            statement, "BEGIN ISOLATION LEVEL " + isolation, tableNumber, lastId, expected);
      }
    }
    return null;
  }

  /** Runs {@code start} and an insertion, and adds the row to {@code expected} if they commit. */
  private static boolean tryInsertRow(
      Statement statement,
      String start,
      int tableNumber,
      AtomicInteger lastId,
      Map<String, String> expected)
      throws SQLException {
    try {
      statement.execute(start);
      ResultSet result =
          statement.executeQuery(
              "INSERT INTO item%d (id) VALUES (%d) RETURNING *"
                  .formatted(tableNumber, lastId.incrementAndGet()));
      List<String> names = new ArrayList<>();
      for (int column = 1; column <= result.getMetaData().getColumnCount(); column++) {
        names.add(result.getMetaData().getColumnLabel(column));
      }
      List<String> row = AdminCommands.readRows(result).getFirst();
      statement.execute("COMMIT");
      expected.put(row.getFirst(), "public.item" + tableNumber + names + row);
      return true;
    } catch (SQLException e) {
      assertThat(e.getSQLState()).as(e.toString()).isIn("40001", "40P01");
      statement.execute("ROLLBACK");
      return false;
    }
  }
}
