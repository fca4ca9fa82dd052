package dev.quorate.server.session;

import static java.util.Objects.requireNonNull;

import dev.quorate.pgwire.BackendEncoder;
import dev.quorate.pgwire.Formats;
import dev.quorate.server.execution.Reply;
import dev.quorate.server.execution.Request;
import dev.quorate.server.execution.Request.Step;
import dev.quorate.server.execution.WorkerPool;
import dev.quorate.server.routing.RoutedTransaction;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a statement that the client reads in parts. It asks the statement for no row before
 * the client does, unless it is drained.
 */
final class BufferedResult implements AutoCloseable {
  /** Receives the DataRow messages that a read moves over. */
  interface RowSink {
    void accept(ByteBuffer row);

    /** Follows each batch of a long read, which continues when the result has completed. */
    default CompletableFuture<?> flushRows() {
      return Steps.DONE;
    }

    /** Follows the last row of a read, which ends when the result has completed. */
    default CompletableFuture<?> awaitRows() {
      return Steps.DONE;
    }
  }

  /** Where the rows after the buffered ones are. */
  private enum State {
    /** The transaction's running statement has them, so no other statement can start. */
    RUNNING,
    /** A suspended query has them. */
    SUSPENDED,
    /** There are none. */
    COMPLETE,
    /** They are lost: the statement was stopped at its row limit instead of being paused. */
    TRUNCATED,
    /** They are lost: the statement has failed or was stopped. */
    FAILED
  }

  /** A row of this size is the last of its batch. */
  static final int ROW_BYTES_PER_FLUSH = 256 << 10;

  private final RoutedTransaction transaction;
  private final ClientOutput output;
  private final RowSpool spool;
  private final RowReformatter reformatter;
  private final boolean isWrite;
  private final boolean isScrollable;
  private final PortalRequests portalRequests;

  /** The request that opened the query, while its backend may keep that open. */
  private Request.@Nullable Execute opening;

  private State state = State.RUNNING;

  /** Whether the statement has paused; see {@link Request.Execute#PAUSE_AT_ROW_LIMIT}. */
  private boolean isPausing;

  private String tag = "";

  /** The messages other than rows that were passed on since the client last caught up. */
  private long noticeBytes;

  /** The one-based number of the current row: 0 before the first, and one more after the last. */
  private long position;

  /** Whether a read has failed after it moved {@link #position}. Clients discard its rows. */
  private boolean hasSkippedRows;

  BufferedResult(
      RoutedTransaction transaction,
      PortalRequests portalRequests,
      Request.@Nullable Execute opening,
      ClientOutput output,
      RowSpool spool,
      RowReformatter reformatter,
      boolean isWrite,
      boolean isScrollable) {
    this.transaction = transaction;
    this.portalRequests = portalRequests;
    this.opening = opening;
    this.output = output;
    this.spool = spool;
    this.reformatter = reformatter;
    this.isWrite = isWrite;
    this.isScrollable = isScrollable;
  }

  boolean isRunning() {
    return state == State.RUNNING;
  }

  boolean isSuspended() {
    return state == State.SUSPENDED;
  }

  /** The rows are not needed, but a statement that writes must still run to its end. */
  CompletableFuture<?> abandon() {
    if (isPausing) {
      // It may have locked rows, so a failure of its validation counts.
      return stop().thenApply(Reply::requireSuccess);
    }
    return isWrite ? fill(Long.MAX_VALUE) : stop();
  }

  String getTag() {
    return tag;
  }

  long getPosition() {
    return position;
  }

  /** Returns the number of rows so far. */
  long getRowCount() {
    return spool.getRowCount();
  }

  /** Returns {@code row} for the current settings, to be sent in its stored formats. */
  ByteBuffer reformat(ByteBuffer row) {
    return reformat(row, reformatter.formats);
  }

  /** See {@link RowReformatter#reformat}. */
  ByteBuffer reformat(ByteBuffer row, Formats requested) {
    return reformatter.reformat(row, requested);
  }

