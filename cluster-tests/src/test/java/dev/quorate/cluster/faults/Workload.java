package dev.quorate.cluster.faults;

import dev.quorate.cluster.faults.Attempt.Append;
import dev.quorate.cluster.faults.Attempt.Kind;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Rate-limited clients on every node. Most append to and read a few contended lists. */
final class Workload implements AutoCloseable {
  static final int BATCH_STATEMENT_COUNT = 5;

  private static final int WRITERS_PER_NODE = 2;
  private static final int IDLE_READERS_PER_NODE = 3;
  private static final int WRAPPER_WRITER_COUNT = 5;
  private static final int MAX_WRITER_DELAY_MILLIS = 80;
  private static final long MAX_CONFLICT_SERIES_NANOS = 500_000_000;
  private static final int MAX_READER_DELAY_MILLIS = 2_000;
  private static final int MAX_FEATURE_DELAY_MILLIS = 400;
  private static final int STATEMENT_TIMEOUT_MILLIS = 10;
  private static final int TEMPORARY_READ_COUNT = 200;
  private static final int BATCH_STATEMENT_DELAY_MILLIS = 100;

  private final SqlAddresses addresses;
  private final History history;
  private final SplittableRandom seeds;
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final List<Future<?>> clients = new ArrayList<>();
  private final KeyWindow writerKeys = new KeyWindow(0);

  /** Separate from {@link #writerKeys}, since a writer's conflicts count toward its outage. */
  private final KeyWindow featureKeys = new KeyWindow(1_000_000_000);

  private final AtomicLong lastIdempotencyKey = new AtomicLong();

  /** By client ID, when the latest acknowledged write of a writer began. */
  private final Map<Integer, Long> lastWriteStartNanos = new ConcurrentHashMap<>();

  private final AtomicLong batchKey = new AtomicLong(-2);
  private volatile int finishedBatchStatementCount;
  private volatile @Nullable String latestTransactionId;
  private volatile @Nullable String latestUncertainTransactionId;
  private volatile boolean stopped;

  /** Each mix has the batch client. Both at once would starve five nodes on two cores. */
  enum ClientMix {
    /** Writers and readers of lists, on each node and through the wrapper. */
    LISTS,
    /** On each node, one writer of lists and the clients of other SQL and protocol features. */
    FEATURES
  }

  private interface Step {
    void run(RecordingSession session, SplittableRandom random);
  }

  /** Creates the step that one client repeats. */
  private interface StepFactory {
    Runnable createStep(RecordingSession session, SplittableRandom random);
  }

  Workload(SqlAddresses addresses, History history, SplittableRandom seeds) {
    this.addresses = addresses;
    this.history = history;
    this.seeds = seeds;
  }

  /** Creates the tables, starts the clients, and returns once each writer has committed. */
  void start(ClientMix mix) throws SQLException {
    try (Connection connection = addresses.connect(1);
        Statement statement = connection.createStatement()) {
      statement.execute(RecordingSession.SCHEMA);
      statement.execute(InvariantTransactions.SCHEMA);
    }
    switch (mix) {
      case LISTS -> startListClients();
      case FEATURES -> addresses.getNodeIds().forEach(this::startFeatureClients);
    }
    startClient(Attempt.WRAPPER, this::runBatch);
    waitForProgress(Set.of());
  }

  private void startListClients() {
    for (int nodeId : addresses.getNodeIds()) {
      for (int index = 0; index < WRITERS_PER_NODE; index++) {
        startWriter(nodeId);
      }
      for (int index = 0; index < IDLE_READERS_PER_NODE; index++) {
        startClient(nodeId, this::runIdleReaderStep);
      }
    }
    for (int index = 0; index < WRAPPER_WRITER_COUNT; index++) {
      startWriter(Attempt.WRAPPER);
    }
  }

