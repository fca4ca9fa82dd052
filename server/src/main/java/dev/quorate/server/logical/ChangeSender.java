package dev.quorate.server.logical;

import dev.quorate.pgwire.BackendEncoder;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.type.DateTimes;
import dev.quorate.transaction.StatementMemory;
import dev.quorate.transaction.TransactionException;
import dev.quorate.transaction.engine.Database;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Streams the changes of a slot to one connection, on a thread of its own. It reads the log only as
 * fast as the consumer reads the connection.
 */
public final class ChangeSender {
  private static final int FLUSH_BYTES = 64 << 10;
  private static final Duration BUSY_POLL_INTERVAL = Duration.ofMillis(4);
  private static final Duration IDLE_POLL_INTERVAL = Duration.ofMillis(20);

  /** How soon the consumer learns of a position that no commit message has reported. */
  private static final long PROGRESS_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private static final long KEEP_ALIVE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** A write that takes longer no longer keeps other streams from wide rows. */
  private static final long STALL_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final byte DATA = 'w';
  private static final byte KEEP_ALIVE = 'k';
  private static final byte STATUS_UPDATE = 'r';
  private static final byte STANDBY_FEEDBACK = 'h';
  private static final int STATUS_UPDATE_BYTES = 2 + 4 * Long.BYTES;

  private final SlotLease lease;
  private final Database database;
  private final Channel channel;
  private final LogDecoder decoder;
  private final long startPosition;
  private final long timeoutNanos;
  private final CompletableFuture<Void> completion = new CompletableFuture<>();

  private final ReadAdmission admission =
      ReadAdmission.forStream(
          this::drainOutput,
          this::countUnsentBytes,
          this::checkRunning,
          ReadAdmission.QUEUE_TIMEOUT);

  private ByteBuf buffer = Unpooled.EMPTY_BUFFER;
  private int lengthIndex;
  private long bufferTimestamp;
  private @Nullable ChannelFuture lastWrite;
  private int lastWriteBytes;
  private long reportedPosition;
  private long keepAliveNanos = System.nanoTime();

  private volatile boolean isStopped;
  private volatile @Nullable TransactionException shedReason;
  private volatile boolean isReplyRequested;
  private volatile boolean isCaughtUp;
  private volatile long sentPosition;
  private volatile long writtenPosition;
  private volatile long appliedPosition;
  private volatile long replyTimestamp;
  private volatile long replyNanos = System.nanoTime();

  ChangeSender(
      SlotLease lease,
      Database database,
      Channel channel,
      Function<PgOutputEncoder.Sink, LogDecoder> decoderFactory,
      long startPosition,
      long timeoutMillis) {
    this.lease = lease;
    this.database = database;
    this.channel = channel;
    this.startPosition = startPosition;
    timeoutNanos =
        timeoutMillis == 0 ? Long.MAX_VALUE : TimeUnit.MILLISECONDS.toNanos(timeoutMillis);
    sentPosition = startPosition;
    decoder = decoderFactory.apply(new Sink());
  }

  /**
   * Starts to write CopyData messages. The result completes when the last has been passed to the
   * channel and the slot is released, or fails with the reason for the stream's end.
   */
  public CompletableFuture<?> start() {
    Thread.ofPlatform().name("slot-" + lease.slot.name()).daemon().start(this::run);
    return completion;
  }

  /** Ends the stream after a whole message. */
  public void stop() {
    isStopped = true;
  }

  /** Handles a CopyData message of the consumer. It does not block. */
  public void handleFeedback(byte[] message) {
    replyNanos = System.nanoTime();
    if (message.length >= STATUS_UPDATE_BYTES && message[0] == STATUS_UPDATE) {
      ByteBuffer input = ByteBuffer.wrap(message).position(1);
      writtenPosition = Math.max(0, input.getLong());
      // A position past the end of the log would skip transactions that have not happened yet.
      lease.confirmPosition(
          Math.min(input.getLong(), Positions.afterEvent(database.getAppliedState().appliedLsn())));
      appliedPosition = Math.max(0, input.getLong());
      replyTimestamp = DateTimes.readClock();
      if (message[STATUS_UPDATE_BYTES - 1] != 0) {
        isReplyRequested = true;
      }
    } else if (message.length == 0 || message[0] != STANDBY_FEEDBACK) {
      throw new SqlException(
          SqlState.PROTOCOL_VIOLATION, "a replication consumer sent an invalid status message");
    }
  }

  SlotRequest.ClaimStatus getStatus(SlotRequest.Consumer consumer) {
    return new SlotRequest.ClaimStatus(
        lease.claim.token(),
        consumer,
        isCaughtUp,
        sentPosition,
        writtenPosition,
        lease.findDurablePosition(),
        appliedPosition,
        replyTimestamp);
  }

  private void run() {
    try {
      try (var _ = StatementMemory.open(reason -> shedReason = reason);
          admission) {
        sendChanges();
      } catch (CancellationException _) {
        // The stream was stopped.
      } finally {
        buffer.release();
      }
      lease.close();
      completion.complete(null);
    } catch (RuntimeException | Error e) {
      completion.completeExceptionally(e);
      lease.closeQuietly();
    }
  }

