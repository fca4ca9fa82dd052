package dev.quorate.server.replica;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.replication.EventStatus;
import dev.quorate.replication.LogEvent;
import dev.quorate.replication.TransactionIds;
import dev.quorate.server.CloseStack;
import dev.quorate.server.NodeConfig;
import dev.quorate.server.TestConfigs;
import dev.quorate.storage.log.DurableFiles;
import dev.quorate.transaction.apply.Change;
import dev.quorate.transaction.apply.LoggedChanges;
import dev.quorate.transaction.apply.Payload;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ReplicaStorageTest {
  private static final int NODE_ID = 2;
  private static final int HELD_EVENT_COUNT = 75;
  private static final int EVENT_BYTES = 1 << 20;
  private static final byte[] KEY = {1, 0, 0, 0, 1, 7};

  @TempDir Path root;

  /** Damage to the last frame, of LSN 2, is a torn tail. */
  @ParameterizedTest
  @CsvSource({"1, false, true", "1, true, true", "2, false, false", "2, true, false"})
  void recordsTheCutOfADamagedLogButNotOfATornTail(
      long damagedLsn, boolean cutsOffline, boolean expectsLoss) throws IOException {
    try (DataDirectory directory = DataDirectory.open(root)) {
      directory.claimForNode(NODE_ID);
      try (CloseStack resources = new CloseStack()) {
        ReplicaStorage storage = openStorage(directory, resources);
        for (long lsn = 1; lsn <= 2; lsn++) {
          byte[] payload = ("payload " + lsn).getBytes(ISO_8859_1);
          storage.log().appendEvents(List.of(LogEvent.of(1, lsn, 1, EventStatus.ACTIVE, payload)));
        }
      }
      damageLog(directory, "payload " + damagedLsn);
      if (cutsOffline) {
        assertThat(OfflineDisk.readSummary(directory).logEnd().lsn()).isEqualTo(damagedLsn - 1);
      }
      for (int startCount = 0; startCount < 2; startCount++) {
        try (CloseStack resources = new CloseStack()) {
          ReplicaStorage storage = openStorage(directory, resources);
          assertThat(storage.log().getLastLsn()).isEqualTo(damagedLsn - 1);
          assertThat(storage.metadata().getInitialMetadata().evidence().nodeIds())
              .isEqualTo(expectsLoss ? List.of(NODE_ID) : List.of());
        }
      }
    }
  }

  /** The first transaction is open at the applied LSN, so it holds all five segments. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void readsTheHeldLogOnceUnlessItIsDamaged(boolean isDamaged) throws IOException {
    List<LogEvent> events = new ArrayList<>();
    LoggedChanges logged = new LoggedChanges();
    byte[] changes = Payload.encodeChanges(List.of(Change.put(KEY, new byte[] {1})));
    logged.add(ByteBuffer.wrap(changes));
    events.add(LogEvent.of(1, 1, TransactionIds.of(1, 1), EventStatus.ACTIVE, changes));
    for (int lsn = 2; lsn <= HELD_EVENT_COUNT; lsn++) {
      byte[] payload = Arrays.copyOf(("payload " + lsn).getBytes(ISO_8859_1), EVENT_BYTES);
      events.add(LogEvent.of(1, lsn, TransactionIds.of(1, lsn), EventStatus.ABORTED, payload));
    }
    try (DataDirectory directory = DataDirectory.open(root)) {
      directory.claimForNode(NODE_ID);
      try (CloseStack resources = new CloseStack()) {
        ReplicaStorage storage = openStorage(directory, resources);
        storage.log().appendEvents(events);
        storage.database().apply(events);
        storage.database().flush();
      }
      if (isDamaged) {
        damageLog(directory, "payload 40");
      }
      try (CloseStack resources = new CloseStack()) {
        long startBytes = getThreadReadBytes();
        ReplicaStorage storage = openStorage(directory, resources);
        assertThat(storage.metadata().getInitialMetadata().evidence().nodeIds())
            .isEqualTo(isDamaged ? List.of(NODE_ID) : List.of());
        if (isDamaged) {
          assertThat(storage.log().getLastLsn()).isEqualTo(39);
          storage.database().apply(events);
        } else {
          // The first and the last segment are read twice.
          assertThat(getThreadReadBytes() - startBytes)
              .isLessThan(7 * HELD_EVENT_COUNT / 4L * EVENT_BYTES);
        }
        byte[] commit = Payload.encodeCommit(Payload.COMMIT, logged, List.of(), 0);
        storage
            .database()
            .apply(
                List.of(
                    LogEvent.of(
                        1,
                        HELD_EVENT_COUNT + 1,
                        TransactionIds.of(1, 1),
                        EventStatus.COMMITTED,
                        commit)));
        assertThat(storage.database().readReservedKey(KEY)).containsExactly(1);
      }
    }
  }

  private static long getThreadReadBytes() throws IOException {
    String line = Files.readAllLines(Path.of("/proc/thread-self/io")).getFirst();
    return Long.parseLong(line.substring("rchar: ".length()));
  }

  private ReplicaStorage openStorage(DataDirectory directory, CloseStack resources)
      throws IOException {
    NodeConfig config = TestConfigs.createSqlConfig(NODE_ID, root, 0, 1, NodeConfig.Secrets.NONE);
    return RecoveredStorage.open(config, directory, CompletableFuture::new, resources).storage();
  }

  private static void damageLog(DataDirectory directory, String payload) throws IOException {
    for (Path segment : DurableFiles.listDirectory(directory.getLogDirectory())) {
      int offset = Files.readString(segment, ISO_8859_1).indexOf(payload);
      if (offset >= 0) {
        try (RandomAccessFile file = new RandomAccessFile(segment.toFile(), "rw")) {
          file.seek(offset);
          file.write('X');
        }
      }
    }
  }
}
