package dev.quorate.cli.migrate;

import dev.quorate.cli.migrate.MigrationState.Stage;
import dev.quorate.server.subscription.ConnectionString;
import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Ends a migration, from any point at which an earlier command was interrupted. The sequences, the
 * materialized views and the reverse slot are valid for one position of the subscription, which the
 * state records. At any other, the cutover starts again.
 */
final class Cutover {
  /**
   * @param reverseConnection how the source reaches the target, or null for no way back
   */
  record Options(
      SqlSession.Factory sourceFactory,
      SqlSession.Factory targetFactory,
      int jobCount,
      @Nullable ConnectionString reverseConnection) {}

  private final Options options;
  private final Replication replication;
  private final ReverseReplication reverse;
  private final Relations relations;
  private final List<SourceDatabase.Table> tables;
  private MigrationState state;

  Cutover(
      Options options,
      Replication replication,
      ReverseReplication reverse,
      Relations relations,
      MigrationState state)
      throws SQLException {
    this.options = options;
    this.replication = replication;
    this.reverse = reverse;
    this.relations = relations;
    this.state = state;
    tables = relations.listTables();
  }

  void run() throws SQLException, IOException, InterruptedException {
    if (state.stage() != Stage.VERIFIED || (replication.hasPublication() && !reverse.isEnabled())) {
      requireUsableReverse();
      if (state.stage() != Stage.FOLLOWING && isOutdated()) {
        returnToFollowing();
      }
      if (state.stage() == Stage.VERIFIED) {
        requireNoLateWrites();
      } else {
        switchAndCompare();
      }
    }
    if (reverse.hasSubscription()) {
      reverse.enableSubscription();
      System.out.println(
          "The source follows the cluster, by the subscription " + reverse.name() + ".");
    } else if (options.reverseConnection() != null) {
      throw new MigrationException(
          "the cutover was made without --reverse, so the source cannot follow; repeat the command without it");
    }
    replication.dropObjects();
    System.out.println("The migration is complete.");
  }

  private void requireUsableReverse() throws SQLException, MigrationException {
    if (reverse.isEnabled()) {
      throw new MigrationException(
          state.stage() == Stage.FOLLOWING
              ? "the subscription %s writes to the source; drop it there".formatted(reverse.name())
              : "the source already follows the cluster. " + describeManualEnd());
    }
    if (options.reverseConnection() != null) {
      MigrationException.requireNone(
          reverse.findObstacles(tables), "change the source, or omit --reverse");
    }
  }

  private boolean isOutdated() throws SQLException {
    return hasAppliedSinceCutover()
        || (options.reverseConnection() != null && !reverse.hasSubscription());
  }

  private boolean hasAppliedSinceCutover() throws SQLException {
    return replication.isEnabled() || replication.readAppliedLsn() != state.cutoverLsn();
  }

  /** Only a target that has no writes of its own can start again. */
  private void returnToFollowing() throws SQLException, IOException, InterruptedException {
    if (options.reverseConnection() == null && reverse.hasSubscription()) {
      throw new MigrationException("the cutover must start again, so repeat its --reverse");
    }
    if (replication.isEnabled()) {
      replication.waitUntilCaughtUp();
      replication.setEnabled(false);
    }
    relations.copySequences();
    try (TableComparison comparison = takeSnapshots()) {
      MigrationException.requireNone(
          comparison.findDifferences(),
          "the cutover cannot start again while the tables differ. " + describeManualEnd());
    }
    storeState(state.withStage(Stage.FOLLOWING));
  }

  private void switchAndCompare() throws SQLException, IOException, InterruptedException {
    boolean isRepeated = state.stage() == Stage.CUT_OVER;
    try (TableComparison comparison = isRepeated ? takeSnapshots() : switchOver()) {
      String manualEnd = describeManualEnd();
      System.out.println("Writers can start on the cluster. The comparison reads snapshots.");
      List<String> differences;
      try {
        differences = comparison.findDifferences();
        differences.forEach(System.out::println);
        requireNoLateWrites();
      } catch (SQLException e) {
        // New snapshots would have the writes of the target, so the command must not retry.
        throw new MigrationException(
            "the comparison has failed: %s. Repeat the command if no writer has started. %s"
                .formatted(e.getMessage(), manualEnd));
      }
      if (!differences.isEmpty()) {
        throw new MigrationException(
            (isRepeated ? "writes since the first cutover also count as differences. " : "")
                + manualEnd);
      }
      storeState(state.withStage(Stage.VERIFIED));
      System.out.printf(
          "All %d tables are equal, with %,d rows.%n",
          tables.size(), comparison.getSourceRowCount());
    }
  }

