package dev.quorate.cluster.faults;

import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;

/** Starts, paces and stops the clients of each {@link ClientGroup}, and one batch client. */
final class Workload implements AutoCloseable {
  private static final int WRITERS_PER_NODE = 2;
  private static final int IDLE_READERS_PER_NODE = 3;
  private static final int REVEALERS_PER_NODE = 3;
  private static final int IMPLICIT_BLOCK_CLIENTS_PER_NODE = 3;
  private static final int WRAPPER_WRITER_COUNT = 5;
  private static final int AVOIDING_CLIENT_COUNT = 4;
  private static final int CONTENDED_KEY_COUNT = 12;
  private static final int LOAD_KEY_COUNT = 400;
  private static final int TRANSACTION_RATE_PER_LOAD_CLIENT = 30;
  private static final int MAX_WRITER_DELAY_MILLIS = 80;
  private static final long MAX_CONFLICT_SERIES_NANOS = 500_000_000;
  private static final int MAX_READER_DELAY_MILLIS = 2_000;
  private static final int MAX_FEATURE_DELAY_MILLIS = 400;
  private static final int MAX_IMPLICIT_BLOCK_DELAY_MILLIS = 30;
  private static final int PROBE_RETRY_DELAY_MILLIS = 10;
  private static final int STATEMENT_TIMEOUT_MILLIS = 10;
  private static final int TEMPORARY_READ_COUNT = 200;

  private final SqlAddresses addresses;
  private final History history;
  private final SplittableRandom seeds;
  private final Capacity capacity;
  private final ProgressTracker progress;
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final List<Future<?>> clients = new ArrayList<>();

  /** No other group uses these lists, since a writer's conflicts count toward its outage. */
  private final ListTransactions writerLists = createLists("writers", CONTENDED_KEY_COUNT);

  private volatile boolean stopped;

  private interface Step {
    void run(RecordingSession session, SplittableRandom random);
  }

  /** Creates the step that one client repeats. */
  private interface StepFactory {
    Runnable createStep(RecordingSession session, SplittableRandom random);
  }

  Workload(SqlAddresses addresses, History history, SplittableRandom seeds, Capacity capacity) {
    this.addresses = addresses;
    this.history = history;
    this.seeds = seeds;
    this.capacity = capacity;
    progress = new ProgressTracker(history);
  }

  /** Creates the tables, starts the clients, and returns once each writer has committed. */
  void start(Set<ClientGroup> groups, StreamClients streams)
      throws SQLException, IOException, InterruptedException {
    try (Connection connection = addresses.connect(1);
        Statement statement = connection.createStatement()) {
      statement.execute(RecordingSession.SCHEMA);
      statement.execute(InvariantTransactions.SCHEMA);
      statement.execute(ShipmentTransactions.SCHEMA);
      statement.execute(ProbeClient.SCHEMA);
      statement.execute(ImplicitBlockClient.SCHEMA);
      statement.execute(JobClient.SCHEMA);
      if (groups.contains(ClientGroup.ROUTINES)) {
        statement.execute(RecordingSession.ROUTINE_SCHEMA);
      }
    }
    // The slot must precede the first write.
    if (groups.contains(ClientGroup.SLOT)) {
      streams.startClient(new SlotFollower(addresses, history, seeds.split()));
    }
    startClient(Attempt.WRAPPER, writerLists::runBatch);
    for (ClientGroup group : groups.stream().sorted().toList()) {
      switch (group) {
        case LISTS -> startListClients();
        case FEATURES -> {
          ListTransactions lists = createLists("features", CONTENDED_KEY_COUNT);
          addresses.getNodeIds().forEach(nodeId -> startFeatureClients(nodeId, lists));
        }
        case PROBES ->
            Stream.concat(addresses.getNodeIds().stream(), Stream.of(Attempt.WRAPPER))
                .forEach(this::startProbes);
        case LOAD -> startLoadClients();
        case REVEALERS -> addresses.getNodeIds().forEach(this::startRevealingClients);
        case JOBS -> {
          ListTransactions lists = createLists("jobs", 1);
          addresses.getNodeIds().stream()
              .limit(capacity.scaleCount(addresses.getNodeIds().size()))
              .forEach(nodeId -> startJobClients(nodeId, lists));
        }
        case ROUTINES -> {
          ListTransactions lists = createLists("routines", CONTENDED_KEY_COUNT);
          for (int nodeId : addresses.getNodeIds()) {
            startDelayedClient(
                nodeId,
                addresses.getUrl(nodeId),
                MAX_FEATURE_DELAY_MILLIS,
                (session, random) -> () -> lists.runRoutineAppend(session, random));
          }
        }
        case AVOIDERS -> startAvoidingClients();
        case IMPLICIT_BLOCKS -> addresses.getNodeIds().forEach(this::startImplicitBlockClients);
        case SLOT -> {}
        case SUBSCRIPTION ->
            streams.startClient(new SubscriptionClient(addresses, history, seeds.split()));
      }
    }
    waitForProgress(Set.of());
  }

