package dev.quorate.replication.simulation;

import java.util.SplittableRandom;

/** What the replicated log carries: the payloads, and the row store that applies them. */
public interface Application {
  RowStoreImage getEmptyImage();

  TransactionWriter beginTransaction(SplittableRandom random);

  /** Produces the payloads of one transaction, in order. */
  interface TransactionWriter {
    byte[] encodeWrite();

    byte[] encodeCommit();
  }
}
