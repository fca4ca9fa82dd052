package dev.quorate.server.session;

import dev.quorate.pgwire.BackendEncoder;
import dev.quorate.pgwire.HandshakeListener;
import dev.quorate.pgwire.ProtocolException;
import dev.quorate.pgwire.ScramDecoys;
import dev.quorate.pgwire.ScramVerifier;
import dev.quorate.server.execution.Errors;
import dev.quorate.server.execution.ExecutionServices;
import dev.quorate.server.forward.Router;
import dev.quorate.server.logical.LogicalReplication;
import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.catalog.DatabaseDefinition;
import dev.quorate.sql.catalog.Privilege;
import dev.quorate.sql.catalog.Role;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.runtime.SessionState;
import dev.quorate.sql.settings.LoginSettings;
import dev.quorate.sql.settings.SessionSettings;
import dev.quorate.sql.type.Texts;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollTcpInfo;
import java.net.InetSocketAddress;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Decides whether one connection may log in, and creates its session. */
final class Login implements HandshakeListener {
  /**
   * The rules for all connections of a node.
   *
   * @param superuserVerifier from the node's configured password. If there is one, every role needs
   *     a password; otherwise, which is allowed only on loopback, only the roles that have one.
   */
  record Policy(
      @Nullable ScramVerifier superuserVerifier,
      Supplier<ScramDecoys> decoys,
      ConnectionLimit connectionLimit,
      CompletableFuture<?> versionBarrier,
      Supplier<@Nullable String> slowReason,
      BooleanSupplier coordinatesReadyNodes) {}

  /** A login waits through an ordinary failover. After that, its client should try another node. */
  private static final Duration MAX_OUTAGE = Duration.ofMillis(750);

  /** How long a login in a failover waits for this node to apply the log. Another may have. */
  private static final Duration FAILOVER_TIMEOUT = Duration.ofMillis(2_500);

  /** That applies to the logins that begin within 3 s after the failover. */
  private static final Duration MAX_FAILOVER_AGE = FAILOVER_TIMEOUT.plusSeconds(3);

  private static final SecureRandom RANDOM = new SecureRandom();

  private final Policy policy;
  private final SessionServices services;
  private final Router router;
  private final Channel channel;

  /** The catalog that the password is checked against, which also decides the roles' identities. */
  private @Nullable Catalog catalog;

  private Map<String, String> startupValues = Map.of();

  Login(Policy policy, SessionServices services, Router router, Channel channel) {
    this.policy = policy;
    this.services = services;
    this.router = router;
    this.channel = channel;
  }

  @Override
  public void handleStart() {
    services.diagnostics().getRequestWaits().recordAccept(channel);
  }

  /** Reads the role at a read index, so a dropped role or an old password never logs in. */
  @Override
  public CompletableFuture<Authentication> getAuthentication(
      String user, Map<String, String> parameters) {
    String slowReason = policy.slowReason().get();
    if (slowReason != null) {
      return CompletableFuture.failedFuture(
          toRefusal(
              new SqlException(
                  SqlState.CANNOT_CONNECT_NOW, slowReason + "; connect to another node")));
    }
    try {
      router.checkOutage(MAX_OUTAGE);
      startupValues = StartupParameters.getSettings(parameters);
      checkCoordinatorAvoidance();
      checkSessionCount();
    } catch (SqlException refusal) {
      return CompletableFuture.failedFuture(toRefusal(refusal));
    }
    return refreshCatalog()
        .thenApply(found -> {
          Role role = found.findRole(user);
          ScramVerifier verifier = role == null ? null : findVerifier(role);
          boolean needsDecoy = verifier == null && policy.superuserVerifier() != null;
          return new Authentication(
              needsDecoy ? policy.decoys().get().createVerifier(user) : verifier);
        });
  }

  /** The session's privileges then come from a catalog that is no older than the exchange's end. */
  @Override
  public CompletableFuture<?> confirmAuthentication(String user) {
    Role authenticated = Objects.requireNonNull(catalog, "catalog").findRole(user);
    return refreshCatalog()
        .thenAccept(found -> {
          Role role = found.findRole(user);
          if (authenticated == null
              || role == null
              || role.oid() != authenticated.oid()
              || !Objects.equals(role.passwordVerifier(), authenticated.passwordVerifier())) {
            throw toRefusal(
                new SqlException(
                    SqlState.INVALID_AUTHORIZATION_SPECIFICATION,
                    "role \"" + user + "\" was dropped or got another password during the login"));
          }
        });
  }

  private CompletableFuture<Catalog> refreshCatalog() {
    long startNanos = System.nanoTime();
    // A raise of the cluster version adds databases, so a login that waits for one reads again.
    CompletableFuture<Catalog> current =
        policy.versionBarrier().isDone()
            ? readCatalog()
            : readCatalog()
                .thenCompose(_ -> policy.versionBarrier())
                .thenComposeAsync(_ -> readCatalog(), channel.eventLoop());
    Future<?> timeout =
        channel
            .eventLoop()
            .schedule(
                () -> refuseIfInFailover(current),
                FAILOVER_TIMEOUT.toMillis(),
                TimeUnit.MILLISECONDS);
    return current.handle((found, failure) -> {
      timeout.cancel(false);
      services.diagnostics().getRequestWaits().recordRequest(channel, startNanos);
      if (failure != null) {
        throw toRefusal(Errors.toSqlException(failure));
      }
      catalog = found;
      return found;
    });
  }

