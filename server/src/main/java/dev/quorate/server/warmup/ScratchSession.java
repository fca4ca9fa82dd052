package dev.quorate.server.warmup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.quorate.pgwire.Formats;
import dev.quorate.server.execution.ExecutionServices;
import dev.quorate.server.execution.Reply;
import dev.quorate.server.execution.Request;
import dev.quorate.server.execution.StatementSource;
import dev.quorate.server.forward.Routes;
import dev.quorate.server.routing.RoutedTransaction;
import dev.quorate.sql.SqlEngine;
import dev.quorate.sql.catalog.DatabaseDefinition;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.runtime.SessionState;
import dev.quorate.sql.type.DateTimes;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Runs transactions as a client's session would. It is confined to its event loop. */
final class ScratchSession {
  private static final int INTEGER_OID = 23;

  private final SqlEngine engine;
  private final SessionState state;
  private final RoutedTransaction transaction;

  ScratchSession(ExecutionServices services, Routes routes, int processId) {
    engine = services.engine();
    state = SessionState.createInternal(DatabaseDefinition.DEFAULT_OID, processId);
    transaction = new RoutedTransaction(state, routes);
  }

  /**
   * Runs {@code statements} in one transaction, with {@code key} as the parameter of each that has
   * one. The result is false after 40001 or the 53000 of a starved loop, and fails after any other
   * error.
   */
  CompletableFuture<Boolean> runTransaction(
      List<String> statements, int key, boolean isSerializable) {
    state.beginTransaction(DateTimes.readClock());
    state.setTransactionModes(isSerializable ? "serializable" : "read committed", false, true);
    CompletableFuture<Reply> last = completedFuture(Reply.COMPLETE);
    for (String sql : statements) {
      last =
          last.thenCompose(reply ->
              reply.error() == null
                  ? transaction.submitOrStart(createRequest(sql, key), false)
                  : completedFuture(reply));
    }
    return last.thenCompose(reply ->
            reply.error() == null
                ? transaction.commit()
                : transaction.rollback().thenApply(_ -> reply))
        .thenApply(reply -> {
          SqlException error = reply.error();
          if (error != null
              && error.getState() != SqlState.SERIALIZATION_FAILURE
              && error.getState() != SqlState.INSUFFICIENT_RESOURCES) {
            throw error;
          }
          return error == null;
        });
  }

  void close() {
    transaction.close();
  }

  /** Drivers use both formats of parameters and results. */
  private Request.Execute createRequest(String sql, int key) {
    boolean hasParameter = sql.contains("$1");
    Formats formats = key % 2 == 0 ? Formats.BINARY : Formats.TEXT;
    byte[] value =
        formats.isBinary(0)
            ? ByteBuffer.allocate(Integer.BYTES).putInt(key).array()
            : Integer.toString(key).getBytes(UTF_8);
    return new Request.Execute(
        StatementSource.of(
            requireNonNull(
                engine.prepare(sql, hasParameter ? new int[] {INTEGER_OID} : new int[0]))),
        hasParameter
            ? new Request.Parameters(formats, new byte[][] {value})
            : Request.Parameters.NONE,
        formats,
        null,
        0,
        key % 3 == 0 ? Request.Execute.DESCRIBE_ROWS | Request.Execute.DESCRIBE_NO_DATA : 0);
  }
}
