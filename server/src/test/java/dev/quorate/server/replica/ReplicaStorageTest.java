package dev.quorate.server.replica;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.replication.EventStatus;
import dev.quorate.replication.LogEvent;
import dev.quorate.server.CloseStack;
import dev.quorate.server.NodeConfig;
import dev.quorate.server.TestConfigs;
import dev.quorate.storage.log.DurableFiles;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReplicaStorageTest {
  private static final int NODE_ID = 2;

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

  private ReplicaStorage openStorage(DataDirectory directory, CloseStack resources)
      throws IOException {
    NodeConfig config = TestConfigs.createSqlConfig(NODE_ID, root, 0, 1, NodeConfig.Secrets.NONE);
    return ReplicaStorage.open(config, directory, CompletableFuture::new, resources);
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
