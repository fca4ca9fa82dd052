package dev.quorate.server.peer;

import io.netty.buffer.ByteBuf;

/** Sizes the buffer in which a frame of known length arrives. */
public final class FrameBuffers {
  private static final int MIN_LARGE_FRAME_BYTES = 1 << 20;

  /** The read that ends a frame also brings the start of the next. */
  private static final int MAX_READ_BYTES = 1 << 20;

  private FrameBuffers() {}

  /**
   * Makes room for the frame of {@code frameBytes} that starts at the reader index of {@code
   * input}. Netty would grow it 4 MiB at a time, and clear and copy all of it at each step.
   */
  public static void expandForFrame(ByteBuf input, long frameBytes) {
    long missingBytes = frameBytes - input.readableBytes();
    if (frameBytes >= MIN_LARGE_FRAME_BYTES && missingBytes > input.writableBytes()) {
      input.capacity(Math.toIntExact(input.writerIndex() + missingBytes + MAX_READ_BYTES));
    }
  }
}