  /** The lists take the key range of the next client, which must not be a probe. */
  private ListTransactions createLists(String name, int activeKeyCount) {
    return new ListTransactions(name, createKeyWindow(activeKeyCount));
  }

  private KeyWindow createKeyWindow(int activeKeyCount) {
    return new KeyWindow(KeyWindow.getFirstKey(clients.size()), activeKeyCount);
  }

  private void startListClients() {
    for (int nodeId : addresses.getNodeIds()) {
      for (int index = 0; index < capacity.scaleCount(WRITERS_PER_NODE); index++) {
        startWriter(nodeId);
      }
      for (int index = 0; index < IDLE_READERS_PER_NODE; index++) {
        startClient(nodeId, this::runIdleReaderStep);
      }
    }
    for (int index = 0; index < capacity.scaleCount(WRAPPER_WRITER_COUNT); index++) {
      startWriter(Attempt.WRAPPER);
    }
  }

  private void startAvoidingClients() {
    String url = addresses.getDefaultWrapperUrl();
    ListTransactions lists = createLists("avoiders", CONTENDED_KEY_COUNT);
    for (int index = 0; index < capacity.scaleCount(AVOIDING_CLIENT_COUNT); index++) {
      startDelayedClient(
          Attempt.WRAPPER,
          url,
          MAX_FEATURE_DELAY_MILLIS,
          (session, random) -> () -> lists.runRandomTransaction(session, random));
    }
    startProbe(Attempt.WRAPPER, url, Probe.EXPLICIT);
  }

  private void startFeatureClients(int nodeId, ListTransactions lists) {
    String url = addresses.getUrl(nodeId);
    String protocol = nodeId % 2 == 0 ? "&preferQueryMode=simple" : "";
    startDelayedClient(
        nodeId,
        url + protocol,
        MAX_WRITER_DELAY_MILLIS,
        (session, random) -> new InvariantTransactions(session, random)::runRandomTransaction);
    if (nodeId <= capacity.scaleCount(addresses.getNodeIds().size())) {
      startDelayedClient(
          nodeId,
          url,
          MAX_READER_DELAY_MILLIS,
          (session, random) -> new InvariantTransactions(session, random)::replaceTable);
    }
    startDelayedClient(
        nodeId,
        url,
        MAX_FEATURE_DELAY_MILLIS,
        (session, _) -> new SessionStateClient(session)::runStep);
    history.expectedSqlStates.put(clients.size(), Set.of(SqlStates.QUERY_CANCELED));
    startDelayedClient(
        nodeId,
        url + protocol + "&options=-c%20statement_timeout=" + STATEMENT_TIMEOUT_MILLIS,
        MAX_FEATURE_DELAY_MILLIS,
        (session, random) -> () -> lists.runAutocommitAppend(session, random));
    startDelayedClient(
        nodeId,
        url,
        MAX_FEATURE_DELAY_MILLIS,
        (session, random) -> () -> lists.runReturningOrPipeline(session, random));
  }

  private void startRevealingClients(int nodeId) {
    RevealingClients group = new RevealingClients(history, createKeyWindow(1));
    String url = addresses.getUrl(nodeId);
    startDelayedClient(
        nodeId,
        url,
        MAX_WRITER_DELAY_MILLIS,
        (session, random) -> () -> group.runWriter(session, random));
    for (int index = 0; index < capacity.scaleCount(REVEALERS_PER_NODE); index++) {
      startDelayedClient(
          nodeId,
          url,
          MAX_WRITER_DELAY_MILLIS,
          (session, random) -> () -> group.runAbortedTransaction(session, random));
    }
  }

  private void startJobClients(int nodeId, ListTransactions lists) {
    String url = addresses.getUrl(nodeId);
    startDelayedClient(
        nodeId,
        url,
        MAX_FEATURE_DELAY_MILLIS,
        (session, random) -> new JobClient(session, random)::claimJob);
    history.expectedSqlStates.put(clients.size(), Set.of(SqlStates.QUERY_CANCELED));
    startDelayedClient(
        nodeId,
        url,
        MAX_FEATURE_DELAY_MILLIS,
        (session, random) ->
            () -> {
              session.setCancelDelayMillis(random.nextInt(1, 2 * STATEMENT_TIMEOUT_MILLIS));
              lists.runAutocommitAppend(session, random);
            });
  }

  private void startImplicitBlockClients(int nodeId) {
    for (int index = 0; index < IMPLICIT_BLOCK_CLIENTS_PER_NODE; index++) {
      startDelayedClient(
          nodeId,
          addresses.getUrl(nodeId),
          MAX_IMPLICIT_BLOCK_DELAY_MILLIS,
          (session, _) -> new ImplicitBlockClient(session)::runStep);
    }
  }

  private void startDelayedClient(int nodeId, String url, int maxDelayMillis, StepFactory factory) {
    int scaledDelayMillis =
        Math.min(capacity.scaleDelayMillis(maxDelayMillis), MAX_READER_DELAY_MILLIS);
    startSession(
        nodeId,
        url,
        (session, random) -> {
          Runnable step = factory.createStep(session, random);
          return () -> {
            step.run();
            // A late login could meet the next failover, which may refuse it.
            Timing.sleepMillis(
                random.nextInt(
                    session.isConnected() ? scaledDelayMillis : MAX_FEATURE_DELAY_MILLIS));
          };
        });
  }

