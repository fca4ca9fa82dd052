package dev.quorate.cli;

import dev.quorate.replication.CatchUpSettings;
import dev.quorate.replication.Member;
import dev.quorate.replication.ObsoleteCommandLineException;
import dev.quorate.replication.Placement;
import dev.quorate.replication.ReplicaSettings;
import dev.quorate.server.NodeConfig;
import dev.quorate.server.bootstrap.Node;
import dev.quorate.server.os.AddressSpaceHolder;
import dev.quorate.server.peer.PeerDirectory;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;
import picocli.CommandLine.TypeConversionException;

/** Runs one node. */
@Command(
    name = "server",
    description = "Runs one node until SIGINT or SIGTERM.",
    footer = {
      "%nA listen address other than loopback requires QUORATE_PASSWORD and QUORATE_CLUSTER_SECRET,"
          + " or QUORATE_PASSWORD_FILE and QUORATE_CLUSTER_SECRET_FILE."
    })
final class ServerCommand implements Callable<Integer> {
  /** bin/quorate makes half of the memory heap. The collector and network buffers add a fifth. */
  private static final int HEAP_AND_BUFFERS_PERCENT = 60;

  /** Compiled code, classes, thread stacks, the collector's fixed tables and Netty's pool. */
  private static final long JVM_BYTES = 448L << 20;

  /** The row store's part of the rest. Its compactions and malloc's waste take the remainder. */
  private static final int ROW_STORE_PERCENT = 80;

  /** It applies up to about 2 GiB, so a smaller node can exceed its limit under load. */
  private static final int MIN_ROW_STORE_PERCENT = 15;

  /** Part of the heap. It matters only for a node with under 1 GB. */
  private static final int LOG_CACHE_PERCENT = 8;

  private static final int MAX_PORT = 65_535;

  @Spec CommandSpec spec = CommandSpec.create();

  @Option(names = "--node-id", paramLabel = "N", required = true, description = "This node's ID.")
  int nodeId;

  @Option(
      names = "--data-dir",
      paramLabel = "DIR",
      required = true,
      description = "Holds the log and the rows. If it is empty, the node rebuilds from its peers.")
  Path dataDirectory = Path.of("");

  @Option(
      names = "--cluster",
      paramLabel = "ID=HOST:PORT",
      split = ",",
      required = true,
      converter = {NodeIdConverter.class, AddressConverter.class},
      description = "The peer address of every node, this one included.")
  Map<Integer, InetSocketAddress> cluster = Map.of();

  @Option(names = "--sql-port", paramLabel = "PORT", required = true, description = "For clients.")
  int sqlPort;

  @Option(
      names = "--http-port",
      paramLabel = "PORT",
      required = true,
      description = "For /status, /health and /metrics.")
  int httpPort;

  @Option(
      names = "--listen-address",
      paramLabel = "ADDRESS",
      defaultValue = "127.0.0.1",
      description = "The address of all three listeners. Default: ${DEFAULT-VALUE}.")
  InetAddress listenAddress = InetAddress.getLoopbackAddress();

  @Option(
      names = "--bootstrap",
      description = "Create a new cluster, once every listed node confirms that it is empty.")
  boolean bootstrap;

  @Option(names = "--region", paramLabel = "NAME", description = "This node's region.")
  String region = "";

  @Option(
      names = "--zone",
      paramLabel = "NAME",
      description = "This node's zone, within its region.")
  String zone = "";

  @Option(
      names = "--coordinator-priority",
      paramLabel = "N",
      description =
          "The healthy voter with the highest one coordinates. Default: ${DEFAULT-VALUE}.")
  int coordinatorPriority;

  @Option(
      names = "--memory",
      paramLabel = "SIZE",
      converter = MemoryConverter.class,
      defaultValue = "${sys:quorate.defaultMemory:-1g}",
      description = "The limit of this process's memory, such as 16g. Default: ${DEFAULT-VALUE}.")
  long memoryBytes;

