package dev.quorate.cli.migrate;

import dev.quorate.cli.local.ConnectionOptions;
import dev.quorate.cli.migrate.Replication.Stage;
import dev.quorate.server.subscription.ConnectionString;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Moves a running PostgreSQL database into a cluster. */
@Command(
    name = "migrate",
    showDefaultValues = true,
    description =
        "Copies the roles, definitions and rows of a running PostgreSQL database, and follows its changes. It ends once the cluster has caught up, and can be repeated at any time.")
public final class MigrateCommand implements Callable<Integer> {
  private static final Duration RETRY_DELAY = Duration.ofMillis(500);
  private static final int MAX_RETRY_COUNT = 20;
  private static final Duration RETRY_COUNT_LIFETIME = Duration.ofMinutes(1);

  @Mixin TargetOptions cluster = new TargetOptions();

  @Option(
      names = "--source",
      paramLabel = "CONNINFO",
      required = true,
      showDefaultValue = Visibility.NEVER,
      description =
          "A libpq connection string that works here and on every node. PGPASSWORD can hold the password.")
  String sourceText = "";

  @Option(names = "--check", description = "Only report what cannot be migrated.")
  boolean onlyChecks;

  @Option(names = "--skip-refused", description = "Migrate without what --check reports.")
  boolean skipsRefused;

  @Option(
      names = "--cutover",
      description =
          "After the source's writers have stopped: set the sequences, compare the tables and end the replication.")
  boolean cutsOver;

  @Option(
      names = "--reverse",
      paramLabel = "CONNINFO",
      description =
          "With --cutover: subscribe the source to the cluster, which it reaches with this connection string.")
  @Nullable String reverseText;

  @Option(names = "--name", description = "The name of the publication, slot and subscription.")
  String name = "quorate_migration";

  @Option(names = "--jobs", paramLabel = "COUNT", description = "Tables to compare at once.")
  int jobCount = 4;

  @Option(
      names = "--pg-bin",
      paramLabel = "DIR",
      description = "The directory of pg_dump and pg_dumpall. Default: those in PATH.")
  @Nullable Path programDirectory;

  /** Whether this process has let writers start, after which a new comparison would be wrong. */
  private boolean hasAdmittedWriters;

  static final class TargetOptions extends ConnectionOptions {
    TargetOptions() {
      super("quorate-migrate");
    }

    SqlSession openSession() throws SQLException {
      return new SqlSession(
          connect(
              "postgresql",
              String.join(",", hosts),
              Map.of("loginTimeout", "30", "preferQueryMode", "simple", "tcpKeepAlive", "true")));
    }
  }

  /** Returns whether {@code error} can come from a failover or a restart. */
  static boolean isTransient(SQLException error) {
    return String.valueOf(error.getSQLState()).matches("08(?!004|P01)...|40...|57P0.");
  }

  @Override
  public Integer call() throws SQLException, IOException, InterruptedException {
    if (!name.matches("[a-z0-9_]{1,55}")) {
      throw new IllegalArgumentException(
          "--name must have 1 to 55 lower case letters, digits and underscores, but is " + name);
    }
    if (jobCount < 1 || (onlyChecks && cutsOver) || (reverseText != null && !cutsOver)) {
      throw new IllegalArgumentException(
          "--jobs must be positive, --reverse needs --cutover, and --check excludes --cutover");
    }
    ConnectionString connection = parseConnectionString("--source", sourceText);
    SourceDatabase database =
        new SourceDatabase(
            connection.findPassword() == null
                ? connection.withValue("password", System.getenv("PGPASSWORD"))
                : connection,
            programDirectory);
    ConnectionString reverse =
        reverseText == null ? null : parseConnectionString("--reverse", reverseText);
    boolean hasConnected = false;
    for (int retryCount = 0; ; retryCount++) {
      long startNanos = System.nanoTime();
      try (SqlSession source = database.openSession();
          SqlSession target = cluster.openSession()) {
        hasConnected = true;
        migrate(database, reverse, source, target);
        return 0;
      } catch (SQLException e) {
        if (System.nanoTime() - startNanos > RETRY_COUNT_LIFETIME.toNanos()) {
          retryCount = 0;
        }
        if (!hasConnected
            || hasAdmittedWriters
            || !isTransient(e)
            || retryCount == MAX_RETRY_COUNT) {
          throw e;
        }
        System.err.println("Continuing after: " + e.getMessage());
        Thread.sleep(RETRY_DELAY);
      }
    }
  }

  private void migrate(
      SourceDatabase database,
      @Nullable ConnectionString reverse,
      SqlSession source,
      SqlSession target)
      throws SQLException, IOException, InterruptedException {
    Replication replication = new Replication(name, source, target);
    Stage stage = replication.readStage();
    if (stage == Stage.NOT_STARTED) {
      copyDefinitions(database, replication, source, target);
    } else if (stage != Stage.FOLLOWING && !cutsOver) {
      throw new MigrationException("the cutover has begun; repeat the command with --cutover");
    }
    if (stage == Stage.NOT_STARTED && onlyChecks) {
      return;
    }
    Cutover cutover = new Cutover(source, target);
    requireNoOmissions(cutover);
    List<SourceDatabase.Table> tables = listTables(cutover);
    if (stage == Stage.NOT_STARTED || stage == Stage.FOLLOWING) {
      requireNone(
          SourceDatabase.findObstacles(source), "change the source, and repeat the command");
      if (onlyChecks) {
        System.out.println("The cluster has every table of the source.");
        return;
      }
      replication.followTables(tables);
      replication.waitUntilCaughtUp();
      if (!cutsOver) {
        System.out.printf(
            "The cluster follows %d tables, and lags by less than a second. Stop the source's writers, and repeat the command with --cutover.%n",
            tables.size());
        return;
      }
    }
    if (stage != Stage.VERIFIED) {
      cutOver(database, reverse, replication, cutover, tables, stage == Stage.CUT_OVER);
    }
    if (cutover.enableReverseSubscription(getReverseName())) {
      System.out.println(
          "The source follows the cluster, by the subscription " + getReverseName() + ".");
    }
    replication.dropObjects();
    System.out.println("The migration is complete.");
  }

