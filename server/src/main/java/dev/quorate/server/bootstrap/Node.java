package dev.quorate.server.bootstrap;

import dev.quorate.server.BuildVersion;
import dev.quorate.server.CloseStack;
import dev.quorate.server.NodeConfig;
import dev.quorate.server.NodeStatus;
import dev.quorate.server.http.NodeMetrics;
import dev.quorate.server.http.StatusServer;
import dev.quorate.server.replica.DamagedRowsException;
import dev.quorate.server.replica.DataDirectory;
import dev.quorate.server.replica.ElectionWarmUp;
import dev.quorate.server.warmup.WriteWarmUp;
import dev.quorate.storage.rows.RowStoreException;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One node. It holds the data directory and the HTTP listener, and supervises the {@link
 * NodeRuntime}: after a full disk it reopens it when there is space, after damage to the row store
 * it reopens it with no rows, and after any other failure it halts the process.
 */
public final class Node implements AutoCloseable {
  /** The exit code of a halt: EX_SOFTWARE. */
  public static final int HALT_EXIT_CODE = 70;

  private static final Logger LOGGER = LoggerFactory.getLogger(Node.class);
  private static final long MIN_USABLE_BYTES = 64 << 20;
  private static final Pattern OUT_OF_SPACE =
      Pattern.compile("No space left on device|Disk quota exceeded");
  private static final Duration REOPEN_INTERVAL = Duration.ofSeconds(1);

  private final NodeConfig config;
  private final DataDirectory directory;
  private final CloseStack resources = new CloseStack();
  private final NodeMetrics metrics;
  private final SqlWatchdog watchdog;
  private final AtomicBoolean reopening = new AtomicBoolean();
  private @Nullable CompletableFuture<Void> warmUpResult;
  private volatile @Nullable NodeRuntime runtime;
  private volatile String waitingReason = "opening the data directory";
  private volatile boolean closed;

  private Node(NodeConfig config) throws IOException {
    this.config = config;
    directory = resources.add(DataDirectory.open(config.dataDirectory()));
    metrics = resources.add(new NodeMetrics(directory::getUsableBytes));
    watchdog = resources.add(new SqlWatchdog(this::getSqlEventLoops, Node::haltProcess));
  }

  private Iterable<? extends Executor> getSqlEventLoops() {
    NodeRuntime current = runtime;
    return current == null ? List.<Executor>of() : current.getEventLoopGroup();
  }

  /** Opens the data directory and the listeners. The node then joins its cluster by itself. */
  public static Node start(NodeConfig config) throws IOException {
    LOGGER.info(
        "starting node {} of Quorate {} in {}",
        config.nodeId(),
        BuildVersion.CURRENT,
        config.dataDirectory().toAbsolutePath());
    Node node = new Node(config);
    try {
      node.startListeners();
    } catch (IOException | RuntimeException e) {
      node.close();
      throw e;
    }
    return node;
  }

  private void startListeners() throws IOException {
    directory.checkRecoveryComplete();
    directory.claimForNode(config.nodeId());
    watchdog.start();
    resources.add(
        new StatusServer(
            new InetSocketAddress(config.listenAddress(), config.httpPort()),
            this::getStatus,
            () -> metrics.scrapeMetrics(getStatus())));
    try {
      openRuntime();
    } catch (IOException | RuntimeException e) {
      if (!isOutOfSpace(e) && !isRowCorruption(e)) {
        throw e;
      }
      handleFailure(e);
    }

    LOGGER.info(
        "node {} listens on {}: SQL port {}, peer port {}, HTTP port {}",
        config.nodeId(),
        config.listenAddress().getHostAddress(),
        config.sqlPort(),
        config.getPeerPort(),
        config.httpPort());
  }

  private void warmUp() {
    try {
      long startNanos = System.nanoTime();
      ElectionWarmUp.run();
      int committedCount =
          WriteWarmUp.runIn(
              directory.createTemporaryPath("warm-up"),
              config,
              WriteWarmUp.getDefaultTransactionCount(),
              () -> closed || runtime == null);
      LOGGER.info(
          "the warm-up committed {} scratch transactions in {} ms",
          committedCount,
          (System.nanoTime() - startNanos) / 1_000_000);
    } catch (IOException | RuntimeException e) {
      LOGGER.warn("the warm-up failed, so a takeover by this node is slower: {}", e.toString());
    }
  }

