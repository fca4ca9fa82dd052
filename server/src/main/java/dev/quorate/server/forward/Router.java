package dev.quorate.server.forward;

import dev.quorate.replication.Shedding;
import dev.quorate.server.CoordinatorView;
import dev.quorate.server.RoutingContext;
import dev.quorate.server.execution.ExecutionServices;
import dev.quorate.server.execution.LocalBackend;
import dev.quorate.server.execution.Request;
import dev.quorate.server.execution.TransactionPacer;
import dev.quorate.server.execution.TransactionWindow;
import dev.quorate.sql.catalog.ClusterVersion;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.runtime.SessionState;
import dev.quorate.transaction.engine.Coordinator;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Keeps one event loop's {@link Route} to the current coordinator. It is confined to that loop. */
// Each callback only updates this router, and throws nothing.
@SuppressWarnings("FutureReturnValueIgnored")
public final class Router implements Routes {
  private static final long RECONNECT_DELAY_MILLIS = 50;

  /** Bounds the wait where a coordinator is known but its forwarding channel cannot be opened. */
  private static final Duration ROUTE_TIMEOUT = Duration.ofSeconds(10);

  /** The same for a node that has found itself isolated. It equals the timeout of a lost quorum. */
  private static final Duration ISOLATION_TIMEOUT = Duration.ofSeconds(5);

  private static final long WAIT_CHECK_INTERVAL_MILLIS = 250;

  /** From the start of an outage. With the interval of the checks, it stays under 3 s. */
  private static final Duration TAKEOVER_DEADLINE = Duration.ofMillis(2_500);

  /** A coordinator that is elected after that deadline, as after a lost quorum, gets this long. */
  private static final Duration LATE_TAKEOVER_TIMEOUT = Duration.ofSeconds(2);

  /** The clients of a failed node have noticed and reconnected by then. */
  private static final long RECENT_OUTAGE_NANOS = TimeUnit.SECONDS.toNanos(3);

  private final RoutingContext node;
  private final ExecutionServices services;
  private final EventLoop eventLoop;
  private final TransactionPacer pacer;
  private final Set<ForwardingServer> servers = new LinkedHashSet<>();
  private List<CompletableFuture<Route>> waiters = new ArrayList<>();

  /** Those of {@link #waiters} that {@link #awaitRouteWithDeadline} has returned. */
  private List<CompletableFuture<Route>> deadlineWaiters = new ArrayList<>();

  private CoordinatorView view =
      new CoordinatorView(0, CoordinatorView.NO_COORDINATOR, null, false);

  /** The view for which {@link #route} or {@link #client} is kept, or null if there is none. */
  private @Nullable CoordinatorView target;

  private @Nullable Route route;
  private @Nullable ForwardingClient client;
  private boolean isConnecting;
  private long waitRound;
  private boolean isAvailable;
  private long unavailableSinceNanos;
  private long outageEndNanos;
  private boolean hasLostRoute;

  /** When the view last changed to another term or coordinator. */
  private long electionNanos;

  /** A node that can receive but not send follows its successor, and still has no route. */
  private boolean wasIsolatedInOutage;

  public Router(RoutingContext node, ExecutionServices services, EventLoop eventLoop) {
    this.node = node;
    this.services = services;
    this.eventLoop = eventLoop;
    pacer = new TransactionPacer(eventLoop);
    unavailableSinceNanos = readNanos();
  }

  @Override
  public @Nullable Route getRoute() {
    return route;
  }

  @Override
  public CompletableFuture<Route> awaitRoute() {
    if (route != null) {
      return CompletableFuture.completedFuture(route);
    }
    if (view.quorumLost()) {
      return CompletableFuture.failedFuture(createUnavailableError());
    }
    if (waiters.isEmpty()) {
      scheduleWaitCheck(waitRound, readNanos());
    }
    CompletableFuture<Route> waiter = new CompletableFuture<>();
    waiters.add(waiter);
    return waiter;
  }

  @Override
  public CompletableFuture<Route> awaitRouteWithDeadline() {
    CompletableFuture<Route> waiter = awaitRoute();
    if (!waiter.isDone()) {
      deadlineWaiters.add(waiter);
    }
    return waiter;
  }

  @Override
  public CompletableFuture<Long> awaitStart(
      TransactionPacer.Work work, long waitedNanos, Request request) {
    return pacer.awaitStart(work, waitedNanos, request);
  }

  @Override
  public TransactionWindow.Slot openSlot(TransactionPacer.Work work) {
    return pacer.openSlot(work);
  }

