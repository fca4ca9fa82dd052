package dev.quorate.server.warmup;

import dev.quorate.replication.EventStatus;
import dev.quorate.replication.TransactionIds;
import dev.quorate.server.CoordinatorView;
import dev.quorate.server.NodeConfig;
import dev.quorate.server.execution.AdmissionGate;
import dev.quorate.server.execution.BackendRegistry;
import dev.quorate.server.execution.ExecutionServices;
import dev.quorate.server.execution.FailoverBacklog;
import dev.quorate.server.execution.OverloadDetector;
import dev.quorate.server.execution.PlanningMemory;
import dev.quorate.server.execution.ReplayCounters;
import dev.quorate.server.execution.WorkerPool;
import dev.quorate.server.forward.Router;
import dev.quorate.sql.SqlEngine;
import dev.quorate.storage.log.DurableFiles;
import dev.quorate.transaction.Isolation;
import dev.quorate.transaction.MemoryBudget;
import dev.quorate.transaction.engine.Coordinator;
import dev.quorate.transaction.engine.Database;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.local.LocalAddress;
import io.netty.channel.local.LocalIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/**
 * Runs concurrent write transactions through a scratch coordinator. A follower forwards, locks,
 * replays and commits nothing for others, so it would otherwise compile that code during its
 * takeover, while every client waits.
 */
public final class WriteWarmUp {
  /** Enough for the first tier of the compiler, whose threshold is 200 calls. */
  private static final int SHORT_TRANSACTION_COUNT = 250;

  /** Enough for the optimizing compiler. */
  private static final int LONG_TRANSACTION_COUNT = 20_000;

  /** A smaller node serves too little traffic for the long warm-up to repay its CPU time. */
  private static final long LONG_MIN_HEAP_BYTES = 3L << 30;

  private static final long ROW_STORE_BYTES = 16 << 20;
  private static final long COMMIT_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
  private static final int SESSION_COUNT = 32;
  private static final int TRANSACTIONS_PER_SESSION = 4;
  private static final int KEY_COUNT = 2_000;
  private static final int HOT_KEY_COUNT = 3;

  private static final List<String> SCHEMA =
      List.of(
          "CREATE TABLE parent (id int PRIMARY KEY, total bigint NOT NULL CHECK (total >= 0), price numeric)",
          "CREATE TABLE child (id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY, parent_id int,"
              + " label text, created_at timestamptz DEFAULT now())",
          "CREATE INDEX ON child (parent_id, id)",
          "CREATE TABLE note (parent_id int PRIMARY KEY REFERENCES parent, version int)",
          "INSERT INTO parent SELECT id, 0, 0 FROM generate_series(0, " + KEY_COUNT + ") id");

  private static final String SELECT = "SELECT price FROM parent WHERE id = $1";
  private static final String LOCK = "SELECT total FROM parent WHERE id = $1 FOR UPDATE";
  private static final String INSERT =
      "INSERT INTO child (parent_id, label) VALUES ($1, 'a') RETURNING id";
  private static final String UPDATE = "UPDATE parent SET total = total + 1 WHERE id = $1";
  private static final List<List<String>> COMMON_TRANSACTIONS =
      List.of(List.of(SELECT, INSERT, UPDATE), List.of(LOCK, UPDATE, INSERT), List.of(UPDATE));
  private static final List<List<String>> RARE_TRANSACTIONS =
      List.of(
          List.of("UPDATE parent SET price = price + 1 WHERE id BETWEEN $1 AND $1 + 20"),
          List.of(
              LOCK,
              "INSERT INTO note VALUES ($1, 0) ON CONFLICT (parent_id) DO UPDATE SET version = 1",
              "DELETE FROM child WHERE parent_id = $1 AND label IN ('a', 'b')"));

  private final Database database;
  private final ScratchLog log;
  private final EventLoop eventLoop;
  private final BooleanSupplier isCancelled;
  private final ExecutionServices services;
  private final Router coordinatorRouter;
  private final Router followerRouter;

  // Confined to the event loop.
  private final SplittableRandom random = new SplittableRandom(1);
  private int remainingCount;
  private int committedCount;

  private WriteWarmUp(
      NodeConfig config,
      Path directory,
      Database database,
      ScratchLog log,
      EventLoop eventLoop,
      BooleanSupplier isCancelled) {
    this.database = database;
    this.log = log;
    this.eventLoop = eventLoop;
    this.isCancelled = isCancelled;
    log.append(TransactionIds.NONE, EventStatus.OPENING, new byte[0]);
    log.commitAndApply(database);
    Coordinator coordinator = database.startTerm(log);
    int coordinatorId = config.nodeId() + 1;
    LocalAddress address = new LocalAddress(WriteWarmUp.class);
    ScratchNode coordinatorNode =
        new ScratchNode(
            config,
            eventLoop,
            new CoordinatorView(log.getTerm(), coordinatorId, coordinator, false),
            address);
    ScratchNode followerNode =
        new ScratchNode(
            config,
            eventLoop,
            new CoordinatorView(log.getTerm(), coordinatorId, null, false),
            address);
    services =
        new ExecutionServices(
            new SqlEngine(
                directory,
                () -> coordinator.begin(Isolation.READ_COMMITTED),
                () -> database.beginReadOnly(Isolation.SERIALIZABLE),
                List.of()),
            database,
            new WorkerPool(),
            new AdmissionGate(SESSION_COUNT),
            new FailoverBacklog(),
            new OverloadDetector(),
            new PlanningMemory(MemoryBudget.PROCESS),
            ReplayCounters.register(new SimpleMeterRegistry()),
            new BackendRegistry(_ -> {}));
    coordinatorRouter = new Router(coordinatorNode, services, eventLoop);
    followerRouter = new Router(followerNode, services, eventLoop);
    coordinatorNode.setForwardingAcceptor(coordinatorRouter::acceptChannel);
  }

