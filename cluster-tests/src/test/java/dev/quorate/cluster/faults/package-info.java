/**
 * The black-box fault suite. {@link Workload} records what clients send and receive while {@link
 * FaultInjector} disturbs five real processes, and {@link HistoryChecker} checks the record against
 * each {@link Promise}. A verdict rests only on what clients saw, on exit codes and on the term in
 * {@code /status}. All times are {@code System.nanoTime()} of the test's own JVM.
 */
package dev.quorate.cluster.faults;
