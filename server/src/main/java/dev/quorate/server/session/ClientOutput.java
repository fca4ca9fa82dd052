package dev.quorate.server.session;

import dev.quorate.pgwire.BackendEncoder;
import dev.quorate.pgwire.MessageTranscoder;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.runtime.SessionState;
import dev.quorate.sql.type.Encoding;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The messages on their way to one client. They are collected in one buffer and sent with one
 * system call when the client is to see them; an idle connection has no buffer.
 */
// A failed write closes the channel, which is all the handling that it needs.
@SuppressWarnings("FutureReturnValueIgnored")
final class ClientOutput implements RowDestination {
  private enum FlushRequest {
    NONE,
    /** Is {@link #DUE} until {@link #deferFlush}. */
    DEFERRABLE,
    /** The messages wait for the next request or keep-alive. */
    DEFERRED,
    DUE
  }

  private static final int INITIAL_BUFFER_BYTES = 512;
  private static final int MAX_BATCHED_BYTES = 4 << 10;
  private static final int FLUSH_THRESHOLD_BYTES = 32 << 10;

  /** At one byte for each keep-alive, this lasts over 15 minutes. */
  private static final int COPY_TAIL_BYTES = 4 << 10;

  /** Buffers are at least half full, so this holds the 4 MiB that Linux buffers for PostgreSQL. */
  private static final int MAX_RUN_AHEAD_BYTES = 8 << 20;

  private final Channel channel;
  private final SessionState session;
  private final SessionTimer timer;
  private final ConnectionMemory memory;
  private final AcknowledgmentMonitor acknowledgments;
  private final Runnable requestedFlush = this::flushIfRequested;
  private @Nullable ByteBuf buffer;

  /** The client's encoding when the buffered messages were written. */
  private Encoding encoding = Encoding.UTF8;

  // The range of the last BindComplete in the buffer. The end is -1 after a flush.
  private int bindStartIndex;
  private int bindEndIndex = -1;

  /** Null unless the channel is behind, or a large buffer is being sent. */
  private @Nullable OutputBacklog backlog;

  /** The encoded end of the last chunk of COPY TO, which precedes any other output. */
  private @Nullable ByteBuf copyTail;

  private boolean allowsCopyInKeepAlives = true;

  /** Whether a CopyInResponse has been written since the last ReadyForQuery. */
  private boolean isCopyInStarted;

  private long resultByteCount;
  private FlushRequest flushRequest = FlushRequest.NONE;

  /** Whether steps have run since the channel became unwritable. Their output is reserved. */
  private boolean hasRunAhead;

  private @Nullable CompletableFuture<Void> writability;

  ClientOutput(Channel channel, SessionState session, SessionTimer timer, ConnectionMemory memory) {
    this.memory = memory;
    acknowledgments = new AcknowledgmentMonitor(channel, AcknowledgmentMonitor.DEFAULT_TIMEOUT);
    this.channel = channel;
    this.session = session;
    this.timer = timer;
  }

  @Override
  public ByteBuf getBuffer() {
    updateEncoding();
    if (buffer == null) {
      // A statement can end after its connection, when nothing would release a pooled buffer.
      buffer =
          channel.isOpen() ? channel.alloc().ioBuffer(INITIAL_BUFFER_BYTES) : Unpooled.buffer();
    }
    return buffer;
  }

  private void updateEncoding() {
    if (encoding != session.getClientEncoding()) {
      flushEarly();
      encoding = session.getClientEncoding();
    }
  }

  /** Flushes, and leaves a requested flush due for the messages that follow. */
  private void flushEarly() {
    FlushRequest request = flushRequest;
    flush();
    flushRequest = request;
  }

  /** Sends {@code messages}, which are no part of a result, at once. */
  void sendAnnouncement(byte[] messages) {
    getBuffer().writeBytes(messages);
    flushEarly();
  }

  /** Returns the total size of the arguments of {@link #writeMessages}. */
  long getResultByteCount() {
    return resultByteCount;
  }

  void writeMessages(byte[] messages) {
    resultByteCount += messages.length;
    if (messages.length <= OutputBacklog.SLICE_BYTES) {
      getBuffer().writeBytes(messages);
    } else {
      // A copy would take direct memory, which Netty's pool keeps at its peak.
      flushEarly();
      updateEncoding();
      send(Unpooled.wrappedBuffer(messages));
    }
  }

