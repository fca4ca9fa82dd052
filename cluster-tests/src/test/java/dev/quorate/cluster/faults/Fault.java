package dev.quorate.cluster.faults;

/** The fault scenarios. {@link FaultInjector} implements them. */
enum Fault {
  KILL_COORDINATOR(Election.EXPECTED),
  KILL_COORDINATOR_AND_FOLLOWER(Election.EXPECTED),
  KILL_TWO_FOLLOWERS(Election.FORBIDDEN),
  /** Kills or pauses the coordinator, and then the first node that enters a later term. */
  FAIL_SUCCESSOR_DURING_TAKEOVER(Election.EXPECTED),
  KILL_ALL(Election.EXPECTED),
  /** Kills all nodes and erases their memory-backed marks. */
  REBOOT_ALL(Election.EXPECTED),
  /** For 2 s, or for 4 s. */
  PAUSE_COORDINATOR(Election.EXPECTED),
  PAUSE_FOLLOWERS(Election.FORBIDDEN),
  /** Cuts the coordinator, alone or with one follower, off from the rest. */
  ISOLATE_COORDINATOR(Election.EXPECTED),
  ISOLATE_FOLLOWERS(Election.FORBIDDEN),
  /** Cuts the coordinator's links to three followers; the fourth reaches everyone. */
  BRIDGE_COORDINATOR(Election.EXPECTED),
  /** Cuts the links between the coordinator and two followers, which reach everyone else. */
  CUT_TWO_LINKS(Election.FORBIDDEN),
  BLOCK_COORDINATOR_INPUT(Election.EXPECTED),
  BLOCK_COORDINATOR_OUTPUT(Election.EXPECTED),
  /** For 2 s. One election is excused if the stall has blocked a statement for 1.5 s. */
  STALL_COORDINATOR_DISK(Election.FORBIDDEN),
  STALL_FOLLOWER_DISKS(Election.FORBIDDEN),
  /** Stalls the disk for 10 s. */
  HANG_COORDINATOR_DISK(Election.EXPECTED),
  HANG_FOLLOWER_DISKS(Election.FORBIDDEN),
  /** Pauses the coordinator, and stalls its successor's disk for 10 s as it takes over. */
  PAUSE_COORDINATOR_AND_HANG_SUCCESSOR_DISK(Election.EXPECTED),
  /** Stalls the coordinator's disk, and then its successor's for 10 s as it takes over. */
  HANG_COORDINATOR_AND_SUCCESSOR_DISKS(Election.EXPECTED),
  /** Stalls only the syncs of three nodes, so that a commit without them would be acknowledged. */
  STALL_THREE_SYNCS(Election.PERMITTED),
  FAIL_COORDINATOR_SYNC(Election.EXPECTED),
  FILL_DISK(Election.PERMITTED),
  /** Moves each node's wall clock by up to 30 days in either direction, until the next jump. */
  JUMP_CLOCKS(Election.FORBIDDEN),
  WIPE_COORDINATOR_DISK(Election.EXPECTED),
  RESTORE_OLD_COORDINATOR_DISK(Election.EXPECTED),
  /**
   * Commits on exactly three nodes, gives one of them an old or empty disk, and lets it reach only
   * the two nodes that lack those commits.
   */
  FORM_STALE_MAJORITY(Election.PERMITTED),
  /** Kills three nodes for longer than a statement may wait on the other two. */
  KILL_MAJORITY(Election.PERMITTED),
  /** Adds a sixth node, reads from it, promotes it, kills the coordinator, and removes the node. */
  KILL_COORDINATOR_OF_SIX(Election.EXPECTED),
  SWITCH_OVER(Election.EXPECTED),
  /** Sends SIGTERM. */
  STOP_COORDINATOR(Election.EXPECTED),
  /** Gives the coordinator an empty disk, and at the same time a follower an empty or old one. */
  LOSE_TWO_DISKS(Election.EXPECTED),
  /** Stalls the disk for 1 s, which is too short to excuse an election. */
  STALL_COORDINATOR_DISK_BRIEFLY(Election.FORBIDDEN),
  /** Delays the node's links until it has handed over and reports itself slow. */
  DELAY_COORDINATOR_LINKS(Election.EXPECTED),
  DELAY_FOLLOWER_LINKS(Election.FORBIDDEN),
  /**
   * Lets the node run for a tenth of the time, until it has handed over and reports itself slow.
   */
  THROTTLE_COORDINATOR(Election.EXPECTED),
  THROTTLE_FOLLOWER(Election.FORBIDDEN),
  /** Puts 30 ms between the zones, and kills or isolates that of the coordinator. */
  LOSE_COORDINATOR_ZONE(Election.EXPECTED),
  /** Restarts a follower with a higher priority until it coordinates, and then without it. */
  RAISE_FOLLOWER_PRIORITY(Election.EXPECTED),
  /** Kills the coordinator until a spare has replaced it, and then exchanges the two again. */
  REPLACE_COORDINATOR_WITH_SPARE(Election.EXPECTED),
  /** Kills all nodes, makes the best log a new cluster, and adds the others with empty disks. */
  RECOVER_FROM_ONE_DISK(Election.EXPECTED);

  enum Election {
    EXPECTED,
    PERMITTED,
    FORBIDDEN
  }

  final Election election;

  Fault(Election election) {
    this.election = election;
  }

  /** Returns whether the coordinator lets open transactions finish before it is replaced. */
  boolean isHandover() {
    return this == SWITCH_OVER || this == STOP_COORDINATOR || this == RAISE_FOLLOWER_PRIORITY;
  }

  /** Returns whether it adds a node again at its own port, where no later network fault applies. */
  boolean bypassesProxies() {
    return this == REPLACE_COORDINATOR_WITH_SPARE || this == RECOVER_FROM_ONE_DISK;
  }
}
