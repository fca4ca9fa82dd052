package dev.quorate.server.execution;

import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The data of COPY FROM as one stream. */
final class CopyInput extends InputStream {
  private final Supplier<byte @Nullable []> parts;
  private final BooleanSupplier hasPartArrived;
  private ByteArrayInputStream part = new ByteArrayInputStream(Reply.NO_OUTPUT);
  private boolean isAtEnd;

  /** {@code parts} blocks until the next part has arrived, and returns null after the last. */
  CopyInput(Supplier<byte @Nullable []> parts, BooleanSupplier hasPartArrived) {
    this.parts = parts;
    this.hasPartArrived = hasPartArrived;
  }

  @Override
  public int read() {
    return getPart().read();
  }

  @Override
  public int read(byte[] target, int offset, int length) {
    return length == 0 ? 0 : getPart().read(target, offset, length);
  }

  @Override
  public int available() {
    return part.available() > 0 || hasPartArrived.getAsBoolean() ? getPart().available() : 0;
  }

  private ByteArrayInputStream getPart() {
    while (part.available() == 0 && !isAtEnd) {
      byte[] data = parts.get();
      if (data == null) {
        isAtEnd = true;
      } else {
        part = new ByteArrayInputStream(data);
      }
    }
    return part;
  }
}
