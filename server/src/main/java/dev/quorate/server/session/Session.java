package dev.quorate.server.session;

import dev.quorate.pgwire.BackendEncoder;
import dev.quorate.server.diagnostics.RequestWaits;
import dev.quorate.server.diagnostics.SessionActivity;
import dev.quorate.server.execution.Errors;
import dev.quorate.server.forward.Router;
import dev.quorate.server.routing.RoutedTransaction;
import dev.quorate.sql.catalog.DatabaseDefinition;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.executor.Counters;
import dev.quorate.sql.executor.DatabaseCounter;
import dev.quorate.sql.runtime.SessionState;
import dev.quorate.sql.type.DateTimes;
import dev.quorate.transaction.TransactionException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoop;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.SortedSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One authenticated connection. It owns the session's parts, and runs its steps in order. */
// A step's callback only resumes the session, and closing a channel needs no handling.
@SuppressWarnings("FutureReturnValueIgnored")
final class Session extends ChannelInboundHandlerAdapter implements SessionTimer.Listener {
  private static final Logger LOGGER = LoggerFactory.getLogger(Session.class);

  /** How long a session that is being terminated may take to finish its step. */
  private static final Duration TERMINATION_TIMEOUT = Duration.ofSeconds(1);

  /** How long a client that has sent Terminate may take to read the rest of its replies. */
  private static final Duration FINAL_OUTPUT_TIMEOUT = Duration.ofSeconds(10);

  /** A longer pipeline yields to the other sessions of the event loop. */
  private static final int MAX_STEPS_PER_TASK = 256;

  private static final long MAX_KEEP_ALIVE_OUTAGE_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  final SessionServices services;
  final EventLoop eventLoop;
  final SessionState state;
  final ClientInput input;
  final ClientOutput output;
  final RoutedTransaction transaction;
  final LockGate lockGate;
  final TransactionBlock block;
  final Portals portals;
  final PreparedStatements statements;
  final StatementMeter meter;

  /** Null unless this is a replication connection. */
  final @Nullable ReplicationSession replication;

  private final Router router;
  private final Channel channel;
  private final FlushBatch flushBatch;
  private final SessionTimer timer;
  private final ClientTimeoutPolicy clientTimeouts;
  private final ConnectionMemory memory =
      new ConnectionMemory(reason -> requestTermination(Errors.toSqlException(reason)));
  private final MessageHandler messages;
  private final int secretKey;
  private final LongPredicate isClientIdle;

  private final long startTimestamp = DateTimes.readClock();

  /** Whether a step is under way, or {@link #runSteps} is on the stack. */
  private boolean isBusy;

  /** When {@link #isBusy} was last set. */
  private long busyStartNanos;

  /** Whether {@link #runSteps} waits for the output to drain, with no step under way. */
  private boolean isBetweenSteps;

  private boolean isClosed;

  /** Null until the first LISTEN. */
  private @Nullable NotificationQueue notifications;

  /**
   * A cancel that came too late for one statement of a pipeline or script fails the next, if that
   * has already arrived.
   */
  private @Nullable SqlException pendingCancel;

  private @Nullable SqlException terminationReason;

  /** Pending while an idle transaction takes its deferred locks. */
  private CompletableFuture<?> lockAcquisition = Steps.DONE;

  /** It is read between steps, since a replay on this node installs earlier settings meanwhile. */
  private long statementTimeoutMillis;

  Session(
      SessionServices services,
      Router router,
      Channel channel,
      SessionState state,
      int secretKey,
      boolean isSuperuser,
      boolean isReplication) {
    this.services = services;
    this.router = router;
    this.channel = channel;
    this.state = state;
    this.secretKey = secretKey;
    isClientIdle = waitNanos -> AcknowledgmentMonitor.isClientIdle(channel, waitNanos);

    eventLoop = channel.eventLoop();
    flushBatch = services.flushBatchesByLoop().computeIfAbsent(eventLoop, FlushBatch::new);
    statements = new PreparedStatements(services.memory());
    timer = new SessionTimer(eventLoop, services.keepAlives(), services.deferredLocks(), this);
    clientTimeouts =
        new ClientTimeoutPolicy(
            state, eventLoop, timer, services.diagnostics().getBlockingSessions(), this::terminate);
    input =
        new ClientInput(
            channel, state, timer, memory, error -> terminate(Errors.toSqlException(error)));
    output = new ClientOutput(channel, state, timer, memory);
    transaction = new RoutedTransaction(state, router);
    // A routine's LISTEN can commit before its client's statement ends.
    state.setCommitListener(this::followChannels);
    transaction.setRequestAge(this::readRequestAgeNanos);
    transaction.setAnnouncementSender(output::sendAnnouncement);
    lockGate = new LockGate(router, channel, this::requestTermination);
    transaction.setOpeningGate(lockGate);
    portals = new Portals(state, services.memory(), transaction);
    Counters<DatabaseCounter> counters =
        services.diagnostics().getDatabaseCounters(state.getDatabaseOid());
    counters.increment(DatabaseCounter.SESSIONS);
    block = new TransactionBlock(state, transaction, portals, output, counters);
    meter = new StatementMeter(this, counters);
    replication = isReplication ? new ReplicationSession(this, channel) : null;
    messages = new MessageHandler(this, isSuperuser);
  }

