package dev.quorate.server.admin;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.quorate.server.diagnostics.DiagnosticRequest;
import dev.quorate.server.logical.SlotRequest;

/** Work that one node asks of another. Its JSON form is part of the peer format. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
@JsonSubTypes({
  @JsonSubTypes.Type(AdminRequest.SwitchOver.class),
  @JsonSubTypes.Type(AdminRequest.AddLearner.class),
  @JsonSubTypes.Type(AdminRequest.Promote.class),
  @JsonSubTypes.Type(AdminRequest.Remove.class),
  @JsonSubTypes.Type(AdminRequest.ForcePromote.class),
  @JsonSubTypes.Type(AdminRequest.ForceRemove.class),
  @JsonSubTypes.Type(AdminRequest.SetSpare.class),
  @JsonSubTypes.Type(AdminRequest.StartVerification.class),
  @JsonSubTypes.Type(AdminRequest.GetChecksum.class),
  @JsonSubTypes.Type(AdminRequest.RebuildRows.class),
  @JsonSubTypes.Type(AdminRequest.RecordBackup.class),
  @JsonSubTypes.Type(AdminRequest.RecordArchive.class),
  @JsonSubTypes.Type(AdminRequest.ReleaseArchive.class),
  @JsonSubTypes.Type(AdminRequest.Diagnose.class),
  @JsonSubTypes.Type(AdminRequest.ServeSlot.class),
  @JsonSubTypes.Type(AdminRequest.ListLocks.class)
})
sealed interface AdminRequest {
  record SwitchOver(int successorId) implements AdminRequest {}

  record AddLearner(int nodeId, String address) implements AdminRequest {}

  record Promote(int nodeId) implements AdminRequest {}

  record Remove(int nodeId) implements AdminRequest {}

  /** Promotes without the placement rules, from cluster version 4. */
  record ForcePromote(int nodeId) implements AdminRequest {}

  /** Removes without the placement rules, from cluster version 4. */
  record ForceRemove(int nodeId) implements AdminRequest {}

  /** From cluster version 4. */
  record SetSpare(int nodeId, boolean spare) implements AdminRequest {}

  record StartVerification() implements AdminRequest {}

  /** Polls a checksum; {@code urgent} raises its rate, because an operator waits for it. */
  record GetChecksum(long lsn, boolean urgent) implements AdminRequest {}

  record Diagnose(DiagnosticRequest request) implements AdminRequest {}

  /** From cluster version 4. */
  record ServeSlot(SlotRequest request) implements AdminRequest {}

  /** Tells a node that a majority has other rows at {@code lsn}. */
  record RebuildRows(long lsn) implements AdminRequest {}

  record RecordBackup(BackupStatus.LastBackup backup) implements AdminRequest {}

  record RecordArchive(BackupStatus.ArchivePosition position) implements AdminRequest {}

  record ReleaseArchive() implements AdminRequest {}

  record ListLocks() implements AdminRequest {}
}