  @Option(
      names = "--max-connections",
      paramLabel = "COUNT",
      description = "Limit on SQL sessions. Default: ${DEFAULT-VALUE}.")
  int maxConnections = NodeConfig.DEFAULT_MAX_CONNECTIONS;

  @Option(
      names = "--election-timeout",
      paramLabel = "MILLIS",
      description = "The silence after which a coordinator is replaced. Default: ${DEFAULT-VALUE}.")
  long electionTimeoutMillis = ReplicaSettings.DEFAULTS.electionTimeoutMillis();

  @Option(
      names = "--replacement-timeout",
      paramLabel = "SECONDS",
      description = "The silence after which a spare replaces a voter. Default: ${DEFAULT-VALUE}.")
  int replacementTimeoutSeconds =
      (int) (ReplicaSettings.DEFAULTS.replacementTimeoutMillis() / 1_000);

  @Option(
      names = "--log-retention",
      paramLabel = "MIB",
      description =
          "A fixed size of the log kept for a node that is down. Default: all that it misses, for"
              + " at least 90 minutes, up to --max-log-size.")
  @Nullable Integer retainedLogMebibytes;

  @Option(
      names = "--max-log-size",
      paramLabel = "MIB",
      description = "Limit on the log kept for other nodes. Default: half of the spare disk space.")
  @Nullable Integer maxLogMebibytes;

  @Option(
      names = "--snapshot-rate",
      paramLabel = "MIB",
      description = "MiB a second at which a snapshot is sent. Default: ${DEFAULT-VALUE}.")
  int snapshotMebibytes = (int) (CatchUpSettings.DEFAULTS.snapshotBytesPerSecond() >> 20);

  /** The parent holds the other end of stdin, which closes however the parent exits. */
  @Option(names = "--exit-with-parent", hidden = true)
  boolean exitWithParent;

  @Override
  public Integer call() throws IOException, InterruptedException {
    NodeConfig config;
    try {
      config = createConfig();
      config.secrets().checkTlsFiles();
    } catch (IllegalArgumentException e) {
      // The exit code of a usage error tells a supervisor that a restart cannot help.
      throw new ParameterException(spec.commandLine(), e.getMessage(), e);
    }
    if (Boolean.parseBoolean(System.getProperty("quorate.memoryHolder", "true"))) {
      AddressSpaceHolder.startChild();
    }
    Node node;
    try {
      node = Node.start(config);
    } catch (ObsoleteCommandLineException e) {
      throw new ParameterException(spec.commandLine(), e.getMessage(), e);
    }
    NativeHeapTrimmer.start(memoryBytes);
    Runtime.getRuntime().addShutdownHook(new Thread(node::close, "shutdown"));
    if (exitWithParent) {
      System.in.transferTo(OutputStream.nullOutputStream());
      spec.commandLine().getErr().println("the parent process has exited");
    } else {
      Thread.currentThread().join();
    }
    return 0;
  }