  private synchronized void openRuntime() throws IOException {
    if (!closed) {
      NodeRuntime started =
          NodeRuntime.start(config, directory, metrics.getRegistry(), this::handleFailure);
      runtime = started;
      if (warmUpResult == null) {
        warmUpResult =
            CompletableFuture.runAsync(
                this::warmUp, Thread.ofPlatform().name("warm-up").daemon()::start);
      }
      started.getReplica().setWarmUp(warmUpResult);
    }
  }

  private synchronized void closeRuntime() {
    NodeRuntime current = runtime;
    runtime = null;
    if (current != null) {
      current.close();
      metrics.removeRuntimeGauges();
    }
    if (warmUpResult != null) {
      warmUpResult.join(); // It uses the temporary directory.
    }
  }

  /** Returns the body of {@code GET /status}. It waits for the protocol thread. */
  public NodeStatus getStatus() {
    NodeRuntime current = runtime;
    if (current == null || reopening.get()) {
      return NodeStatus.createUnavailable(config, waitingReason);
    }
    try {
      NodeStatus status = current.getReplica().requestNodeStatus().join();
      String hangReason = watchdog.findHangReason();
      return hangReason == null ? status : status.withWaitingReason(hangReason);
    } catch (CompletionException e) {
      return NodeStatus.createUnavailable(config, "the protocol thread does not answer");
    }
  }

  /** Runs on the thread that failed, after the state machine has been stopped. */
  private void handleFailure(Throwable cause) {
    if (closed) {
      LOGGER.warn("failure during shutdown: {}", cause.toString());
    } else if (!isOutOfSpace(cause) && !isRowCorruption(cause)) {
      haltProcess(cause);
    } else if (reopening.compareAndSet(false, true)) {
      Thread.ofPlatform().name("supervisor").start(() -> reopenRuntime(cause));
    }
  }

  private void reopenRuntime(Throwable cause) {
    boolean corruption = isRowCorruption(cause);
    waitingReason =
        (corruption ? "rebuilding the rows from peers: " : "waiting for disk space: ")
            + cause.getMessage();
    LOGGER.error(waitingReason);
    try {
      closeRuntime();
      if (corruption) {
        directory.quarantineRows();
      }
      directory.clearTemporaryDirectory();
      do {
        LockSupport.parkNanos(REOPEN_INTERVAL.toNanos());
      } while (!closed && directory.getUsableBytes() < MIN_USABLE_BYTES);
      reopening.set(false);
      openRuntime();
    } catch (IOException | RuntimeException e) {
      reopening.set(false);
      handleFailure(e);
    }
  }

  static boolean isOutOfSpace(Throwable failure) {
    // Reopening recovers from the disk as a restart does, so no failed sync is trusted or retried.
    return streamCauses(failure)
        .anyMatch(cause ->
            cause instanceof RowStoreException rowFailure
                ? rowFailure.isOutOfSpace()
                : OUT_OF_SPACE.matcher(String.valueOf(cause.getMessage())).find());
  }

  private static boolean isRowCorruption(Throwable failure) {
    return streamCauses(failure)
        .anyMatch(cause ->
            cause instanceof DamagedRowsException
                || (cause instanceof RowStoreException rowFailure && rowFailure.isCorruption()));
  }

  private static Stream<Throwable> streamCauses(Throwable failure) {
    return Stream.iterate(failure, Objects::nonNull, Throwable::getCause);
  }

  /**
   * Skips the shutdown hooks: after a failed sync or a broken invariant, nothing may be written.
   */
  private static void haltProcess(Throwable cause) {
    try {
      LOGGER.error("halting: {}", cause.toString(), cause);
    } finally {
      Runtime.getRuntime().halt(HALT_EXIT_CODE);
    }
  }

  /** Stops the node. A coordinator hands over first. */
  @Override
  public void close() {
    LOGGER.info("stopping node {}", config.nodeId());
    closed = true;
    waitingReason = "stopping";
    NodeRuntime current = runtime;
    if (current != null && !reopening.get()) {
      current.leaveCoordinatorRole();
    }
    if (current != null) {
      closeRuntime(); // An opening that waits for disk space must not block the exit.
    }
    resources.close();
  }
}
