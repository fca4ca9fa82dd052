package dev.quorate.cluster.admin;

import static dev.quorate.cluster.admin.AdminCommands.runSql;
import static dev.quorate.cluster.admin.PairWriters.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.quorate.cli.local.LocalCluster;
import dev.quorate.cluster.NodeMetrics;
import java.io.StringReader;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyDual;

/** The life of replication slots across nodes, faults and limits. */
class SlotIT {
  static final String INSERT_FILLER =
      "INSERT INTO filler SELECT string_agg(md5(random()::text), '')"
          + " FROM generate_series(1, 160000) AS n GROUP BY n % 1000";

  @TempDir static Path directory;
  private static LocalCluster cluster;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster =
        AdminCommands.createBuilder(directory)
            .serverArguments(_ -> List.of("--log-retention=1", "--max-log-size=160"))
            .start();
    runSql(cluster, 1, "CREATE TABLE item (id int PRIMARY KEY, label text)");
    runSql(cluster, 1, "CREATE TABLE filler (label text)");
    runSql(cluster, 1, "CREATE PUBLICATION everything FOR TABLE item");
  }

  @AfterAll
  static void stopCluster() throws Exception {
    cluster.close();
  }

  @AfterEach
  void dropSlots() throws Exception {
    cluster.waitUntilCaughtUp();
    runSql(cluster, 1, "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots");
    runSql(cluster, 1, "TRUNCATE item, filler");
  }

  @Test
  void resumesOnAnotherNodeAfterItsConfirmedPosition() throws Exception {
    createSlot("billing");
    int coordinatorId = cluster.waitForCoordinator();
    int followerId = coordinatorId % 3 + 1;
    try (Connection slow = cluster.connect(coordinatorId);
        Statement statement = slow.createStatement()) {
      // Its first row is logged before the confirmed position, and its commit after that.
      statement.execute(
          "BEGIN; SET LOCAL quorate.local_execution = off; INSERT INTO item VALUES (1)");
      runSql(cluster, followerId, "INSERT INTO item VALUES (2)");
      try (SlotConsumer consumer = new SlotConsumer(cluster, followerId, "billing")) {
        assertThat(consumer.readKeys()).containsExactly("2");
        consumer.confirm();
        consumer.finish();
      }
      statement.execute("INSERT INTO item VALUES (3); COMMIT");
    }
    runSql(cluster, followerId, "INSERT INTO item VALUES (4)");
    try (SlotConsumer consumer = new SlotConsumer(cluster, coordinatorId, "billing")) {
      assertThat(consumer.readKeys()).containsExactly("1", "3");
      String position = consumer.confirm();
      assertThat(consumer.readKeys()).containsExactly("4");
      waitUntilTrue(
          followerId, "SELECT confirmed_flush_lsn = '" + position + "' FROM pg_replication_slots");
      cluster.kill(coordinatorId);
    }
    try (SlotConsumer consumer = new SlotConsumer(cluster, followerId, "billing")) {
      assertThat(consumer.readKeys()).containsExactly("4");
    }
    cluster.start(coordinatorId);
  }

  @Test
  void hasOneConsumerEvenIfItsNodeIsPaused() throws Exception {
    createSlot("billing");
    int coordinatorId = cluster.waitForCoordinator();
    int followerId = coordinatorId % 3 + 1;
    try (SlotConsumer first = new SlotConsumer(cluster, followerId, "billing")) {
      assertState("55006", () -> new SlotConsumer(cluster, coordinatorId, "billing").close());
      assertState(
          "55006",
          () -> runSql(cluster, coordinatorId, "SELECT pg_drop_replication_slot('billing')"));
      waitUntilTrue(coordinatorId, "SELECT state = 'streaming' FROM pg_stat_replication");

      cluster.pause(followerId);
      try (SlotConsumer second = new SlotConsumer(cluster, coordinatorId, "billing")) {
        runSql(cluster, coordinatorId, "INSERT INTO item VALUES (1)");
        assertThat(second.readKeys()).containsExactly("1");
        cluster.resume(followerId);
        assertThatThrownBy(first::readKeys).isInstanceOf(SQLException.class);
      }
    }
  }

  @Test
  void exportsItsSnapshotToEveryNode() throws Exception {
    runSql(cluster, 1, "INSERT INTO item VALUES (1)");
    runSql(cluster, 1, "CREATE ROLE auditor; GRANT SELECT ON item TO auditor");
    String importing;
    try (Connection exporter = SlotConsumer.connect(cluster, 1, "quorate");
        Statement statement = exporter.createStatement();
        ResultSet slot =
            statement.executeQuery("CREATE_REPLICATION_SLOT billing LOGICAL pgoutput")) {
      slot.next();
      importing =
          "BEGIN ISOLATION LEVEL REPEATABLE READ; SET TRANSACTION SNAPSHOT '"
              + slot.getString("snapshot_name")
              + "'";
      runSql(cluster, 1, "INSERT INTO item VALUES (2)");
      for (int nodeId : cluster.getNodeIds()) {
        try (Connection importer = cluster.connect(nodeId);
            Statement reading = importer.createStatement()) {
          reading.execute(importing);
          assertThat(AdminCommands.readRows(reading.executeQuery("SELECT id FROM item")))
              .containsExactly(List.of("1"));
          assertState("25006", () -> reading.execute("DELETE FROM item"));
        }
      }
      try (Connection importer = cluster.connect(2)) {
        runSql(importer, "REVOKE SELECT ON item FROM auditor");
        runSql(importer, "SET ROLE auditor");
        runSql(importer, importing);
        assertState("42501", () -> runSql(importer, "SELECT id FROM item"));
      }
    }
    try (SlotConsumer consumer = new SlotConsumer(cluster, 2, "billing")) {
      assertThat(consumer.readKeys()).containsExactly("2");
    }
    waitUntil(() -> findState(() -> runSql(cluster, 3, importing)).equals("22023"));
  }

  @Test
  void startsAfterTheWritersThatPrecedeThePublication() throws Exception {
    runSql(cluster, 1, "ALTER PUBLICATION everything DROP TABLE item");
    try (Connection writer = cluster.connect(2);
        Statement statement = writer.createStatement()) {
      statement.execute("BEGIN ISOLATION LEVEL READ COMMITTED; INSERT INTO item VALUES (1)");
      runSql(cluster, 1, "ALTER PUBLICATION everything ADD TABLE item");
      assertState(
          "57014",
          () ->
              runSql(
                  cluster,
                  1,
                  "SET statement_timeout = 500; SELECT pg_create_logical_replication_slot('billing', 'pgoutput')"));
      statement.execute("COMMIT");
    }
    createSlot("billing");
  }

  @Test
  void sendsWideRowsToManyConsumersOfOneNode() throws Exception {
    List<String> slotNames = IntStream.range(0, 8).mapToObj(index -> "wide_" + index).toList();
    for (String name : slotNames) {
      createSlot(name);
    }
    runSql(
        cluster,
        1,
        "INSERT INTO item SELECT id, repeat('x', 8000000) FROM generate_series(1, 2) id");
    List<Callable<List<String>>> readers = new ArrayList<>();
    for (String name : slotNames) {
      readers.add(() -> {
        try (SlotConsumer consumer = new SlotConsumer(cluster, 3, name)) {
          List<String> keys = consumer.readKeys();
          consumer.finish();
          return keys;
        }
      });
    }
    try (var executor = Executors.newFixedThreadPool(readers.size())) {
      for (Future<List<String>> keys : executor.invokeAll(readers)) {
        assertThat(keys.get()).containsExactly("1", "2");
      }
    }
  }

  /** Its message has over a third of the budget. */
  @Test
  void sendsAWideUpdateBesideAStalledConsumer() throws Exception {
    int valueBytes = 11 << 20;
    runSql(cluster, 1, "CREATE TABLE document (id int, body bytea, revision int)");
    try {
      runSql(cluster, 1, "ALTER TABLE document REPLICA IDENTITY FULL");
      runSql(cluster, 1, "ALTER PUBLICATION everything ADD TABLE document");
      createSlot("stalled");
      try (Connection connection = cluster.connect(1);
          var insert = connection.prepareStatement("INSERT INTO document VALUES (1, ?, 0)")) {
        insert.setBytes(1, new byte[valueBytes]);
        insert.execute();
      }
      createSlot("billing");
      runSql(cluster, 1, "UPDATE document SET revision = 1");
      String body = "\\x" + "00".repeat(valueBytes);
      try (var _ = new SlotConsumer(cluster, 3, "stalled");
          SlotConsumer consumer = new SlotConsumer(cluster, 3, "billing")) {
        List<List<String>> rows = new ArrayList<>();
        consumer.readTransaction(
            message -> rows.addAll(List.of(message.oldRow(), message.newRow())));
        assertThat(rows.equals(List.of(List.of("1", body, "0"), List.of("1", body, "1")))).isTrue();
        consumer.finish();
      }
      waitUntilTrue(1, "SELECT NOT bool_or(active) FROM pg_replication_slots");
    } finally {
      runSql(cluster, 1, "DROP TABLE document");
    }
  }

  @Test
  void sendsATransactionLargerThanItsBuffersWhole() throws Exception {
    createSlot("billing");
    try (Connection connection = cluster.connect(1);
        Statement statement = connection.createStatement()) {
      statement.execute("BEGIN ISOLATION LEVEL READ COMMITTED");
      String rows =
          IntStream.range(0, 12_000)
              .mapToObj(id -> id + "\t" + "x".repeat(1_000) + "\n")
              .collect(Collectors.joining());
      connection
          .unwrap(PGConnection.class)
          .getCopyAPI()
          .copyIn("COPY item FROM STDIN", new StringReader(rows));
      statement.execute("SAVEPOINT attempt; DELETE FROM item; ROLLBACK TO attempt");
      runSql(cluster, 2, "INSERT INTO item VALUES (-1)");
      statement.execute("INSERT INTO item VALUES (12000); COMMIT");
    }
    try (SlotConsumer consumer = new SlotConsumer(cluster, 3, "billing")) {
      assertThat(consumer.readKeys()).containsExactly("-1");
      assertThat(consumer.readKeys())
          .isEqualTo(IntStream.rangeClosed(0, 12_000).mapToObj(Integer::toString).toList());
    }
  }

  @Test
  void rebuiltNodeAndLearnerServeTheLogOfTheirPeers() throws Exception {
    // A node gets a snapshot only if the log no longer starts at LSN 1.
    while (cluster.getStatus(cluster.waitForCoordinator()).orElseThrow().firstLsn() == 1) {
      runSql(cluster, 1, INSERT_FILLER);
    }
    createSlot("billing");
    runSql(cluster, 1, "INSERT INTO item VALUES (1, 'old name')");
    runSql(cluster, 1, "ALTER TABLE item RENAME TO article");
    runSql(cluster, 1, "INSERT INTO article VALUES (2, 'new name')");
    runSql(cluster, 1, "ALTER TABLE article RENAME TO item");
    int wipedId = cluster.waitForCoordinator() % 3 + 1;
    cluster.wipe(wipedId);
    cluster.start(wipedId);
    cluster.waitUntilCaughtUp();
    cluster.start(4);
    runSql(cluster, 1, "SELECT quorate_add_learner(4, '127.0.0.1:" + cluster.getPeerPort(4) + "')");
    cluster.waitUntilCaughtUp();

    for (int nodeId : List.of(wipedId, 4)) {
      String isTrimmed =
          "SELECT (restart_lsn - '0/0') / 65536 < %d FROM pg_replication_slots"
              .formatted(cluster.getStatus(nodeId).orElseThrow().firstLsn());
      assertThat(runSql(cluster, nodeId, isTrimmed)).isEqualTo("t");
      try (SlotConsumer consumer = new SlotConsumer(cluster, nodeId, "billing")) {
        List<String> changes = new ArrayList<>();
        for (int count = 0; count < 2; count++) {
          consumer.readTransaction(message -> changes.add(message.table() + message.newRow()));
        }
        assertThat(changes)
            .containsExactly("public.item[1, old name]", "public.article[2, new name]");
      }
    }
    runSql(cluster, 1, "SELECT quorate_remove_member(4)");
    cluster.kill(4);
  }

  @Test
  void stalledSlotIsInvalidatedAtTheLimitOfTheLog() throws Exception {
    createSlot("stalled");
    createSlot("healthy");
    String isLost =
        "SELECT wal_status = 'lost' FROM pg_replication_slots WHERE slot_name = 'stalled'";
    for (int round = 0; runSql(cluster, 1, isLost).equals("f"); round++) {
      assertThat(round).as("rounds of 5 MB").isLessThan(200);
      runSql(cluster, 1, INSERT_FILLER);
      runSql(cluster, 2, "SELECT pg_replication_slot_advance('healthy', pg_current_wal_lsn())");
      if (round == 20) {
        assertThat(
                NodeMetrics.readMetric(cluster, 1, "quorate_slot_retained_bytes{slot=\"stalled\"}"))
            .isBetween(32e6, NodeMetrics.readMetric(cluster, 1, "quorate_slot_limit_bytes"));
      }
    }
    assertThatThrownBy(() -> new SlotConsumer(cluster, 3, "stalled").close())
        .hasMessageContaining("can no longer get changes from replication slot \"stalled\"");
    runSql(cluster, 1, "INSERT INTO item VALUES (1)");
    try (SlotConsumer consumer = new SlotConsumer(cluster, 3, "healthy")) {
      assertThat(consumer.readKeys()).containsExactly("1");
    }
    waitUntil(() -> cluster.getStatus(1).orElseThrow().logBytes() < 128 << 20);
    assertThat(NodeMetrics.readMetric(cluster, 1, "quorate_slot_lost{slot=\"stalled\"}")).isOne();
  }

  @Test
  void temporarySlotEndsWithItsSessionOrItsNode() throws Exception {
    int followerId = cluster.waitForCoordinator() % 3 + 1;
    int otherId = followerId % 3 + 1;
    for (boolean killsNode : new boolean[] {false, true}) {
      try (Connection connection = SlotConsumer.connect(cluster, followerId, "quorate");
          Statement statement = connection.createStatement()) {
        statement.execute(
            "CREATE_REPLICATION_SLOT copying TEMPORARY LOGICAL pgoutput NOEXPORT_SNAPSHOT");
        assertState("55006", () -> new SlotConsumer(cluster, otherId, "copying").close());
        if (killsNode) {
          cluster.restart(followerId);
        }
      }
      waitUntilTrue(otherId, "SELECT count(*) = 0 FROM pg_replication_slots");
    }
  }

  @Test
  void refusesInvalidCommandsAndUnprivilegedRoles() throws Exception {
    runSql(cluster, 1, "CREATE ROLE clerk LOGIN");
    assertState("42501", () -> SlotConsumer.connect(cluster, 1, "clerk").close());
    assertState(
        "42501",
        () -> runSql(cluster, 1, "SET ROLE clerk; SELECT pg_drop_replication_slot('billing')"));
    runSql(cluster, 1, "ALTER ROLE clerk REPLICATION");
    try (Connection connection = SlotConsumer.connect(cluster, 1, "clerk");
        Statement statement = connection.createStatement()) {
      statement.execute(
          "CREATE_REPLICATION_SLOT \"billing\" LOGICAL pgoutput (SNAPSHOT 'nothing')");
      String start = "START_REPLICATION SLOT billing LOGICAL ";
      Map.of(
              "CREATE_REPLICATION_SLOT other PHYSICAL",
              "0A000",
              "CREATE_REPLICATION_SLOT other LOGICAL wal2json",
              "0A000",
              "CREATE_REPLICATION_SLOT other LOGICAL pgoutput (SNAPSHOT 'use')",
              "0A000",
              "CREATE_REPLICATION_SLOT billing LOGICAL pgoutput",
              "42710",
              "DROP_REPLICATION_SLOT other",
              "42704",
              "DROP_REPLICATION_SLOT",
              "42601",
              start + "0/0 (proto_version '9', publication_names 'everything')",
              "0A000",
              start + "0/0 (proto_version '1', publication_names 'missing')",
              "42704",
              start + "7000/0 (proto_version '1', publication_names 'everything')",
              "22023",
              "SELECT * FROM item",
              "42501")
          .forEach((sql, state) ->
              assertThat(findState(() -> statement.execute(sql))).as(sql).isEqualTo(state));
    }
  }

  /** The result has several chunks, and a fetch size makes it a portal's. */
  @ParameterizedTest
  @ValueSource(ints = {0, 100})
  void firstStatementOfABlockGetsAllChanges(int fetchSize) throws Exception {
    createSlot("billing");
    runSql(cluster, 1, "INSERT INTO item SELECT generate_series(1, 10000)");
    try (Connection connection = cluster.connect(2);
        Statement statement = connection.createStatement()) {
      connection.setAutoCommit(false);
      statement.setFetchSize(fetchSize);
      for (String verb : List.of("peek", "get")) {
        ResultSet changes = statement.executeQuery("SELECT data FROM " + formatChanges(verb));
        // The others are BEGIN, the relation and COMMIT.
        assertThat(AdminCommands.readRows(changes)).hasSize(10_003);
        connection.commit();
      }
      statement.execute("DECLARE status CURSOR FOR SELECT quorate_status()");
      assertThat(AdminCommands.readRows(statement.executeQuery("FETCH status"))).hasSize(1);
    }
  }

  @Test
  @ExpectedToFail(
      value = "The call moves the transaction to the coordinator, which validates its reads",
      withExceptions = SQLException.class)
  void routineDropsASlotAfterTheReadsOfItsTransactionHaveChanged() throws Exception {
    createSlot("billing");
    int followerId = cluster.waitForCoordinator() % 3 + 1;
    try (Connection connection = cluster.connect(followerId);
        Statement statement = connection.createStatement()) {
      statement.execute(
          "CREATE OR REPLACE FUNCTION drop_slot() RETURNS void LANGUAGE sql AS $$SELECT pg_drop_replication_slot('billing')$$");
      statement.execute("BEGIN; TABLE item");
      runSql(cluster, followerId, "INSERT INTO item VALUES (1)");
      statement.execute("SELECT drop_slot(); COMMIT");
    }
  }

  @Test
  void queryWhoseFunctionNeedsTheCoordinatorGetsAllChanges() throws Exception {
    createSlot("billing");
    for (String volatility : List.of("STABLE", "VOLATILE")) {
      runSql(
          cluster,
          1,
          "CREATE OR REPLACE FUNCTION get_batch() RETURNS int8 %s LANGUAGE plpgsql AS 'BEGIN RETURN txid_current(); END'"
              .formatted(volatility));
      String sql = "SELECT count(get_batch()) FROM " + formatChanges("get");
      for (boolean isAutocommit : new boolean[] {true, false}) {
        runSql(cluster, 1, "INSERT INTO item SELECT count(*) FROM item");
        try (Connection connection = cluster.connect(2);
            Statement statement = connection.createStatement()) {
          connection.setAutoCommit(isAutocommit);
          assertThat(AdminCommands.readRows(statement.executeQuery(sql)))
              .containsExactly(List.of("4"));
        }
      }
    }
  }

  @Test
  void statementThatHasConsumedChangesDoesNotRunAgainAfterAFailover() throws Exception {
    createSlot("billing");
    runSql(cluster, 1, "INSERT INTO item VALUES (1)");
    int coordinatorId = cluster.waitForCoordinator();
    int followerId = coordinatorId % 3 + 1;
    String position = runSql(cluster, followerId, "SELECT pg_current_wal_lsn()");
    FutureTask<String> archiving =
        new FutureTask<>(() ->
            findState(() ->
                runSql(
                    cluster,
                    followerId,
                    "INSERT INTO filler SELECT pg_sleep(60)::text FROM " + formatChanges("get"))));
    Thread.ofPlatform().daemon().start(archiving);
    waitUntilTrue(
        followerId, "SELECT confirmed_flush_lsn >= '" + position + "' FROM pg_replication_slots");
    cluster.restart(coordinatorId);
    assertThat(archiving.get()).isEqualTo("40001");
  }

  /** Each case is a call, and a condition that holds once it has taken effect. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "pg_create_logical_replication_slot('audit', 'pgoutput') | count(*) = 2",
        "pg_drop_replication_slot('billing') | count(*) = 0",
        "pg_logical_emit_message(false, 'note', 'once') | (SELECT count(*) FROM"
            + " pg_logical_slot_peek_binary_changes('billing', NULL, NULL, 'proto_version', '1',"
            + " 'publication_names', 'everything', 'messages', 'true')) = 1"
      })
  void callWithALastingEffectDoesNotRunAgainAfterAFailover(String call, String condition)
      throws Exception {
    createSlot("billing");
    int coordinatorId = cluster.waitForCoordinator();
    int followerId = coordinatorId % 3 + 1;
    String isDone = "SELECT " + condition + " FROM pg_replication_slots";
    try (Connection connection = cluster.connect(followerId);
        Statement statement = connection.createStatement()) {
      statement.execute("SET quorate.local_execution = off; SET statement_timeout = '30s'");
      FutureTask<String> caller =
          new FutureTask<>(() ->
              findState(() ->
                  statement.execute(
                      "SELECT txid_current(), pg_advisory_xact_lock(1), pg_sleep(60) FROM "
                          + call)));
      Thread.ofPlatform().daemon().start(caller);
      waitUntilTrue(followerId, isDone);
      cluster.restart(coordinatorId);
      assertThat(caller.get()).isEqualTo("40001");
    }
    assertThat(runSql(cluster, followerId, isDone)).isEqualTo("t");
  }

  @Test
  void readsUpToAPositionOfWhichZeroIsNoLimit() throws Exception {
    createSlot("billing");
    runSql(cluster, 1, "INSERT INTO item VALUES (1)");
    String position = runSql(cluster, 1, "SELECT pg_current_wal_lsn()");
    runSql(cluster, 1, "INSERT INTO item VALUES (2), (3)");
    String query =
        "SELECT count(*) FROM pg_logical_slot_%s_binary_changes('billing', '%s', NULL, 'proto_version', '1',"
            + " 'publication_names', 'everything') WHERE get_byte(data, 0) = 73";
    assertThat(runSql(cluster, 1, query.formatted("peek", "0/0"))).isEqualTo("3");
    assertThat(runSql(cluster, 1, query.formatted("get", position))).isEqualTo("1");
    assertThat(runSql(cluster, 1, query.formatted("get", "0/0"))).isEqualTo("2");
  }

  @Test
  void renamingOfItsPublicationHidesNoChange() throws Exception {
    runSql(cluster, 1, "ALTER PUBLICATION everything RENAME TO draft");
    createSlot("billing");
    runSql(cluster, 1, "INSERT INTO item VALUES (1)");
    runSql(cluster, 1, "ALTER PUBLICATION draft RENAME TO everything");
    try (SlotConsumer consumer = new SlotConsumer(cluster, 1, "billing")) {
      runSql(cluster, 1, "ALTER PUBLICATION everything RENAME TO retired");
      runSql(cluster, 1, "INSERT INTO item VALUES (2)");
      runSql(cluster, 1, "CREATE PUBLICATION everything FOR TABLE item");
      runSql(cluster, 1, "INSERT INTO item VALUES (3)");
      for (String key : List.of("1", "2", "3")) {
        assertThat(consumer.readKeys()).containsExactly(key);
      }
      runSql(cluster, 1, "DROP PUBLICATION retired; ALTER PUBLICATION everything RENAME TO other");
      runSql(cluster, 1, "INSERT INTO item VALUES (4)");
      runSql(cluster, 1, "ALTER PUBLICATION other RENAME TO everything");
      // pgjdbc reports the end of the connection, and not its error.
      assertThatThrownBy(consumer::readKeys).isInstanceOf(SQLException.class);
    }
  }

  @Test
  void replacementOfItsPublicationHidesNoChange() throws Exception {
    createSlot("billing");
    String query = "SELECT count(*) FROM " + formatChanges("get") + " WHERE get_byte(data, 0) = 73";
    runSql(cluster, 1, "ALTER PUBLICATION everything RENAME TO replaced");
    runSql(cluster, 1, "CREATE PUBLICATION empty");
    runSql(cluster, 1, "INSERT INTO item VALUES (1)");
    runSql(cluster, 1, "ALTER PUBLICATION empty RENAME TO everything");
    assertThat(runSql(cluster, 1, query)).isEqualTo("1");

    runSql(cluster, 1, "DROP PUBLICATION everything");
    runSql(cluster, 1, "INSERT INTO item VALUES (2)");
    runSql(cluster, 1, "CREATE PUBLICATION everything FOR TABLE item; DROP PUBLICATION replaced");
    assertThatThrownBy(() -> runSql(cluster, 1, query)).hasMessageContaining("does not exist");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO item VALUES (1)",
        "INSERT INTO item SELECT generate_series(1, 100000)",
        "INSERT INTO item VALUES (1); DELETE FROM item",
        "TRUNCATE item"
      })
  void writeBetweenTwoPublicationsOfOneNameEndsTheStream(String write) throws Exception {
    List<String> steps =
        List.of(
            "DROP PUBLICATION everything", write, "CREATE PUBLICATION everything FOR TABLE item");
    for (List<String> transactions : List.of(steps, List.of(String.join("; ", steps)))) {
      createSlot("billing");
      for (String sql : transactions) {
        runSql(cluster, 1, sql);
      }
      assertState("42704", () -> runSql(cluster, 1, "SELECT FROM " + formatChanges("get")));
      dropSlots();
    }
  }

  @Test
  void publicationCanBeReplacedBetweenTheWritesOfItsTables() throws Exception {
    List<String> steps =
        List.of(
            "TRUNCATE item",
            "INSERT INTO item VALUES (1)",
            "DROP PUBLICATION everything",
            "INSERT INTO filler VALUES ('unpublished')",
            "ALTER TABLE item ALTER label TYPE varchar(9) USING left(label, 9)",
            "ALTER TABLE item ALTER label TYPE text",
            "CREATE PUBLICATION everything FOR TABLE item",
            "UPDATE item SET label = 'a'",
            "INSERT INTO item VALUES (2)");
    String query = "SELECT count(*) FROM " + formatChanges("get") + " WHERE get_byte(data, 0) = 73";
    createSlot("billing");
    for (List<String> transactions : List.of(steps, List.of(String.join("; ", steps)))) {
      for (String sql : transactions) {
        runSql(cluster, 1, sql);
      }
      assertThat(runSql(cluster, 1, query)).isEqualTo("2");
    }
  }

  @Test
  void streamThatResumesAfterTheDropOfItsPublicationOmitsNoWrite() throws Exception {
    createSlot("billing");
    try (SlotConsumer consumer = new SlotConsumer(cluster, 1, "billing")) {
      runSql(cluster, 1, "INSERT INTO item VALUES (1); DROP PUBLICATION everything");
      assertThat(consumer.readKeys()).containsExactly("1");
      consumer.confirm();
      consumer.finish();
    }
    runSql(cluster, 1, "INSERT INTO item VALUES (2)");
    runSql(cluster, 1, "CREATE PUBLICATION everything FOR TABLE item");
    String query = "SELECT count(*) FROM " + formatChanges("get") + " WHERE get_byte(data, 0) = 73";
    assertState("42704", () -> runSql(cluster, 1, query));

    runSql(cluster, 1, "SELECT pg_replication_slot_advance('billing', pg_current_wal_lsn())");
    runSql(cluster, 1, "INSERT INTO item VALUES (3)");
    assertThat(runSql(cluster, 1, query)).isEqualTo("1");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE item SET label = 'a' WHERE label = 'none'",
        "LOCK item IN ROW EXCLUSIVE MODE",
        "SELECT FROM item FOR KEY SHARE"
      })
  void creationDoesNotWaitForItsOwnTransaction(String lockingSql) throws Exception {
    runSql(cluster, 1, "INSERT INTO item VALUES (1)");
    for (int nodeId : cluster.getNodeIds()) {
      for (String isolation : List.of("READ COMMITTED", "SERIALIZABLE")) {
        runSql(cluster, 1, "ALTER PUBLICATION everything SET TABLE item");
        try (Connection connection = cluster.connect(nodeId);
            Statement statement = connection.createStatement()) {
          statement.execute("SET statement_timeout = '20s'; BEGIN ISOLATION LEVEL " + isolation);
          statement.execute(lockingSql);
          assertState(
              "25001",
              () ->
                  statement.execute("SELECT pg_create_logical_replication_slot('a', 'pgoutput')"));
        }
      }
    }
  }

  @Test
  void sendsKeepAlivesWhileItDecodesRejectedRows() throws Exception {
    runSql(cluster, 1, "CREATE TABLE sample (id int PRIMARY KEY)");
    runSql(
        cluster,
        1,
        "CREATE PUBLICATION slow FOR TABLE sample"
            + " WHERE (md5(repeat(id::text, 200000)) = md5(repeat('1', 200000)))");
    createSlot("billing");
    runSql(cluster, 1, "INSERT INTO sample SELECT generate_series(1, 1500)");
    try (Connection connection = SlotConsumer.connect(cluster, 1, "quorate")) {
      CopyDual stream =
          connection
              .unwrap(PGConnection.class)
              .getCopyAPI()
              .copyDual(
                  "START_REPLICATION SLOT billing LOGICAL 0/0"
                      + " (proto_version '1', publication_names 'slow')");
      StringBuilder messageTypes = new StringBuilder();
      while (messageTypes.indexOf("C") < 0) {
        byte[] message = stream.readFromCopy();
        messageTypes.append((char) message[message[0] == 'w' ? 1 + 3 * Long.BYTES : 0]);
      }
      stream.endCopy();

      assertThat(messageTypes).matches("k*Bk*Rk*Ik+C");
    } finally {
      runSql(cluster, 1, "DROP PUBLICATION slow; DROP TABLE sample");
    }
  }

  private static String formatChanges(String verb) {
    return "pg_logical_slot_%s_binary_changes('billing', NULL, NULL, 'proto_version', '1', 'publication_names', 'everything')"
        .formatted(verb);
  }

  private static void createSlot(String name) throws SQLException {
    runSql(cluster, 1, "SELECT pg_create_logical_replication_slot('" + name + "', 'pgoutput')");
  }

  private static void waitUntilTrue(int nodeId, String query) {
    AdminCommands.waitUntilTrue(() -> "t".equals(runSql(cluster, nodeId, query)));
  }

  private static void assertState(String expected, ThrowingCallable action) {
    assertThat(findState(action)).isEqualTo(expected);
  }

  private static String findState(ThrowingCallable action) {
    Throwable failure = catchThrowable(action);
    return failure instanceof SQLException error ? error.getSQLState() : String.valueOf(failure);
  }
}
