package dev.quorate.server.routing;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.server.simulation.ClientConnection;
import dev.quorate.server.simulation.ScriptedClusterTest;
import dev.quorate.sql.LockWaitScenario;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A statement's result after a lock wait is PostgreSQL's, on whichever node it runs. */
class LockWaitRoutesTest extends ScriptedClusterTest {
  private static final Pattern ROW_OR_ERROR = Pattern.compile("[DE]\\(([^)]*)\\)");

  private final class ConnectionClient implements LockWaitScenario.Client {
    private final ClientConnection connection;

    ConnectionClient(int nodeId) {
      connection = connect(nodeId);
    }

    private CompletableFuture<String> send(String sql) {
      return connection
          .sendQuery(sql)
          .thenApply(response ->
              ROW_OR_ERROR
                  .matcher(response.replies().getLast().text())
                  .results()
                  .map(match -> match.group(1))
                  .sorted()
                  .collect(joining(" ")));
    }

    @Override
    public String run(String sql) {
      return await(send(sql));
    }

    @Override
    public CompletableFuture<String> start(String sql) {
      CompletableFuture<String> result = send(sql);
      cluster.loop.runFor(REQUEST_MICROS);
      return result;
    }

    /** A lock timeout does not run on the simulated clock. */
    @Override
    public String runWithoutWait(String sql) {
      CompletableFuture<String> result = start(sql);
      if (!result.isDone()) {
        connection.cancel();
      }
      return await(result).replace("57014", "55P03");
    }

    @Override
    public String await(CompletableFuture<String> result) {
      cluster.loop.runUntil("a query is answered", result::isDone);
      return result.join();
    }
  }

  @ParameterizedTest
  @CsvSource({
    "1, auto, false",
    "3, auto, false",
    "3, off, false",
    "1, auto, true",
    "3, auto, true"
  })
  void resultIsPostgresqls(int nodeId, String localExecution, boolean isInFunction) {
    ConnectionClient holder = new ConnectionClient(2);
    ConnectionClient waiter = new ConnectionClient(nodeId);
    ConnectionClient prober = new ConnectionClient(2);
    holder.run(LockWaitScenario.SCHEMA);
    waiter.run("SET quorate.local_execution = " + localExecution);
    List<String> differences = new ArrayList<>();
    for (LockWaitScenario scenario : LockWaitScenario.readAll()) {
      String actual =
          (isInFunction ? scenario.moveToFunction(holder) : scenario).run(holder, waiter, prober);
      if (!actual.equals(scenario.expected())) {
        differences.add(scenario + " gave " + actual + "\n");
      }
    }
    assertThat(differences).isEmpty();
  }
}
