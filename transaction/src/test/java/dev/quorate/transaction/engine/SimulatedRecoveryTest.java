package dev.quorate.transaction.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.replication.LogEvent;
import dev.quorate.replication.SnapshotDescriptor;
import dev.quorate.replication.simulation.Application;
import dev.quorate.replication.simulation.RowStoreImage;
import dev.quorate.replication.simulation.SimulatedApplier;
import dev.quorate.replication.simulation.Simulation;
import dev.quorate.storage.rows.Keys;
import dev.quorate.storage.rows.RowSnapshot;
import dev.quorate.transaction.apply.Change;
import dev.quorate.transaction.apply.LoggedChanges;
import dev.quorate.transaction.apply.Payload;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Runs the replication simulator with the real applier, RocksDB and checkpoints on every node.
 * Replicas must agree on rows and outcomes at each LSN, through restarts and snapshots.
 */
class SimulatedRecoveryTest {
  private static final int SEED_COUNT = Integer.getInteger("simulation.seedCount", 2);
  private static final long MEMORY_BYTES = 8 << 20;
  private static final int KEY_COUNT = 20;

  @TempDir Path directory;
  private int directoryCount;

  static LongStream listSeeds() {
    return LongStream.range(0, SEED_COUNT);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void replicasAgreeThroughFaults(long seed) {
    Simulation simulation = new Simulation(seed, new RealApplication());
    try {
      assertThat(simulation.run().counters().get("committed events")).isGreaterThan(50);
    } finally {
      simulation.close();
    }
  }

  private Path allocateDirectory() {
    return directory.resolve(Integer.toString(++directoryCount));
  }

  private final class RealApplication implements Application {
    @Override
    public RowStoreImage getEmptyImage() {
      return new Checkpoint(null, SnapshotDescriptor.EMPTY);
    }

    @Override
    public TransactionWriter beginTransaction(SplittableRandom random) {
      return new Writer(random);
    }
  }

  /** Writes to a few keys, and sometimes rolls back to a savepoint or logs in key order. */
  private static final class Writer implements Application.TransactionWriter {
    private final SplittableRandom random;
    private final LoggedChanges logged = new LoggedChanges();

    /** Whether the transaction logs as a spilled one does, which never rolls back. */
    private final boolean isSpilled;

    private int nextSortedKey;

    Writer(SplittableRandom random) {
      this.random = random;
      isSpilled = random.nextInt(12) == 0;
    }

    @Override
    public byte[] encodeWrite() {
      if (!isSpilled && logged.getCount() > 0 && random.nextInt(10) == 0) {
        int keptCount = random.nextInt(logged.getCount());
        logged.truncate(keptCount);
        return Payload.encodeRollback(keptCount);
      }
      byte[] payload =
          isSpilled && nextSortedKey < KEY_COUNT
              ? Payload.encodeSortedChanges(List.of(drawSortedChange()))
              : Payload.encodeChanges(List.of(drawChange()));
      logged.add(ByteBuffer.wrap(payload));
      return payload;
    }

    @Override
    public byte[] encodeCommit() {
      // Half of the records have a commit time.
      return Payload.encodeCommit(
          Payload.COMMIT, logged, List.of(drawChange()), logged.getCount() % 2);
    }

    private Change drawSortedChange() {
      byte[] key = {1, 0, 0, 0, 1, (byte) nextSortedKey};
      nextSortedKey += random.nextInt(1, KEY_COUNT / 2);
      return random.nextInt(4) == 0
          ? new Change.Unversioned(Change.Kind.DELETE, key, null)
          : Change.put(key, new byte[] {(byte) random.nextInt()});
    }

    private Change drawChange() {
      byte[] key = {1, 0, 0, 0, 1, (byte) random.nextInt(KEY_COUNT)};
      if (random.nextInt(50) == 0) {
        return Change.deleteRange(key, Keys.getSuccessor(key));
      }
      byte[] value = new byte[random.nextInt(1, 80)];
      random.nextBytes(value);
      return Change.put(key, value);
    }
  }

  private final class Checkpoint implements RowStoreImage {
    /** Null for an empty store. */
    private final Path path;

    private final SnapshotDescriptor descriptor;

    Checkpoint(Path path, SnapshotDescriptor descriptor) {
      this.path = path;
      this.descriptor = descriptor;
    }

    @Override
    public SnapshotDescriptor getDescriptor() {
      return descriptor;
    }

    @Override
    public SimulatedApplier openApplier() {
      try {
        // Replicas that stage at different points must still agree.
        long maxUnstagedCost = 1L << (6 + 3 * (directoryCount % 5));
        Database database =
            Database.open(
                allocateDirectory(), MEMORY_BYTES, CompletableFuture::new, maxUnstagedCost);
        if (path != null) {
          database.installCheckpoint(copyFiles());
        }
        return new RealApplier(database);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    private Path copyFiles() throws IOException {
      Path copy = Files.createDirectory(allocateDirectory());
      try (Stream<Path> files = Files.list(path)) {
        for (Path file : files.toList()) {
          Files.copy(file, copy.resolve(file.getFileName()));
        }
      }
      return copy;
    }
  }

  private final class RealApplier implements SimulatedApplier {
    private final Database database;

    RealApplier(Database database) {
      this.database = database;
    }

    @Override
    public void apply(List<LogEvent> events) {
      database.apply(events);
    }

    @Override
    public long getAppliedLsn() {
      return database.getAppliedState().appliedLsn();
    }

    @Override
    public long computeChecksum() {
      try (RowSnapshot rows = database.acquireSnapshot().rows()) {
        return rows.computeChecksum(_ -> {});
      }
    }

    @Override
    public RowStoreImage createCheckpoint() {
      Path path = allocateDirectory();
      return new Checkpoint(path, database.createCheckpoint(path).toDescriptor());
    }

    @Override
    public void close() {
      database.close();
    }
  }
}
