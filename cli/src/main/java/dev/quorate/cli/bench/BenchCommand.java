package dev.quorate.cli.bench;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code quorate bench} and its subcommands. */
@Command(
    name = "bench",
    description =
        "Runs the ledger workload against Quorate or PostgreSQL, and verifies the result.",
    subcommands = {
      BenchCommand.Load.class,
      BenchCommand.Run.class,
      BenchCommand.Check.class,
      ApplyCommand.class,
      FailoverCommand.class,
      StreamCommand.class
    })
public final class BenchCommand {
  @Command(
      name = "load",
      showDefaultValues = true,
      description = "Creates and fills the ledger's tables.")
  static final class Load implements Callable<Integer> {
    @Mixin Target target = new Target();

    @Option(names = "--shipments", paramLabel = "COUNT", description = "A million are 0.45 GB.")
    int shipmentCount = 1_000_000;

    @Option(names = "--jobs", paramLabel = "COUNT", description = "Tables loaded at once.")
    int jobCount = LedgerLoader.DEFAULT_JOB_COUNT;

    @Override
    public Integer call() throws SQLException, IOException, InterruptedException {
      LedgerLoader.load(target, shipmentCount, jobCount, System.err);
      return 0;
    }
  }

  @Command(
      name = "run",
      showDefaultValues = true,
      description = "Runs the workload on a loaded ledger.")
  static final class Run implements Callable<Integer> {
    @Mixin Target target = new Target();
    @Mixin Workload workload = new Workload();

    @Option(names = "--seconds", paramLabel = "SECONDS", description = "Measured duration.")
    int seconds = 30;

    @Option(names = "--warmup", paramLabel = "SECONDS", description = "Load before measuring.")
    int warmupSeconds = 10;

    @Option(names = "--timeline", paramLabel = "FILE", description = "Write a CSV row per 100 ms.")
    @Nullable Path timelineFile;

    @Option(
        names = "--host-timeline",
        paramLabel = "FILE",
        description = "Write a CSV row per host and 100 ms, during the run.")
    @Nullable Path hostTimelineFile;

    @Option(
        names = "--start-file",
        paramLabel = "FILE",
        description =
            "Connect, then wait until FILE exists, so that several processes start together.")
    @Nullable Path startFile;

    @Option(
        names = "--shared",
        description = "Other processes write too, so do not compare the total of stored rows.")
    boolean shared;

    @Option(
        names = "--skip-invariants",
        description = "Do not scan all tables for the invariants; bench check does so later.")
    boolean skipInvariants;

    @Option(
        names = "--expect-failover",
        description = "Report the recovery from the longest write outage after the warm-up.")
    boolean expectsFailover;

    @Option(
        names = "--fault-command",
        paramLabel = "COMMAND",
        description =
            "Run this shell command in the first batch after the warm-up, before its commit.")
    @Nullable String faultCommand;

    @Option(
        names = "--phase-file",
        paramLabel = "FILE",
        description = {
          "After the warm-up, print a summary whenever FILE changes, and stop when it is empty. Its"
              + " first line names the phase, and any further lines are a --fault-command. After the"
              + " name, rate=PER_SECOND or concurrency=COUNT replaces the load and its backlog."
        })
    @Nullable Path phaseFile;

    @Override
    public Integer call() throws SQLException, IOException, InterruptedException {
      LedgerRun run =
          new LedgerRun(
              target, workload, Duration.ofSeconds(warmupSeconds), Duration.ofSeconds(seconds));
      run.setStartFile(startFile);
      run.setHostTimelineFile(hostTimelineFile);
      if (phaseFile != null) {
        if (expectsFailover || faultCommand != null) {
          throw new IllegalArgumentException(
              "--phase-file excludes --expect-failover and --fault-command");
        }
        run.setPhaseFile(phaseFile, System.out);
      }
      LedgerVerifier verifier = new LedgerVerifier(target);
      long initialCount = shared ? 0 : verifier.countStoredRows();
      if (expectsFailover) {
        run.expectFailover();
      }
      FaultCommand fault = faultCommand == null ? null : new FaultCommand(faultCommand);
      RunResult result =
          run.run(
              System.err,
              () -> {
                if (fault != null) {
                  run.setBatchListener(fault::runOnce);
                }
              });
      if (fault != null) {
        fault.checkSucceeded();
      }
      result.print(System.out);
      if (timelineFile != null) {
        result.timeline().writeCsv(timelineFile);
      }
      verifier.checkAcknowledged(result);
      if (!shared) {
        verifier.checkStoredRowCount(initialCount, result.history().getRowCount());
      }
      if (!skipInvariants) {
        verifier.checkInvariants();
      }
      String invariants = skipInvariants ? "." : ", and the invariants hold.";
      if (!verifier.report("Every acknowledged transaction is stored" + invariants)) {
        return 1;
      }
      String failover = expectsFailover ? " " + run.analyzeFailover(result).formatSummary() : "";
      System.out.println(result.formatSummary() + failover);
      return 0;
    }
  }

  @Command(
      name = "check",
      showDefaultValues = true,
      description = "Checks the ledger's invariants.")
  static final class Check implements Callable<Integer> {
    @Mixin Target target = new Target();

    @Option(
        names = "--acknowledged",
        paramLabel = "COUNT",
        description =
            "The sum of acknowledged= over all runs since the load. Exactly so many must be stored.")
    @Nullable Long acknowledgedCount;

    @Override
    public Integer call() throws SQLException, IOException {
      LedgerVerifier verifier = new LedgerVerifier(target);
      if (acknowledgedCount != null) {
        verifier.checkStoredRowCount(0, acknowledgedCount);
      }
      verifier.checkInvariants();
      return verifier.report("The invariants hold.") ? 0 : 1;
    }
  }
}