  /**
   * It precedes SCRAM, which is much of a login's cost. The wrapper looks for the setting's name.
   */
  private void checkCoordinatorAvoidance() {
    if (LoginSettings.avoidsCoordinator(startupValues)
        && policy.coordinatesReadyNodes().getAsBoolean()) {
      throw new SqlException(
          SqlState.CANNOT_CONNECT_NOW,
          "this node is the coordinator, and quorate.avoid_coordinator is on; connect to another node");
    }
  }

  private void checkSessionCount() {
    policy.connectionLimit().checkSessionCount(services.registry().getSessions().size());
  }

  private void refuseIfInFailover(CompletableFuture<?> wait) {
    if (router.hadFailoverWithin(MAX_FAILOVER_AGE)) {
      wait.completeExceptionally(
          new SqlException(
              SqlState.CANNOT_CONNECT_NOW,
              "this node has not caught up after a failover within %d ms; retry, or connect to another node"
                  .formatted(FAILOVER_TIMEOUT.toMillis())));
    }
  }

  @Override
  public boolean hasRetransmitted() {
    return channel instanceof EpollSocketChannel socket && socket.tcpInfo().totalRetrans() > 0;
  }

  @Override
  public long getIdleMillis() {
    if (!(channel instanceof EpollSocketChannel socket)) {
      return 0;
    }
    EpollTcpInfo info = socket.tcpInfo();
    // Data that could not be sent yet is not unacknowledged, but TCP probes for it.
    return info.unacked() > 0 || info.probes() > 0
        ? 0
        : Math.min(info.lastDataSent(), info.lastDataRecv());
  }

  @Override
  public ChannelHandler createSessionHandler(Map<String, String> parameters) {
    try {
      return createSession(parameters);
    } catch (SqlException error) {
      throw toRefusal(error);
    }
  }

  @Override
  public CompletableFuture<?> cancelStatement(int processId, int secretKey) {
    Session session = services.registry().find(processId);
    return session != null && session.getSecretKey() == secretKey
        ? session.requestCancel()
        : Steps.DONE;
  }

  private Session createSession(Map<String, String> parameters) {
    String user = parameters.getOrDefault("user", "");
    String database = parameters.getOrDefault("database", "");
    Catalog roles = Objects.requireNonNull(catalog, "catalog");
    Role role = roles.findRole(user);
    if (role == null || !role.canLogin()) {
      throw new SqlException(
          SqlState.INVALID_AUTHORIZATION_SPECIFICATION,
          "role \""
              + user
              + (role == null ? "\" does not exist" : "\" is not permitted to log in"));
    }
    Catalog opened =
        openDatabase(roles, role, database.isEmpty() ? DatabaseDefinition.DEFAULT_NAME : database);
    boolean isReplication = StartupParameters.isReplication(parameters);
    if (isReplication) {
      LogicalReplication.requirePrivilege(role);
    }
    checkSessionCount();
    SessionSettings settings =
        LoginSettings.create(
            opened,
            role,
            Map.of(
                "max_connections", Integer.toString(policy.connectionLimit().getMaxSessionCount())),
            startupValues,
            this::sendWarning);
    SessionState state =
        new SessionState(
            opened.getDatabaseOid(), services.registry().allocateProcessId(), settings);
    if (channel.remoteAddress() instanceof InetSocketAddress address) {
      state.setClientAddress(address);
    }
    if (LoginSettings.avoidsCoordinator(startupValues)) {
      services.registry().countAvoidingSession(channel);
    }
    Session session =
        new Session(
            services, router, channel, state, RANDOM.nextInt(), role.superuser(), isReplication);
    if (StartupParameters.mayBeLibPq(parameters)) {
      session.output.disableCopyInKeepAlives();
    }
    return session;
  }

  private CompletableFuture<Catalog> readCatalog() {
    ExecutionServices execution = services.execution();
    return execution.readCurrentData(
        channel.eventLoop(),
        reader -> {
          services.registry().excludeInheritedIds(reader);
          return execution.engine().getCatalog(reader);
        });
  }

  /** Returns the catalog of the database {@code name}, if {@code role} may connect to it. */
  private Catalog openDatabase(Catalog anyCatalog, Role role, String name) {
    DatabaseDefinition database = anyCatalog.findDatabase(Texts.truncateName(name));
    if (database == null) {
      throw DatabaseDefinition.createMissingError(name);
    }
    if (!database.getOptions().allowsConnections()) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "database \"" + name + "\" is not currently accepting connections");
    }
    Catalog opened = anyCatalog.inDatabase(database.oid());
    opened.requireDatabasePrivilege(role, Privilege.CONNECT);
    int limit = database.getOptions().connectionLimit();
    if (limit >= 0
        && !role.superuser()
        && services.registry().getSessionCount(database.oid()) >= limit) {
      throw new SqlException(
          SqlState.TOO_MANY_CONNECTIONS, "too many connections for database \"" + name + "\"");
    }
    return opened;
  }

  private void sendWarning(SqlException warning) {
    ByteBuf output = channel.alloc().buffer();
    BackendEncoder.writeReport(
        output,
        "WARNING",
        warning.getState().getCode(),
        String.valueOf(warning.getMessage()),
        Map.of());
    channel.write(output, channel.voidPromise());
  }

  private @Nullable ScramVerifier findVerifier(Role role) {
    if (role.usesConfiguredPassword()) {
      return policy.superuserVerifier();
    }
    String verifier = role.findPasswordVerifier();
    return verifier == null ? null : ScramVerifier.parse(verifier);
  }

  private static ProtocolException toRefusal(SqlException error) {
    return new ProtocolException(error.getState().getCode(), String.valueOf(error.getMessage()));
  }
}
