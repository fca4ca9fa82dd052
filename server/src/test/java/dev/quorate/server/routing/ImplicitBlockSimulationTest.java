package dev.quorate.server.routing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.server.simulation.ClientConnection;
import dev.quorate.server.simulation.ClientConnection.Response;
import dev.quorate.server.simulation.FaultInjector;
import dev.quorate.server.simulation.SimulatedCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Under seeded faults, blocks without BEGIN and with row limits fill a table without a key. */
class ImplicitBlockSimulationTest {
  private static final int TRANSACTION_COUNT = 200;
  private static final int CLIENT_COUNT = 6;
  private static final double FAULT_PROBABILITY = 0.02;
  private static final long SETTLING_MICROS = 15_000_000;
  private static final Pattern ROW = Pattern.compile("D\\(([0-9]+),([0-9]+)\\)");
  private static final List<String> STATEMENTS =
      List.of(
          "DISCARD SEQUENCES",
          "INSERT INTO audit_log SELECT current_setting('app.tag')::int"
              + " FROM generate_series(1, 2) RETURNING tag, id");

  private final Map<Integer, Long> acknowledgedIdsByTag = new HashMap<>();
  private final List<Integer> abortedTags = new ArrayList<>();
  private final List<ClientConnection> finishedSessions = new ArrayList<>();
  private SimulatedCluster cluster;
  private FaultInjector injector;
  private int lastTag;
  private boolean hasEndedBlockWithQuorum;

  @ParameterizedTest
  @MethodSource("dev.quorate.server.routing.RoutingSimulationTest#listSeeds")
  void everyAcknowledgedBlockTakesEffectOnce(long seed, @TempDir Path directory)
      throws IOException {
    cluster = new SimulatedCluster(directory, seed);
    try (var _ = cluster) {
      // After DISCARD SEQUENCES, a cache of this size makes the next draw reserve a new block.
      connect()
          .query(
              "CREATE SEQUENCE ids CACHE 4096;"
                  + " CREATE TABLE audit_log (tag int, id bigint DEFAULT nextval('ids'))");
      injector = new FaultInjector(cluster, FAULT_PROBABILITY, new ArrayList<>());
      for (int index = 0; index < CLIENT_COUNT; index++) {
        runBlock(connect());
      }
      cluster.loop.runUntil(
          "all clients have finished", () -> finishedSessions.size() == CLIENT_COUNT);
      injector.stop();
      cluster.loop.runFor(SETTLING_MICROS);

      cluster.assertIdle();
      // Refusals are immediate, so one loss of the quorum can outlast the whole workload.
      if (hasEndedBlockWithQuorum) {
        assertThat(acknowledgedIdsByTag).isNotEmpty();
      }
      finishedSessions.forEach(this::assertBlockCommits);
      assertStoredRows();
    }
  }

  private void assertBlockCommits(ClientConnection finishedSession) {
    ClientConnection session = finishedSession.isOpen() ? finishedSession : connect();
    int tag = ++lastTag;
    assertThat(session.query("SET app.tag = " + tag)).isEqualTo("C(SET)");
    String reply = session.awaitLastReply(sendBlock(session));
    assertThat(reply).startsWith("D(" + tag + ",");
    recordOutcome(tag, reply);
  }

  private void assertStoredRows() {
    ClientConnection reader = connect();
    reader.query(ClientConnection.DISABLE_PARALLELISM);
    Map<Integer, List<Long>> idsByTag = new HashMap<>();
    ROW.matcher(reader.query("TABLE audit_log"))
        .results()
        .forEach(row ->
            idsByTag
                .computeIfAbsent(Integer.valueOf(row.group(1)), _ -> new ArrayList<>())
                .add(Long.valueOf(row.group(2))));
    assertThat(idsByTag.values().stream().flatMap(List::stream)).doesNotHaveDuplicates();
    assertThat(idsByTag).allSatisfy((_, ids) -> assertThat(ids).hasSize(2));
    assertThat(abortedTags).noneMatch(idsByTag::containsKey);
    assertThat(acknowledgedIdsByTag)
        .isNotEmpty()
        .allSatisfy((tag, id) -> assertThat(idsByTag.get(tag)).contains(id));
  }

  private ClientConnection connect() {
    return new ClientConnection(cluster, cluster.drawNode());
  }

  private void runBlock(ClientConnection session) {
    if (lastTag == TRANSACTION_COUNT) {
      finishedSessions.add(session);
      return;
    }
    int tag = ++lastTag;
    session.addExecution("SELECT set_config('app.tag', $1, false)", List.of("" + tag), false, 1);
    awaitLastReply(
        session,
        session.sendSync(),
        settingReply -> {
          if (settingReply.startsWith("E(")) {
            runNextBlock(session);
          } else {
            awaitLastReply(
                session,
                sendBlock(session),
                reply -> {
                  recordOutcome(tag, reply);
                  runNextBlock(session);
                });
          }
        });
  }

  private void runNextBlock(ClientConnection session) {
    hasEndedBlockWithQuorum |= !injector.isQuorumLost();
    runBlock(session);
  }

  private CompletableFuture<Response> sendBlock(ClientConnection session) {
    if (cluster.loop.random.nextBoolean()) {
      return session.sendQuery(String.join("; ", STATEMENTS));
    }
    STATEMENTS.forEach(
        sql -> session.addExecution(sql, List.of(), false, cluster.loop.random.nextInt(2)));
    return session.sendSync();
  }

  private void recordOutcome(int tag, String reply) {
    if (!reply.startsWith("E(")) {
      acknowledgedIdsByTag.put(
          tag, Long.valueOf(ROW.matcher(reply).results().findFirst().orElseThrow().group(2)));
    } else if (!reply.equals("E(08007)")) {
      assertThat(reply).isIn("E(40001)", "E(57P03)");
      abortedTags.add(tag);
    }
  }

  /** Passes the reply to {@code handler} in a task, or reconnects if the session has ended. */
  private void awaitLastReply(
      ClientConnection session, CompletableFuture<Response> pending, Consumer<String> handler) {
    var _ =
        pending.thenAccept(response ->
            cluster.loop.execute(() -> {
              if (response.status() == ClientConnection.CLOSED) {
                session.close();
                runNextBlock(connect());
              } else {
                handler.accept(response.replies().getLast().text());
              }
            }));
  }
}
