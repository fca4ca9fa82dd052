package dev.quorate.cluster.faults;

/** A kind of transaction whose availability a {@link ProbeClient} measures. */
enum Probe {
  /** Plain statements between BEGIN and COMMIT, one round trip each. */
  EXPLICIT(100),
  /** An explicit transaction with a savepoint, ON CONFLICT, a sequence and a revealed ID. */
  FORWARDED(200),
  AUTOCOMMIT(100),
  /** Several writes before one Sync, with or without their COMMIT. */
  PIPELINED(100),
  /** Updates thousands of rows. */
  BATCH(1_600),
  DDL(1_600);

  /** The longest delay between a commit and the next transaction, at full capacity. */
  final int maxDelayMillis;

  Probe(int maxDelayMillis) {
    this.maxDelayMillis = maxDelayMillis;
  }
}
