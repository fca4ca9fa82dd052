package dev.quorate.replication;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.quorate.replication.MessageBody.Ballot;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Writes values to a buffer or, without one, only counts bytes, so that a layout exists once. */
final class WireWriter {
  private final @Nullable ByteBuffer target;
  private int size;

  /** If not null, receives what precedes each event and the event itself, which is not copied. */
  private @Nullable List<ByteBuffer> parts;

  private int partStart;
  private int eventBytes;

  WireWriter(@Nullable ByteBuffer target) {
    this.target = target;
  }

  static int measure(Consumer<WireWriter> encoder) {
    WireWriter counter = new WireWriter(null);
    encoder.accept(counter);
    return counter.size;
  }

  /** Returns the output of {@code encoder} in parts, some of which are the events' own arrays. */
  static List<ByteBuffer> encodeInParts(Consumer<WireWriter> encoder) {
    WireWriter counter = new WireWriter(null);
    encoder.accept(counter);

    List<ByteBuffer> parts = new ArrayList<>();
    WireWriter writer = new WireWriter(ByteBuffer.allocate(counter.size - counter.eventBytes));
    writer.parts = parts;
    encoder.accept(writer);
    parts.add(writer.takePart());
    return parts;
  }

  private ByteBuffer takePart() {
    ByteBuffer part =
        Objects.requireNonNull(target).slice(partStart, target.position() - partStart);
    partStart = target.position();
    return part;
  }

  WireWriter putByte(int value) {
    size += Byte.BYTES;
    if (target != null) {
      target.put((byte) value);
    }
    return this;
  }

  WireWriter putInt(int value) {
    size += Integer.BYTES;
    if (target != null) {
      target.putInt(value);
    }
    return this;
  }

  WireWriter putLong(long value) {
    size += Long.BYTES;
    if (target != null) {
      target.putLong(value);
    }
    return this;
  }

  WireWriter putBytes(byte[] value) {
    size += value.length;
    if (target != null) {
      target.put(value);
    }
    return this;
  }

  WireWriter putBoolean(boolean value) {
    return putByte(value ? 1 : 0);
  }

  <T> WireWriter putList(Collection<T> values, BiConsumer<WireWriter, T> elementEncoder) {
    putInt(values.size());
    for (T value : values) {
      elementEncoder.accept(this, value);
    }
    return this;
  }

  WireWriter putEvent(LogEvent event) {
    eventBytes += event.getEncodedSize();
    if (parts == null) {
      return putBytes(event.getEncodedBytes());
    }
    parts.add(takePart());
    parts.add(ByteBuffer.wrap(event.getEncodedBytes()));
    return this;
  }

  WireWriter putPosition(LogPosition position) {
    return putLong(position.term()).putLong(position.lsn());
  }

  WireWriter putBallot(Ballot ballot) {
    return putPosition(ballot.logEnd())
        .putBoolean(ballot.proven())
        .putBoolean(ballot.initialized())
        .putBoolean(ballot.blank());
  }

  WireWriter putIncarnations(IncarnationVector vector) {
    return putList(
        vector.incarnations().entrySet(),
        (out, entry) -> out.putInt(entry.getKey()).putLong(entry.getValue()));
  }

  WireWriter putMetadata(Metadata metadata) {
    return putLong(metadata.clusterId())
        .putLong(metadata.term())
        .putInt(metadata.votedFor())
        .putIncarnations(metadata.incarnations())
        .putBoolean(metadata.bootstrapVoter());
  }

  WireWriter putEvidence(PeerEvidence evidence) {
    return putLong(evidence.commitLsn()).putList(evidence.nodeIds(), WireWriter::putInt);
  }

  WireWriter putTransaction(TransactionEntry entry) {
    return putLong(entry.transactionId())
        .putByte(entry.status().ordinal())
        .putLong(entry.firstLsn())
        .putLong(entry.lastLsn())
        .putLong(entry.eventCount());
  }

  WireWriter putConfiguration(Configuration configuration) {
    return putLong(configuration.clusterId())
        .putList(configuration.members(), WireWriter::putMember);
  }

  WireWriter putHealth(NodeHealth health) {
    return putPlacement(health.placement())
        .putLong(health.majorityRoundTripMillis())
        .putLong(health.stallPercent())
        .putLong(health.avoidingSessionCount())
        .putBoolean(health.isSlow())
        .putBoolean(health.canTakeOver())
        .putBoolean(health.sendsBulkData())
        .putList(health.heardNodeIds(), WireWriter::putInt);
  }

  private WireWriter putMember(Member member) {

    putInt(member.nodeId()).putString(member.address());
    return member.placement().equals(Placement.NONE)
        ? putByte(member.role().ordinal())
        : putByte(member.role().ordinal() | Member.PLACEMENT_FLAG).putPlacement(member.placement());
  }

  private WireWriter putPlacement(Placement placement) {
    return putString(placement.region())
        .putString(placement.zone())
        .putInt(placement.coordinatorPriority());
  }

  private WireWriter putString(String value) {
    byte[] bytes = value.getBytes(UTF_8);
    return putInt(bytes.length).putBytes(bytes);
  }
}
