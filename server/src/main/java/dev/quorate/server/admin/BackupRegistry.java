package dev.quorate.server.admin;

import static dev.quorate.server.admin.AdminException.awaitResult;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.quorate.server.Json;
import dev.quorate.server.admin.BackupStatus.ArchivePosition;
import dev.quorate.server.admin.BackupStatus.LastBackup;
import dev.quorate.server.replica.LocalReplica;
import dev.quorate.transaction.ReservedKeys;
import dev.quorate.transaction.apply.Change;
import dev.quorate.transaction.engine.Coordinator;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The replicated positions of the last backup and of the log archive. Each node keeps its log from
 * the archive's position, so the archiver can continue from any node, also after a restart.
 */
final class BackupRegistry implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(BackupRegistry.class);
  private static final Duration REFRESH_INTERVAL = Duration.ofMillis(500);
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  private final LocalReplica replica;
  private final Thread thread;

  // Copies for the gauges, so that a scrape does not read the disk.
  private volatile @Nullable Long backupMicros;
  private volatile @Nullable Long archiveMicros;
  private volatile boolean closed;

  /** Call this before {@code replica} starts, which would otherwise trim its log. */
  BackupRegistry(LocalReplica replica, MeterRegistry registry) {
    this.replica = replica;
    refreshState();
    addAgeGauge(registry, "backup", "the start of the last verified backup", () -> backupMicros);
    addAgeGauge(registry, "archive", "the last commit in the log archive", () -> archiveMicros);
    thread = Thread.ofPlatform().name("backup-monitor").daemon().start(this::runRefreshes);
  }

  private static void addAgeGauge(
      MeterRegistry registry, String name, String subject, Supplier<@Nullable Long> timeSupplier) {
    Supplier<Number> ageSupplier =
        () -> {
          Long micros = timeSupplier.get();
          return micros == null ? Double.NaN : System.currentTimeMillis() / 1e3 - micros / 1e6;
        };
    Gauge.builder("quorate." + name + ".age.seconds", ageSupplier)
        .description("The time since " + subject + "; NaN if there is none")
        .register(registry);
  }

  private void runRefreshes() {
    while (!closed) {
      try {
        refreshState();
      } catch (RuntimeException e) {
        // The flush monitor reports damaged rows. The previous hold stays in effect.
        LOGGER.debug("cannot read the position of the log archive", e);
      }
      LockSupport.parkNanos(REFRESH_INTERVAL.toNanos());
    }
  }

  synchronized void refreshState() {
    ArchivePosition archive = readArchivePosition();
    if (archive == null) {
      replica.getLogHold().release();
    } else {
      replica.getLogHold().holdFrom(archive.lastLsn());
      replica.getDatabase().enableCommitTimes();
    }
    LastBackup backup = readLastBackup();
    archiveMicros = archive == null ? null : archive.lastCommitMicros();
    backupMicros = backup == null ? null : backup.startMicros();
  }

  @Nullable ArchivePosition readArchivePosition() {
    return readRecord(ReservedKeys.LOG_ARCHIVE, ArchivePosition.class);
  }

  @Nullable LastBackup readLastBackup() {
    return readRecord(ReservedKeys.LAST_BACKUP, LastBackup.class);
  }

  private <T> @Nullable T readRecord(byte[] key, Class<T> type) {
    byte[] value = replica.getDatabase().readReservedKey(key);
    try {
      return value == null ? null : Json.parse(new String(value, UTF_8), type);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  boolean recordBackup(Coordinator coordinator, LastBackup backup) {
    return commitChange(coordinator, Change.put(ReservedKeys.LAST_BACKUP, encodeRecord(backup)));
  }

  /** Refuses a second archive, whose position would release log that the first one needs. */
  boolean recordArchive(Coordinator coordinator, ArchivePosition position) {
    ArchivePosition current = readArchivePosition();
    if (current != null && !current.archiveId().equals(position.archiveId())) {
      throw new AdminException("the cluster already has log archive " + current.archiveId());
    }
    replica.getDatabase().enableCommitTimes();
    return commitChange(coordinator, Change.put(ReservedKeys.LOG_ARCHIVE, encodeRecord(position)));
  }

  boolean releaseArchive(Coordinator coordinator) {
    return commitChange(
        coordinator, new Change.Unversioned(Change.Kind.DELETE, ReservedKeys.LOG_ARCHIVE, null));
  }

  private static byte[] encodeRecord(Record value) {
    return Json.format(value).getBytes(UTF_8);
  }

  private static boolean commitChange(Coordinator coordinator, Change change) {
    awaitResult(coordinator.commitReservedChange(change), TIMEOUT, "the position to commit");
    return true;
  }

  @Override
  public void close() {
    closed = true;
    LockSupport.unpark(thread);
  }
}
