package dev.quorate.sql.catalog;

import dev.quorate.sql.codec.Annotation;
import dev.quorate.sql.codec.KeySpace;
import dev.quorate.transaction.ColumnMasks;
import dev.quorate.transaction.KeyCursor;
import dev.quorate.transaction.Transaction;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Lets a reader of the log follow the catalog from an earlier position. From the first publication
 * on, each schema change takes the next history number and stores the records that it replaces
 * under that number. The entries that no replication slot needs are deleted.
 */
public final class CatalogHistory {
  /** Holds the number of the last schema change. */
  private static final byte[] COUNTER_KEY = KeySpace.CATALOG_HISTORY.getPrefix(0);

  /** The entry of an object that did not exist. */
  private static final byte[] ABSENT_RECORD = {};

  private CatalogHistory() {}

  /**
   * Logs the change to {@code after} of {@code replacedByOid}. Schema changes must call it in
   * commit order, as they write the stamp.
   */
  static void append(
      Transaction transaction, Catalog after, Map<Integer, Optional<StoredRecord>> replacedByOid) {
    if (!isEnabled(transaction, after)) {
      return;
    }
    int lastNumber = readNumber(transaction);
    Annotation.write(transaction, Annotation.Kind.CATALOG_NUMBER, lastNumber + 1, ABSENT_RECORD);
    byte[] prefix = KeySpace.CATALOG_HISTORY.getPrefix(lastNumber + 1);
    replacedByOid.forEach((oid, replaced) ->
        transaction.put(
            ByteBuffer.allocate(prefix.length + Integer.BYTES).put(prefix).putInt(oid).array(),
            encodeRecord(replaced.orElse(null)),
            ColumnMasks.ALL));
    transaction.put(
        COUNTER_KEY,
        ByteBuffer.allocate(Integer.BYTES).putInt(lastNumber + 1).array(),
        ColumnMasks.ALL);
  }

  /** Logs the new records of {@code changedOids}, ahead of the rows that are written under them. */
  static void annotate(Transaction transaction, Catalog after, Set<Integer> changedOids) {
    if (isEnabled(transaction, after)) {
      if (after.getClusterVersion().isAtLeast(ClusterVersion.V5)) {
        annotateWrittenStorage(transaction);
      }
      for (int oid : changedOids) {
        Annotation.write(
            transaction,
            Annotation.Kind.CATALOG_RECORD,
            oid,
            encodeRecord(StoredRecord.findObject(after, oid)));
      }
    }
  }

  /** A spilled transaction logs its rows last, which hides under which catalog it wrote them. */
  private static void annotateWrittenStorage(Transaction transaction) {
    List<byte[]> prefixes =
        transaction.takeWrittenPrefixes().stream().filter(KeySpace.DATA::contains).toList();
    ByteBuffer ids = ByteBuffer.allocate(prefixes.size() * Integer.BYTES);
    prefixes.forEach(prefix -> ids.putInt(KeySpace.getId(prefix)));
    Annotation.write(transaction, Annotation.Kind.WRITTEN_STORAGE, 0, ids.array());
  }

  private static boolean isEnabled(Transaction transaction, Catalog after) {
    return readNumber(transaction) != 0
        || after.listDatabaseCatalogs().stream()
            .anyMatch(catalog -> !catalog.list(Publication.class).isEmpty());
  }

  private static byte[] encodeRecord(@Nullable StoredRecord record) {
    return record == null ? ABSENT_RECORD : record.encode();
  }

  /** Returns the history number of the catalog that {@code transaction} sees. */
  public static int readNumber(Transaction transaction) {
    byte[] value = CatalogStore.readValue(transaction, KeySpace.CATALOG_HISTORY, 0);
    return value == null ? 0 : ByteBuffer.wrap(value).getInt();
  }

  /** Returns the catalog with history {@code number}; {@code transaction} sees {@code current}. */
  public static Catalog restoreCatalog(Transaction transaction, Catalog current, int number) {
    Map<Integer, byte[]> recordsByOid = new TreeMap<>();
    try (KeyCursor cursor =
        transaction.scanWithoutValidation(
            KeySpace.CATALOG_HISTORY.getPrefix(number + 1),
            KeySpace.CATALOG_HISTORY.getEnd(),
            false)) {
      while (cursor.next()) {
        int oid = ByteBuffer.wrap(cursor.getKey()).getInt(KeySpace.PREFIX_LENGTH);
        recordsByOid.putIfAbsent(oid, cursor.getValue());
      }
    }
    return applyRecords(current, recordsByOid);
  }

  /**
   * Returns {@code base} with the stored {@code recordsByOid}, in which an empty one is a deletion.
   */
  public static Catalog applyRecords(Catalog base, Map<Integer, byte[]> recordsByOid) {
    CatalogDifference difference =
        new CatalogDifference(
            base,
            recordsByOid.keySet().stream().map(CatalogHistory::toKey).collect(Collectors.toSet()));
    recordsByOid.forEach((oid, record) -> {
      if (record.length > 0) {
        difference.addRecord(toKey(oid), record);
      }
    });
    return difference.createCatalog();
  }

  private static ByteBuffer toKey(int oid) {
    return ByteBuffer.wrap(KeySpace.CATALOG.getPrefix(oid));
  }

  /**
   * Returns up to {@code maxCount} keys of the entries that only catalogs before {@code number}
   * need.
   */
  public static List<byte[]> listObsoleteKeys(Transaction transaction, int number, int maxCount) {
    List<byte[]> keys = new ArrayList<>();
    try (KeyCursor cursor =
        transaction.scanWithoutValidation(
            KeySpace.CATALOG_HISTORY.getPrefix(1),
            KeySpace.CATALOG_HISTORY.getPrefix(number + 1),
            false)) {
      while (keys.size() < maxCount && cursor.next()) {
        keys.add(cursor.getKey());
      }
    }
    return keys;
  }
}
