package dev.quorate.sql.codec;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;

/** A cursor over the bytes that a {@link ByteWriter} produced. */
final class ByteReader {
  final byte[] bytes;
  int position;

  ByteReader(byte[] bytes, int position) {
    this.bytes = bytes;
    this.position = position;
  }

  int readUnsignedByte() {
    return bytes[position++] & 0xff;
  }

  /** Reads a two's-complement integer of {@code byteCount} bytes. Zero bytes denote 0. */
  long readSigned(int byteCount) {
    long value = byteCount == 0 ? 0 : bytes[position++];
    for (int index = 1; index < byteCount; index++) {
      value = value << 8 | readUnsignedByte();
    }
    return value;
  }

  int readVarint() {
    int value = 0;
    for (int shift = 0; ; shift += 7) {
      byte group = bytes[position++];
      value |= (group & 0x7f) << shift;
      if (group >= 0) {
        return value;
      }
    }
  }

  byte[] readBytes(int byteCount) {
    position += byteCount;
    return Arrays.copyOfRange(bytes, position - byteCount, position);
  }

  String readUtf8(int byteCount) {
    position += byteCount;
    return new String(bytes, position - byteCount, byteCount, UTF_8);
  }
}
