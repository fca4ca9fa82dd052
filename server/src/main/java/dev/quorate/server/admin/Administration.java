package dev.quorate.server.admin;

import static dev.quorate.server.admin.AdminException.awaitResult;

import dev.quorate.replication.Member;
import dev.quorate.replication.MembershipChange;
import dev.quorate.server.CoordinatorView;
import dev.quorate.server.NodeStatus;
import dev.quorate.server.PlacementRules;
import dev.quorate.server.diagnostics.DiagnosticRequest;
import dev.quorate.server.diagnostics.DiagnosticTransport;
import dev.quorate.server.logical.LogicalReplication;
import dev.quorate.server.logical.SlotRequest;
import dev.quorate.server.peer.PeerDirectory;
import dev.quorate.server.replica.DamagedRowsException;
import dev.quorate.server.replica.DataDirectory;
import dev.quorate.server.replica.LocalReplica;
import dev.quorate.sql.catalog.ClusterVersion;
import dev.quorate.sql.runtime.Extension;
import dev.quorate.transaction.engine.Coordinator;
import io.micrometer.core.instrument.MeterRegistry;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.IntPredicate;

/** One node's part in administration: it carries out the requests that reach it. */
public final class Administration implements AutoCloseable {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  /** A replica that makes no progress for this long is left out of a comparison. */
  private static final Duration CHECKSUM_STALL_TIMEOUT = Duration.ofSeconds(30);

  private final int nodeId;
  private final Path logDirectory;
  private final LocalReplica replica;
  private final AdminRouter router;
  private final DiagnosticRouter diagnostics;
  private final Switchover switchover;
  private final RowChecksums checksums;
  private final Verifier verifier;
  private final BackupStreams backups;
  private final BackupRegistry backupRegistry;
  private final LogicalReplication logicalReplication;

  public Administration(
      int nodeId, DataDirectory directory, LocalReplica replica, MeterRegistry registry) {
    this.nodeId = nodeId;
    logDirectory = directory.getLogDirectory();
    this.replica = replica;
    backupRegistry = new BackupRegistry(replica, registry);
    router = new AdminRouter(nodeId, replica, this::handleRequest);
    diagnostics = new DiagnosticRouter(replica, router);
    logicalReplication =
        new LogicalReplication(
            nodeId,
            replica,
            new SlotRouter(router, diagnostics),
            backupRegistry::refreshState,
            registry);
    switchover = new Switchover(nodeId, replica, registry);
    replica.setSwitchoverHandler(switchover::startAutomaticSwitchover);
    checksums = new RowChecksums(nodeId, directory, replica, CHECKSUM_STALL_TIMEOUT);
    verifier = new Verifier(replica, checksums, router, registry);
    backups = new BackupStreams(directory, replica);
    replica.getDatabase().setChecksumListener(checksums::startScan);
    router.startAccepting();
  }

  /** Returns the SQL functions and views of administration. */
  public Extension createExtension() {
    return new AdminFunctions(
        replica,
        router,
        verifier,
        new BackupFunctions(replica, router, backups, backupRegistry, logicalReplication),
        logDirectory);
  }

  /** {@code isSessionOpen} tests the process ID of a session of this node. */
  public void setSessionTest(IntPredicate isSessionOpen) {
    backups.setSessionTest(isSessionOpen);
  }

  public LogicalReplication getLogicalReplication() {
    return logicalReplication;
  }

  public DiagnosticTransport getDiagnosticTransport() {
    return diagnostics;
  }

  /** Hands over before a shutdown, if this node coordinates. */
  public void leaveCoordinatorRole() {
    switchover.leaveCoordinatorRole();
  }

