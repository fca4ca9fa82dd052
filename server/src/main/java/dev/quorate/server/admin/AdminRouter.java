package dev.quorate.server.admin;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.quorate.server.CoordinatorView;
import dev.quorate.server.peer.ChannelKind;
import dev.quorate.server.replica.LocalReplica;
import dev.quorate.transaction.StatementMemory;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Runs an {@link AdminRequest} on a chosen node, this one included, and waits for its result. */
final class AdminRouter {
  private static final Duration COORDINATOR_TIMEOUT = Duration.ofSeconds(5);

  /** How long a replaced coordinator may take to answer. */
  private static final long GRACE_MILLIS = 500;

  private static final long SWITCHOVER_GRACE_MILLIS = 5_000;

  private record Response<T>(@Nullable String error, @Nullable T result) {}

  /** Charges the running statement for a response, which takes about its own size once parsed. */
  private static final class ReservingInput extends FilterInputStream {
    private long totalBytes;

    ReservingInput(InputStream input) {
      super(input);
    }

    @Override
    public int read(byte[] buffer, int offset, int length) throws IOException {
      int readBytes = in.read(buffer, offset, length);
      totalBytes += Math.max(0, readBytes);
      StatementMemory.reserveStructure(totalBytes);
      return readBytes;
    }
  }

  /** A log event of any size is one string. The log's own limits bound it. */
  private final ObjectMapper mapper =
      new ObjectMapper(
              JsonFactory.builder()
                  .streamReadConstraints(
                      StreamReadConstraints.builder().maxStringLength(Integer.MAX_VALUE).build())
                  .build())
          .disable(JsonGenerator.Feature.AUTO_CLOSE_TARGET)
          .disable(JsonParser.Feature.AUTO_CLOSE_SOURCE);

  private final int localNodeId;
  private final LocalReplica replica;
  private final Function<AdminRequest, Object> handler;

  AdminRouter(int localNodeId, LocalReplica replica, Function<AdminRequest, Object> handler) {
    this.localNodeId = localNodeId;
    this.replica = replica;
    this.handler = handler;
  }

  void startAccepting() {
    replica.getStreams().setHandler(ChannelKind.ADMIN, (_, input, output) -> answer(input, output));
  }

  /** Stops waiting for a coordinator that has been replaced, and asks its successor for locks. */
  <T> T sendToCoordinator(AdminRequest request, Class<T> resultType) {
    int coordinatorId =
        AdminException.awaitResult(
                replica
                    .getTracker()
                    .awaitView(view -> view.coordinatorId() != CoordinatorView.NO_COORDINATOR),
                COORDINATOR_TIMEOUT,
                "a coordinator")
            .coordinatorId();
    CompletableFuture<?> replacement =
        replica.getTracker().awaitView(view -> isReplaced(coordinatorId, view));
    // The answer to a switchover follows the replacement.
    long graceMillis =
        request instanceof AdminRequest.SwitchOver ? SWITCHOVER_GRACE_MILLIS : GRACE_MILLIS;
    CompletableFuture<?> abandonment =
        replacement.thenRunAsync(
            () -> {}, CompletableFuture.delayedExecutor(graceMillis, TimeUnit.MILLISECONDS));
    try {
      return sendToNode(coordinatorId, request, resultType, abandonment);
    } catch (AdminException e) {
      if (request instanceof AdminRequest.ListLocks && replacement.isDone()) {
        return sendToCoordinator(request, resultType);
      }
      throw e;
    } finally {
      replacement.cancel(false);
    }
  }

  private static boolean isReplaced(int coordinatorId, CoordinatorView view) {
    return view.coordinatorId() == CoordinatorView.NO_COORDINATOR
        ? view.quorumLost()
        : view.coordinatorId() != coordinatorId;
  }

  <T> T sendToNode(int nodeId, AdminRequest request, Class<T> resultType) {
    return sendToNode(nodeId, request, resultType, new CompletableFuture<>());
  }

  /** Ends the wait for the answer when {@code abandonment} completes normally. */
  private <T> T sendToNode(
      int nodeId, AdminRequest request, Class<T> resultType, CompletableFuture<?> abandonment) {
    if (nodeId == localNodeId) {
      Object result = handler.apply(request);
      return resultType.isInstance(result)
          ? resultType.cast(result)
          : mapper.convertValue(result, resultType);
    }
    JavaType responseType =
        mapper.getTypeFactory().constructParametricType(Response.class, resultType);
    AtomicReference<Response<T>> received = new AtomicReference<>();
    try {
      replica
          .getStreams()
          .exchange(
              nodeId,
              ChannelKind.ADMIN,
              (_, input, output) -> {
                var _ = abandonment.thenRun(() -> closeInput(input));
                mapper.writeValue(output, request);
                received.set(mapper.readValue(new ReservingInput(input), responseType));
              });
      Response<T> response = Objects.requireNonNull(received.get());
      if (response.error() != null) {
        throw new AdminException(response.error());
      }
      return Objects.requireNonNull(response.result());
    } catch (IOException e) {
      throw new AdminException(
          "no answer from node %d: %s"
              .formatted(
                  nodeId,
                  abandonment.isDone()
                      ? "it is no longer the coordinator, and may have carried out the request"
                      : e.getMessage()));
    }
  }

  private static void closeInput(InputStream input) {
    try {
      input.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void answer(InputStream input, OutputStream output) throws IOException {
    AdminRequest request = mapper.readValue(input, AdminRequest.class);
    Response<Object> response;
    try {
      response = new Response<>(null, handler.apply(request));
    } catch (AdminException e) {
      response = new Response<>(e.getMessage(), null);
    }
    mapper.writeValue(output, response);
  }
}
