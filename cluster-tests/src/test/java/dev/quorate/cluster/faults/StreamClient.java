package dev.quorate.cluster.faults;

import java.io.IOException;
import java.sql.SQLException;

/** A client of logical replication. It outlasts the writers, to check that nothing is missing. */
interface StreamClient {
  /** One thread calls it until {@link #isFinished}. */
  void runStep() throws SQLException;

  /** Follows the last fault and the last write: waits for the stream, and records its result. */
  void finish() throws SQLException;

  boolean isFinished();

  default void close() throws IOException {}
}