  private Object handleRequest(AdminRequest request) {
    return switch (request) {
      case AdminRequest.SwitchOver(int successorId) ->
          switchover.switchOver(awaitLocalCoordinator(), successorId);
      case AdminRequest.AddLearner(int learnerId, String address) -> addLearner(learnerId, address);
      case AdminRequest.Promote(int learnerId) ->
          changeIfPlacementAllows(
              new MembershipChange.Promote(learnerId), learnerId, Member.NO_NODE);
      case AdminRequest.ForcePromote(int learnerId) ->
          changeMembership(new MembershipChange.Promote(learnerId));
      case AdminRequest.Remove(int memberId) ->
          changeIfPlacementAllows(new MembershipChange.Remove(memberId), Member.NO_NODE, memberId);
      case AdminRequest.ForceRemove(int memberId) ->
          changeMembership(new MembershipChange.Remove(memberId));
      case AdminRequest.SetSpare(int learnerId, boolean isSpare) ->
          changeMembership(new MembershipChange.SetSpare(learnerId, isSpare));
      case AdminRequest.StartVerification() -> verifier.startVerification(awaitLocalCoordinator());
      case AdminRequest.GetChecksum(long lsn, boolean urgent) -> checksums.getChecksum(lsn, urgent);
      case AdminRequest.Diagnose(DiagnosticRequest inner) -> diagnostics.handleRequest(inner);
      case AdminRequest.ServeSlot(SlotRequest inner) -> logicalReplication.handleRequest(inner);
      case AdminRequest.RebuildRows(long lsn) -> {
        replica.reportFailure(
            new DamagedRowsException(
                "the checksum of the rows at LSN " + lsn + " differs from the majority's"));
        yield true;
      }
      case AdminRequest.RecordBackup(var backup) ->
          backupRegistry.recordBackup(awaitLocalCoordinator(), backup);
      case AdminRequest.RecordArchive(var position) ->
          backupRegistry.recordArchive(awaitLocalCoordinator(), position);
      case AdminRequest.ReleaseArchive() -> backupRegistry.releaseArchive(awaitLocalCoordinator());
      case AdminRequest.ListLocks() -> LockView.encodeLocks(awaitLocalCoordinator().listLocks());
    };
  }

  private boolean addLearner(int learnerId, String address) {
    try {
      PeerDirectory.parseAddress(address);
    } catch (IllegalArgumentException e) {
      throw new AdminException(String.valueOf(e.getMessage()));
    }
    // The log has no address for an original member, so the protocol cannot check these.
    for (NodeStatus.Member member :
        awaitResult(replica.requestNodeStatus(), TIMEOUT, "the status").members()) {
      if (member.nodeId() == learnerId || member.peerAddress().equals(address)) {
        throw new AdminException(
            "node " + member.nodeId() + " is already a member at " + member.peerAddress());
      }
    }
    return changeMembership(new MembershipChange.AddLearner(learnerId, address));
  }

  /** It is synchronized, so that two changes are not checked against the same members. */
  private synchronized boolean changeIfPlacementAllows(
      MembershipChange change, int promotedId, int removedId) {
    awaitLocalCoordinator();
    List<NodeStatus.Member> members =
        awaitResult(replica.requestNodeStatus(), TIMEOUT, "the status").members();
    if (PlacementRules.awaitsPlacement(members, promotedId)) {
      throw new AdminException("node " + promotedId + " has not yet reported its zone");
    }
    String violation = PlacementRules.findViolation(members, promotedId, removedId);
    if (violation != null) {
      throw new AdminException(violation);
    }
    return changeMembership(change);
  }

  private boolean changeMembership(MembershipChange change) {
    awaitLocalCoordinator();
    if (change instanceof MembershipChange.Promote(int learnerId)) {
      requireCopiedLog(learnerId);
    }
    awaitResult(replica.changeMembership(change), TIMEOUT, "the change to commit; it still may");
    return true;
  }

  /** A promotion precedes the removal of a voter, which may have the last copy of that log. */
  private void requireCopiedLog(int learnerId) {
    if (replica.getLogHold().isHeld()
        && replica.getClusterVersion().isAtLeast(ClusterVersion.V5)
        && awaitResult(replica.requestNodeStatus(), TIMEOUT, "the status").members().stream()
            .anyMatch(
                member -> member.nodeId() == learnerId && member.connected() && !member.voter())
        && !logicalReplication.hasCopiedLog(learnerId)) {
      throw new AdminException(
          "node "
              + learnerId
              + " has not yet copied the log for replication slots and the archive");
    }
  }

  private Coordinator awaitLocalCoordinator() {
    CoordinatorView view =
        awaitResult(
            replica
                .getTracker()
                .awaitView(current ->
                    current.localCoordinator() != null || current.coordinatorId() != nodeId),
            TIMEOUT,
            "the takeover");
    if (view.localCoordinator() == null) {
      throw new AdminException("node " + nodeId + " is no longer the coordinator; try again");
    }
    return view.localCoordinator();
  }

  @Override
  public void close() {
    backupRegistry.close();
    logicalReplication.close();
    verifier.close();
    checksums.close();
  }
}
