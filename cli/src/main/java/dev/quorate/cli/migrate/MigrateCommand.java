package dev.quorate.cli.migrate;

import dev.quorate.cli.local.ConnectionOptions;
import dev.quorate.cli.migrate.MigrationState.Stage;
import dev.quorate.server.subscription.ConnectionString;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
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
          "With --cutover: subscribe the source to the cluster, which it reaches with this connection string. QUORATE_REVERSE_PASSWORD can hold the password.")
  @Nullable String reverseText;

  @Option(names = "--name", description = "The name of the publication, slot and subscription.")
  String name = "quorate_migration";

  @Option(names = "--jobs", paramLabel = "COUNT", description = "Tables to compare at once.")
  int jobCount = 4;

  @Option(
      names = "--pg-bin",
      paramLabel = "DIR",
      description = "The directory of pg_dump, pg_dumpall and psql. Default: those in PATH.")
  @Nullable Path programDirectory;

  static final class TargetOptions extends ConnectionOptions {
    TargetOptions() {
      super("quorate-migrate");
    }

    /** A node sends keepalives while a statement runs, so the timeout ends only a silent one. */
    SqlSession openSession() throws SQLException {
      return new SqlSession(
          connect(
              "postgresql",
              String.join(",", hosts),
              Map.of(
                  "loginTimeout",
                  "30",
                  "socketTimeout",
                  "10",
                  "preferQueryMode",
                  "simple",
                  "tcpKeepAlive",
                  "true")));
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
    SourceDatabase database =
        new SourceDatabase(
            addPassword(parseConnectionString("--source", sourceText), "PGPASSWORD"),
            programDirectory);
    ConnectionString reverse =
        reverseText == null
            ? null
            : addPassword(
                parseConnectionString("--reverse", reverseText), "QUORATE_REVERSE_PASSWORD");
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
        if (!hasConnected || !isTransient(e) || retryCount == MAX_RETRY_COUNT) {
          throw e;
        }
        System.err.println("Continuing after: " + e.getMessage());
        Thread.sleep(RETRY_DELAY);
      }
    }
  }

  private void migrate(
      SourceDatabase database,
      @Nullable ConnectionString reverseConnection,
      SqlSession source,
      SqlSession target)
      throws SQLException, IOException, InterruptedException {
    Replication replication = new Replication(name, source, target);
    ReverseReplication reverse = new ReverseReplication(name + "_reverse", source, target);
    Relations relations = new Relations(source, target);
    MigrationState state = replication.findState();
    if (state == null) {
      state = copyDefinitions(database, replication, reverse, relations);
      if (onlyChecks) {
        return;
      }
    }
    replication.requireSource(state);
    if (state.stage() != Stage.FOLLOWING && !cutsOver) {
      throw new MigrationException("the cutover has begun; repeat the command with --cutover");
    }
    if (skipsRefused && state.hasUnknownOmissions()) {
      state = state.withOmissions(relations.findInitialOmissions(name));
    }
    relations.requireNoOmissions(skipsRefused ? state.omissions() : List.of());
    relations.findOmissions().forEach(System.out::println);
    if (state.stage() == Stage.FOLLOWING) {
      MigrationException.requireNone(
          SourceDatabase.findObstacles(source), "change the source, and repeat the command");
    }
    if (onlyChecks) {
      System.out.println("The cluster has every table of the source.");
    } else if (cutsOver) {
      Cutover.Options options =
          new Cutover.Options(
              database::openSession, cluster::openSession, jobCount, reverseConnection);
      new Cutover(options, replication, reverse, relations, state).run();
    } else {
      List<SourceDatabase.Table> tables = relations.listTables();
      replication.followTables(tables);
      replication.waitUntilCaughtUp();
      System.out.printf(
          "The cluster follows %d tables, and lags by less than a second. Stop the source's writers, and repeat the command with --cutover.%n",
          tables.size());
    }
  }

  /** The definitions commit together with the subscription, whose presence then implies them. */
  private MigrationState copyDefinitions(
      SourceDatabase database,
      Replication replication,
      ReverseReplication reverse,
      Relations relations)
      throws SQLException, IOException, InterruptedException {
    SqlSession source = relations.source();
    SqlSession target = relations.target();
    // No option may let a copy add rows to live tables, or reset their sequences.
    MigrationException.requireNone(
        relations.listCommon("relkind IN ('r', 'p', 'S')").stream()
            .map(relation -> "relation " + relation + " is already in the cluster")
            .toList(),
        "nothing was changed; there is no migration "
            + name
            + " in progress, so it is complete, or these relations have another origin");
    List<String> obstacles = SourceDatabase.findObstacles(source);
    if (replication.hasSlot()) {
      obstacles.add("the slot " + name + " belongs to another migration: drop it, or pass --name");
    }
    if (reverse.hasPublication() || !reverse.listSlots().isEmpty()) {
      obstacles.add(
          "the cluster's publication or slot "
              + reverse.name()
              + " belongs to another migration: drop it, or pass --name");
    }
    // A relation that is created during the dump has not been refused.
    List<String> omissions = relations.findOmissions();
    target.execute("BEGIN");
    List<String> refusals = new ArrayList<>(SourceDatabase.findUnpublishedData(source));
    DefinitionCopier.Result result = DefinitionCopier.copyDefinitions(database, source, target);
    refusals.addAll(result.refusals());
    refusals.addAll(RowChecks.findRefusedRows(relations));
    refusals.forEach(System.out::println);
    MigrationException.requireNone(
        obstacles, "nothing was changed; change the source, and repeat the command");
    if (!refusals.isEmpty() && !skipsRefused) {
      throw new MigrationException(
          "nothing was changed; resolve the %d findings above, or pass --skip-refused"
              .formatted(refusals.size()));
    }
    omissions.retainAll(new HashSet<>(relations.findOmissions()));
    MigrationState state =
        new MigrationState(
            Stage.FOLLOWING,
            SourceDatabase.readId(source),
            omissions,
            result.postponedStatements(),
            0);
    if (onlyChecks) {
      System.out.println("The database can be migrated.");
    } else {
      replication.createSubscription(database.connectionString());
      replication.storeState(state);
      target.execute("COMMIT");
      System.out.println("Copied the roles and the definitions.");
    }
    return state;
  }

  private static ConnectionString addPassword(ConnectionString connection, String variableName) {
    return connection.findPassword() == null
        ? connection.withValue("password", System.getenv(variableName))
        : connection;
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
