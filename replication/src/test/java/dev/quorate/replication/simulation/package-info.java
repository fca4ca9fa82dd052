/**
 * Runs real replicas on a simulated clock, network and disks. A seed determines a run entirely.
 *
 * <p>{@link dev.quorate.replication.simulation.SimulatedCluster} checks safety at every step, for
 * scripted scenarios and random runs alike. {@link dev.quorate.replication.simulation.Simulation}
 * adds a random workload, random faults and the liveness checks.
 */
package dev.quorate.replication.simulation;
