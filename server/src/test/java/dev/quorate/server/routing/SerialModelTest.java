package dev.quorate.server.routing;

import static dev.quorate.server.session.TestCluster.execute;
import static dev.quorate.server.session.TestCluster.queryColumn;
import static dev.quorate.server.session.TestCluster.queryValue;
import static dev.quorate.server.session.TestCluster.startInBackground;
import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.server.session.TestCluster;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Every reply of a committed transaction equals that of a serial execution in commit order,
 * wherever the statements ran. Each writer ends by appending its ID to one row, which gives the
 * order.
 */
@Timeout(120)
class SerialModelTest {
  private static final int CLIENT_COUNT = 6;
  private static final int ATTEMPT_COUNT = Integer.getInteger("model.attemptCount", 100);
  private static final int KEY_COUNT = 24;
  private static final int READ_KIND_COUNT = 3;
  private static final int KIND_COUNT = 10;

  /** {@code model} applies {@code sql} to a map, and returns its row count or its first column. */
  private record Operation(String sql, Function<SortedMap<Integer, Long>, Object> model) {}

  private record Step(Operation operation, String reply) {
    String applyTo(SortedMap<Integer, Long> rows) {
      return operation.model().apply(rows).toString();
    }
  }

  private final Map<String, List<Step>> writers = new ConcurrentHashMap<>();
  private final Set<List<Step>> readers = ConcurrentHashMap.newKeySet();

  @ParameterizedTest
  @ValueSource(strings = {"always", "auto"})
  void repliesMatchSerialExecution(String mode, @TempDir Path directory) throws Exception {
    try (TestCluster cluster = new TestCluster(directory);
        Connection observer = cluster.connect(TestCluster.FOLLOWER)) {
      execute(
          observer,
          """
          CREATE TABLE item (id int PRIMARY KEY, amount bigint); CREATE INDEX ON item (amount);
          CREATE TABLE history (id int PRIMARY KEY, ids text); INSERT INTO history VALUES (1, '')\
          """);
      List<Future<?>> clients = new ArrayList<>();
      for (int index = 0; index < CLIENT_COUNT; index++) {
        int clientIndex = index;
        clients.add(startInBackground(() -> runClient(cluster, clientIndex, mode)));
      }
      for (Future<?> client : clients) {
        client.get();
      }

      List<String> order =
          List.of(queryValue(observer, "SELECT trim(ids) FROM history").split(" "));
      assertThat(order).containsExactlyInAnyOrderElementsOf(writers.keySet());
      SortedMap<Integer, Long> rows = new TreeMap<>();
      Set<List<Step>> unmatchedReaders = new HashSet<>(readers);
      for (String id : order) {
        removeMatching(unmatchedReaders, rows);
        for (Step step : Objects.requireNonNull(writers.get(id))) {
          assertThat(step.reply())
              .as("%s: %s", id, step.operation().sql())
              .isEqualTo(step.applyTo(rows));
        }
      }
      removeMatching(unmatchedReaders, rows);
      assertThat(unmatchedReaders).isEmpty();
      assertThat(queryColumn(observer, "SELECT id || '=' || amount FROM item ORDER BY id"))
          .isEqualTo(rows.entrySet().stream().map(Object::toString).toList());
    }
  }

  private static void removeMatching(Set<List<Step>> readers, SortedMap<Integer, Long> rows) {
    readers.removeIf(
        steps -> steps.stream().allMatch(step -> step.reply().equals(step.applyTo(rows))));
  }

  /** Returns {@code clientIndex}, which is also its seed. */
  private int runClient(TestCluster cluster, int clientIndex, String mode) throws SQLException {
    Random random = new Random(clientIndex);
    try (Connection connection =
        cluster.connect(clientIndex % 3 == 0 ? TestCluster.COORDINATOR : TestCluster.FOLLOWER)) {
      execute(connection, "SET quorate.local_execution = " + (clientIndex == 1 ? "off" : mode));
      for (int attempt = 0; attempt < ATTEMPT_COUNT; attempt++) {
        try {
          runTransaction(connection, clientIndex + "." + attempt, random);
        } catch (SQLException e) {
          assertThat(e.getSQLState()).as(e.getMessage()).isIn("40001", "40P01");
          execute(connection, "ROLLBACK");
        }
      }
    }
    return clientIndex;
  }

  private void runTransaction(Connection connection, String id, Random random) throws SQLException {
    boolean isReader = random.nextInt(5) == 0;
    List<Operation> operations =
        Stream.generate(() -> createOperation(random, isReader ? READ_KIND_COUNT : KIND_COUNT))
            .limit(random.nextInt(1, 5))
            .toList();
    List<Step> steps = new ArrayList<>();
    execute(connection, "BEGIN");
    for (Operation operation : operations) {
      steps.add(new Step(operation, fetchReply(connection, operation.sql())));
    }
    if (isReader) {
      execute(connection, "COMMIT");
      readers.add(steps);
    } else {
      execute(connection, "UPDATE history SET ids = ids || ' " + id + "' WHERE id = 1");
      execute(connection, "COMMIT");
      writers.put(id, steps);
    }
  }

  private static String fetchReply(Connection connection, String sql) throws SQLException {
    if (sql.startsWith("SELECT") || sql.contains("RETURNING")) {
      return queryColumn(connection, sql).toString();
    }
    try (Statement statement = connection.createStatement()) {
      return Integer.toString(statement.executeUpdate(sql));
    }
  }

  private static Operation createOperation(Random random, int kindCount) {
    int key = random.nextInt(random.nextBoolean() ? 3 : KEY_COUNT);
    long amount = random.nextInt(1, 50);
    String byKey = " WHERE id = " + key;
    String increment = "UPDATE item SET amount = amount + " + amount + byKey;
    String insert = "INSERT INTO item VALUES (" + key + ", " + amount + ") ON CONFLICT ";
    return switch (random.nextInt(kindCount)) {
      case 0 -> new Operation("SELECT amount FROM item" + byKey, rows -> list(rows, key, key + 1));
      case 1 ->
          new Operation(
              "SELECT amount FROM item WHERE id BETWEEN %d AND %d ORDER BY id"
                  .formatted(key, key + 2),
              rows -> list(rows, key, key + 3));
      case 2 ->
          new Operation(
              "SELECT count(*) FROM item WHERE amount < " + amount,
              rows -> List.of(rows.values().stream().filter(value -> value < amount).count()));
      case 3 ->
          new Operation(
              "SELECT amount FROM item" + byKey + " FOR UPDATE", rows -> list(rows, key, key + 1));
      case 4 ->
          new Operation(
              increment + " RETURNING amount",
              rows -> {
                rows.computeIfPresent(key, (_, value) -> value + amount);
                return list(rows, key, key + 1);
              });
      case 5 -> new Operation("DELETE FROM item" + byKey, rows -> rows.remove(key) == null ? 0 : 1);
      case 6 ->
          new Operation(
              insert + "DO NOTHING", rows -> rows.putIfAbsent(key, amount) == null ? 1 : 0);
      case 7 ->
          new Operation(
              insert + "(id) DO UPDATE SET amount = item.amount + excluded.amount",
              rows -> {
                rows.merge(key, amount, Long::sum);
                return 1;
              });
      default ->
          new Operation(
              increment,
              rows -> rows.computeIfPresent(key, (_, value) -> value + amount) == null ? 0 : 1);
    };
  }

  private static List<Long> list(SortedMap<Integer, Long> rows, int fromKey, int toKey) {
    return List.copyOf(rows.subMap(fromKey, toKey).values());
  }
}
