package dev.quorate.server.subscription;

import java.nio.ByteBuffer;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CancellationException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.postgresql.replication.LogSequenceNumber;
import org.postgresql.replication.PGReplicationStream;

/**
 * Reads and decodes a slot's stream on a thread of its own. It keeps reporting to the publisher
 * while the applier waits for a lock, so the publisher does not close the connection.
 */
final class StreamReceiver implements AutoCloseable {
  private static final int MAX_CHUNK_MESSAGES = 2_000;
  private static final int MAX_CHUNK_BYTES = 1 << 20;
  private static final int MAX_QUEUED_CHUNKS = 4;
  private static final long POLL_TIMEOUT_MILLIS = 100;

  /** After it, many transactions share a read and a commit, and the publisher's sends coalesce. */
  private static final long IDLE_NANOS = Duration.ofMillis(10).toNanos();

  private static final long REPORT_INTERVAL_NANOS = Duration.ofMillis(200).toNanos();

  /** The driver hides keepalives, so after this silence another connection checks the slot. */
  private static final long PROBE_INTERVAL_NANOS = GuardedSocket.PROBE_INTERVAL.toNanos();

  private final Cancellation cancellation;
  private final RowPrefetcher prefetcher;
  private final Publisher publisher;
  private final PGReplicationStream stream;
  private final BlockingQueue<List<StreamMessage>> chunks =
      new ArrayBlockingQueue<>(MAX_QUEUED_CHUNKS);
  private final AtomicLong confirmedLsn = new AtomicLong();
  private volatile @Nullable Throwable failure;
  private volatile boolean isClosed;

  /** A chunk with a large message. No further one is read until the applier has applied it. */
  private volatile @Nullable List<StreamMessage> largeChunk;

  private final Semaphore appliedLargeChunks = new Semaphore(0);

  // Only the applier uses these.
  private long lastChunkNanos = System.nanoTime();
  private boolean isApplyingLargeChunk;

  /** Only the receiving thread uses it. */
  private long lastReportNanos = System.nanoTime() - REPORT_INTERVAL_NANOS;

  private StreamReceiver(
      Cancellation cancellation,
      RowPrefetcher prefetcher,
      Publisher publisher,
      PGReplicationStream stream) {
    this.cancellation = cancellation;
    this.prefetcher = prefetcher;
    this.publisher = publisher;
    this.stream = stream;
  }

  /** Starts to read {@code stream}, which belongs to {@code publisher}. */
  static StreamReceiver start(
      Publisher publisher,
      PGReplicationStream stream,
      RowPrefetcher prefetcher,
      Cancellation cancellation) {
    StreamReceiver receiver = new StreamReceiver(cancellation, prefetcher, publisher, stream);
    Thread.ofPlatform().name("subscription-receiver").daemon().start(receiver::run);
    return receiver;
  }