  @Override
  public boolean hadRecentOutage() {
    return !isAvailable || readNanos() - outageEndNanos < RECENT_OUTAGE_NANOS;
  }

  @Override
  public LocalBackend openReplicaBackend(SessionState state) {
    return new LocalBackend(services, eventLoop, pacer, state, null);
  }

  @Override
  public boolean supportsPortalCalls() {
    return node.getClusterVersion().isAtLeast(ClusterVersion.V4);
  }

  @Override
  public boolean supportsExclusionCheck() {
    return node.getClusterVersion().isAtLeast(ClusterVersion.V4);
  }

  @Override
  public boolean supportsLockDigests() {
    return node.getClusterVersion().isAtLeast(ClusterVersion.V5);
  }

  @Override
  public boolean supportsCommitAnnouncements() {
    return node.getClusterVersion().isAtLeast(ClusterVersion.V5);
  }

  @Override
  public boolean supportsRemoteValidation() {
    return view.localCoordinator() == null && node.getClusterVersion().isAtLeast(ClusterVersion.V4);
  }

  @Override
  public boolean isReplicaLagging() {
    return services.database().isLagging() || node.isDiskStalled();
  }

  @Override
  public boolean isDiskStalled() {
    return node.isDiskStalled();
  }

  @Override
  public boolean isIsolated() {
    return wasIsolatedInOutage || node.isIsolated();
  }

  @Override
  public CompletableFuture<?> awaitDelay(long delayMillis) {
    CompletableFuture<Void> elapsed = new CompletableFuture<>();
    eventLoop.schedule(() -> elapsed.complete(null), delayMillis, TimeUnit.MILLISECONDS);
    return elapsed;
  }

  @Override
  public long readNanos() {
    return eventLoop.ticker().nanoTime();
  }

  /** Returns for how long this event loop has had no working coordinator, or 0 if it has one. */
  public long getOutageNanos() {
    return isAvailable ? 0 : readNanos() - unavailableSinceNanos;
  }

  /**
   * Returns whether this loop has lost a coordinator, and had none at a time within {@code age}.
   */
  public boolean hadFailoverWithin(Duration age) {
    return hasLostRoute && (!isAvailable || readNanos() - outageEndNanos < age.toNanos());
  }

  public Shedding getShedding() {
    return node.getShedding();
  }

  /** Returns whether statements wait for a fault of this node, which other nodes may not have. */
  public boolean isNodeFaulty() {
    return node.isDiskStalled() || isIsolated();
  }

  /**
   * Throws 57P03 if the node knows no coordinator, and is isolated or has had none for {@code
   * timeout}.
   */
  public void checkOutage(Duration timeout) {
    if ((getOutageNanos() > timeout.toNanos() || node.isIsolated())
        && node.getCoordinatorView().coordinatorId() == CoordinatorView.NO_COORDINATOR) {
      throw createUnavailableError();
    }
  }

  /** Follows the node's current view of the coordinator. */
  public void refreshView() {
    CoordinatorView previous = view;
    view = node.getCoordinatorView();
    if (view.term() != previous.term() || view.coordinatorId() != previous.coordinatorId()) {
      electionNanos = readNanos();
    }
    servers.forEach(server -> server.handleView(view));
    // During an election the channel is kept, since the same coordinator may be heard again.
    boolean keepsTarget =
        view.coordinatorId() == CoordinatorView.NO_COORDINATOR
            ? !view.quorumLost() && client != null
            : view.equals(target);
    if (!keepsTarget) {
      dropRoute();
      target = view;
    }
    updateAvailability();
    Coordinator coordinator = view.localCoordinator();
    if (view.quorumLost()) {
      failWaiters();
    } else if (coordinator != null && route == null) {
      publishRoute(new LocalRoute(this, coordinator));
    } else {
      connectIfNeeded();
    }
  }

  /** Serves the sessions of {@code peerId} on {@code channel}, which is of this event loop. */
  public void acceptChannel(int peerId, Channel channel) {
    ForwardingServer server = new ForwardingServer(channel, peerId, this);
    servers.add(server);
    channel.pipeline().addLast(server);
  }

  /** Closes the forwarding channels. The view must not be refreshed afterwards. */
  public void close() {
    view = new CoordinatorView(view.term(), CoordinatorView.NO_COORDINATOR, null, true);
    dropRoute();
    failWaiters();
    List.copyOf(servers).forEach(FrameChannel::closeChannel);
  }

  CoordinatorView getView() {
    return view;
  }