  /**
   * Sends a chunk of a result that continues. asyncpg discards the CopyData that precedes another
   * kind of message, so the end of such a chunk is withheld, and its bytes are the keep-alives.
   */
  void writePartialResult(byte[] messages) {
    if (!hasCopyData(messages)) {
      writeMessages(messages);
      return;
    }
    resultByteCount += messages.length;
    flushEarly();
    updateEncoding();
    sendCopyTail();
    ByteBuf chunk = encode(Unpooled.wrappedBuffer(messages));
    int tailIndex = Math.max(chunk.readerIndex(), chunk.writerIndex() - COPY_TAIL_BYTES);
    copyTail = Unpooled.copiedBuffer(chunk.slice(tailIndex, chunk.writerIndex() - tailIndex));
    sendEncoded(chunk.writerIndex(tailIndex));
  }

  private static boolean hasCopyData(byte[] messages) {
    ByteBuffer input = ByteBuffer.wrap(messages);
    int index = 0;
    while (index < messages.length
        && messages[index] != BackendEncoder.DATA_ROW
        && messages[index] != BackendEncoder.COPY_DATA) {
      index += 1 + input.getInt(index + 1);
    }
    return index < messages.length && messages[index] == BackendEncoder.COPY_DATA;
  }

  void writeSignal(BackendEncoder.Signal signal) {
    BackendEncoder.writeSignal(getBuffer(), signal);
  }

  void writeBindComplete() {
    bindStartIndex = getBuffer().writerIndex();
    writeSignal(BackendEncoder.Signal.BIND_COMPLETE);
    bindEndIndex = getBuffer().writerIndex();
  }

  /** Removes the last message, if it is a BindComplete that has not been sent. */
  void discardBindComplete() {
    if (buffer != null && buffer.writerIndex() == bindEndIndex) {
      buffer.writerIndex(bindStartIndex);
      bindEndIndex = -1;
    }
  }

  void writeWarning(SqlState state, String message) {
    if (session.getSettings().isMessageLevelEnabled("WARNING")) {
      BackendEncoder.writeReport(getBuffer(), "WARNING", state.getCode(), message, Map.of());
    }
  }

  @Override
  public CompletableFuture<?> complete(String tag) {
    BackendEncoder.writeCommandComplete(getBuffer(), tag);
    return Steps.DONE;
  }

  /** Marks the messages so far to be sent once the session has nothing more to do right away. */
  void requestFlush() {
    flushRequest = FlushRequest.DUE;
  }

  /** Is {@link #requestFlush} for a reply that the client does not need before the next one. */
  void requestDeferrableFlush() {
    flushRequest = flushRequest == FlushRequest.NONE ? FlushRequest.DEFERRABLE : FlushRequest.DUE;
  }

  /** Lets a deferrable reply share the packet of the next, whose request has arrived in full. */
  void deferFlush() {
    if (flushRequest == FlushRequest.DEFERRABLE) {
      flushRequest = FlushRequest.DEFERRED;
    }
  }

  private boolean isFlushRequested() {
    return flushRequest == FlushRequest.DUE || flushRequest == FlushRequest.DEFERRABLE;
  }

  void flushIfRequested() {
    if (isFlushRequested()) {
      flush();
    }
  }

  /** Is {@link #flushIfRequested}, but leaves to {@code batch} what cannot stall the channel. */
  void flushIfRequested(FlushBatch batch) {
    if (isFlushRequested()
        && buffer != null
        && buffer.readableBytes() <= MAX_BATCHED_BYTES
        && backlog == null
        && channel.bytesBeforeUnwritable() > 2 * MAX_BATCHED_BYTES) {
      batch.addFlush(requestedFlush);
    } else {
      flushIfRequested();
    }
  }

  /** Returns whether there are messages that no flush has been requested for. */
  boolean hasWithheldMessages() {
    return !isFlushRequested() && buffer != null && buffer.isReadable();
  }

  void flushIfFull() {
    if (buffer != null && buffer.readableBytes() >= FLUSH_THRESHOLD_BYTES) {
      flush();
    }
  }

  void flush() {
    ByteBuf messages = buffer;
    buffer = null;
    bindEndIndex = -1;
    flushRequest = FlushRequest.NONE;
    if (messages != null) {
      send(messages);
    }
  }

  /** Sends the messages so far. The result completes, in a later task, when more may follow. */
  CompletableFuture<?> drain() {
    flush();
    CompletableFuture<Void> drained = new CompletableFuture<>();
    if (channel.isWritable()) {
      channel.eventLoop().execute(() -> drained.complete(null));
    } else {
      writability = drained;
      recordUnsentBytes();
      timer.startClientWait();
      resumeIfInputIsFull();
    }
    return drained;
  }

  /** Returns whether the next step must first wait for {@link #drain}. */
  boolean needsDrain() {
    return isStalled() && !tryRunAhead();
  }

  void resumeIfInputIsFull() {
    if (writability != null && tryRunAhead()) {
      endDrain(writability);
    }
  }

