package dev.quorate.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.quorate.pgwire.Formats;
import dev.quorate.replication.EventStatus;
import dev.quorate.replication.LogEvent;
import dev.quorate.replication.TransactionIds;
import dev.quorate.server.execution.AdmissionGate;
import dev.quorate.server.execution.Backend;
import dev.quorate.server.execution.ExecutionServices;
import dev.quorate.server.execution.LocalBackend;
import dev.quorate.server.execution.Reply;
import dev.quorate.server.execution.Request;
import dev.quorate.server.execution.StatementMemory;
import dev.quorate.server.execution.StatementSource;
import dev.quorate.server.execution.WorkerPool;
import dev.quorate.sql.SqlEngine;
import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.runtime.SessionState;
import dev.quorate.sql.settings.SessionSettings;
import dev.quorate.storage.log.DurableFiles;
import dev.quorate.transaction.Coordinator;
import dev.quorate.transaction.Database;
import dev.quorate.transaction.Isolation;
import dev.quorate.transaction.TermLog;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs write transactions on a scratch database. A follower plans and executes no write, so it
 * would otherwise load, link and compile that code after its takeover, while every client waits.
 * See journal/takeover-warm-up.md.
 *
 * <p>The compiler discards code that meets a branch which it has never seen taken. So the sessions
 * here overlap, wait for each other's locks, and use both parameter formats.
 */
final class WriteWarmUp {
  private static final long ROW_STORE_BYTES = 16 << 20;
  private static final int SESSION_COUNT = 8;
  private static final int PARENT_COUNT = 2_000;
  private static final int INT4_OID = 23;

  private static final List<String> SCHEMA =
      List.of(
          """
          CREATE TABLE parent (
            id int PRIMARY KEY, total bigint NOT NULL CHECK (total >= 0), price numeric, version int)""",
          """
          CREATE TABLE child (
            id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY, parent_id int NOT NULL REFERENCES parent,
            label text, rank smallint NOT NULL DEFAULT 1, created_at timestamptz DEFAULT now())""",
          "CREATE INDEX ON child (parent_id, id)",
          "CREATE TABLE pair (a bigint, b int, amount bigint, note text, PRIMARY KEY (a, b))",
          "INSERT INTO parent SELECT n, 0, 1, 0 FROM generate_series(1, " + PARENT_COUNT + ") n",
          "INSERT INTO pair SELECT id, 0, 0, 'a' FROM parent");

  /** $1 is a parent's key, and $2 is new in each transaction. */
  private static final List<String> COMMON_WRITES =
      List.of(
          "SELECT total, version + 1 FROM parent WHERE id = $1 FOR UPDATE",
          "SELECT price FROM parent WHERE id = $1",
          "INSERT INTO child (parent_id, label) VALUES ($1, md5($2::text) || 'a') RETURNING id",
          "INSERT INTO pair (a, b, amount, note) VALUES ($2, $1, $1, 'b')",
          "UPDATE pair SET amount = amount - $2 WHERE a = $1 AND b = 0",
          "UPDATE parent SET total = total + $2, version = version + 1 WHERE id = $1");

  private static final List<String> RARE_WRITES =
      List.of(
          "UPDATE parent SET price = price + 1 WHERE id BETWEEN $1 AND $1 + 200 RETURNING version",
          "INSERT INTO parent VALUES ($1, 0, 0, 0) ON CONFLICT (id) DO UPDATE SET version = 0",
          "DELETE FROM child WHERE parent_id = $1 AND label IN ('a', 'b')");

  private final Database database;
  private final MemoryLog log = new MemoryLog();
  private final Coordinator coordinator;
  private final ExecutionServices services;
  private final BlockingQueue<Runnable> tasks = new LinkedBlockingQueue<>();
  private final SplittableRandom random = new SplittableRandom(0);
  private int remainingCount;

  private WriteWarmUp(Database database, Path directory, WorkerPool workers) {
    this.database = database;
    log.append(TransactionIds.NONE, EventStatus.OPENING, new byte[0]);
    log.commitEvents();
    Coordinator started = database.startTerm(log);
    coordinator = started;
    services =
        new ExecutionServices(
            new SqlEngine(directory, () -> started.begin(Isolation.READ_COMMITTED), List.of()),
            database,
            workers,
            new AdmissionGate(SESSION_COUNT, Duration.ofMinutes(1)),
            new StatementMemory(ROW_STORE_BYTES));
  }

  /** Creates and deletes {@code directory}, and returns the number of events that were applied. */
  static long runIn(Path directory, int transactionCount) throws IOException, InterruptedException {
    try (Database database =
            Database.open(directory, ROW_STORE_BYTES, () -> CompletableFuture.completedFuture(0L));
        WorkerPool workers = new WorkerPool()) {
      new WriteWarmUp(database, directory, workers).runTransactions(transactionCount);
      return database.getAppliedState().appliedLsn();
    } finally {
      DurableFiles.deleteRecursively(directory);
    }
  }