  LocalBackend openLocalBackend(SessionState state, Coordinator coordinator) {
    return new LocalBackend(services, eventLoop, pacer, state, coordinator);
  }

  void removeServer(ForwardingServer server) {
    servers.remove(server);
  }

  private void connectIfNeeded() {
    CoordinatorView requested = view;
    int coordinatorId = requested.coordinatorId();
    if (client != null
        || isConnecting
        || coordinatorId == CoordinatorView.NO_COORDINATOR
        || coordinatorId == node.getConfig().nodeId()) {
      return;
    }
    isConnecting = true;
    node.openForwardingChannel(coordinatorId, eventLoop, channel -> startClient(channel, requested))
        .whenCompleteAsync(
            (_, failure) -> {
              if (failure != null && requested.equals(target)) {
                isConnecting = false;
                scheduleReconnect();
              }
            },
            eventLoop);
  }

  private void startClient(Channel channel, CoordinatorView requested) {
    if (!requested.equals(target) || client != null) {
      channel.close();
      return;
    }
    isConnecting = false;
    client =
        new ForwardingClient(
            channel, requested.coordinatorId(), this::publishRoute, this::handleClientClose);
    channel.pipeline().addLast(client);
    client.sendHello(requested.term());
  }

  private void handleClientClose(ForwardingClient closed) {
    if (closed == client) {
      client = null;
      route = null;
      updateAvailability();
      scheduleReconnect();
    }
  }

  private void scheduleReconnect() {
    eventLoop.schedule(this::connectIfNeeded, RECONNECT_DELAY_MILLIS, TimeUnit.MILLISECONDS);
  }

  private void dropRoute() {
    ForwardingClient dropped = client;
    target = null;
    route = null;
    client = null;
    isConnecting = false;
    if (dropped != null) {
      dropped.closeChannel();
    }
  }

  private void publishRoute(Route newRoute) {
    route = newRoute;
    updateAvailability();
    takeWaiters().forEach(waiter -> waiter.complete(newRoute));
  }

  private void updateAvailability() {
    boolean wasAvailable = isAvailable;
    if (wasAvailable) {
      unavailableSinceNanos = readNanos();
    } else {
      outageEndNanos = readNanos();
    }
    isAvailable = route != null && view.coordinatorId() != CoordinatorView.NO_COORDINATOR;
    hasLostRoute |= wasAvailable && !isAvailable;
    wasIsolatedInOutage = !isAvailable && isIsolated();
  }

  /**
   * A node that can hear but not send learns of a coordinator, and so never reports a lost quorum.
   */
  private void scheduleWaitCheck(long round, long startNanos) {
    eventLoop.schedule(
        () -> {
          if (waitRound != round) {
            return;
          }
          if (readNanos() - startNanos >= ROUTE_TIMEOUT.toNanos()
              || (isIsolated() && getOutageNanos() >= ISOLATION_TIMEOUT.toNanos())) {
            failWaiters();
          } else {
            scheduleWaitCheck(round, startNanos);
            refuseIfTakeoverIsOverdue();
          }
        },
        WAIT_CHECK_INTERVAL_MILLIS,
        TimeUnit.MILLISECONDS);
  }

  private void refuseIfTakeoverIsOverdue() {
    boolean isElectedLate = electionNanos - unavailableSinceNanos >= TAKEOVER_DEADLINE.toNanos();
    if (view.coordinatorId() == CoordinatorView.NO_COORDINATOR
        || getOutageNanos() < TAKEOVER_DEADLINE.toNanos()
        || (isElectedLate && readNanos() - electionNanos < LATE_TAKEOVER_TIMEOUT.toNanos())) {
      return;
    }
    List<CompletableFuture<Route>> overdue = deadlineWaiters;
    deadlineWaiters = new ArrayList<>();
    overdue.forEach(waiter -> waiter.completeExceptionally(createUnavailableError()));
  }

  private void failWaiters() {
    takeWaiters().forEach(waiter -> waiter.completeExceptionally(createUnavailableError()));
  }

  private List<CompletableFuture<Route>> takeWaiters() {
    List<CompletableFuture<Route>> taken = waiters;
    waiters = new ArrayList<>();
    deadlineWaiters = new ArrayList<>();
    waitRound++;
    return taken;
  }

  private SqlException createUnavailableError() {
    return new SqlException(
            SqlState.CANNOT_CONNECT_NOW,
            "node "
                + node.getConfig().nodeId()
                + " cannot reach a coordinator: it has no quorum, or is recovering")
        .with(
            SqlException.Field.HINT,
            "The statement was not executed. Retry, or connect to another node.");
  }
}
