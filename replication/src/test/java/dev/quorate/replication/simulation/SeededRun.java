package dev.quorate.replication.simulation;

/** A simulation whose every step follows from its seed. */
interface SeededRun {
  /** Runs the seed; a violation is an assertion error that names it. */
  Simulation.Result run();

  /** Returns the trace so far, and the state of each node. */
  String describe();
}