  /** Completes when the transaction can start another data statement. */
  CompletableFuture<?> prepareForStatement() {
    return portals.prepareForStatement();
  }

  int getSecretKey() {
    return secretKey;
  }

  /** Returns what the session is doing. Another thread gets values that may be slightly stale. */
  SessionActivity getActivity() {
    boolean isActive = isBusy || isStreaming() || !lockAcquisition.isDone();
    String status =
        isActive
            ? "active"
            : switch (block.getStatus()) {
              case IDLE -> "idle";
              case IN_TRANSACTION -> "idle in transaction";
              case FAILED -> "idle in transaction (aborted)";
            };
    InetSocketAddress address = (InetSocketAddress) channel.remoteAddress();
    return new SessionActivity(
        state.getProcessId(),
        state.getDatabaseOid() == DatabaseDefinition.DEFAULT_OID ? null : state.getDatabaseOid(),
        state.getSettings().getEnvironment().authenticatedUser().oid(),
        state.getSettings().get("application_name"),
        address == null ? null : address.getAddress().getHostAddress(),
        address == null ? 0 : address.getPort(),
        startTimestamp,
        block.isOpen() ? state.getTransactionTimestamp() : null,
        state.getStatementTimestamp(),
        status,
        output.isStalled()
            ? "ClientWrite"
            : !isActive || (isBusy && timer.isWaitingForClient()) ? "ClientRead" : null,
        transaction.getTransactionId(),
        meter.getLastQueryId(),
        meter.getLastQuery());
  }

  /**
   * Fails the running statement, if any. It is thread-safe, and a message that arrives after the
   * result has completed is not affected. That holds for forwarded statements too, since the
   * interrupt precedes the next request on their channel.
   */
  CompletableFuture<?> requestCancel() {
    return CompletableFuture.runAsync(this::cancelIfRunning, eventLoop);
  }

  /**
   * Ends the session with 57P01, once a commit under way has been answered. It is thread-safe, and
   * the result completes when the session has ended.
   */
  CompletableFuture<?> requestTermination() {
    CompletableFuture<Void> ended = new CompletableFuture<>();
    channel.closeFuture().addListener(_ -> ended.complete(null));
    requestTermination(
        new SqlException(
            SqlState.ADMIN_SHUTDOWN, "terminating connection due to administrator command"));
    return ended;
  }

  void requestTermination(SqlException reason) {
    eventLoop.execute(() -> startTermination(reason));
  }

  /** Ends the cancel and the deadline, once every statement that has arrived is answered. */
  void clearCancel() {
    pendingCancel = terminationReason;
    endStatement();
  }

  /** Gives a statement that has waited for its client, before it began, its whole timeout. */
  void restartStatementTimeout() {
    endStatement();
    timer.startStep(statementTimeoutMillis);
  }

  /** A deadline, and its interrupt, last through every attempt and wait of one statement. */
  private void endStatement() {
    timer.endStatement();
    transaction.resetInterrupt(pendingCancel);
  }

