package dev.quorate.cli.bench;

import java.util.concurrent.ThreadLocalRandom;
import org.apache.commons.rng.sampling.distribution.DiscreteSampler;
import org.apache.commons.rng.sampling.distribution.RejectionInversionZipfSampler;

/** Draws transactions with the shares and key distributions of the pgbench scripts. Thread-safe. */
final class TransactionMix {
  private static final int CUSTOMER_COUNT = 1_000_000;
  private static final double ZIPF_EXPONENT = 1.01;

  private final Workload workload;
  private final int shipmentCount;
  private final DiscreteSampler warehouses;
  private final DiscreteSampler customers;
  private final DiscreteSampler services;
  private final DiscreteSampler shipments;

  TransactionMix(Workload workload, int shipmentCount) {
    this.workload = workload;
    this.shipmentCount = shipmentCount;
    warehouses = createSampler(30_000, workload.hotPercent);
    customers = createSampler(CUSTOMER_COUNT, workload.hotPercent);
    services = createSampler(workload.singleHotRow ? 1 : 4_000, workload.hotPercent);
    shipments = createSampler(shipmentCount, workload.hotPercent);
  }

  private static DiscreteSampler createSampler(int keyCount, int hotPercent) {
    DiscreteSampler zipf =
        RejectionInversionZipfSampler.of(
            () -> ThreadLocalRandom.current().nextLong(), keyCount, ZIPF_EXPONENT);
    return () -> drawUniform(100) <= hotPercent ? zipf.sample() : drawUniform(keyCount);
  }

  private static int drawUniform(int maximum) {
    return 1 + ThreadLocalRandom.current().nextInt(maximum);
  }

  /** Draws the next transaction of a main client, whose earlier commits are in {@code history}. */
  LedgerTransaction drawTransaction(CommitHistory history) {
    if (workload.readRate == 0 && drawUniform(100) <= workload.readPercent) {
      return drawTrack();
    }
    if (workload.retainedShipmentCount > 0
        && (long) history.dispatches.size() * workload.clientCount
            > workload.retainedShipmentCount) {
      return new LedgerTransaction.Purge(history.dispatches.getFirst().key());
    }
    if (!workload.singleHotRow && drawUniform(2) == 1) {
      return new LedgerTransaction.Move(drawUniform(shipmentCount), warehouses.sample());
    }
    return new LedgerTransaction.Dispatch(
        warehouses.sample(),
        customers.sample(),
        CUSTOMER_COUNT + services.sample(),
        drawUniform(20),
        drawUniform(50),
        ThreadLocalRandom.current().nextLong(1, 1_000_000_000_001L));
  }

  LedgerTransaction drawTrack() {
    return new LedgerTransaction.Track(shipments.sample());
  }

  LedgerTransaction drawBatch(Runnable onUpdated) {
    return new LedgerTransaction.Batch(
        drawUniform(shipmentCount - LedgerTransaction.BATCH_ROW_COUNT + 1), onUpdated);
  }
}
