/**
 * The ledger workload over JDBC, against Quorate or PostgreSQL, and the failover benchmark and demo
 * that are built on it.
 *
 * <ul>
 *   <li>The statements are those of the pgbench scripts in {@code benchmarks/ledger}. The one
 *       addition is that a batch asks for the ID of its {@code batch_run} row.
 *   <li>Latency runs from a transaction's scheduled time to its final reply, so it includes
 *       queueing, retries, reconnection and the outcome query.
 *   <li>A transaction is retried only when it is known not to have committed, or so that at most
 *       one attempt can commit.
 *   <li>A run fails unless every acknowledged transaction is stored and the invariants hold.
 * </ul>
 */
package dev.quorate.cli.bench;
