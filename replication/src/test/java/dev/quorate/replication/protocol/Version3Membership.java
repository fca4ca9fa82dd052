package dev.quorate.replication.protocol;

import dev.quorate.replication.MembershipChange;
import dev.quorate.replication.Replica;
import dev.quorate.replication.RequestRefusedException;

/**
 * Changes members as a coordinator of cluster version 3 did, without {@link GrowthRules}. Clusters
 * that grew then, and their disk images, still exist.
 */
public final class Version3Membership {
  private Version3Membership() {}

  public static long changeMembership(Replica replica, MembershipChange change)
      throws RequestRefusedException {
    CoordinatorRole coordinator = ((ReplicaStateMachine) replica).getReadyCoordinator();
    return coordinator.appendConfiguration(coordinator.planConfiguration(change));
  }
}
