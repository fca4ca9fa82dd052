package dev.quorate.server.session;

import dev.quorate.pgwire.Formats;
import dev.quorate.server.execution.ExecutionServices;
import dev.quorate.server.execution.Reply;
import dev.quorate.server.execution.Request;
import dev.quorate.server.execution.StatementSource;
import dev.quorate.server.forward.Router;
import dev.quorate.server.routing.RoutedTransaction;
import dev.quorate.sql.catalog.DatabaseDefinition;
import dev.quorate.sql.catalog.TemporaryStorage;
import dev.quorate.sql.catalog.TemporaryStorage.Claim;
import dev.quorate.sql.runtime.SessionState;
import dev.quorate.sql.system.TemporaryStorageFunctions;
import io.netty.channel.EventLoop;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Frees the temporary tables of this node's sessions that have ended, those of an earlier process
 * included, and on the coordinator those of removed members. It is confined to one event loop.
 */
final class TemporaryStorageCollector implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(TemporaryStorageCollector.class);
  private static final long INTERVAL_SECONDS = 5;
  private static final int MAX_CLAIMS_PER_TRANSACTION = 500;

  private final ExecutionServices execution;
  private final SessionRegistry registry;
  private final Router router;
  private final EventLoop eventLoop;
  private final Future<?> timer;
  private final NodeContext node;

  /** The nodes that had claims, and were no members, in the last run. */
  private Set<Integer> removedNodeIds = Set.of();

  private CompletableFuture<?> collection = Steps.DONE;
  private boolean isRunQueued;
  private boolean isMemberCheckDue;

  TemporaryStorageCollector(
      NodeContext node, SessionServices services, Router router, EventLoop eventLoop) {
    this.node = node;
    execution = services.execution();
    registry = services.registry();
    this.router = router;
    this.eventLoop = eventLoop;
    timer =
        eventLoop.scheduleWithFixedDelay(
            () -> startRun(true), INTERVAL_SECONDS, INTERVAL_SECONDS, TimeUnit.SECONDS);
    registry.setOrphanListener(() -> eventLoop.execute(() -> startRun(false)));
  }

  @Override
  public void close() {
    registry.setOrphanListener(() -> {});
    timer.cancel(false);
  }

  /** At most one run waits for the current one. */
  private void startRun(boolean checksMembers) {
    isMemberCheckDue |= checksMembers;
    if (!isRunQueued) {
      isRunQueued = true;
      collection =
          collection
              .thenCompose(_ -> runQueued())
              .exceptionally(failure -> {
                LOGGER.debug("temporary storage was not freed; the next run retries", failure);
                return null;
              });
    }
  }

  private CompletableFuture<Void> runQueued() {
    boolean checksMembers = isMemberCheckDue;
    isMemberCheckDue = false;
    isRunQueued = false;
    return router.getRoute() == null || timer.isCancelled()
        ? CompletableFuture.completedFuture(null)
        : collect(checksMembers);
  }

  private CompletableFuture<Void> collect(boolean checksMembers) {
    boolean coversAllNodes = checksMembers && node.getCoordinatorView().localCoordinator() != null;
    int fromProcessId = coversAllNodes ? 0 : registry.getFirstProcessId();
    int toProcessId = coversAllNodes ? Integer.MAX_VALUE : registry.getProcessIdLimit();
    return execution
        .readCurrentData(
            eventLoop, reader -> TemporaryStorage.listClaims(reader, fromProcessId, toProcessId))
        .thenCompose(claims ->
            findRemovedNodes(claims)
                .thenCompose(removedIds -> {
                  // A removal that is not committed yet can be undone, so it counts only in its
                  // second run.
                  Set<Integer> confirmedIds = new HashSet<>(removedIds);
                  confirmedIds.retainAll(removedNodeIds);
                  if (checksMembers) {
                    removedNodeIds = removedIds;
                  }
                  return freeInBatches(
                      claims.stream().filter(claim -> isOrphan(claim, confirmedIds)).toList());
                }));
  }

  private boolean isOrphan(Claim claim, Set<Integer> removedIds) {
    int nodeId = registry.getNodeId(claim.processId());
    return nodeId == node.getConfig().nodeId()
        ? !registry.isInUse(claim.processId())
        : removedIds.contains(nodeId);
  }

  /** The members are read after {@code claims}, so they include a node that has just been added. */
  private CompletableFuture<Set<Integer>> findRemovedNodes(List<Claim> claims) {
    int ownId = node.getConfig().nodeId();
    Set<Integer> nodeIds = new HashSet<>();
    claims.forEach(claim -> nodeIds.add(registry.getNodeId(claim.processId())));
    nodeIds.remove(ownId);
    if (nodeIds.isEmpty()) {
      return CompletableFuture.completedFuture(nodeIds);
    }
    return execution
        .workers()
        .supply(node.getDiagnosticTransport()::listNodeIds, eventLoop)
        .thenApply(memberIds -> {
          nodeIds.removeIf(memberIds::contains);
          // A node whose replica has stopped knows no members.
          return memberIds.contains(ownId) ? nodeIds : Set.of();
        });
  }

  private CompletableFuture<Void> freeInBatches(List<Claim> claims) {
    int count = Math.min(claims.size(), MAX_CLAIMS_PER_TRANSACTION);
    return count == 0 || timer.isCancelled()
        ? CompletableFuture.completedFuture(null)
        : free(claims.subList(0, count))
            .thenCompose(_ -> freeInBatches(claims.subList(count, claims.size())));
  }

  private CompletableFuture<Reply> free(List<Claim> claims) {
    String sql =
        "SELECT pg_catalog.%s(pid, id) FROM (VALUES %s) AS claim (pid, id)"
            .formatted(
                TemporaryStorageFunctions.FREE_FUNCTION,
                claims.stream()
                    .map(claim -> "(" + claim.processId() + "," + claim.id() + ")")
                    .collect(Collectors.joining(",")));
    SessionState state =
        SessionState.createInternal(DatabaseDefinition.DEFAULT_OID, registry.getFirstProcessId());
    RoutedTransaction transaction = new RoutedTransaction(state, router);
    StatementSource source = new StatementSource(sql, new int[0], 0, null);
    return transaction
        .submitOrStart(
            new Request.Execute(source, Request.Parameters.NONE, Formats.TEXT, null, 0, 0), false)
        .thenApply(Reply::requireSuccess)
        .thenCompose(_ -> transaction.commit())
        .thenApply(Reply::requireSuccess)
        .whenComplete((_, _) -> transaction.close());
  }
}