  /** Buffers the rows of {@code reply} and passes on its other messages, or throws its error. */
  CompletableFuture<Void> accept(Reply reply) {
    state = reply.isIntermediate() ? State.RUNNING : State.FAILED;
    byte[] messages = reply.requireSuccess().output();
    ByteArrayOutputStream rows = new ByteArrayOutputStream(messages.length);
    for (int offset = 0, size; offset < messages.length; offset += size) {
      size = Reply.getMessageSize(messages, offset);
      if (messages[offset] == BackendEncoder.DATA_ROW) {
        rows.write(messages, offset, size);
      } else {
        output.getBuffer().writeBytes(messages, offset, size);
        noticeBytes += size;
      }
      if (messages[offset] == BackendEncoder.ROW_DESCRIPTION) {
        reformatter.readDescription(
            ByteBuffer.wrap(
                messages, offset + DataRows.HEADER_BYTES, size - DataRows.HEADER_BYTES));
      }
    }
    if (rows.size() > 0) {
      reformatter.recordSettings();
    }
    if (messages.length > 0 && messages[0] == BackendEncoder.PARAMETER_STATUS) {
      // It announces an effect, which must not start before the client can learn of it.
      output.flush();
    }
    String replyTag = reply.tag();
    return (rows.size() > 0 ? spool.append(rows.toByteArray(), reply.countRows()) : Steps.DONE)
        .thenRun(() -> {
          tag = replyTag;
          isPausing |= tag.equals(Reply.PAUSED_TAG);
          if (isRunning()) {
            return;
          }
          if (tag.equals(Reply.SUSPENDED_TAG)) {
            state = opening == null ? State.TRUNCATED : State.SUSPENDED;
          } else {
            state = State.COMPLETE;
            opening = null;
          }
        });
  }

  /** Runs the statement until it has produced {@code rowCount} rows in all, or has ended. */
  CompletableFuture<?> fill(long rowCount) {
    return hasRows(rowCount) ? Steps.DONE : fetchChunk(rowCount).thenCompose(_ -> fill(rowCount));
  }

  private boolean hasRows(long rowCount) {
    return state == State.COMPLETE || getRowCount() >= rowCount;
  }

  private CompletableFuture<?> fetchIfExhausted(long rowCount) {
    return hasRows(position + 1) ? Steps.DONE : fetchChunk(rowCount);
  }

  /** Buffers one more reply, of a statement that is to produce {@code rowCount} rows in all. */
  private CompletableFuture<?> fetchChunk(long rowCount) {
    CompletableFuture<Reply> reply =
        switch (state) {
          case RUNNING -> transaction.submit(Step.CONTINUE);
          case SUSPENDED ->
              portalRequests.fetchRows(requireNonNull(opening), rowCount - getRowCount());
          case TRUNCATED ->
              throw new SqlException(
                  SqlState.INSUFFICIENT_RESOURCES,
                  "the portal was stopped at its row limit, because the coordinator had its limit of "
                      + WorkerPool.MAX_PAUSED_COUNT
                      + " paused portals");
          case COMPLETE, FAILED -> throw createFailedPortalError();
        };
    return reply
        .thenCompose(this::accept)
        .thenCompose(_ -> drainNotices())
        .exceptionallyCompose(this::stopAndFail);
  }

  private CompletableFuture<Void> drainNotices() {
    if (noticeBytes < ROW_BYTES_PER_FLUSH) {
      return CompletableFuture.completedFuture(null);
    }
    noticeBytes = 0;
    return output.drain().thenRun(() -> {});
  }

  /** Ends the statement and ignores the rest of its output. */
  CompletableFuture<Reply> stop() {
    state = State.FAILED;
    return transaction.stopStatement();
  }

  /** Moves over up to {@code count} following rows, and returns how many went to {@code sink}. */
  CompletableFuture<Long> readForward(long count, RowSink sink) {
    long start = position;
    long target = start + Math.min(count, Long.MAX_VALUE - start - 1);
    return runRead(sink, () -> advanceTo(target, sink))
        .thenApply(_ -> Math.max(0, Math.min(position, getRowCount()) - start));
  }

