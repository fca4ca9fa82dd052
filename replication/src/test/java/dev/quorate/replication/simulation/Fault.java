package dev.quorate.replication.simulation;

/** A fault of one node. */
enum Fault {
  KILL,
  /** A kill between two effects of one step. */
  CRASH_MID_STEP,
  POWER_LOSS,
  PAUSE,
  /** The monotonic clock stands still, or runs ten times too slow or too fast. */
  CLOCK_DRIFT,
  DISK_STALL,
  SLOW_DISK,
  APPLIER_STALL,
  ISOLATION,
  INBOUND_CUT,
  OUTBOUND_CUT,
  /** Each link of the node is cut, or not, in each direction at random. */
  PARTIAL_CUT,
  /** Heartbeats and votes pass, but no log events. */
  BULK_CUT,
  PARTIAL_BULK_CUT,
  /** Some links hold their messages, and deliver them all at the end. */
  DELAYED_LINKS,
  CONNECTION_RESET,
  WIPED_DISK,
  OLD_DISK,
  DAMAGED_LOG,
  /** Each round trip of the node takes 100 to 400 ms longer. */
  SLOW_LINKS,
  /** The process runs for a tenth to a half of the time. */
  THROTTLING;

  /** The other modes omit these, so that their recorded seeds keep their faults. */
  boolean needsZonesMode() {
    return this == SLOW_LINKS || this == THROTTLING;
  }

  /** Returns true if the node may lose what it has promised. */
  boolean losesState() {
    return this == WIPED_DISK || this == OLD_DISK || this == DAMAGED_LOG;
  }
}