  /** The definitions commit together with the subscription, whose presence then implies them. */
  private void copyDefinitions(
      SourceDatabase database, Replication replication, SqlSession source, SqlSession target)
      throws SQLException, IOException, InterruptedException {
    List<String> obstacles = SourceDatabase.findObstacles(source);
    if (replication.hasSlot()) {
      obstacles.add("the slot " + name + " belongs to another migration: drop it, or pass --name");
    }
    target.execute("BEGIN");
    List<String> refusals = new ArrayList<>(SourceDatabase.findUnpublishedData(source));
    refusals.addAll(DefinitionCopier.copyDefinitions(database, source, target));
    refusals.forEach(System.out::println);
    requireNone(obstacles, "nothing was changed; change the source, and repeat the command");
    if (!refusals.isEmpty() && !skipsRefused) {
      throw new MigrationException(
          "nothing was changed; resolve the %d findings above, or pass --skip-refused"
              .formatted(refusals.size()));
    }
    if (onlyChecks) {
      System.out.println("The database can be migrated.");
      return;
    }
    replication.createSubscription(database.connectionString());
    target.execute("COMMIT");
    System.out.println("Copied the roles and the definitions.");
  }

  /** Returns the tables to migrate. One that was created since the start can be missing here. */
  private static List<SourceDatabase.Table> listTables(Cutover cutover) throws SQLException {
    Set<String> commonNames = new HashSet<>(cutover.listCommonRelations("relkind = 'r'"));
    return SourceDatabase.listTables(cutover.source()).stream()
        .filter(table -> commonNames.contains(table.name()))
        .toList();
  }

  /** The source can have gained data that is not migrated since its definitions were copied. */
  private void requireNoOmissions(Cutover cutover) throws SQLException, MigrationException {
    List<String> omissions = new ArrayList<>(SourceDatabase.findUnpublishedData(cutover.source()));
    omissions.addAll(cutover.findMissingRelations("table", "relkind = 'r'"));
    omissions.addAll(cutover.findMissingRelations("sequence", "relkind = 'S'"));
    if (skipsRefused) {
      omissions.forEach(System.out::println);
    } else {
      requireNone(
          omissions,
          "create the missing relations in the cluster, change the source, or pass --skip-refused");
    }
  }

  private void cutOver(
      SourceDatabase database,
      @Nullable ConnectionString reverse,
      Replication replication,
      Cutover cutover,
      List<SourceDatabase.Table> tables,
      boolean isRepeated)
      throws SQLException, IOException, InterruptedException {
    String manualEnd =
        "To end the migration anyway, run DROP SUBSCRIPTION %s in the cluster and DROP PUBLICATION %s in the source"
            .formatted(name, name);
    try (TableComparison comparison = new TableComparison(tables)) {
      if (!isRepeated) {
        replication.setEnabled(false);
        cutover.copySequences();
      }
      comparison.takeSnapshots(database::openSession, cluster::openSession, jobCount);
      if (!isRepeated) {
        if (replication.hasUnappliedChanges()) {
          replication.setEnabled(true);
          throw new MigrationException(
              "the source is still being written; stop its writers, and repeat the command");
        }
        cutover.refreshMaterializedViews();
        if (reverse != null) {
          cutover.createReverseSubscription(getReverseName(), reverse, tables);
        }
        replication.storeStage(Stage.CUT_OVER);
      }
      hasAdmittedWriters = true;
      System.out.println("Writers can start on the cluster. The comparison reads snapshots.");
      requireNone(
          comparison.findDifferences(),
          (isRepeated ? "writes since the first cutover also count as differences. " : "")
              + manualEnd);
      if (replication.hasUnappliedChanges()) {
        throw new MigrationException(
            "the source was written after the cutover, and the cluster LACKS those changes. ALTER SUBSCRIPTION %s ENABLE applies them. %s"
                .formatted(name, manualEnd));
      }
      replication.storeStage(Stage.VERIFIED);
      System.out.printf(
          "All %d tables are equal, with %,d rows.%n",
          tables.size(), comparison.getSourceRowCount());
    }
  }

  private String getReverseName() {
    return name + "_reverse";
  }

  private static void requireNone(List<String> findings, String advice) throws MigrationException {
    if (!findings.isEmpty()) {
      findings.forEach(System.out::println);
      throw new MigrationException(advice);
    }
  }

  /** A converter of picocli would print the text, and so the password. */
  private static ConnectionString parseConnectionString(String option, String text) {
    try {
      return ConnectionString.parse(text);
    } catch (RuntimeException e) {
      throw new IllegalArgumentException(option + ": " + e.getMessage(), e);
    }
  }
}
