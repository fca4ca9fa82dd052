package dev.quorate.replication;

import java.nio.ByteBuffer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.zip.CRC32C;

/** The frame of a stored record: version (1 byte), body size (4), CRC32C of the body (4), body. */
final class Wire {
  private static final int HEADER_BYTES = 9;

  private Wire() {}

  static byte[] encodeRecord(int version, Consumer<WireWriter> bodyEncoder) {
    int bodySize = WireWriter.measure(bodyEncoder);
    ByteBuffer record = ByteBuffer.allocate(HEADER_BYTES + bodySize);
    ByteBuffer body = record.slice(HEADER_BYTES, bodySize);
    bodyEncoder.accept(new WireWriter(body));
    return record.put((byte) version).putInt(bodySize).putInt(computeChecksum(body.flip())).array();
  }

  /** Decodes the record at the position of {@code source}, which does not move. */
  static <T> T decodeRecord(
      String name, int version, ByteBuffer source, Function<WireReader, T> bodyDecoder) {
    ByteBuffer record = source.slice();
    if (record.remaining() < HEADER_BYTES) {
      throw new MalformedDataException(name + " is truncated to " + record.remaining() + " bytes");
    }
    checkVersion(name, version, record.get());
    int bodySize = record.getInt();
    int checksum = record.getInt();
    if (bodySize < 0 || bodySize > record.remaining()) {
      throw new MalformedDataException(name + " has the invalid size " + bodySize);
    }
    if (checksum != computeChecksum(record.slice(HEADER_BYTES, bodySize))) {
      throw new MalformedDataException(name + " has a checksum mismatch");
    }
    return WireReader.decode(name, record.slice(HEADER_BYTES, bodySize), bodyDecoder);
  }

  /** Returns the bytes that follow the valid record at the position of {@code source}. */
  static ByteBuffer sliceAfterRecord(ByteBuffer source) {
    ByteBuffer record = source.slice();
    return record.position(HEADER_BYTES + record.getInt(Byte.BYTES)).slice();
  }

  static void checkVersion(String name, int expected, byte actual) {
    if (Byte.toUnsignedInt(actual) != expected) {
      throw new MalformedDataException(
          "%s has format version %d, but this release reads version %d"
              .formatted(name, Byte.toUnsignedInt(actual), expected));
    }
  }

  private static int computeChecksum(ByteBuffer bytes) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes);
    return (int) checksum.getValue();
  }
}
