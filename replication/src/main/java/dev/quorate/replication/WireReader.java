package dev.quorate.replication;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.quorate.replication.MessageBody.Ballot;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;

/** Reads and range-checks what {@link WireWriter} wrote. */
final class WireReader {
  private final ByteBuffer source;

  private WireReader(ByteBuffer source) {
    this.source = source;
  }

  /** Runs {@code decoder}, which must consume exactly the remaining bytes of {@code source}. */
  static <T> T decode(String name, ByteBuffer source, Function<WireReader, T> decoder) {
    T value;
    try {
      value = decoder.apply(new WireReader(source));
    } catch (BufferUnderflowException e) {
      throw new MalformedDataException(name + " is truncated");
    } catch (IllegalArgumentException e) {
      throw new MalformedDataException(name + " is invalid: " + e.getMessage());
    }
    if (source.hasRemaining()) {
      throw new MalformedDataException(name + " has " + source.remaining() + " trailing bytes");
    }
    return value;
  }

  byte getByte() {
    return source.get();
  }

  long getLong() {
    return source.getLong();
  }

  long getNonNegativeLong() {
    return checkRange("number", source.getLong(), Long.MAX_VALUE - 1);
  }

  long getTerm() {
    return checkRange("term", source.getLong(), TransactionIds.MAX_TERM);
  }

  int getNodeId() {
    return (int) checkRange("node ID", source.getInt(), Member.MAX_NODE_ID);
  }

  boolean getBoolean() {
    return checkRange("boolean", source.get(), 1) == 1;
  }

  <E extends Enum<E>> E getEnum(E[] constants) {
    return constants[(int) checkRange("ordinal", source.get(), constants.length - 1)];
  }

  <T> List<T> getList(Function<WireReader, T> elementDecoder) {
    List<T> values = new ArrayList<>();
    for (int count = getSize(); count > 0; count--) {
      values.add(elementDecoder.apply(this));
    }
    return Collections.unmodifiableList(values);
  }

  LogEvent getEvent() {
    return LogEvent.readFrom(source);
  }

  LogPosition getPosition() {
    return new LogPosition(getTerm(), getNonNegativeLong());
  }

  Ballot getBallot() {
    return new Ballot(getPosition(), getBoolean(), getBoolean(), getBoolean());
  }

  IncarnationVector getIncarnations() {
    SortedMap<Integer, Long> incarnations = new TreeMap<>();
    for (int count = getSize(); count > 0; count--) {
      incarnations.put(getNodeId(), getNonNegativeLong());
    }
    return new IncarnationVector(incarnations);
  }

  Metadata getMetadata() {
    return new Metadata(getLong(), getTerm(), getNodeId(), getIncarnations(), getBoolean());
  }

  PeerEvidence getEvidence() {
    return new PeerEvidence(getNonNegativeLong(), getList(WireReader::getNodeId));
  }

  TransactionEntry getTransaction() {
    return new TransactionEntry(
        getLong(),
        getEnum(EventStatus.values()),
        getNonNegativeLong(),
        getNonNegativeLong(),
        getNonNegativeLong());
  }

  Configuration getConfiguration() {
    return new Configuration(getLong(), getList(WireReader::getMember));
  }

  NodeHealth getHealth() {
    return new NodeHealth(
        getPlacement(),
        getNonNegativeLong(),
        getNonNegativeLong(),
        getNonNegativeLong(),
        getBoolean(),
        getBoolean(),
        getBoolean(),
        getList(WireReader::getNodeId));
  }

  private Member getMember() {
    int nodeId = getNodeId();
    String address = getString();
    int encodedRole = source.get();
    Member.Role[] roles = Member.Role.values();
    Member.Role role =
        roles[(int) checkRange("role", encodedRole & ~Member.PLACEMENT_FLAG, roles.length - 1)];
    boolean hasPlacement = (encodedRole & Member.PLACEMENT_FLAG) != 0;
    return new Member(nodeId, address, role, hasPlacement ? getPlacement() : Placement.NONE);
  }

  private Placement getPlacement() {
    return new Placement(getString(), getString(), source.getInt());
  }

  private String getString() {
    byte[] bytes = new byte[getSize()];
    source.get(bytes);
    return new String(bytes, UTF_8);
  }

  private int getSize() {
    return (int) checkRange("size", source.getInt(), source.remaining());
  }

  private static long checkRange(String name, long value, long max) {
    if (value < 0 || value > max) {
      throw new IllegalArgumentException(name + " " + value + " is not in 0.." + max);
    }
    return value;
  }
}