  private void runTransactions(int transactionCount) throws InterruptedException {
    runTasksUntil(new Client().runTransaction(SCHEMA, Request.Parameters.NONE));
    database.flush();
    remainingCount = transactionCount;
    runTasksUntil(
        CompletableFuture.allOf(
            Stream.generate(() -> new Client().runRemainingTransactions())
                .limit(SESSION_COUNT)
                .toArray(CompletableFuture[]::new)));
    log.commitEvents();
  }

  /** Makes the calling thread the sessions' event loop. */
  private void runTasksUntil(CompletableFuture<?> result) throws InterruptedException {
    while (!result.isDone()) {
      tasks.take().run();
    }
    result.join();
  }

  private Request.Parameters drawParameters(int serial) {
    int parentId = 1 + random.nextInt(random.nextInt(4) == 0 ? 4 : PARENT_COUNT);
    boolean binary = random.nextBoolean();
    byte[][] values =
        Arrays.stream(new int[] {parentId, PARENT_COUNT + 1 + serial})
            .mapToObj(value ->
                binary
                    ? ByteBuffer.allocate(Integer.BYTES).putInt(value).array()
                    : Integer.toString(value).getBytes(UTF_8))
            .toArray(byte[][]::new);
    return new Request.Parameters(binary ? Formats.BINARY : Formats.TEXT, values);
  }

  /** One session. Each of its requests is a task of its own, so that sessions interleave. */
  private final class Client {
    private final SessionState session =
        new SessionState("quorate", 1, SessionSettings.create(Catalog.BOOTSTRAP_ROLE_NAME, Map.of()));
    private final Backend backend = new LocalBackend(services, tasks::add, session, coordinator);

    CompletableFuture<Void> runRemainingTransactions() {
      CompletableFuture<Void> result = new CompletableFuture<>();
      runNextTransaction(result);
      return result;
    }

    private void runNextTransaction(CompletableFuture<Void> result) {
      if (remainingCount == 0) {
        result.complete(null);
        return;
      }
      int serial = --remainingCount;
      List<String> statements =
          serial % 50 == 0
              ? RARE_WRITES
              : COMMON_WRITES.subList(random.nextInt(4), COMMON_WRITES.size());
      var _ =
          runTransaction(statements, drawParameters(serial))
              .thenRun(() -> runNextTransaction(result))
              .exceptionally(failure -> {
                result.completeExceptionally(failure);
                return null;
              });
    }

    CompletableFuture<?> runTransaction(List<String> statements, Request.Parameters parameters) {
      int[] typeOids = new int[parameters.values().length];
      Arrays.fill(typeOids, INT4_OID);
      session.beginTransaction(0);
      backend.beginTransaction();
      CompletableFuture<Reply> last = CompletableFuture.completedFuture(Reply.COMPLETE);
      for (String text : statements) {
        StatementSource source = new StatementSource(text, typeOids, 0, null);
        last = submitAfter(last, new Request.Execute(source, parameters, parameters.formats(), null, 0, 0));
      }
      return submitAfter(last, Request.Step.COMMIT)
          .thenCompose(reply -> backend.submit(Request.Step.ROLLBACK).thenRun(() -> checkReply(reply)));
    }

    private CompletableFuture<Reply> submitAfter(CompletableFuture<Reply> last, Request request) {
      return last.thenComposeAsync(
          reply -> reply.error() == null ? backend.submit(request) : last, tasks::add);
    }

    /** Conflicts are part of the exercise; any other error is a defect. */
    private static void checkReply(Reply reply) {
      if (reply.error() != null && !reply.error().getState().getCode().startsWith("40")) {
        throw reply.error();
      }
    }
  }

  /** Commits and applies the events in groups, as tasks. */
  private final class MemoryLog implements TermLog {
    private List<LogEvent> events = new ArrayList<>();
    private CompletableFuture<Void> groupCommit = new CompletableFuture<>();
    private long lastLsn;

    void commitEvents() {
      List<LogEvent> group;
      CompletableFuture<Void> committed;
      synchronized (this) {
        group = events;
        committed = groupCommit;
        events = new ArrayList<>();
        groupCommit = new CompletableFuture<>();
      }
      committed.complete(null);
      database.apply(group);
    }

    @Override
    public long getTerm() {
      return 1;
    }

    @Override
    public synchronized void append(long transactionId, EventStatus status, byte[] payload) {
      events.add(LogEvent.of(getTerm(), ++lastLsn, transactionId, status, payload));
    }

    @Override
    public synchronized CompletableFuture<?> appendDurably(
        long transactionId, EventStatus status, byte[] payload) {
      append(transactionId, status, payload);
      return confirmTerm();
    }

    @Override
    public synchronized CompletableFuture<?> confirmTerm() {
      tasks.add(this::commitEvents);
      return groupCommit;
    }

    @Override
    public @Nullable CompletableFuture<?> getBackpressure() {
      return null;
    }
  }
}
