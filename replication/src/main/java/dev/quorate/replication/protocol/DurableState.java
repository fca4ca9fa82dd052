package dev.quorate.replication.protocol;

import dev.quorate.replication.Configuration;
import dev.quorate.replication.Effects;
import dev.quorate.replication.HighWaterMark;
import dev.quorate.replication.IncarnationVector;
import dev.quorate.replication.LogPosition;
import dev.quorate.replication.Member;
import dev.quorate.replication.MessageBody;
import dev.quorate.replication.Metadata;
import dev.quorate.replication.PeerEvidence;
import dev.quorate.replication.PeerMessage;
import dev.quorate.replication.Startup;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A node's promises: its term, vote, crash vector and durable log end. Each change reaches the
 * high-water mark at once, if the node is proven, and the metadata file at the next flush.
 */
final class DurableState {
  private record HeldMessage(long version, int recipientId, PeerMessage message) {}

  /** Outranks every log. */
  private static final LogPosition UNKNOWN_END = LogPosition.MAX;

  private final int nodeId;
  private final Effects effects;
  private final List<HeldMessage> heldMessages = new ArrayList<>();
  private final StallTimer writeTimer = new StallTimer();

  private Metadata metadata;
  private LogPosition durableEnd;
  private boolean proven;

  /** The log end before a known loss of events. Only the fact of the loss survives a restart. */
  private LogPosition lostEnd = LogPosition.ORIGIN;

  /**
   * The lower bound of every mark until the node is proven, since its disk may be replaced again.
   */
  private @Nullable HighWaterMark evidenceMark;

  /** The log end in the mark that this unproven node found, if that mark states one. */
  private LogPosition markedEnd = LogPosition.ORIGIN;

  /** The last cluster whose mark {@link #adoptEarlierDiskMark} has read. */
  private long checkedClusterId = Configuration.NO_CLUSTER;

  /** Counts metadata changes: durable ≤ writing ≤ current. */
  private long version;

  private long writingVersion;
  private long durableVersion;

  DurableState(Startup startup, TermIndex terms, Effects effects) {
    this.effects = effects;
    nodeId = startup.nodeId();
    metadata = startup.metadata();
    durableEnd = terms.getEnd();
    HighWaterMark mark = startup.highWaterMark();
    if (mark == null || !mark.proven()) {
      adoptEvidenceMark(mark != null ? mark : startup.foreignMark());
    } else if (isSameCluster(mark.metadata()) && terms.covers(mark.durableEnd())) {
      proven = true;
      replaceMetadata(mark.metadata());
    } else {
      evidenceMark = mark;
      mergePeerIncarnations(mark);
      recordLostEvents(isSameCluster(mark.metadata()) ? mark.durableEnd() : UNKNOWN_END);
    }
    if (evidenceMark != null) {
      recordMarkedEnd(evidenceMark);
    }
  }

  /**
   * A mark is found by its cluster ID, which a disk that started empty first sees in a peer's log.
   */
  void adoptEarlierDiskMark(long clusterId) {
    if (isInitialized() || clusterId == Configuration.NO_CLUSTER || clusterId == checkedClusterId) {
      return;
    }
    checkedClusterId = clusterId;
    HighWaterMark mark = effects.readHighWaterMark(clusterId);
    if (mark != null) {
      adoptEvidenceMark(mark);
      recordMarkedEnd(mark);
    }
  }

  private void recordMarkedEnd(HighWaterMark mark) {
    if (!mark.durableEnd().equals(UNKNOWN_END)) {
      markedEnd = mark.durableEnd();
    }
  }

  /** Takes a mark that cannot prove the disk, but may show that its log has lost events. */
  private void adoptEvidenceMark(@Nullable HighWaterMark mark) {
    if (getEvidence().nodeIds().contains(nodeId)) {
      lostEnd = UNKNOWN_END;
    }
    evidenceMark = mark != null ? mark : new HighWaterMark(metadata, lostEnd, false);
    if (mark != null && durableEnd.compareTo(mark.durableEnd()) < 0) {
      mergePeerIncarnations(mark);
      recordLostEvents(mark.durableEnd());
    }
  }

  /** Messages then carry the mark's peers to the other voters, whose own marks may lack them. */
  private void mergePeerIncarnations(HighWaterMark mark) {
    IncarnationVector merged = getIncarnations().merge(mark.metadata().incarnations());
    setIncarnations(merged.withIncarnation(nodeId, getIncarnations().getIncarnation(nodeId)));
  }

  private boolean isSameCluster(Metadata marked) {
    // The mark is written first, so it never trails the metadata of its own data directory.
    return marked.term() >= metadata.term()
        && (!isInitialized() || marked.clusterId() == metadata.clusterId());
  }

  long getClusterId() {
    return metadata.clusterId();
  }

  boolean isInitialized() {
    return metadata.clusterId() != Configuration.NO_CLUSTER;
  }

  long getTerm() {
    return metadata.term();
  }

  int getVotedFor() {
    return metadata.votedFor();
  }

  IncarnationVector getIncarnations() {
    return metadata.incarnations();
  }

  boolean isProven() {
    return proven;
  }

  void setProven(boolean proven) {
    if (proven) {
      setEvidence(PeerEvidence.NONE);
      lostEnd = LogPosition.ORIGIN;
      markedEnd = LogPosition.ORIGIN;
      evidenceMark = null;
    }
    this.proven = proven;
    if (proven) {
      writeMark();
    } else {
      heldMessages.clear();
      evidenceMark = new HighWaterMark(metadata, durableEnd).toUnproven(evidenceMark);
      effects.writeHighWaterMark(evidenceMark);
    }
  }

