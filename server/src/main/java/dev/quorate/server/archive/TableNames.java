package dev.quorate.server.archive;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.quorate.server.Json;
import dev.quorate.storage.log.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The contents of {@code tables.json}: the storage IDs that an archiver has seen, those of dropped
 * tables included. Only listings use it, so a restore does not need it.
 *
 * @param partitionsByTable the partitions, at any level, that each partitioned table has had
 */
public record TableNames(
    Map<Integer, String> namesByStorageId,
    Set<Integer> indexStorageIds,
    Map<String, Set<String>> partitionsByTable) {
  private static final Logger LOGGER = LoggerFactory.getLogger(TableNames.class);
  private static final String FILE_NAME = "tables.json";

  public TableNames {
    namesByStorageId = new TreeMap<>(namesByStorageId);
    indexStorageIds = new TreeSet<>(indexStorageIds);
    // The file of an earlier release lacks the field.
    partitionsByTable = new TreeMap<>(Objects.requireNonNullElse(partitionsByTable, Map.of()));
  }

  public TableNames(Map<Integer, String> namesByStorageId, Set<Integer> indexStorageIds) {
    this(namesByStorageId, indexStorageIds, Map.of());
  }

  public void addPartition(String tableName, String partitionName) {
    partitionsByTable.computeIfAbsent(tableName, _ -> new TreeSet<>()).add(partitionName);
  }

  public static TableNames read(Path directory) {
    Path file = directory.resolve(FILE_NAME);
    try {
      if (Files.exists(file)) {
        return Json.parse(new String(Files.readAllBytes(file), UTF_8), TableNames.class);
      }
    } catch (IOException e) {
      LOGGER.warn("ignoring the table names in {}: {}", file, e.getMessage());
    }
    return new TableNames(Map.of(), Set.of());
  }

  /** Adds these names to those in the archive in {@code directory}. */
  public void mergeInto(Path directory) throws IOException {
    TableNames merged = read(directory);
    merged.namesByStorageId.putAll(namesByStorageId);
    merged.indexStorageIds.addAll(indexStorageIds);
    partitionsByTable.forEach(
        (table, names) -> names.forEach(name -> merged.addPartition(table, name)));
    DurableFiles.replaceText(directory.resolve(FILE_NAME), Json.format(merged) + "\n");
  }

  /** A primary key shares the storage ID of its table. */
  boolean isSecondaryIndex(int storageId) {
    return indexStorageIds.contains(storageId) && !namesByStorageId.containsKey(storageId);
  }

  String getName(int storageId) {
    return namesByStorageId.getOrDefault(storageId, "relfilenode " + storageId);
  }
}