  private void startFeatureClients(int nodeId) {
    startWriter(nodeId);
    String url = addresses.getUrl(nodeId);
    String protocol = nodeId % 2 == 0 ? "&preferQueryMode=simple" : "";
    startFeatureClient(
        nodeId,
        url + protocol,
        MAX_WRITER_DELAY_MILLIS,
        (session, random) -> new InvariantTransactions(session, random)::runRandomTransaction);
    startFeatureClient(
        nodeId,
        url,
        MAX_READER_DELAY_MILLIS,
        (session, random) -> new InvariantTransactions(session, random)::replaceTable);
    startFeatureClient(
        nodeId,
        url,
        MAX_FEATURE_DELAY_MILLIS,
        (session, _) -> new SessionStateClient(session)::runStep);
    history.timeoutClientIds.add(clients.size());
    startFeatureClient(
        nodeId,
        url + protocol + "&options=-c%20statement_timeout=" + STATEMENT_TIMEOUT_MILLIS,
        MAX_FEATURE_DELAY_MILLIS,
        (session, random) ->
            () ->
                session.runTransaction(
                    Kind.AUTOCOMMIT, () -> session.append(featureKeys.createAppend(random))));
    startFeatureClient(
        nodeId,
        url,
        MAX_FEATURE_DELAY_MILLIS,
        (session, random) -> () -> runReturningOrPipeline(session, random));
  }

  private void startFeatureClient(int nodeId, String url, int maxDelayMillis, StepFactory factory) {
    startSession(
        nodeId,
        url,
        (session, random) -> {
          Runnable step = factory.createStep(session, random);
          return () -> {
            step.run();
            // A late login could meet the next failover, which may refuse it.
            Timing.sleepMillis(
                random.nextInt(session.isConnected() ? maxDelayMillis : MAX_FEATURE_DELAY_MILLIS));
          };
        });
  }

  /** Reads from a node that has no clients of its own, on the calling thread. */
  void runReads(int nodeId, String url) {
    SplittableRandom random = seeds.split();
    try (RecordingSession session =
        new RecordingSession(history, Attempt.TEMPORARY_CLIENT, nodeId, url)) {
      for (int index = 0; index < TEMPORARY_READ_COUNT; index++) {
        runRead(session, random);
      }
    }
  }

  /** Waits until each writer, except those on the given nodes, begins and commits a write. */
  void waitForProgress(Set<Integer> excludedNodeIds) {
    long startNanos = System.nanoTime();
    history.writerNodeIds.forEach((clientId, nodeId) ->
        Timing.waitUntil(
            "client " + clientId + " of node " + nodeId + " commits a write",
            () ->
                excludedNodeIds.contains(nodeId)
                    || lastWriteStartNanos.getOrDefault(clientId, startNanos) > startNanos));
  }

  /** Waits until an uncommitted batch has finished at least {@code statementCount} statements. */
  void waitForBatch(int statementCount) {
    Timing.waitUntil("a batch is in flight", () -> finishedBatchStatementCount >= statementCount);
  }

  private void startWriter(int nodeId) {
    history.writerNodeIds.put(clients.size(), nodeId);
    startClient(nodeId, this::runWriterStep);
  }

  private void startClient(int nodeId, Step step) {
    startSession(
        nodeId, addresses.getUrl(nodeId), (session, random) -> () -> step.run(session, random));
  }

  private void startSession(int nodeId, String url, StepFactory factory) {
    int clientId = clients.size();
    SplittableRandom random = seeds.split();
    clients.add(
        threads.submit(() -> {
          try (RecordingSession session = new RecordingSession(history, clientId, nodeId, url)) {
            Runnable step = factory.createStep(session, random);
            while (!stopped) {
              step.run();
            }
          }
        }));
  }

  private void runReturningOrPipeline(RecordingSession session, SplittableRandom random) {
    if (random.nextBoolean()) {
      session.runTransaction(
          Kind.AUTOCOMMIT, () -> session.appendAndRead(featureKeys.createAppend(random)));
    } else {
      List<Append> appends =
          Stream.generate(() -> featureKeys.createAppend(random))
              .limit(random.nextInt(2, 5))
              .toList();
      session.runTransaction(
          Kind.READ_WRITE,
          random.nextInt(3) == 0
              ? () -> session.appendInPipeline(appends)
              : () -> session.appendAndCommitInPipeline(appends));
    }
  }

  private void runWriterStep(RecordingSession session, SplittableRandom random) {
    Timing.sleepMillis(random.nextInt(MAX_WRITER_DELAY_MILLIS));
    int percentile = random.nextInt(100);
    if (percentile < 25) {
      runAutocommitAppend(session, random);
    } else if (percentile < 70) {
      Attempt attempt =
          session.runTransaction(Kind.READ_WRITE, () -> readAndWrite(session, random));
      recordProgress(attempt);
      long lastWriteNanos =
          lastWriteStartNanos.getOrDefault(attempt.clientId(), attempt.endNanos());
      // On a slow machine, a series of conflicts would look like an outage. This append has none.
      if (!attempt.isAcknowledgedWrite()
          && attempt.endNanos() - lastWriteNanos > MAX_CONFLICT_SERIES_NANOS) {
        runAutocommitAppend(session, random);
      }
    } else {
      recordProgress(runRead(session, random));
    }
  }

