package dev.quorate.sql.executor;

import dev.quorate.sql.type.Values;
import dev.quorate.transaction.ForkedReader;
import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Runs {@code input} once for each partition of the keys of {@code scan}, on several threads, and
 * concatenates the results in scan order. So the rows, their order and the first error are those of
 * a serial run.
 *
 * <p>It alternates between two phases. In a batch, threads run partitions into buffers until the
 * memory limit. Then the rows are returned, while no other thread runs: the parent can write, lock
 * or wait for its client. See journal/parallel-queries.md.
 *
 * @param layout the slots of {@code input} that are read later
 * @param helperCount the most threads to use besides the statement's own
 * @param hasPartialResults whether {@code input} reduces a partition to a result that does not
 *     shrink with it, such as its groups
 * @param buildMemoryBytes 0 for a query. For a build, which reads each row once and so does not
 *     fill the block cache, the limit that replaces {@code work_mem}
 */
public record Gather(
    Operator input,
    TableScan scan,
    RowLayout layout,
    int helperCount,
    long partitionCount,
    boolean hasPartialResults,
    long buildMemoryBytes)
    implements Operator {
  /** The first batch is one partition with at most this share of the keys. */
  private static final int FIRST_PARTITION_DIVISOR = 256;

  /** A partition asks for buffer memory in these units. */
  private static final int CHUNK_BYTES = 32 << 10;

  @Override
  public Cursor open(Object[] frame, QueryContext context) {
    return new GatherCursor(this, frame, context);
  }

  @Override
  public OperatorDescription describe() {
    return OperatorDescription.of("Gather", input).withDetail("Workers Planned", helperCount);
  }

  private static final class GatherCursor implements Cursor {
    private final Gather gather;
    private final Object[] frame;
    private final QueryContext context;
    private final ForkedReader reader;

    // During a batch, these are guarded by the cursor's monitor.
    private final SpanPartitioner partitioner;
    private final Workspace.Reservation memory;
    private final ArrayDeque<Partition> batch = new ArrayDeque<>();
    private long partitionKeyCount;
    private long bufferedBytes;
    private boolean hasFailed;
    private boolean hasOverflowed;

    private boolean isStarted;

    GatherCursor(Gather gather, Object[] frame, QueryContext context) {
      this.gather = gather;
      this.frame = frame;
      this.context = context;
      List<KeyBounds.Span> spans = gather.scan.recordSpans(frame, context);
      reader = context.getReader().fork();
      partitioner = new SpanPartitioner(spans, gather.scan.isReverse(), reader);
      partitionKeyCount = 1 + partitioner.getTotalKeyCount() / gather.partitionCount;
      if (gather.buildMemoryBytes > 0) {
        reader.bypassBlockCache();
        memory = context.getWorkspace().createReservation(gather.buildMemoryBytes);
      } else {
        memory = context.getWorkspace().createReservation();
      }
    }

    @Override
    public boolean next() {
      while (!batch.isEmpty() || partitioner.hasNext()) {
        if (batch.isEmpty()) {
          runBatch();
        }
        Object[] row = batch.getFirst().takeRow();
        if (row != null) {
          context.chargeWork(1);
          gather.layout.restoreRow(row, frame);
          return true;
        }
        batch.removeFirst();
      }
      return false;
    }

    private void runBatch() {
      if (hasOverflowed && !gather.hasPartialResults) {
        // The rest of a partition that overflows is read serially, so make that rare.
        partitionKeyCount = 1 + partitionKeyCount / 2;
      }
      hasOverflowed = false;
      bufferedBytes = 0;
      if (isStarted) {
        HelperThreads.runTogether(
            Math.min(gather.helperCount, reader.getMaxThreadCount() - 1), this::runPartitions);
        return;
      }
      // A small partition builds the shared hash tables first, while the helpers are free for that.
      isStarted = true;
      long keyCount = 1 + partitioner.getTotalKeyCount() / FIRST_PARTITION_DIVISOR;
      addPartition(Math.min(keyCount, partitionKeyCount)).fillBuffer();
    }

    private void runPartitions() {
      for (Partition next = claimPartition(); next != null; next = claimPartition()) {
        next.fillBuffer();
      }
    }

    /** Half of the memory is left for the running partitions to finish in. */
    private synchronized @Nullable Partition claimPartition() {
      return partitioner.hasNext() && !hasFailed && memory.tryCover(2 * bufferedBytes)
          ? addPartition(partitionKeyCount)
          : null;
    }

    private Partition addPartition(long keyCount) {
      batch.add(new Partition(partitioner.takePartition(keyCount)));
      return batch.getLast();
    }

    private synchronized boolean tryReserve(long bytes) {
      bufferedBytes += bytes;
      hasOverflowed |= !memory.tryCover(bufferedBytes);
      return !hasOverflowed;
    }

    private synchronized void recordFailure() {
      hasFailed = true;
    }

    @Override
    public void close() {
      batch.forEach(Partition::close);
      batch.clear();
      memory.release();
      reader.close();
    }

    /** One execution of the input, on a frame and a reader of its own. */
    private final class Partition {
      private final Object[] ownFrame = FrameCache.copyFrame(frame);
      private final ForkedReader ownReader = reader.fork();
      private final QueryContext ownContext = context.fork(ownReader, frame);
      private final ArrayDeque<Object[]> buffer = new ArrayDeque<>();

      /** Null before the partition has started and after it has ended. */
      private @Nullable Cursor source;

      private @Nullable Throwable failure;

      Partition(SpanPartitioner.Spans spans) {
        ownFrame[gather.scan.partitionSlot()] = spans;
        ownReader.setThrottle(HelperThreads::yieldIfContended);
      }

      void fillBuffer() {
        try {
          source = gather.input.open(ownFrame, ownContext);
          long bytes = 0;
          for (Object[] row = readRow(); row != null; row = readRow()) {
            buffer.add(row);
            bytes += Values.estimateRowBytes(row);
            if (bytes >= CHUNK_BYTES) {
              if (!tryReserve(bytes)) {
                return;
              }
              bytes = 0;
            }
          }
          tryReserve(bytes);
        } catch (RuntimeException | Error e) {
          failure = e;
          recordFailure();
        }
      }

      Object @Nullable [] takeRow() {
        if (!buffer.isEmpty()) {
          return buffer.removeFirst();
        }
        return switch (failure) {
          case null -> readRow();
          case Error error -> throw error;
          default -> throw (RuntimeException) failure;
        };
      }

      private Object @Nullable [] readRow() {
        if (source == null) {
          return null;
        }
        if (source.next()) {
          return gather.layout.captureRow(ownFrame);
        }
        ownReader.reportWork();
        close();
        return null;
      }

      void close() {
        if (source != null) {
          source.close();
          source = null;
          FrameCache.releaseFrame(ownFrame);
        }
        ownReader.close();
      }
    }
  }
}