  NodeConfig createConfig() {
    // The parsed map keeps only the last entry of a repeated ID.
    String entries = String.join(",", spec.findOption("--cluster").originalStringValues());
    if (Pattern.compile(",").splitAsStream(entries).count() != cluster.size()) {
      throw new IllegalArgumentException("--cluster repeats a node ID: " + entries);
    }
    int peerPort = cluster.getOrDefault(nodeId, new InetSocketAddress(0)).getPort();
    if (Set.copyOf(List.of(sqlPort, httpPort, peerPort)).size() < 3) {
      throw new IllegalArgumentException("the SQL, HTTP and peer ports of a node must differ");
    }
    if (IntStream.of(sqlPort, httpPort).anyMatch(port -> port < 1 || port > MAX_PORT)) {
      throw new IllegalArgumentException(
          "--sql-port and --http-port must be from 1 to " + MAX_PORT);
    }
    if (maxConnections < 1) {
      throw new IllegalArgumentException("--max-connections must be at least 1");
    }
    if (electionTimeoutMillis < 100) {
      throw new IllegalArgumentException("--election-timeout must be at least 100");
    }

    if (replacementTimeoutSeconds * 1_000L < 4 * electionTimeoutMillis) {
      throw new IllegalArgumentException(
          "--replacement-timeout %d s is under four times --election-timeout %d ms"
              .formatted(replacementTimeoutSeconds, electionTimeoutMillis));
    }
    return new NodeConfig(
        nodeId,
        dataDirectory,
        cluster,
        listenAddress,
        sqlPort,
        httpPort,
        bootstrap,
        computeRowStoreBytes(),
        maxConnections,
        ReplicaSettings.DEFAULTS
            .withElectionTimeout(electionTimeoutMillis)
            .withReplacementTimeout(replacementTimeoutSeconds * 1_000L)
            .withCacheLimit(memoryBytes / 100 * LOG_CACHE_PERCENT)
            .withCatchUp(createCatchUpSettings()),
        NodeConfig.Secrets.readFrom(System.getenv()),
        new Placement(region, zone, coordinatorPriority));
  }

  private CatchUpSettings createCatchUpSettings() {
    CatchUpSettings defaults = CatchUpSettings.DEFAULTS;
    long maxBytes = maxLogMebibytes == null ? defaults.maxLogBytes() : (long) maxLogMebibytes << 20;
    long retainedBytes =
        retainedLogMebibytes == null
            ? Math.min(defaults.retainedLogBytes(), maxBytes)
            : (long) retainedLogMebibytes << 20;
    if (retainedBytes < 0 || retainedBytes > maxBytes) {
      throw new IllegalArgumentException(
          "--log-retention and --max-log-size must be at least 0, and the first at most the second");
    }
    if (snapshotMebibytes < 1) {
      throw new IllegalArgumentException("--snapshot-rate must be at least 1");
    }
    return new CatchUpSettings(
        retainedBytes,
        maxBytes,
        retainedLogMebibytes == null ? defaults.absenceMillis() : 0,
        (long) snapshotMebibytes << 20);
  }

  private long computeRowStoreBytes() {
    long remainingBytes = memoryBytes - memoryBytes * HEAP_AND_BUFFERS_PERCENT / 100 - JVM_BYTES;
    return Math.max(remainingBytes * ROW_STORE_PERCENT, memoryBytes * MIN_ROW_STORE_PERCENT) / 100;
  }

  static final class NodeIdConverter implements ITypeConverter<Integer> {
    @Override
    public Integer convert(String text) {
      if (!text.matches("[1-9][0-9]{0,3}") || Integer.parseInt(text) > Member.MAX_NODE_ID) {
        throw new TypeConversionException(
            "node ID '" + text + "' is not between 1 and " + Member.MAX_NODE_ID);
      }
      return Integer.valueOf(text);
    }
  }

  /** Leaves the host unresolved, because a peer's name may resolve later, or differently. */
  static final class AddressConverter implements ITypeConverter<InetSocketAddress> {
    @Override
    public InetSocketAddress convert(String text) {
      if (!text.matches("[\\w.:%\\[\\]-]+:[0-9]+")) {
        throw new TypeConversionException("'" + text + "' is not HOST:PORT");
      }
      return PeerDirectory.parseAddress(text);
    }
  }

  static final class MemoryConverter implements ITypeConverter<Long> {
    private static final Pattern SIZE = Pattern.compile("([1-9][0-9]{0,6})([mMgG])");
    private static final long MIN_BYTES = 256L << 20;

    @Override
    public Long convert(String text) {
      Matcher size = SIZE.matcher(text);
      if (size.matches()) {
        long bytes =
            Long.parseLong(size.group(1)) << ("g".equalsIgnoreCase(size.group(2)) ? 30 : 20);
        if (bytes >= MIN_BYTES) {
          return bytes;
        }
      }
      throw new TypeConversionException(
          "'" + text + "' is not a size of at least 256m, such as 4g");
    }
  }
}