  private void runAutocommitAppend(RecordingSession session, SplittableRandom random) {
    recordProgress(
        session.runTransaction(
            Kind.AUTOCOMMIT, () -> session.append(writerKeys.createAppend(random))));
  }

  private void recordProgress(Attempt attempt) {
    if (attempt.isAcknowledgedWrite()) {
      lastWriteStartNanos.put(attempt.clientId(), attempt.startNanos());
    } else if (attempt.result() == Attempt.Result.UNKNOWN && attempt.transactionId() != null) {
      latestUncertainTransactionId = attempt.transactionId();
    }
  }

  /**
   * A busy client blocks as soon as its node is paused or cut off. An idle one sends its read
   * later, when the others have committed more, which is when a stale answer would show.
   */
  private void runIdleReaderStep(RecordingSession session, SplittableRandom random) {
    Timing.sleepMillis(random.nextInt(MAX_READER_DELAY_MILLIS));
    runRead(session, random);
  }

  private Attempt runRead(RecordingSession session, SplittableRandom random) {
    int percentile = random.nextInt(100);
    if (percentile < 35) {
      return session.runTransaction(
          Kind.AUTOCOMMIT, () -> session.read(writerKeys.chooseKey(random)));
    }
    if (percentile < 65) {
      return session.runTransaction(Kind.AUTOCOMMIT, () -> queryStatus(session, random));
    }
    return session.runTransaction(
        Kind.READ_ONLY,
        () -> {
          if (random.nextInt(4) == 0) {
            session.read(batchKey.get() + random.nextInt(2));
          }
          for (int count = random.nextInt(2, 5); count > 0; count--) {
            session.read(writerKeys.chooseKey(random));
          }
        });
  }

  private void queryStatus(RecordingSession session, SplittableRandom random) throws SQLException {
    String id = random.nextBoolean() ? latestTransactionId : latestUncertainTransactionId;
    if (id == null || random.nextInt(3) == 0) {
      session.queryIdempotencyStatus("key-" + lastIdempotencyKey.get());
    } else {
      session.queryOutcome(id);
    }
  }

  private void readAndWrite(RecordingSession session, SplittableRandom random) throws SQLException {
    if (random.nextInt(4) == 0) {
      // A quarter of the keys repeat a recent one, which may be committed, aborted or in flight.
      long number =
          random.nextInt(4) == 0
              ? lastIdempotencyKey.get() - random.nextInt(3)
              : lastIdempotencyKey.incrementAndGet();
      session.setIdempotencyKey("key-" + number);
    }
    int operationCount = random.nextInt(2, 6);
    int requiredAppendIndex = random.nextInt(operationCount);
    for (int index = 0; index < operationCount; index++) {
      if (index == requiredAppendIndex || random.nextBoolean()) {
        session.append(writerKeys.createAppend(random));
      } else if (random.nextInt(10) == 0) {
        session.appendAndRollBack(writerKeys.createAppend(random));
      } else {
        session.read(writerKeys.chooseKey(random));
      }
    }
    if (random.nextInt(3) > 0) {
      latestTransactionId = session.readTransactionId();
    }
    if (random.nextInt(20) == 0) {
      session.requestRollback();
    }
  }

  private void runBatch(RecordingSession session, SplittableRandom random) {
    long key = batchKey.decrementAndGet();
    long element = writerKeys.createElement();
    int rowCount = RecordingSession.BATCH_ROW_COUNT / BATCH_STATEMENT_COUNT;
    session.runTransaction(
        Kind.READ_WRITE,
        () -> {
          for (int index = 0; index < BATCH_STATEMENT_COUNT; index++) {
            Timing.sleepMillis(BATCH_STATEMENT_DELAY_MILLIS);
            session.insertBatchRows(key, element, index * rowCount, rowCount);
            finishedBatchStatementCount = index + 1;
          }
          session.append(writerKeys.createAppend(random));
          latestTransactionId = session.readTransactionId();
        });
    finishedBatchStatementCount = 0;
  }

  /** Lets each client finish its transaction, and rethrows the exception of one that crashed. */
  @Override
  public void close() {
    stopped = true;
    threads.close();
    for (Future<?> client : clients) {
      if (client.state() == Future.State.FAILED) {
        throw new IllegalStateException("a client crashed", client.exceptionNow());
      }
    }
  }
}
