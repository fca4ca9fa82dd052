package dev.quorate.replication.simulation;

import dev.quorate.replication.SnapshotDescriptor;

/** An immutable checkpoint of a row store, from which an applier can start. */
public interface RowStoreImage {
  SnapshotDescriptor getDescriptor();

  SimulatedApplier openApplier();
}
