/**
 * A cluster of real node processes on this machine, for {@code quorate dev}, the demo, benchmarks
 * and black-box tests. Nodes are started through {@code bin/quorate}, so they run exactly as in
 * production, and they exit when the process that started them does.
 */
package dev.quorate.cli.local;
