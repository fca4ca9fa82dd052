package dev.quorate.server.routing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.pgwire.Formats;
import dev.quorate.server.execution.Backend;
import dev.quorate.server.execution.Pipeline;
import dev.quorate.server.execution.Reply;
import dev.quorate.server.execution.Request;
import dev.quorate.server.execution.StatementSource;
import dev.quorate.server.simulation.ClientConnection;
import dev.quorate.server.simulation.ScriptedClusterTest;
import dev.quorate.sql.SqlEngine;
import dev.quorate.sql.catalog.DatabaseDefinition;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.runtime.SessionState;
import dev.quorate.sql.settings.SessionSettings;
import dev.quorate.transaction.MemoryBudget;
import dev.quorate.transaction.MemoryReservation;
import dev.quorate.transaction.MemoryUse;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each reply goes to its own request, whatever fails on the session's node. */
class PrefetchedReplyTest extends ScriptedClusterTest {
  private final SessionState state =
      new SessionState(
          DatabaseDefinition.DEFAULT_OID, 1, SessionSettings.create("quorate", Map.of()));

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void failureToBufferRowsLeavesNoReplyBehind(boolean isQueryFirst) throws IOException {
    ClientConnection session = connect(FOLLOWER);
    session.query("CREATE TABLE item (id int PRIMARY KEY)");
    session.query("BEGIN; INSERT INTO item VALUES (1); SAVEPOINT batch");
    if (!isQueryFirst) {
      session.addExecution("DELETE FROM item", List.of(), false, 1);
    }
    session.addExecution("SELECT repeat('x', 2000)", List.of(), false, 1);
    session.addExecution("INSERT INTO item VALUES (2)", List.of(), false);
    session.addExecution("SELECT 99", List.of(), false);

    Path temporaryDirectory = cluster.getNode(FOLLOWER).getConfig().dataDirectory().resolve("tmp");
    Files.delete(temporaryDirectory);
    Files.createFile(temporaryDirectory);
    try (var _ = exhaustSpillableMemory()) {
      assertThat(session.awaitLastReply(session.sendSync())).isEqualTo("E(58030)");
    }

    assertThat(session.query("ROLLBACK")).isEqualTo("C(ROLLBACK)");
    assertThat(session.query("INSERT INTO item VALUES (3)")).isEqualTo("C(INSERT 0 1)");
    assertThat(session.query("TABLE item")).isEqualTo("D(3) C(SELECT 1)");
    cluster.assertIdle();
  }

  @Test
  void settingChangesWhenItsReplyIsTaken() {
    Backend backend = beginRemoteTransaction();
    Request.Execute second = createRequest("SELECT set_config('app.tenant', 'b', true)");
    var _ = backend.submit(createRequest("SELECT 1"));
    backend.prefetch(() -> new Pipeline(List.of(second), false), 0, CompletableFuture::new);
    cluster.loop.runFor(REQUEST_MICROS);
    assertThat(state.findSetting("app.tenant")).isNull();

    assertThat(backend.submit(second)).isDone();
    assertThat(state.findSetting("app.tenant")).isEqualTo("b");
  }

  @Test
  void requestThatWasNotAnnouncedEndsTheSession() {
    Backend backend = beginRemoteTransaction();
    CompletableFuture<Reply> first = backend.submit(createRequest("SELECT 1"));
    backend.prefetch(
        () -> new Pipeline(List.of(createRequest("SELECT 2")), false), 0, CompletableFuture::new);
    awaitReply(first);

    assertEndsSession(backend.submit(createRequest("SELECT 3")));
  }

  @Test
  void transactionThatBeginsInsideAnotherEndsTheSession() {
    Backend backend = beginRemoteTransaction();
    awaitReply(backend.submit(createRequest("SELECT pg_advisory_xact_lock(1)")));
    backend.beginTransaction(0);

    assertEndsSession(backend.submit(Request.Step.COMMIT));
    backend.close();
    cluster.loop.runFor(REQUEST_MICROS);
    cluster.assertIdle();
  }

  private void assertEndsSession(CompletableFuture<Reply> pending) {
    assertThat(awaitReply(pending).error())
        .isNotNull()
        .satisfies(error -> assertThat(error.getState()).isEqualTo(SqlState.ADMIN_SHUTDOWN));
  }

  private Backend beginRemoteTransaction() {
    Backend backend = cluster.getNode(FOLLOWER).server.getRouter().getRoute().openBackend(state);
    backend.beginTransaction(0);
    return backend;
  }

  private Request.Execute createRequest(String sql) {
    SqlEngine engine = cluster.getNode(FOLLOWER).server.getExecutionServices().engine();
    return new Request.Execute(
        StatementSource.of(engine.parse(sql).getFirst()),
        Request.Parameters.NONE,
        Formats.TEXT,
        null,
        0,
        0);
  }

  private Reply awaitReply(CompletableFuture<Reply> pending) {
    cluster.loop.runUntil("a request is answered", pending::isDone);
    return pending.join();
  }

  private static MemoryReservation exhaustSpillableMemory() {
    MemoryReservation memory = MemoryBudget.PROCESS.createReservation(MemoryUse.SPILLABLE, null);
    for (long addedBytes = 1L << 40; addedBytes > 0; addedBytes /= 2) {
      var _ = memory.tryResize(memory.getSizeBytes() + addedBytes);
    }
    return memory;
  }
}
