package dev.quorate.server.session;

import dev.quorate.sql.executor.TemporaryFile;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import java.nio.file.Path;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * Output that its channel has no room for. A channel cannot give back what it has been given, so it
 * gets a slice at a time, and the rest can still move to a file.
 *
 * <p>Invariant: after {@link #sendSlices}, the backlog is empty or the channel is not writable.
 */
// A failed write closes the channel, which is all the handling that it needs.
@SuppressWarnings("FutureReturnValueIgnored")
final class OutputBacklog implements AutoCloseable {
  static final int SLICE_BYTES = 64 << 10;

  private final Channel channel;
  private final ArrayDeque<ByteBuf> buffers = new ArrayDeque<>(2);

  /** From {@link #fileOffset} on, it precedes the buffers. */
  private @Nullable TemporaryFile file;

  private long fileOffset;

  /** A write can report that the channel is writable again before it returns. */
  private boolean isSending;

  OutputBacklog(Channel channel) {
    this.channel = channel;
  }

  /** Takes ownership of {@code messages}. */
  void add(ByteBuf messages) {
    buffers.addLast(messages);
  }

  boolean isEmpty() {
    return buffers.isEmpty() && !hasFileBytes();
  }

  /** Returns the size of the buffers, without what the channel holds. */
  long getMemoryBytes() {
    return buffers.stream().mapToLong(ByteBuf::capacity).sum();
  }

  /** Passes slices to the channel while it is writable. */
  void sendSlices() {
    if (isSending) {
      return;
    }
    isSending = true;
    try {
      while (channel.isWritable() && !isEmpty()) {
        channel.writeAndFlush(takeSlice(), channel.voidPromise());
      }
    } finally {
      isSending = false;
    }
  }

  /** Moves the buffers to a file, once. Another thread may do so while no other method runs. */
  void spill(Path directory) {
    file = new TemporaryFile(directory);
    while (!buffers.isEmpty()) {
      file.append(buffers.getFirst().nioBuffer());
      buffers.removeFirst().release();
    }
  }

  @Override
  public void close() {
    buffers.forEach(ByteBuf::release);
    buffers.clear();
    if (file != null) {
      file.close();
      file = null;
    }
  }

  private boolean hasFileBytes() {
    return file != null && fileOffset < file.getSizeBytes();
  }

  private ByteBuf takeSlice() {
    if (file != null && hasFileBytes()) {
      int length = (int) Math.min(SLICE_BYTES, file.getSizeBytes() - fileOffset);
      fileOffset += length;
      return Unpooled.wrappedBuffer(file.readBytes(fileOffset - length, length));
    }

    // A copy, because a slice would keep the whole buffer allocated.
    ByteBuf first = buffers.getFirst();
    int length = Math.min(SLICE_BYTES, first.readableBytes());
    ByteBuf slice = channel.alloc().ioBuffer(length).writeBytes(first, length);
    if (!first.isReadable()) {
      buffers.removeFirst().release();
    }
    return slice;
  }
}
