package dev.quorate.storage.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.storage.rows.RowStore;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.Checkpoint;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

class SnapshotDeltaTest {
  @TempDir Path directory;
  @TempDir Path staged;
  private Options options;

  @BeforeEach
  void createOptionsAndPartialFile() throws IOException {
    RocksDB.loadLibrary();
    options = new Options().setCreateIfMissing(true).setDisableAutoCompactions(true);
    Files.createFile(staged.resolve("000009.sst.partial"));
  }

  @AfterEach
  void closeOptions() {
    options.close();
  }

  @Test
  void sendsOnlyTheTableFilesThatAreNew() throws Exception {
    try (RocksDB store = RocksDB.open(options, directory.resolve("rows").toString())) {
      writeRow(store, 1, 1);
      assertThat(transferCheckpoint(store)).isEqualTo(1);
      writeRow(store, 2, 2);
      assertThat(transferCheckpoint(store)).isEqualTo(1);
      assertThat(transferCheckpoint(store)).isZero();
    }
    assertThat(RowStore.getFromCheckpoint(staged, new byte[] {1})).containsExactly(1);
    assertThat(RowStore.getFromCheckpoint(staged, new byte[] {2})).containsExactly(2);
    assertThat(staged).isDirectoryNotContaining("glob:**.partial");
  }

  @Test
  void replacesAFileOfAnotherStoreThatHasTheSameNameAndRows() throws Exception {
    for (String name : new String[] {"first", "second"}) {
      try (RocksDB store = RocksDB.open(options, directory.resolve(name).toString())) {
        writeRow(store, 1, 1);
        assertThat(transferCheckpoint(store)).isEqualTo(1);
      }
    }
    assertThat(RowStore.getFromCheckpoint(staged, new byte[] {1})).containsExactly(1);
  }

  private static void writeRow(RocksDB store, int key, int value) throws RocksDBException {
    store.put(new byte[] {(byte) key}, new byte[] {(byte) value});
  }

  /** Returns the number of table files that were sent. */
  private long transferCheckpoint(RocksDB store) throws IOException, RocksDBException {
    Path checkpoint = directory.resolve("checkpoint");
    try (Checkpoint creator = Checkpoint.create(store)) {
      creator.createCheckpoint(checkpoint.toString());
    }
    ByteArrayOutputStream request = new ByteArrayOutputStream();
    SnapshotDelta.writeListing(staged, new DataOutputStream(request));

    ByteArrayOutputStream response = new ByteArrayOutputStream();
    Map<String, String> listing = SnapshotDelta.readListing(openInput(request));
    SnapshotDelta.removeSharedFiles(checkpoint, listing, new DataOutputStream(response));
    SnapshotArchive.moveToArchive(checkpoint, response, (_, _) -> {});
    Files.delete(checkpoint);

    DataInputStream input = openInput(response);
    SnapshotDelta.retainSharedFiles(staged, SnapshotDelta.readListing(input));
    return SnapshotArchive.extractArchive(input, staged, (_, _) -> {}).keySet().stream()
        .filter(name -> name.endsWith(".sst"))
        .count();
  }

  private static DataInputStream openInput(ByteArrayOutputStream output) {
    return new DataInputStream(new ByteArrayInputStream(output.toByteArray()));
  }
}
