package dev.quorate.replication.simulation;

import dev.quorate.replication.LogEvent;
import java.util.List;

/** Redoes and undoes transactions. It throws if a commit finds its buffered writes incomplete. */
public interface SimulatedApplier extends AutoCloseable {
  void apply(List<LogEvent> events);

  long getAppliedLsn();

  /** Returns a digest of the rows, which depends only on the applied LSN. */
  long computeChecksum();

  RowStoreImage createCheckpoint();

  @Override
  void close();
}