  /** Moves over up to {@code count} preceding rows, and returns how many went to {@code sink}. */
  CompletableFuture<Long> readBackward(long count, RowSink sink) {
    requireScrollable();
    long start = position;
    return runRead(sink, () -> retreatTo(Math.max(0, start - count), sink))
        .thenApply(_ -> Math.max(0, start - Math.max(position, 1)));
  }

  /** Moves to the row numbered {@code target}, and returns 1 if it exists and went to the sink. */
  CompletableFuture<Long> readAt(long target, RowSink sink) {
    if (target <= position && position > 0) {
      requireScrollable();
    }
    return runRead(sink, () -> moveTo(target, sink));
  }

  /** Runs {@code read}, unless an earlier one has lost rows. */
  private <T> CompletableFuture<T> runRead(RowSink sink, Supplier<CompletableFuture<T>> read) {
    if (hasSkippedRows) {
      throw createFailedPortalError();
    }
    long start = position;
    return Steps.DONE
        .thenCompose(_ -> read.get())
        .thenCompose(result -> sink.awaitRows().thenApply(_ -> result))
        .whenComplete((_, failure) -> hasSkippedRows = failure != null && position != start);
  }

  private static SqlException createFailedPortalError() {
    return new SqlException(
        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
        "the portal cannot be run, because its statement failed");
  }

  private CompletableFuture<Long> moveTo(long target, RowSink sink) {
    return fill(target)
        .thenCompose(_ -> spool.loadRow(Math.max(target, 0) - 1))
        .thenCompose(_ -> {
          position = Math.clamp(target, 0, getRowCount() + 1);
          boolean exists = position >= 1 && position <= getRowCount();
          if (exists) {
            sendRow(position, sink);
          }
          return CompletableFuture.completedFuture(exists ? 1L : 0L);
        });
  }

  @Override
  public void close() {
    spool.close();
    if (opening != null) {
      portalRequests.scheduleClose(opening);
      opening = null;
    }
  }

  /** The statement is still running if buffering its rows failed. */
  private CompletableFuture<Void> stopAndFail(Throwable failure) {
    return (isRunning() ? stop() : Steps.DONE)
        .thenCompose(_ -> CompletableFuture.failedFuture(failure));
  }

  private CompletableFuture<?> advanceTo(long target, RowSink sink) {
    transaction.checkNotInterrupted();
    for (int byteCount = 0;
        position < Math.min(target, getRowCount())
            && byteCount < ROW_BYTES_PER_FLUSH
            && !spool.isSpilled(position);
        position++) {
      byteCount += sendRow(position + 1, sink);
    }
    if (!isScrollable) {
      spool.discardBefore(position);
    }
    if (position >= target) {
      return Steps.DONE;
    }
    if (state == State.COMPLETE && position >= getRowCount()) {
      position = getRowCount() + 1;
      return Steps.DONE;
    }
    return output
        .drain()
        .thenCompose(_ -> sink.flushRows())
        .thenCompose(_ -> fetchIfExhausted(target))
        .thenCompose(_ -> spool.loadRow(position))
        .thenCompose(_ -> advanceTo(target, sink));
  }

  private CompletableFuture<?> retreatTo(long target, RowSink sink) {
    transaction.checkNotInterrupted();
    for (int byteCount = 0;
        position > target && byteCount < ROW_BYTES_PER_FLUSH && !spool.isSpilled(position - 2); ) {
      position--;
      byteCount += position == 0 ? 0 : sendRow(position, sink);
    }
    return position == target
        ? Steps.DONE
        : output
            .drain()
            .thenCompose(_ -> sink.flushRows())
            .thenCompose(_ -> spool.loadRow(position - 2))
            .thenCompose(_ -> retreatTo(target, sink));
  }

  private int sendRow(long rowNumber, RowSink sink) {
    ByteBuffer row = spool.readRow(rowNumber - 1);
    int size = row.remaining();
    sink.accept(row);
    return size;
  }

  private void requireScrollable() {
    if (!isScrollable) {
      throw new SqlException(
              SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, "cursor can only scan forward")
          .with(SqlException.Field.HINT, "Declare it with SCROLL option to enable backward scan.");
    }
  }
}
