package dev.quorate.sql.type;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Builds the binary format of an array or a record. */
final class BinaryOutput extends ByteArrayOutputStream {
  private final Encoding encoding;

  BinaryOutput(Encoding encoding) {
    this.encoding = encoding;
  }

  void writeInt(int value) {
    writeBytes(ByteBuffer.allocate(Integer.BYTES).putInt(value).array());
  }

  /** Writes the length of {@code value}, or -1 for null, and then its binary format. */
  void writeValue(DataType type, @Nullable Object value) {
    if (value == null) {
      writeInt(-1);
    } else {
      byte[] bytes = type.formatBinary(value, encoding);
      writeInt(bytes.length);
      writeBytes(bytes);
      Texts.checkLength(size() / 4);
    }
  }
}
