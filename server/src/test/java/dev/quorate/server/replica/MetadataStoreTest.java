package dev.quorate.server.replica;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.replication.HighWaterMark;
import dev.quorate.replication.IncarnationVector;
import dev.quorate.replication.LogPosition;
import dev.quorate.replication.Member;
import dev.quorate.replication.Metadata;
import dev.quorate.storage.log.DurableFiles;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class MetadataStoreTest {
  private static final int NODE_ID = 1;
  private static final long CLUSTER_ID = 7;
  private static final HighWaterMark MARK =
      new HighWaterMark(createMetadata(CLUSTER_ID, 5), new LogPosition(1, 10));

  @TempDir(factory = HighWaterMarkFileTest.MemoryDirectoryFactory.class)
  Path memoryDirectory;

  @TempDir Path parentDirectory;

  @BeforeEach
  void storeMarkOfOriginal() throws IOException {
    writeMetadata("original", MARK.metadata());
    try (MetadataStore store = openStore("original")) {
      store.storeMark(MARK);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsTheMarkOfAnotherDirectoryAsEvidenceOnly(boolean deletesOriginal) throws IOException {
    writeMetadata("copy", MARK.metadata());
    if (deletesOriginal) {
      DurableFiles.deleteRecursively(parentDirectory.resolve("original"));
    }
    for (int startCount = 0; startCount < 2; startCount++) {
      try (MetadataStore store = openStore("copy")) {
        assertThat(store.getInitialMark()).isNull();
        assertThat(store.getForeignMark()).isEqualTo(MARK);
      }
    }
  }

  @Test
  void firstWriteReplacesTheMarkOfAnotherDirectory() throws IOException {
    writeMetadata("copy", MARK.metadata());
    try (MetadataStore store = openStore("copy")) {
      store.storeMark(MARK.toUnproven(null));
      try (MetadataStore original = openStore("original")) {
        assertThat(original.getInitialMark()).isNull();
      }
    }
  }

  @Test
  void movedDirectoryIsProvenByItsOwnLaterMark() throws IOException {
    writeMetadata("copy", MARK.metadata());
    try (MetadataStore store = openStore("copy")) {
      store.storeMark(MARK.toUnproven(null));
      store.storeMark(MARK);
    }
    try (MetadataStore store = openStore("copy")) {
      assertThat(store.getInitialMark()).isEqualTo(MARK);
      assertThat(store.getForeignMark()).isNull();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"original", "other"})
  void emptyDiskKeepsTheEarlierMarkAsEvidenceUntilItIsProven(String name) throws IOException {
    DurableFiles.deleteRecursively(parentDirectory.resolve("original"));
    HighWaterMark lowerMark =
        new HighWaterMark(createMetadata(CLUSTER_ID, 4), new LogPosition(1, 3));
    try (MetadataStore store = openStore(name)) {
      store.joinCluster(CLUSTER_ID);
      store.writeMetadata(MARK.metadata());
      store.storeMark(lowerMark.toUnproven(null));
      assertInitialMark(name, MARK.toUnproven(null));
      store.storeMark(lowerMark);
      assertInitialMark(name, lowerMark);
    }
  }

  @Test
  void earlierMarkIsNoProofOnceAnEmptyDiskHasJoined() throws IOException {
    try (MetadataStore store = openStore("other")) {
      store.joinCluster(CLUSTER_ID);
    }
    try (MetadataStore store = openStore("original")) {
      assertThat(store.getInitialMark()).isNull();
      assertThat(store.getForeignMark()).isEqualTo(MARK.toUnproven(null));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"original", "other"})
  void emptyDiskFindsItsMarkByTheClusterIdOfAPeer(String name) throws IOException {
    DurableFiles.deleteRecursively(parentDirectory.resolve("original"));
    try (MetadataStore store = openStore(name)) {
      assertThat(store.readMark(CLUSTER_ID + 1)).isNull();
      assertThat(store.readMark(CLUSTER_ID)).isEqualTo(MARK);
      assertThat(store.getClusterId()).isZero();
    }
  }

  @Test
  void markOutlivesTheStartOfAnotherNodeWhileItsDirectoryIsRestored() throws IOException {
    DurableFiles.deleteRecursively(parentDirectory.resolve("original"));
    openStore("other").close();
    writeMetadata("original", MARK.metadata());
    assertInitialMark("original", MARK);
  }

  /** A new node, a node of another cluster, and a second restore with the same cluster ID. */
  @ParameterizedTest
  @CsvSource({"0, 0", "8, 5", "7, 0"})
  void ignoresTheMarkOfAnotherCluster(long clusterId, long incarnation) throws IOException {
    writeMetadata("other", createMetadata(clusterId, incarnation));
    try (MetadataStore store = openStore("other")) {
      assertThat(store.getInitialMark()).isNull();
      assertThat(store.getForeignMark()).isNull();
    }
  }

  private void assertInitialMark(String name, HighWaterMark expected) throws IOException {
    try (MetadataStore store = openStore(name)) {
      assertThat(store.getInitialMark()).isEqualTo(expected);
    }
  }

  private static Metadata createMetadata(long clusterId, long incarnation) {
    IncarnationVector incarnations = IncarnationVector.EMPTY.withIncarnation(NODE_ID, incarnation);
    return new Metadata(clusterId, 1, Member.NO_NODE, incarnations, false);
  }

  private void writeMetadata(String name, Metadata metadata) throws IOException {
    try (MetadataStore store = openStore(name)) {
      store.writeMetadata(metadata);
    }
  }

  private MetadataStore openStore(String name) throws IOException {
    try (DataDirectory directory = DataDirectory.open(parentDirectory.resolve(name))) {
      return new MetadataStore(directory, memoryDirectory, NODE_ID);
    }
  }
}
