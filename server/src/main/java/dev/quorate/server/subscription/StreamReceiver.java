package dev.quorate.server.subscription;

import dev.quorate.sql.catalog.Subscription;
import dev.quorate.sql.error.SqlState;
import java.nio.ByteBuffer;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CancellationException;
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
  private static final long PROBE_INTERVAL_NANOS = Duration.ofSeconds(30).toNanos();

  private final Subscription subscription;
  private final Cancellation cancellation;
  private final RowPrefetcher prefetcher;
  private final Publisher publisher;
  private final PGReplicationStream stream;
  private final BlockingQueue<List<StreamMessage>> chunks =
      new ArrayBlockingQueue<>(MAX_QUEUED_CHUNKS);
  private final AtomicLong confirmedLsn = new AtomicLong();
  private volatile @Nullable Throwable failure;
  private volatile boolean isClosed;

  /** Only the applier uses it. */
  private long lastChunkNanos = System.nanoTime();

  /** Only the receiving thread uses it. */
  private long lastReportNanos = System.nanoTime() - REPORT_INTERVAL_NANOS;

  private StreamReceiver(
      Subscription subscription,
      Cancellation cancellation,
      RowPrefetcher prefetcher,
      Publisher publisher,
      PGReplicationStream stream) {
    this.subscription = subscription;
    this.cancellation = cancellation;
    this.prefetcher = prefetcher;
    this.publisher = publisher;
    this.stream = stream;
  }

  static StreamReceiver start(
      Subscription subscription, long startLsn, RowPrefetcher prefetcher, Cancellation cancellation)
      throws SQLException {
    Publisher publisher = Publisher.connect(subscription, cancellation);
    try {
      StreamReceiver receiver =
          new StreamReceiver(
              subscription, cancellation, prefetcher, publisher, publisher.startStream(startLsn));
      Thread.ofPlatform().name("subscription-receiver").daemon().start(receiver::run);
      return receiver;
    } catch (SQLException | RuntimeException e) {
      publisher.close();
      throw e;
    }
  }

  /** Returns the next messages, or none after a short wait. */
  List<StreamMessage> pollChunk() throws SQLException {
    cancellation.throwIfCanceled();
    List<StreamMessage> chunk;
    try {
      chunk = chunks.poll(POLL_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
    } catch (InterruptedException _) {
      throw new CancellationException();
    }
    if (chunk != null) {
      lastChunkNanos = System.nanoTime();
      return chunk;
    }
    switch (failure) {
      case null -> {}
      case SQLException e -> throw e;
      case RuntimeException e -> throw e;
      case Throwable e -> throw new IllegalStateException("the stream could not be read", e);
    }
    if (System.nanoTime() - lastChunkNanos > PROBE_INTERVAL_NANOS) {
      try (Publisher probe = Publisher.connect(subscription, cancellation)) {
        if (!probe.isSlotActive()) {
          throw new SQLException(
              "the publisher has dropped the stream", SqlState.CONNECTION_FAILURE.getCode());
        }
      }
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
    } catch (SQLException | InterruptedException | RuntimeException | OutOfMemoryError e) {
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
      if (input != null) {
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

  private void queueChunk(List<StreamMessage> chunk) throws SQLException, InterruptedException {
    // An applier that keeps up would read the same rows at the same time.
    if (!chunks.isEmpty()) {
      prefetcher.startPrefetch(chunk);
    }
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
