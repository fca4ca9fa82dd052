package dev.quorate.server.logical;

import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import org.jspecify.annotations.Nullable;

/**
 * The replicated state of one logical replication slot. Its JSON is part of the disk format.
 *
 * @param id random; it tells a slot from an earlier one of its name, and names its snapshot
 * @param confirmedPosition no transaction that commits before it is sent again
 * @param checkpoint where decoding starts; it is not after {@code confirmedPosition}
 * @param creator the session that keeps a temporary slot or an exported snapshot alive
 * @param lost whether the log that the slot needs has been discarded
 */
public record Slot(
    String name,
    int databaseOid,
    long id,
    boolean temporary,
    long confirmedPosition,
    Checkpoint checkpoint,
    @Nullable Claim consumer,
    @Nullable Claim creator,
    boolean exportsSnapshot,
    boolean lost) {

  /**
   * What decoding needs to continue after the event {@code lsn}.
   *
   * @param restartLsn the first event of the oldest transaction that was undecided there
   * @param catalogNumber see {@link CatalogHistory}
   */
  public record Checkpoint(long lsn, long restartLsn, int catalogNumber) {}

  /** One use of a slot by a session. Its node knows the random {@code token} while it lasts. */
  public record Claim(int nodeId, int processId, long token) {}

  Slot withProgress(long position, Checkpoint newCheckpoint) {
    return new Slot(
        name,
        databaseOid,
        id,
        temporary,
        position,
        newCheckpoint,
        consumer,
        creator,
        exportsSnapshot,
        lost);
  }

  Slot withConsumer(@Nullable Claim claim) {
    return new Slot(
        name,
        databaseOid,
        id,
        temporary,
        confirmedPosition,
        checkpoint,
        claim,
        creator,
        exportsSnapshot,
        lost);
  }

  Slot withoutSnapshot() {
    return new Slot(
        name,
        databaseOid,
        id,
        temporary,
        confirmedPosition,
        checkpoint,
        consumer,
        temporary ? creator : null,
        false,
        lost);
  }

  Slot asLost() {
    return new Slot(
        name,
        databaseOid,
        id,
        temporary,
        confirmedPosition,
        checkpoint,
        consumer,
        creator,
        exportsSnapshot,
        true);
  }

  /** Returns what remains after the end of its creator's session. */
  @Nullable Slot withoutCreator() {
    return temporary ? null : withoutSnapshot();
  }

  void requireNotLost() {
    if (lost) {
      throw new SqlException(
              SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
              "can no longer get changes from replication slot \"" + name + "\"")
          .with(
              SqlException.Field.DETAIL,
              "This slot has been invalidated because the log that it needs has been discarded.")
          .with(SqlException.Field.HINT, "Drop the slot, create it again, and copy the tables.");
    }
  }
}