  private void startLoadClients() {
    ListTransactions lists = createLists("load", LOAD_KEY_COUNT);
    List<Integer> nodeIds = addresses.getNodeIds();
    int rate = capacity.getTransactionRate();
    int clientCount = Math.max(nodeIds.size(), rate / TRANSACTION_RATE_PER_LOAD_CLIENT);
    long meanIntervalNanos = TimeUnit.SECONDS.toNanos(clientCount) / rate;
    for (int index = 0; index < clientCount; index++) {
      history.expectedSqlStates.put(clients.size(), ShipmentTransactions.EXPECTED_SQL_STATES);
      history.offeredRates.put(clients.size(), (double) rate / clientCount);
      startClient(
          nodeIds.get(index % nodeIds.size()),
          (session, random) -> {
            long nextStartNanos = System.nanoTime() + random.nextLong(2 * meanIntervalNanos);
            if (random.nextInt(3) == 0) {
              new ShipmentTransactions(session, random, lists).runRandomTransaction();
            } else {
              lists.runRandomTransaction(session, random);
            }
            LockSupport.parkNanos(nextStartNanos - System.nanoTime());
          });
    }
  }

  private void startProbes(int nodeId) {
    for (Probe probe : Probe.values()) {
      startProbe(nodeId, addresses.getUrl(nodeId), probe);
    }
  }

  private void startProbe(int nodeId, String url, Probe probe) {
    history.writerNodeIds.put(clients.size(), nodeId);
    history.probes.put(clients.size(), probe);
    startSession(
        nodeId,
        url,
        (session, random) -> {
          ProbeClient client = new ProbeClient(session, random, capacity);
          return () -> {
            Attempt attempt = client.runTransaction(probe);
            progress.recordAttempt(attempt);
            if (attempt.isAcknowledgedWrite()) {
              progress.delayProbe(
                  attempt.clientId(),
                  random.nextInt(capacity.scaleDelayMillis(probe.maxDelayMillis)));
            } else {
              Timing.sleepMillis(PROBE_RETRY_DELAY_MILLIS);
            }
          };
        });
  }

  /** Reads from a node that has no clients of its own, on the calling thread. */
  void runReads(int nodeId, String url) {
    SplittableRandom random = seeds.split();
    try (RecordingSession session =
        new RecordingSession(history, Attempt.TEMPORARY_CLIENT, nodeId, url)) {
      for (int index = 0; index < TEMPORARY_READ_COUNT; index++) {
        writerLists.runRead(session, random);
      }
    }
  }

  /** Waits until the writers and probes commit again, except those on the given nodes. */
  void waitForProgress(Set<Integer> excludedNodeIds) {
    progress.waitForProgress(excludedNodeIds, Set.of());
  }

  /** Waits until all writers and probes commit again, after a fault of the given nodes. */
  void waitForRecovery(Set<Integer> repairedNodeIds) {
    progress.waitForProgress(Set.of(), repairedNodeIds);
  }

  /** Starts a node's batch and DDL probes, which could otherwise be idle for a whole fault. */
  void wakeLargeProbes(int nodeId) {
    progress.wakeLargeProbes(nodeId);
  }

  /** Waits until an uncommitted batch has finished at least {@code statementCount} statements. */
  void waitForBatch(int statementCount) {
    Timing.waitUntil(
        "a batch is in flight",
        () -> writerLists.getFinishedBatchStatementCount() >= statementCount);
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

  /** Measures how long contended rows stay locked or unavailable, which no probe can. */
  private void runWriterStep(RecordingSession session, SplittableRandom random) {
    Timing.sleepMillis(random.nextInt(MAX_WRITER_DELAY_MILLIS));
    Attempt attempt = writerLists.runRandomTransaction(session, random);
    progress.recordAttempt(attempt);
    // On a slow machine, a series of conflicts would look like an outage. This append has none.
    if (!attempt.isAcknowledgedWrite()
        && progress.getNanosSinceWrite(attempt) > MAX_CONFLICT_SERIES_NANOS) {
      progress.recordAttempt(writerLists.runAutocommitAppend(session, random));
    }
  }

  /**
   * A busy client blocks as soon as its node is paused or cut off. An idle one sends its read
   * later, when the others have committed more, which is when a stale answer would show.
   */
  private void runIdleReaderStep(RecordingSession session, SplittableRandom random) {
    Timing.sleepMillis(random.nextInt(MAX_READER_DELAY_MILLIS));
    writerLists.runRead(session, random);
  }

  /** Lets each client finish its transaction, and rethrows the exception of one that crashed. */
  @Override
  public void close() {
    stopped = true;
    progress.stop();
    threads.close();
    for (Future<?> client : clients) {
      if (client.state() == Future.State.FAILED) {
        throw new IllegalStateException("a client crashed", client.exceptionNow());
      }
    }
  }
}