  /** Returns snapshots of both sides without writers. After a failure, the target follows again. */
  private TableComparison switchOver() throws SQLException, IOException, InterruptedException {
    reverse.dropObjects();
    replication.followTables(tables);
    replication.waitUntilCaughtUp();
    replication.setEnabled(false);
    TableComparison comparison = new TableComparison(tables);
    try {
      comparison.takeSnapshots(
          options.sourceFactory(), options.targetFactory(), options.jobCount());
      MigrationException.requireNone(
          findSourceWrites(),
          "the source is still being written; stop its writers, and repeat the command");
      requireSameTables();
      // A sequence never moves back, so a refused attempt must not set it.
      relations.copySequences();
      MaterializedViews.refreshAll(relations, options.targetFactory());
      ConnectionString connection = options.reverseConnection();
      if (connection != null) {
        reverse.createObjects(connection);
      }
      relations.target().execute("BEGIN");
      for (String statement : state.postponedStatements()) {
        relations.target().execute(statement);
      }
      storeState(state.withCutover(replication.readAppliedLsn()));
      relations.target().execute("COMMIT");
      return comparison;
    } catch (SQLException | IOException e) {
      try (comparison) {
        resumeFollowing();
      } catch (SQLException | IOException second) {
        e.addSuppressed(second);
      }
      throw e;
    }
  }

  private void resumeFollowing() throws SQLException, IOException {
    relations.target().execute("ROLLBACK");
    // A COMMIT that has failed can still have taken effect.
    MigrationState stored = replication.findState();
    if (stored != null && stored.stage() == Stage.FOLLOWING) {
      replication.setEnabled(true);
      reverse.dropObjects();
    }
  }

  private TableComparison takeSnapshots() throws SQLException {
    TableComparison comparison = new TableComparison(tables);
    try {
      comparison.takeSnapshots(
          options.sourceFactory(), options.targetFactory(), options.jobCount());
    } catch (SQLException e) {
      comparison.close();
      throw e;
    }
    return comparison;
  }

  /** A transaction that commits between the two checks is found by the second. */
  private List<String> findSourceWrites() throws SQLException, InterruptedException {
    List<String> writes = SourceDatabase.findOpenWriters(relations.source());
    if (replication.hasUnappliedChanges()) {
      writes.add("the source has commits that the cluster LACKS");
    }
    return writes;
  }

  private void requireNoLateWrites() throws SQLException, IOException, InterruptedException {
    MigrationException.requireNone(
        findSourceWrites(),
        "the source was written after the cutover. To apply its commits, run ALTER SUBSCRIPTION %s ENABLE in the cluster, and repeat the command. %s"
            .formatted(replication.getName(), describeManualEnd()));
    requireSameTables();
  }

  /** The slot has no change of a table that is not published. */
  private void requireSameTables() throws SQLException, MigrationException {
    relations.requireNoOmissions(state.omissions());
    MigrationException.requireNone(
        replication.findUnpublishedTables(relations.listTables()),
        "the source has gained tables during the cutover");
  }

  private String describeManualEnd() throws SQLException {
    String advice =
        "To end the migration anyway, run DROP SUBSCRIPTION %s in the cluster and DROP PUBLICATION %1$s in the source"
            .formatted(replication.getName());
    if (!reverse.hasSubscription() || reverse.isEnabled()) {
      return advice;
    }
    return (hasAppliedSinceCutover()
            ? "%s. Also run DROP SUBSCRIPTION %s in the source, since it would send applied changes back"
            : "%s. The source follows the cluster only after you then run ALTER SUBSCRIPTION %s ENABLE there")
        .formatted(advice, reverse.name());
  }

  private void storeState(MigrationState newState) throws SQLException, IOException {
    replication.storeState(newState);
    state = newState;
  }
}