  /** Returns the next messages, or none after a short wait. The previous ones become invalid. */
  @SuppressWarnings("ReferenceEquality") // The large chunk is one object.
  List<StreamMessage> pollChunk() throws SQLException {
    cancellation.throwIfCanceled();
    if (isApplyingLargeChunk) {
      isApplyingLargeChunk = false;
      appliedLargeChunks.release();
    }
    List<StreamMessage> chunk;
    try {
      chunk = chunks.poll(POLL_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
    } catch (InterruptedException _) {
      throw new CancellationException();
    }
    if (chunk != null) {
      lastChunkNanos = System.nanoTime();
      isApplyingLargeChunk = chunk == largeChunk;
      return chunk;
    }
    switch (failure) {
      case null -> {}
      case SQLException e -> throw e;
      case RuntimeException e -> throw e;
      case Throwable e -> throw new IllegalStateException("the stream could not be read", e);
    }
    if (System.nanoTime() - lastChunkNanos > PROBE_INTERVAL_NANOS) {
      publisher.requireLiveSession();
      lastChunkNanos = System.nanoTime();
    }
    return List.of();
  }

  /** Lets the slot discard the transactions before {@code lsn}. It is thread-safe. */
  void confirmLsn(long lsn) {
    confirmedLsn.accumulateAndGet(lsn, Math::max);
  }

  private void run() {
    try {
      receiveMessages();
    } catch (SQLException | InterruptedException | RuntimeException e) {
      failure = e;
    }
  }

  private void receiveMessages() throws SQLException, InterruptedException {
    List<StreamMessage> chunk = new ArrayList<>();
    long chunkBytes = 0;
    boolean isInTransaction = false;
    long announcedLsn = -1;
    long positionNanos = System.nanoTime();
    while (!isClosed) {
      ByteBuffer input = stream.readPending();
      if (input != null && publisher.takeLargeMessage()) {
        addLargeMessage(chunk, input);
        // The received bytes must become garbage.
        input = null;
        queueLargeChunk(chunk);
        chunk = new ArrayList<>();
        chunkBytes = 0;
        continue;
      } else if (input != null) {
        chunkBytes += input.remaining();
        StreamMessage message = StreamMessage.decode(input);
        if (message instanceof StreamMessage.Commit commit) {
          isInTransaction = false;
          announcedLsn = commit.endLsn();
        } else if (message instanceof StreamMessage.Begin) {
          isInTransaction = true;
        }
        if (message != null) {
          chunk.add(message);
        }
        if (chunk.size() < MAX_CHUNK_MESSAGES && chunkBytes < MAX_CHUNK_BYTES) {
          continue;
        }
      } else if (!isInTransaction
          && stream.getLastReceiveLSN().asLong() > announcedLsn
          && System.nanoTime() - positionNanos > REPORT_INTERVAL_NANOS) {
        announcedLsn = stream.getLastReceiveLSN().asLong();
        positionNanos = System.nanoTime();
        chunk.add(new StreamMessage.Position(announcedLsn));
      }
      reportIfDue();
      if (!chunk.isEmpty()) {
        queueChunk(chunk);
        chunk = new ArrayList<>();
      }
      chunkBytes = 0;
      if (input == null) {
        LockSupport.parkNanos(IDLE_NANOS);
      }
    }
  }

  private void addLargeMessage(List<StreamMessage> chunk, ByteBuffer input) {
    RuntimeException refusal = publisher.findMessageRefusal();
    StreamMessage message =
        refusal == null ? StreamMessage.decode(input) : StreamMessage.decodeRefused(input, refusal);
    if (message != null) {
      chunk.add(message);
    }
    publisher.getMessageMemory().releaseCopies();
  }

  /** Returns once {@code chunk} has been applied, and its memory released. */
  private void queueLargeChunk(List<StreamMessage> chunk)
      throws SQLException, InterruptedException {
    largeChunk = chunk;
    offerChunk(chunk);
    while (!isClosed
        && !appliedLargeChunks.tryAcquire(POLL_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)) {
      reportIfDue();
    }
    largeChunk = null;
    publisher.getMessageMemory().releaseMessage();
  }

  private void queueChunk(List<StreamMessage> chunk) throws SQLException, InterruptedException {
    // An applier that keeps up would read the same rows at the same time.
    if (!chunks.isEmpty()) {
      prefetcher.startPrefetch(chunk);
    }
    offerChunk(chunk);
  }

  private void offerChunk(List<StreamMessage> chunk) throws SQLException, InterruptedException {
    while (!isClosed && !chunks.offer(chunk, POLL_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)) {
      reportIfDue();
    }
  }

  /** A report also asks for a keepalive, which has the publisher's position. */
  private void reportIfDue() throws SQLException {
    if (System.nanoTime() - lastReportNanos >= REPORT_INTERVAL_NANOS) {
      LogSequenceNumber lsn = LogSequenceNumber.valueOf(confirmedLsn.get());
      stream.setFlushedLSN(lsn);
      stream.setAppliedLSN(lsn);
      stream.forceUpdateStatus();
      lastReportNanos = System.nanoTime();
    }
  }

  @Override
  public void close() {
    isClosed = true;
    publisher.close();
  }
}