  boolean isBootstrapVoter() {
    return metadata.bootstrapVoter();
  }

  /** Set by a vote for an empty log, which only a bootstrap has, and cleared by the first sync. */
  void setBootstrapVoter(boolean bootstrapVoter) {
    update(
        new Metadata(getClusterId(), getTerm(), getVotedFor(), getIncarnations(), bootstrapVoter));
  }

  void setClusterId(long clusterId) {
    update(
        new Metadata(clusterId, getTerm(), getVotedFor(), getIncarnations(), isBootstrapVoter()));
  }

  /** Returns true if {@code term} is new, which clears the vote. */
  boolean advanceTerm(long term) {
    if (term <= getTerm()) {
      return false;
    }
    update(
        new Metadata(getClusterId(), term, Member.NO_NODE, getIncarnations(), isBootstrapVoter()));
    return true;
  }

  void setVote(int candidateId) {
    update(
        new Metadata(
            getClusterId(), getTerm(), candidateId, getIncarnations(), isBootstrapVoter()));
  }

  /** Permits another vote in this term. No candidate may be able to count the previous one. */
  void clearVote() {
    heldMessages.removeIf(held -> held.message().body() instanceof MessageBody.Vote);
    setVote(Member.NO_NODE);
  }

  void setIncarnations(IncarnationVector incarnations) {
    replaceMetadata(metadata.withIncarnations(incarnations));
  }

  /** Must precede the acknowledgment of a higher end, and the cut to a lower one. */
  void setDurableEnd(LogPosition position) {
    if (!position.equals(durableEnd)) {
      durableEnd = position;
      writeMark();
      if (isBootstrapVoter() && position.lsn() > 0) {
        setBootstrapVoter(false);
      }
    }
  }

  PeerEvidence getEvidence() {
    return metadata.evidence();
  }

  void setEvidence(PeerEvidence evidence) {
    replaceMetadata(metadata.withEvidence(evidence));
  }

  /**
   * Adds to the evidence each node of which {@code vector} has a later incarnation than the own
   * crash vector. That one keeps the IDs of removed nodes, which new voters may have reused. A
   * known member of {@code configuration} has merely restarted.
   */
  void recordUnknownNodes(IncarnationVector vector, Configuration configuration) {
    List<Integer> unknownIds = new ArrayList<>(vector.incarnations().keySet());
    unknownIds.removeIf(id -> {
      long knownIncarnation = getIncarnations().getIncarnation(id);
      return vector.getIncarnation(id) <= knownIncarnation
          || (knownIncarnation != 0 && configuration.findMember(id) != null);
    });
    setEvidence(getEvidence().withNodeIds(unknownIds));
  }

  /** Records that the log of this unproven node once ended at {@code formerEnd}. */
  void recordLostEvents(LogPosition formerEnd) {
    if (formerEnd.compareTo(lostEnd) > 0) {
      lostEnd = formerEnd;
    }
    replaceMetadata(metadata.withLostEvents(nodeId));
  }

  /** Returns true if this node might have refused {@code logEnd} before it lost events. */
  boolean mayLackLostEvents(LogPosition logEnd) {
    return logEnd.compareTo(lostEnd) < 0;
  }

  /** Returns true if a mark shows that this node once had a better log than {@code logEnd}. */
  boolean lacksMarkedEvents(LogPosition logEnd) {
    return logEnd.compareTo(markedEnd) < 0;
  }

  /** Changes everything but the evidence. */
  private void update(Metadata changed) {
    replaceMetadata(changed.withEvidence(getEvidence()));
  }

  private void replaceMetadata(Metadata changed) {
    if (!changed.equals(metadata)) {
      metadata = changed;
      version++;
      writeMark();
    }
  }

  private void writeMark() {
    if (proven) {
      effects.writeHighWaterMark(new HighWaterMark(metadata, durableEnd));
    }
  }

  long getVersion() {
    return version;
  }

  boolean isDurable(long requiredVersion) {
    return durableVersion >= requiredVersion;
  }

  /** Returns the age of the outstanding metadata write, or 0. */
  long getWriteWaitMillis(long nowMillis) {
    return writeTimer.getStallMillis(nowMillis);
  }

  /** Sends once the current metadata is durable. A retry replaces its predecessor's message. */
  void sendWhenDurable(int recipientId, PeerMessage message) {
    long requiredVersion = version;
    heldMessages.removeIf(held ->
        held.version() == requiredVersion
            && held.recipientId() == recipientId
            && held.message().body().getClass() == message.body().getClass());
    heldMessages.add(new HeldMessage(requiredVersion, recipientId, message));
  }

  void flush(long nowMillis) {
    if (writingVersion == durableVersion && version > durableVersion) {
      writingVersion = version;
      effects.writeMetadata(metadata);
    }
    writeTimer.update(nowMillis, writingVersion > durableVersion, durableVersion);
    while (!heldMessages.isEmpty() && isDurable(heldMessages.getFirst().version())) {
      HeldMessage held = heldMessages.removeFirst();
      effects.send(held.recipientId(), held.message());
    }
  }

  void onMetadataWritten() {
    durableVersion = writingVersion;
  }
}
