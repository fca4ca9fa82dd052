package dev.quorate.replication.simulation;

import dev.quorate.replication.Configuration;
import dev.quorate.replication.LogEvent;
import dev.quorate.replication.SnapshotDescriptor;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/** A fast stand-in for the row store: a write is a number, and the rows are a running digest. */
public final class ModelApplication implements Application {
  private static final int MAX_PADDING_BYTES = 100;

  @Override
  public RowStoreImage getEmptyImage() {
    return new Image(SnapshotDescriptor.EMPTY, 0);
  }

  @Override
  public TransactionWriter beginTransaction(SplittableRandom random) {
    return new TransactionWriter() {
      private long digest;

      @Override
      public byte[] encodeWrite() {
        long value = random.nextLong();
        digest = combine(digest, value);
        return ByteBuffer.allocate(Long.BYTES + random.nextInt(MAX_PADDING_BYTES))
            .putLong(value)
            .array();
      }

      @Override
      public byte[] encodeCommit() {
        return ByteBuffer.allocate(Long.BYTES).putLong(digest).array();
      }
    };
  }

  private static long combine(long digest, long value) {
    return digest * 1_000_003 + value;
  }

  private record Image(SnapshotDescriptor descriptor, long checksum) implements RowStoreImage {
    @Override
    public SnapshotDescriptor getDescriptor() {
      return descriptor;
    }

    @Override
    public SimulatedApplier openApplier() {
      return new Applier(this);
    }
  }

  private static final class Buffer {
    final long firstLsn;
    final long termBeforeFirstLsn;
    long digest;

    Buffer(long firstLsn, long termBeforeFirstLsn) {
      this.firstLsn = firstLsn;
      this.termBeforeFirstLsn = termBeforeFirstLsn;
    }
  }

  private static final class Applier implements SimulatedApplier {
    private final Image start;
    private final Map<Long, Buffer> buffers = new LinkedHashMap<>();
    private long checksum;
    private long lastLsn;
    private long lastTerm;
    private long configurationLsn;
    private Configuration configuration;

    Applier(Image start) {
      this.start = start;
      checksum = start.checksum();
      lastLsn = start.descriptor().replayLsn() - 1;
      lastTerm = start.descriptor().termBeforeReplay();
      configurationLsn = start.descriptor().configurationLsn();
      configuration = start.descriptor().configuration();
    }

    @Override
    public void apply(List<LogEvent> events) {
      for (LogEvent event : events) {
        if (event.getLsn() != lastLsn + 1) {
          throw new AssertionError(event + " is applied after LSN " + lastLsn);
        }
        applyEvent(event, event.getLsn() > start.descriptor().appliedLsn());
        lastLsn = event.getLsn();
        lastTerm = event.getTerm();
      }
    }

    private void applyEvent(LogEvent event, boolean isNew) {
      switch (event.getStatus()) {
        case ACTIVE -> {
          Buffer buffer =
              buffers.computeIfAbsent(
                  event.getTransactionId(), _ -> new Buffer(event.getLsn(), lastTerm));
          buffer.digest = combine(buffer.digest, event.getPayload().getLong());
        }
        case COMMITTED -> {
          Buffer buffer = buffers.remove(event.getTransactionId());
          if (isNew) {
            long digest = buffer == null ? 0 : buffer.digest;
            if (digest != event.getPayload().getLong()) {
              throw new AssertionError(event + " would apply part of its transaction");
            }
            checksum = combine(combine(checksum, event.getTransactionId()), digest);
          }
        }
        case ABORTED -> buffers.remove(event.getTransactionId());
        case OPENING -> buffers.clear();
        case CONFIGURATION -> {
          if (isNew) {
            configurationLsn = event.getLsn();
            configuration = Configuration.decode(event.getPayload());
          }
        }
      }
    }

    @Override
    public long getAppliedLsn() {
      return Math.max(lastLsn, start.descriptor().appliedLsn());
    }

    @Override
    public long computeChecksum() {
      return checksum;
    }

    @Override
    public RowStoreImage createCheckpoint() {
      if (lastLsn <= start.descriptor().appliedLsn()) {
        return start;
      }
      Buffer oldest =
          buffers.isEmpty()
              ? new Buffer(lastLsn + 1, lastTerm)
              : buffers.values().iterator().next();
      return new Image(
          new SnapshotDescriptor(
              lastLsn,
              lastTerm,
              oldest.firstLsn,
              oldest.termBeforeFirstLsn,
              configurationLsn,
              configuration),
          checksum);
    }

    @Override
    public void close() {}
  }
}
