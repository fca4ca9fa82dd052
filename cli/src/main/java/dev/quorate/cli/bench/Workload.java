package dev.quorate.cli.bench;

import java.util.HashMap;
import java.util.Map;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Option;

/** The shape of the offered load. */
final class Workload {
  enum Protocol {
    /** Prepared statements, one to a round trip. */
    PREPARED,
    /** Prepared statements, with a round trip only where a statement needs an earlier result. */
    PIPELINED,
    /** The simple protocol with literals, one statement to a round trip. */
    SIMPLE
  }

  @Option(
      names = "--clients",
      paramLabel = "COUNT",
      description = "Connections. At a fixed rate they take turns, so most of many are idle.")
  int clientCount = 64;

  @Option(
      names = "--rate",
      paramLabel = "PER_SECOND",
      description = "Poisson arrival rate, reads included; 0 is a closed loop.")
  double rate;

  @Option(
      names = "--read-percent",
      paramLabel = "PERCENT",
      description = "Share of tracking reads, unless there is a --read-rate.")
  int readPercent = 20;

  @Option(
      names = "--ramp",
      paramLabel = "SECONDS",
      description = "Raise the rates from zero over this part of the warm-up.")
  int rampSeconds;

  @Option(
      names = "--read-rate",
      paramLabel = "PER_SECOND",
      description = "Run tracking reads at this rate on their own connections.")
  double readRate;

  @Option(
      names = "--read-clients",
      paramLabel = "COUNT",
      description = "Connections for --read-rate.")
  int readClientCount = 32;

  @Option(
      names = "--batch-rate",
      paramLabel = "PER_SECOND",
      description = "Rate of 5,000-row batches.")
  double batchRate = 1;

  @Option(
      names = "--hot-percent",
      paramLabel = "PERCENT",
      description = "Share of keys that are drawn from a Zipf distribution.")
  int hotPercent = 20;

  @Option(
      names = "--single-hot-row",
      description = "Make every write a dispatch that credits the same service account.")
  boolean singleHotRow;

  @Option(names = "--protocol", paramLabel = "MODE", description = "${COMPLETION-CANDIDATES}.")
  Protocol protocol = Protocol.PREPARED;

  @Option(
      names = "--retain-shipments",
      paramLabel = "COUNT",
      description = {
        "Keep this many of the run's shipments; 0 keeps all. Past that, a purge transaction, which"
            + " counts as a write, deletes the oldest and reverses its stock and ledger entries."
      })
  long retainedShipmentCount;

  @Option(
      names = "--read-committed",
      description = "Run at READ COMMITTED, not at the server's default isolation level.")
  boolean usesReadCommitted;

  @Option(
      names = "--avoid-coordinator",
      description = "Keep off the coordinator, by quorate.avoid_coordinator or the wrapper.")
  boolean avoidsCoordinator;

  @Option(
      names = "--transaction-ids",
      description = {
        "Ask for pg_current_xact_id() at BEGIN, and resolve an uncertain commit with"
            + " pg_xact_status(). A transaction whose ID is known does not survive a failover."
      })
  boolean requestsTransactionIds;

  @Option(
      names = "--platform-threads",
      description = "Give each client a platform thread, also when there are over 1,024.")
  boolean usesPlatformThreads;

  /**
   * Saves a third of the CPU of 34,000 clients. It is off by default because an application's
   * threads do not run this way; use it where the clients share cores with the nodes. See
   * journal/load-generator.md.
   */
  @Option(
      names = "--loops",
      paramLabel = "COUNT",
      description = "Run pgjdbc and poll its sockets on this many threads, which takes less CPU.")
  int loopCount;

  @Option(names = "--wrapper", description = "Connect through quorate-jdbc, not stock pgjdbc.")
  boolean useWrapper;

  @Option(
      names = "--lightweight",
      description = {
        "Connect through a built-in driver that needs far less CPU than pgjdbc, for runs in which"
            + " tens of thousands of clients share a few cores."
      })
  boolean usesLightweightDriver;

  @Option(
      names = "--reconnect-idle",
      description =
          "When a connection fails, idle clients of its host check theirs and reconnect at once.")
  boolean reconnectsIdleClients;

  @Option(
      names = {"-p", "--property"},
      paramLabel = "NAME=VALUE",
      showDefaultValue = Visibility.NEVER,
      description = "A driver property, such as sslmode=require or socketTimeout=2.")
  Map<String, String> driverProperties = new HashMap<>();

  void validate() {
    if (clientCount < 1 || readClientCount < 1) {
      throw new IllegalArgumentException("--clients and --read-clients must be positive");
    }
    if (!(rate >= 0 && readRate >= 0 && batchRate >= 0 && retainedShipmentCount >= 0)) {
      throw new IllegalArgumentException("rates and --retain-shipments must not be negative");
    }
    if (usesLightweightDriver && (useWrapper || protocol != Protocol.PREPARED)) {
      throw new IllegalArgumentException("--lightweight excludes --wrapper and --protocol");
    }
    if (loopCount < 0 || (loopCount > 0 && (usesLightweightDriver || usesPlatformThreads))) {
      throw new IllegalArgumentException(
          "--loops must not be negative, and excludes --lightweight and --platform-threads");
    }
    if (readPercent < 0 || readPercent > 100) {
      throw new IllegalArgumentException("--read-percent " + readPercent + " is not from 0 to 100");
    }
    if (hotPercent < 0 || hotPercent > 100) {
      throw new IllegalArgumentException("--hot-percent " + hotPercent + " is not from 0 to 100");
    }
  }
}
