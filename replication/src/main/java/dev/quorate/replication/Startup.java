package dev.quorate.replication;

import org.jspecify.annotations.Nullable;

/**
 * What a node knows when its process starts, apart from its log.
 *
 * @param initialConfiguration the command line's member list, used until the log holds one
 * @param mode what the operator asked for
 * @param metadata {@link Metadata#EMPTY} if there is none
 * @param highWaterMark null if there is none or it is damaged
 * @param foreignMark a mark of this cluster and node that names another directory or is a copy. It
 *     can show that the log has lost events, but proves nothing
 * @param wallClockMillis makes a new incarnation likely to be the highest; safety does not need it
 * @param randomSeed from a secure source; seeds the cluster ID, incarnations and timeout jitter
 */
public record Startup(
    int nodeId,
    Configuration initialConfiguration,
    Mode mode,
    Metadata metadata,
    @Nullable HighWaterMark highWaterMark,
    @Nullable HighWaterMark foreignMark,
    long wallClockMillis,
    long randomSeed) {

  /** How a node treats a disk that it cannot prove current. */
  public enum Mode {
    /** It recovers from its peers. */
    NORMAL,
    /** It also creates a new cluster if every listed node confirms that it belongs to none. */
    BOOTSTRAP,
    /** It votes at once. Commits are lost if the disk is in fact old. For one start only. */
    TRUST_DISK
  }
}