  /** A client may send Terminate before it has read its replies, and closing drops unsent ones. */
  void disconnectAfterOutput() {
    output.flush();
    releaseAll();
    Future<?> timeout =
        eventLoop.schedule(
            () -> channel.close(), FINAL_OUTPUT_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
    channel
        .writeAndFlush(Unpooled.EMPTY_BUFFER)
        .addListener(_ -> {
          timeout.cancel(false);
          channel.close();
        });
  }

  void disconnect() {
    output.flush();
    releaseAll();
    channel.close();
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    services.registry().add(this);

    BackendEncoder.writeBackendKeyData(output.getBuffer(), state.getProcessId(), secretKey);
    runStepsIfIdle();
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    releaseAll();
    output.close();
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object data) {
    if (isClosed) {
      ((ByteBuf) data).release();
      return;
    }
    // A step that waits for this data resumes the session by itself.
    boolean wasBusy = isBusy;
    input.append((ByteBuf) data);
    output.resumeIfInputIsFull();
    if (!wasBusy) {
      runStepsIfIdle();
    }
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    if (channel.isWritable()) {
      output.handleWritable();
      sendNotificationsIfIdle();
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    disconnect();
  }

  /** The timeout applies whenever the session holds something for its client. */
  @Override
  public long chooseClientTimeoutMillis() {
    if (isStreaming()) {
      // wal_sender_timeout applies instead.
      return 0;
    }
    boolean isStalled = output.isStalled() || memory.holdsInput() || (isBusy && block.isOpen());
    return isStalled || block.isOpen() ? clientTimeouts.chooseTimeoutMillis(isStalled) : 0;
  }

  @Override
  public void handleClientTimeout() {
    clientTimeouts.handleTimeout();
  }

  @Override
  public boolean hasDeferredLocks() {
    return !isBusy && lockAcquisition.isDone() && transaction.hasDeferredLocks();
  }

  /** Messages wait meanwhile, as they would have behind the write whose lock is taken now. */
  @Override
  public boolean tryTakeDeferredLocks() {
    if (router.getRoute() == null) {
      return false;
    }
    lockAcquisition = transaction.takeDeferredLocks().exceptionally(_ -> null);
    probeClientAfterOutage();
    return true;
  }

  /**
   * A client that left during a partition shows only by its next retransmission, which can be many
   * seconds away, or by the reset that answers a message. The outage can also fall within {@link
   * #lockAcquisition}, so this repeats until that has ended.
   */
  private void probeClientAfterOutage() {
    if (isClosed || isBusy) {
      return;
    }
    if (router.hadFailoverWithin(LockGate.CLIENT_PROBE_PERIOD)) {
      trySendKeepAlive();
    }
    if (!lockAcquisition.isDone()) {
      eventLoop.schedule(
          this::probeClientAfterOutage, KeepAlivePacer.MIN_INTERVAL_NANOS, TimeUnit.NANOSECONDS);
    }
  }

  @Override
  public void handleStatementTimeout() {
    transaction.interrupt(
        new SqlException(SqlState.QUERY_CANCELED, "canceling statement due to statement timeout"));
  }

  /** A node that is cut off or stalled falls silent, so socket timeouts move its clients. */
  @Override
  public boolean trySendKeepAlive() {
    boolean isAvailable =
        router.getOutageNanos() < MAX_KEEP_ALIVE_OUTAGE_NANOS && !router.isNodeFaulty();
    if (isAvailable && !isStreaming()) {
      output.sendKeepAlive();
    }
    return isAvailable;
  }

  @Override
  public long readRequestAgeNanos() {
    return TimeUnit.MILLISECONDS.toNanos(RequestWaits.readMillisSinceArrival(channel));
  }

  boolean isStreaming() {
    return replication != null && replication.isStreaming();
  }

  void sendNotificationsIfIdle() {
    if (notifications != null
        && !isBusy
        && !isClosed
        && !messages.isCycleOpen()
        && !block.isOpen()) {
      notifications.writeNotifications(NotificationQueue.MAX_NOTIFICATIONS_PER_TURN);
      output.flush();
    }
  }

  /** Precedes ReadyForQuery, when the client's statements have taken effect. */
  void writeNotifications() {
    followChannels();
    if (notifications != null && !block.isOpen()) {
      notifications.writeNotifications(Integer.MAX_VALUE);
    }
  }

  private void followChannels() {
    SortedSet<String> channels = state.getSessionSettings().channels();
    if (notifications == null && !channels.isEmpty()) {
      notifications = new NotificationQueue(this);
    }
    if (notifications != null) {
      notifications.setChannels(channels);
    }
  }

  private void runStepsIfIdle() {
    if (isBusy || isClosed) {
      return;
    }
    if (transaction.hasLostSessionLocks()) {
      terminate(Errors.createLostLocksError());
      return;
    }
    timer.endClientWait();
    transaction.endClientWait();
    clientTimeouts.endIdlePeriod();
    isBusy = true;
    busyStartNanos = System.nanoTime();
    runSteps();
  }

  private void runSteps() {
    for (int stepCount = 0; !isClosed; stepCount++) {
      if (meter.isRunning()) {
        meter.finish(null);
        endStatement();
        followChannels();
      }
      output.flushIfFull();
      boolean yields = !isStreaming() && (stepCount == MAX_STEPS_PER_TASK || output.needsDrain());
      isBetweenSteps = yields;
      CompletableFuture<?> step = yields ? output.drain() : startStep();
      if (step == null) {
        isBusy = false;
        recordRequestWait();
        if (messages.isCancelAwaitingInput()) {
          endStatement();
        } else {
          clearCancel();
        }
        reserveSettings();
        output.flushIfRequested(flushBatch);
        sendNotificationsIfIdle();
        transaction.startClientWait(isClientIdle);
        timer.startIdle(output.hasWithheldMessages());
        if (terminationReason != null) {
          terminate(terminationReason);
        }
        return;
      }
      if (!step.isDone()) {
        input.releaseIfEmpty();
        output.flushIfRequested();
        timer.startStep(yields ? 0 : statementTimeoutMillis);
        step.whenComplete((_, failure) -> finishStep(failure));
        return;
      }
    }
  }

  private void recordRequestWait() {
    services.diagnostics().getRequestWaits().recordRequest(channel, busyStartNanos);
  }

  /** A setting has taken effect by now, so a refusal can only end the session. */
  private void reserveSettings() {
    try {
      block.reserveMemory();
    } catch (TransactionException refusal) {
      terminate(Errors.toSqlException(refusal));
    }
  }

  private @Nullable CompletableFuture<?> startStep() {
    if (!lockAcquisition.isDone()) {
      // The wait becomes part of the statement that has arrived. Until then, the session is idle.
      return input.peekOrResumeReading() == null ? null : lockAcquisition;
    }
    statementTimeoutMillis = state.getSettings().getStatementTimeoutMillis();
    try {
      CompletableFuture<?> step = messages.startNextStep();
      return step != null && step.state() == Future.State.FAILED
          ? recover(step.exceptionNow())
          : step;
    } catch (RuntimeException | StackOverflowError failure) {
      return recover(failure);
    }
  }

  private void finishStep(@Nullable Throwable failure) {
    if (failure == null) {
      runSteps();
    } else {
      recover(failure).thenRun(this::runSteps);
    }
  }

  /** Reports {@code failure}. If even that fails, the session's state is unknown, and it ends. */
  private CompletableFuture<?> recover(Throwable failure) {
    SqlException error = Errors.toSqlException(failure);
    meter.finish(error);
    if (isClosed) {
      return Steps.DONE;
    }
    services
        .meters()
        .counter("quorate.sql.errors", "sqlstate", error.getState().getCode())
        .increment();
    if (transaction.hasPrefetched()) {
      // The coordinator has run, and may have committed, what an error would report as skipped.
      LOGGER.error("Closing a session that failed behind its prefetched requests", error);
      disconnect();
      return Steps.DONE;
    }
    if (error.getState() == SqlState.ADMIN_SHUTDOWN) {
      terminate(error);
      return Steps.DONE;
    }
    return Steps.DONE
        .thenCompose(_ -> messages.handleFailure(error))
        .exceptionally(defect -> {
          terminate(Errors.toSqlException(defect));
          return null;
        });
  }

  /** A session that only waits to send the rest of its last reply has nothing to cancel. */
  private void cancelIfRunning() {
    if (isBusy && (messages.isCycleOpen() || !lockAcquisition.isDone())) {
      pendingCancel =
          new SqlException(SqlState.QUERY_CANCELED, "canceling statement due to user request");
      messages.recordCancel();
      if (replication != null) {
        replication.interrupt(pendingCancel);
      }
      transaction.interrupt(pendingCancel);
    }
  }

  private void startTermination(SqlException reason) {
    if (!hasRequestInProgress()) {
      terminate(reason);
      return;
    }
    terminationReason = reason;
    pendingCancel = reason;
    transaction.interrupt(reason);
    eventLoop.schedule(
        () -> finishTermination(reason), TERMINATION_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
  }

  private void finishTermination(SqlException reason) {
    if (!hasRequestInProgress()) {
      terminate(reason);
    } else if (!isClosed && isResourceError(reason)) {
      // The request holds the memory until it ends, whether or not the connection is closed.
      startTermination(reason);
    } else if (!isClosed) {
      // No error is sent, because a commit may still succeed.
      disconnect();
    }
  }

  private static boolean isResourceError(SqlException error) {
    return error.getState().getCode().matches("5[34]...");
  }

  private boolean hasRequestInProgress() {
    boolean isWaitingForClient = output.isDraining() || input.isAwaitingArrival();
    return isBusy && (!isWaitingForClient || transaction.hasPrefetched());
  }

  void terminate(SqlException reason) {
    if (!isClosed) {
      if (isBetweenSteps) {
        messages.endCycleIfComplete();
      }
      Errors.writeError(output.getBuffer(), "FATAL", reason);
      output.flush();
      if (isResourceError(reason) && channel.isOpen()) {
        releaseAll();
        channel
            .pipeline()
            .replace(this, null, new LingeringClose(channel, output.detachBacklog(), services));
      } else {
        disconnect();
      }
    }
  }

  private void releaseAll() {
    if (!isClosed) {
      isClosed = true;
      if (isBusy) {
        recordRequestWait();
      }
      services.registry().remove(this);
      timer.close();
      transaction.close();
      block.releaseMemory();
      if (replication != null) {
        replication.close();
      }
      if (notifications != null) {
        notifications.close();
      }
      portals.closeAll();
      statements.close();
      input.close();
    }
  }
}
