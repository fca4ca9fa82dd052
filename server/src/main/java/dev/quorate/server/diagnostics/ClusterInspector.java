package dev.quorate.server.diagnostics;

import dev.quorate.server.CoordinatorView;
import dev.quorate.server.execution.BackendActivity;
import dev.quorate.server.execution.BackendRegistry;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.runtime.AccessStatistics;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.runtime.Notice;
import dev.quorate.sql.runtime.ProgressRegistry;
import dev.quorate.transaction.engine.Coordinator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;

/** Sends the requests of a running statement to other nodes, and answers those for this node. */
final class ClusterInspector {
  /** A paused or unreachable node delays a view by this long. */
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  enum SignalResult {
    SENT,
    NOT_FOUND,
    DENIED
  }

  final ProgressRegistry progress = new ProgressRegistry();
  final AccessStatistics counters = new AccessStatistics();
  private final DiagnosticContext node;
  private final StatementTable statements;
  private final SessionDirectory sessions;
  private final BackendRegistry backends;

  ClusterInspector(
      DiagnosticContext node,
      StatementTable statements,
      SessionDirectory sessions,
      BackendRegistry backends) {
    this.node = node;
    this.statements = statements;
    this.sessions = sessions;
    this.backends = backends;
  }

  Object handleRequest(DiagnosticRequest request) {
    return switch (request) {
      case DiagnosticRequest.GetStatistics() -> statements.createReport();
      case DiagnosticRequest.ResetStatistics() -> {
        statements.reset();
        yield true;
      }
      case DiagnosticRequest.ListSessions() ->
          sessions.listActivities().toArray(SessionActivity[]::new);
      case DiagnosticRequest.ListDatabaseSessions(int oid) ->
          sessions.listProcessIds(oid).toArray(Integer[]::new);
      case DiagnosticRequest.ListBackends() -> {
        Coordinator coordinator = node.getCoordinatorView().localCoordinator();
        yield coordinator == null
            ? new BackendActivity[0]
            : backends.listActivities(coordinator).toArray(BackendActivity[]::new);
      }
      case DiagnosticRequest.GetCounters(int oid) -> counters.createReport(oid);
      case DiagnosticRequest.ResetCounters(int oid) -> {
        counters.reset(oid);
        yield true;
      }
      case DiagnosticRequest.ListProgress() ->
          progress.listReports().toArray(ProgressRegistry.Report[]::new);
      case DiagnosticRequest.SignalSession signal -> signalSession(signal);
    };
  }

  int getNodeId(int processId) {
    return sessions.getNodeId(processId);
  }

  /** Throws if this node's protocol thread does not answer in time, as during a pause. */
  List<Integer> listNodeIds(ExecutionContext context) {
    context.requireBlocking();
    try {
      return node.getDiagnosticTransport().listNodeIds();
    } catch (RuntimeException failure) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "the request for the cluster's members failed: " + failure.getMessage());
    }
  }

  /** Returns the answers that arrive in time. The client gets a warning for each other member. */
  <T> List<T> queryAllNodes(ExecutionContext context, DiagnosticRequest request, Class<T> type) {
    return queryNodes(
        context,
        listNodeIds(context),
        request,
        type,
        omission -> addWarning(context, "the result omits node " + omission));
  }

  /** Is {@link #queryAllNodes} without warnings. */
  <T> List<T> queryReachableNodes(
      ExecutionContext context, DiagnosticRequest request, Class<T> type) {
    return queryNodes(context, listNodeIds(context), request, type, _ -> {});
  }

  /** Returns no answer, with a warning, if the coordinator is unknown or does not answer. */
  <T> List<T> queryCoordinator(ExecutionContext context, DiagnosticRequest request, Class<T> type) {
    int coordinatorId = node.getCoordinatorView().coordinatorId();
    if (coordinatorId == CoordinatorView.NO_COORDINATOR) {
      addWarning(context, "the result omits the waits on the coordinator, because there is none");
      return List.of();
    }
    return queryNodes(
        context,
        List.of(coordinatorId),
        request,
        type,
        omission -> addWarning(context, "the result omits the waits on coordinator " + omission));
  }

  /** Asks the coordinator for its backends. It neither blocks nor lists them on this thread. */
  CompletableFuture<BackendActivity[]> listBackends() {
    int coordinatorId = node.getCoordinatorView().coordinatorId();
    if (coordinatorId == CoordinatorView.NO_COORDINATOR) {
      return CompletableFuture.completedFuture(new BackendActivity[0]);
    }
    return CompletableFuture.completedFuture(new DiagnosticRequest.ListBackends())
        .thenComposeAsync(
            request -> send(coordinatorId, request, BackendActivity[].class),
            node.getDiagnosticTransport().getBlockingExecutor());
  }

  /** Throws if {@code nodeId} does not answer. */
  <T> T queryNode(ExecutionContext context, int nodeId, DiagnosticRequest request, Class<T> type) {
    context.requireBlocking();
    try {
      return send(nodeId, request, type).join();
    } catch (CompletionException failure) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "the request to node " + nodeId + " failed: " + describeFailure(failure));
    }
  }

  static void addWarning(ExecutionContext context, String message) {
    context.addNotice(new Notice(Notice.Severity.WARNING, SqlState.WARNING, message));
  }

  private <T> List<T> queryNodes(
      ExecutionContext context,
      List<Integer> nodeIds,
      DiagnosticRequest request,
      Class<T> type,
      Consumer<String> omissionHandler) {
    context.requireBlocking();
    Map<Integer, CompletableFuture<T>> pendingAnswers = new TreeMap<>();
    nodeIds.forEach(nodeId -> pendingAnswers.put(nodeId, send(nodeId, request, type)));
    List<T> answers = new ArrayList<>();
    pendingAnswers.forEach((nodeId, answer) -> {
      try {
        answers.add(answer.join());
      } catch (CompletionException failure) {
        omissionHandler.accept(nodeId + ": " + describeFailure(failure));
      }
    });
    return answers;
  }

  private <T> CompletableFuture<T> send(int nodeId, DiagnosticRequest request, Class<T> type) {
    if (nodeId == node.getConfig().nodeId()) {
      return CompletableFuture.completedFuture(type.cast(handleRequest(request)));
    }
    return CompletableFuture.supplyAsync(
            () -> node.getDiagnosticTransport().sendToNode(nodeId, request, type),
            node.getDiagnosticTransport().getBlockingExecutor())
        .orTimeout(TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
  }

  private static String describeFailure(CompletionException failure) {
    Throwable cause = Objects.requireNonNull(failure.getCause());
    return cause instanceof TimeoutException
        ? "no answer within " + TIMEOUT.toSeconds() + " s"
        : String.valueOf(cause.getMessage());
  }

  private SignalResult signalSession(DiagnosticRequest.SignalSession signal) {
    SessionActivity target = sessions.findActivity(signal.processId());
    if (target == null) {
      return SignalResult.NOT_FOUND;
    }
    if (!signal.sender().canInspect(target.userOid())) {
      return SignalResult.DENIED;
    }
    if (signal.terminates()) {
      sessions.terminateSession(signal.processId());
    } else {
      sessions.cancelStatement(signal.processId());
    }
    return SignalResult.SENT;
  }
}
