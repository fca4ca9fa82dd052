package dev.quorate.server.admin;

import org.jspecify.annotations.Nullable;

/**
 * The result of {@code quorate_backup_status()}. The JSON forms of the nested records are part of
 * the disk and peer formats of cluster version 2.
 *
 * @param replayLsn the first event that a backup of this node, taken now, would need
 * @param schemaVersion changes with each schema change
 */
public record BackupStatus(
    @Nullable LastBackup lastBackup,
    @Nullable ArchivePosition archive,
    long replayLsn,
    long schemaVersion) {

  /**
   * The last backup that was completed and verified.
   *
   * @param replayLsn the first event that a restore of it needs from a log archive
   */
  public record LastBackup(long replayLsn, long startMicros) {}

  /**
   * What the log archive has synced.
   *
   * @param lastLsn every node keeps its log from this event on
   * @param lastCommitMicros the time of the last archived commit, or of the archive's creation
   */
  public record ArchivePosition(String archiveId, long lastLsn, long lastCommitMicros) {}
}
