package dev.quorate.server;

import dev.quorate.transaction.engine.Coordinator;
import org.jspecify.annotations.Nullable;

/**
 * This node's belief about who coordinates. It may be stale; no safety rule depends on it.
 *
 * @param coordinatorId {@link #NO_COORDINATOR} during an election, without a quorum, and while this
 *     node recovers
 * @param localCoordinator non-null once this node coordinates {@code term} and has applied the
 *     term's opening event. A remote coordinator becomes known slightly before it reaches that
 *     point, so it holds forwarded work until then.
 * @param quorumLost whether there has been no coordinator for so long that waiting work should fail
 */
public record CoordinatorView(
    long term, int coordinatorId, @Nullable Coordinator localCoordinator, boolean quorumLost) {

  public static final int NO_COORDINATOR = 0;
}