  /** Returns the number of transactions that suits the size of this node. */
  public static int getDefaultTransactionCount() {
    return Runtime.getRuntime().maxMemory() < LONG_MIN_HEAP_BYTES
        ? SHORT_TRANSACTION_COUNT
        : LONG_TRANSACTION_COUNT;
  }

  /**
   * Creates and deletes {@code directory}, and returns how many of {@code transactionCount}
   * transactions committed. It starts no more once {@code isCancelled} is true.
   */
  public static int runIn(
      Path directory, NodeConfig config, int transactionCount, BooleanSupplier isCancelled)
      throws IOException {
    ScratchLog log = new ScratchLog();
    try (Database database = Database.open(directory, ROW_STORE_BYTES, log::confirmTerm)) {
      EventLoopGroup loops =
          new MultiThreadIoEventLoopGroup(
              1, new DefaultThreadFactory("warm-up", true), LocalIoHandler.newFactory());
      try {
        return new WriteWarmUp(config, directory, database, log, loops.next(), isCancelled)
            .run(transactionCount);
      } finally {
        loops.shutdownGracefully(0, 2, TimeUnit.SECONDS).syncUninterruptibly();
      }
    } finally {
      DurableFiles.deleteRecursively(directory);
    }
  }

  private int run(int transactionCount) {
    remainingCount = transactionCount;
    CompletableFuture<Integer> result =
        CompletableFuture.runAsync(
                () -> {
                  coordinatorRouter.refreshView();
                  followerRouter.refreshView();
                },
                eventLoop)
            .thenComposeAsync(_ -> createSchema(), eventLoop)
            .thenCompose(_ ->
                CompletableFuture.allOf(
                    IntStream.range(0, SESSION_COUNT)
                        .mapToObj(this::runSessions)
                        .toArray(CompletableFuture[]::new)))
            .thenApply(_ -> committedCount)
            .whenComplete((_, _) -> {
              followerRouter.close();
              coordinatorRouter.close();
            });
    try (WorkerPool _ = services.workers()) {
      while (!result.isDone()) {
        log.commitAndApply(database);
        LockSupport.parkNanos(COMMIT_INTERVAL_NANOS);
      }
    }
    return result.join();
  }

  private CompletableFuture<?> createSchema() {
    ScratchSession session = new ScratchSession(services, coordinatorRouter, 0);
    return session.runTransaction(SCHEMA, 0, true).whenComplete((_, _) -> session.close());
  }

  /** Runs one short session after another, since a successor opens one for each client. */
  private CompletableFuture<?> runSessions(int processId) {
    CompletableFuture<Void> finished = new CompletableFuture<>();
    runNextSession(processId, finished);
    return finished;
  }

  private void runNextSession(int processId, CompletableFuture<Void> finished) {
    if (remainingCount == 0 || isCancelled.getAsBoolean()) {
      finished.complete(null);
      return;
    }
    Router router = processId % 4 == 0 ? coordinatorRouter : followerRouter;
    ScratchSession session = new ScratchSession(services, router, processId);
    CompletableFuture<?> last = CompletableFuture.completedFuture(null);
    for (int count = 0; count < TRANSACTIONS_PER_SESSION && remainingCount > 0; count++) {
      remainingCount--;
      last = last.thenCompose(_ -> runRandomTransaction(session));
    }
    var _ =
        last.whenCompleteAsync(
            (_, failure) -> {
              session.close();
              if (failure == null) {
                runNextSession(processId, finished);
              } else {
                finished.completeExceptionally(failure);
              }
            },
            eventLoop);
  }

  /** The hot keys cause lock waits, and steps that the coordinator must execute again. */
  private CompletableFuture<?> runRandomTransaction(ScratchSession session) {
    List<List<String>> choices = random.nextInt(20) == 0 ? RARE_TRANSACTIONS : COMMON_TRANSACTIONS;
    return session
        .runTransaction(
            choices.get(random.nextInt(choices.size())),
            random.nextInt(random.nextInt(10) == 0 ? HOT_KEY_COUNT : KEY_COUNT),
            random.nextInt(8) != 0)
        .thenAccept(isCommitted -> committedCount += isCommitted ? 1 : 0);
  }
}