  private void sendChanges() {
    long progressNanos = System.nanoTime();
    while (true) {
      checkRunning();
      boolean hasProgress = decoder.decodeEvents(_ -> true);
      lease.addCheckpoint(decoder.getCheckpoint(), decoder.getSignificantLsn());
      sentPosition = Math.max(startPosition, Positions.afterEvent(decoder.getDecodedLsn()));
      addKeepAliveIfDue();
      flush();
      long now = System.nanoTime();
      progressNanos = hasProgress ? now : progressNanos;
      // Under load, the pause makes each read and each write cover many transactions.
      if (!hasProgress || decoder.getDecodedLsn() >= database.getAppliedState().appliedLsn()) {
        isCaughtUp = true;
        boolean isIdle = now - progressNanos > KEEP_ALIVE_INTERVAL_NANOS;
        LockSupport.parkNanos((isIdle ? IDLE_POLL_INTERVAL : BUSY_POLL_INTERVAL).toNanos());
      }
    }
  }

  private boolean isKeepAliveDue() {
    long intervalNanos =
        sentPosition > reportedPosition ? PROGRESS_INTERVAL_NANOS : KEEP_ALIVE_INTERVAL_NANOS;
    return isReplyRequested
        || System.nanoTime() - keepAliveNanos >= Math.min(intervalNanos, timeoutNanos / 4);
  }

  private void addKeepAliveIfDue() {
    if (isKeepAliveDue()) {
      long now = System.nanoTime();
      isReplyRequested = false;
      keepAliveNanos = now;
      reportedPosition = sentPosition;
      startCopyData(KEEP_ALIVE)
          .writeLong(sentPosition)
          .writeLong(bufferTimestamp)
          .writeBoolean(now - replyNanos > timeoutNanos / 2);
      BackendEncoder.endMessage(buffer, lengthIndex);
    }
  }

  private ByteBuf startCopyData(byte type) {
    if (!buffer.isReadable()) {
      buffer = Unpooled.buffer(FLUSH_BYTES / 16);
      bufferTimestamp = DateTimes.readClock();
    }
    lengthIndex = BackendEncoder.beginMessage(buffer, BackendEncoder.COPY_DATA);
    return buffer.writeByte(type);
  }

  /** One buffer is filled while the previous one is sent. */
  private void flush() {
    if (!buffer.isReadable()) {
      return;
    }
    awaitLastWrite();
    while (!lease.isValid()) {
      Waits.sleep(IDLE_POLL_INTERVAL);
      checkRunning();
    }
    lastWriteBytes = buffer.readableBytes();
    lastWrite = channel.writeAndFlush(buffer);
    buffer = Unpooled.EMPTY_BUFFER;
  }

  private void drainOutput() {
    flush();
    awaitLastWrite();
  }

  private long countUnsentBytes() {
    return (long) buffer.readableBytes()
        + (lastWrite == null || lastWrite.isDone() ? 0 : lastWriteBytes);
  }

  private void awaitLastWrite() {
    long startNanos = System.nanoTime();
    do {
      checkRunning();
      if (System.nanoTime() - startNanos > STALL_NANOS) {
        admission.leaveQueue();
      }
    } while (lastWrite != null && !lastWrite.awaitUninterruptibly(IDLE_POLL_INTERVAL.toMillis()));
  }

  private void checkRunning() {
    if (isStopped) {
      throw new CancellationException();
    }
    TransactionException reason = shedReason;
    if (reason != null) {
      throw reason;
    }
    lease.checkNotEnded();
    if (System.nanoTime() - replyNanos > timeoutNanos) {
      throw new SqlException(
          SqlState.ADMIN_SHUTDOWN,
          "terminating connection because the consumer of replication slot \"%s\" sent nothing within wal_sender_timeout"
              .formatted(lease.slot.name()));
    }
  }

  private final class Sink implements PgOutputEncoder.Sink {
    /** What precedes {@link #buffer} in a wide message, whose large values are not copied. */
    private final List<ByteBuf> parts = new ArrayList<>();

    private long partBytes;

    @Override
    public ReadAdmission getAdmission() {
      return admission;
    }

    @Override
    public ByteBuf startMessage(long position, int transactionId) {
      reportedPosition = Math.max(reportedPosition, position);
      return startCopyData(DATA).writeLong(position).writeLong(position).writeLong(bufferTimestamp);
    }

    @Override
    public ByteBuf appendValue(ByteBuf output, byte[] value) {
      if (value.length < StatementMemory.MIN_LARGE_BYTES) {
        StatementMemory.reserveStructure(partBytes + 2L * output.writerIndex());
        return output.writeBytes(value);
      }
      partBytes += (long) output.writerIndex() + value.length;
      StatementMemory.reserveStructure(partBytes);
      parts.add(output);
      parts.add(Unpooled.wrappedBuffer(value));
      buffer = Unpooled.buffer();
      return buffer;
    }

    @Override
    public void onProgress() {
      if (isKeepAliveDue()) {
        addKeepAliveIfDue();
        flush();
      }
    }

    @Override
    public void finishMessage() {
      if (!parts.isEmpty()) {
        parts.add(buffer);
        buffer = Unpooled.compositeBuffer(Integer.MAX_VALUE).addComponents(true, parts);
        parts.clear();
        partBytes = 0;
      }
      BackendEncoder.endMessage(buffer, lengthIndex);
      if (buffer.readableBytes() >= FLUSH_BYTES) {
        addKeepAliveIfDue();
        flush();
      }
    }
  }
}
