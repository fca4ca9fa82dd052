package dev.quorate.server.diagnostics;

import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Function;

/** Carries {@link DiagnosticRequest}s between nodes. It is thread-safe. */
public interface DiagnosticTransport {
  /** Sets what answers the requests that reach this node. It may block. */
  void setHandler(Function<DiagnosticRequest, Object> handler);

  /** Returns the IDs of all members. It blocks. */
  List<Integer> listNodeIds();

  /** Blocks until {@code nodeId} has answered, and throws if it cannot. */
  <T> T sendToNode(int nodeId, DiagnosticRequest request, Class<T> resultType);

  /** Returns an executor whose tasks may call the blocking methods. */
  default Executor getBlockingExecutor() {
    return Thread.ofPlatform().name("diagnostics").daemon()::start;
  }
}
