package dev.quorate.server.admin;

import dev.quorate.server.NodeStatus;
import dev.quorate.server.diagnostics.DiagnosticRequest;
import dev.quorate.server.diagnostics.DiagnosticTransport;
import dev.quorate.server.replica.LocalReplica;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;

/** Carries diagnostic requests on the administration channel. */
final class DiagnosticRouter implements DiagnosticTransport {
  private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(5);

  private final LocalReplica replica;
  private final AdminRouter router;
  private volatile Function<DiagnosticRequest, Object> handler =
      _ -> {
        throw new AdminException("the node is starting");
      };

  DiagnosticRouter(LocalReplica replica, AdminRouter router) {
    this.replica = replica;
    this.router = router;
  }

  Object handleRequest(DiagnosticRequest request) {
    return handler.apply(request);
  }

  @Override
  public void setHandler(Function<DiagnosticRequest, Object> newHandler) {
    handler = newHandler;
  }

  @Override
  public List<Integer> listNodeIds() {
    return AdminException.awaitResult(replica.requestNodeStatus(), STATUS_TIMEOUT, "the status")
        .members()
        .stream()
        .map(NodeStatus.Member::nodeId)
        .toList();
  }

  @Override
  public <T> T sendToNode(int nodeId, DiagnosticRequest request, Class<T> resultType) {
    return router.sendToNode(nodeId, new AdminRequest.Diagnose(request), resultType);
  }
}
