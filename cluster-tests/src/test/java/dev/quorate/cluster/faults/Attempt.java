package dev.quorate.cluster.faults;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One transaction as its client saw it. Clients never retry: every append has a unique element.
 *
 * @param nodeId the node of the session, or {@link #WRAPPER}
 * @param sessionStartNanos when the client began to connect
 * @param operations every append that was sent, and every read that was answered
 */
record Attempt(
    int clientId,
    int nodeId,
    Kind kind,
    long sessionStartNanos,
    long startNanos,
    long endNanos,
    Result result,
    @Nullable Failure failure,
    List<Operation> operations,
    @Nullable String transactionId,
    @Nullable String idempotencyKey) {

  /** The node ID of a session whose node the JDBC wrapper chooses. */
  static final int WRAPPER = 0;

  /** The client ID of a session that only reads, and ends before the next fault. */
  static final int TEMPORARY_CLIENT = -1;

  enum Kind {
    AUTOCOMMIT,
    READ_ONLY,
    READ_WRITE,
    /** A read-write transaction at that isolation level, which no conflict aborts with 40001. */
    READ_COMMITTED
  }

  enum Result {
    ACKNOWLEDGED,
    /** COMMIT was never sent, or the error promises that nothing committed. */
    ABORTED,
    UNKNOWN
  }

  record Failure(String sqlState, String message) {}

  sealed interface Operation {}

  record Append(long key, long element) implements Operation {}

  /** A read whose reply arrived at {@code endNanos}. */
  record Read(long key, List<Long> elements, long endNanos) implements Operation {}

  List<Append> getAppends() {
    return operations.stream().filter(Append.class::isInstance).map(Append.class::cast).toList();
  }

  boolean hasRead() {
    return operations.stream().anyMatch(Read.class::isInstance);
  }

  boolean isAcknowledgedWrite() {
    return result == Result.ACKNOWLEDGED && operations.stream().anyMatch(Append.class::isInstance);
  }
}