  /**
   * A client such as pgjdbc can send a whole batch before it reads. If its input is full as well,
   * waiting for it would be a deadlock, so output is buffered while memory is plentiful.
   */
  private boolean tryRunAhead() {
    if (channel.config().isAutoRead()
        || !channel.isOpen()
        || !memory.mayReadAhead()
        || (backlog != null && backlog.getMemoryBytes() >= MAX_RUN_AHEAD_BYTES)) {
      return false;
    }
    hasRunAhead = true;
    return true;
  }

  private void endDrain(CompletableFuture<Void> drained) {
    writability = null;
    timer.endClientWait();
    channel.eventLoop().execute(() -> drained.complete(null));
  }

  private void recordUnsentBytes() {
    long backlogBytes = backlog == null ? 0 : backlog.getMemoryBytes();
    // A closed channel reports no limit to what it holds.
    memory.setOutputBytes(channel.isOpen() ? channel.bytesBeforeWritable() + backlogBytes : 0);
  }

  void handleWritable() {
    sendBacklog();
    CompletableFuture<Void> drained = writability;
    if (drained == null && !hasRunAhead) {
      return;
    }
    if (backlog != null || !channel.isWritable()) {
      recordUnsentBytes();
      return;
    }
    hasRunAhead = false;
    memory.setOutputBytes(0);
    if (drained != null) {
      endDrain(drained);
    }
  }

  /** Returns whether the session waits for the client to read. */
  boolean isStalled() {
    return !channel.isWritable();
  }

  /** Go's lib/pq fails on a ParameterStatus between CopyInResponse and ReadyForQuery. */
  void disableCopyInKeepAlives() {
    allowsCopyInKeepAlives = false;
  }

  void startCopyIn() {
    isCopyInStarted = true;
  }

  /** Follows each ReadyForQuery. A later keep-alive must not overtake that in the buffer. */
  void endCopyIn() {
    if (isCopyInStarted && !allowsCopyInKeepAlives) {
      flush();
    }
    isCopyInStarted = false;
  }

  /** Sends a message that is valid at any time and changes nothing, ahead of the buffered ones. */
  void sendKeepAlive() {
    if (flushRequest == FlushRequest.DEFERRED) {
      flush();
    }
    if (isCopyInStarted && !allowsCopyInKeepAlives) {
      return;
    }
    if (copyTail != null) {
      if (copyTail.isReadable()) {
        sendEncoded(Unpooled.buffer(1).writeByte(copyTail.readByte()));
      }
      return;
    }
    ByteBuf message = channel.alloc().ioBuffer();
    BackendEncoder.writeParameterStatus(message, "in_hot_standby", "off");
    send(message);
  }

  private void send(ByteBuf utf8Messages) {
    sendCopyTail();
    sendEncoded(encode(utf8Messages));
  }

  private void sendCopyTail() {
    ByteBuf tail = copyTail;
    if (tail != null) {
      copyTail = null;
      sendEncoded(tail);
    }
  }

  private ByteBuf encode(ByteBuf utf8Messages) {
    return encoding == Encoding.UTF8
        ? utf8Messages
        : MessageTranscoder.transcode(utf8Messages, encoding.getCharset());
  }

  private void sendEncoded(ByteBuf messages) {
    if (!messages.isReadable()) {
      messages.release();
    } else if (backlog == null
        && !hasRunAhead
        && messages.readableBytes() <= OutputBacklog.SLICE_BYTES) {
      channel.writeAndFlush(messages, channel.voidPromise());
      acknowledgments.handleWrite();
    } else if (channel.isOpen()) {
      backlog = backlog == null ? new OutputBacklog(channel) : backlog;
      backlog.add(messages);
      sendBacklog();
      if (hasRunAhead) {
        recordUnsentBytes();
      }
    } else {
      messages.release();
    }
  }

  private void sendBacklog() {
    OutputBacklog current = backlog;
    if (current != null) {
      current.sendSlices();
      acknowledgments.handleWrite();
      if (current.isEmpty()) {
        backlog = null;
      }
    }
  }

  /** Returns whether a step is waiting for {@link #drain}. */
  boolean isDraining() {
    return writability != null;
  }

  /** Hands over the flushed messages that the channel lacks. No waiting step resumes. */
  OutputBacklog detachBacklog() {
    OutputBacklog detached = backlog == null ? new OutputBacklog(channel) : backlog;
    backlog = null;
    writability = null;
    return detached;
  }

  void close() {
    memory.setOutputBytes(0);
    if (copyTail != null) {
      copyTail.release();
      copyTail = null;
    }
    if (backlog != null) {
      backlog.close();
      backlog = null;
    }
    if (buffer != null) {
      buffer.release();
      buffer = null;
    }
  }
}
