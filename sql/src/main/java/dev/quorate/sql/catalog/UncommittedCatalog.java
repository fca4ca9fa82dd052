package dev.quorate.sql.catalog;

import dev.quorate.sql.codec.KeySpace;
import dev.quorate.transaction.ColumnMasks;
import dev.quorate.transaction.Transaction;
import dev.quorate.transaction.WouldBlockException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The catalog of a transaction that has changed it: the committed one at its snapshot, with its own
 * records. Other transactions' changes commit meanwhile, so it is identified by the committed stamp
 * and the number of the last own edit. That number is in a key of this transaction alone, so it
 * follows savepoints and statement frames as the records do. The key is deleted before the commit.
 */
final class UncommittedCatalog {
  /** {@code previousNumber} is 0 for a first edit. Undone edits stay, so they form a tree. */
  private record Edit(int previousNumber, Map<Integer, Optional<StoredRecord>> replacedByOid) {}

  private record Cached(Catalog catalog, int editNumber) {}

  private static final int MAX_CACHED_STAMPS = 8;

  /** The base of an editor whose catalog lacks an edit of its transaction. */
  private static final int UNKNOWN_EDIT = -1;

  private final byte[] numberKey;
  private final Set<ChangeFootprint> footprints = new HashSet<>();
  private final List<Edit> edits = new ArrayList<>();

  /**
   * The last catalog at each of a few committed stamps, in the order of their use. Nested READ
   * COMMITTED statements alternate between their caller's stamp and the newest, and the change log
   * leads only forward.
   */
  private final SequencedMap<String, Cached> catalogsByStamp = new LinkedHashMap<>();

  /** Whether a statement has grown the catalog under the limit of its size. */
  boolean isLimitedBySize;

  private UncommittedCatalog(Catalog catalog, String stamp) {
    cacheCatalog(stamp, new Cached(catalog, 0));
    UUID id = UUID.randomUUID();
    numberKey =
        ByteBuffer.allocate(KeySpace.PREFIX_LENGTH + 2 * Long.BYTES)
            .put(KeySpace.CATALOG_CHANGE.getPrefix(CatalogChangeLog.ENTRY_COUNT))
            .putLong(id.getMostSignificantBits())
            .putLong(id.getLeastSignificantBits())
            .array();
  }

  /** Returns null if the running statement sees no edit that has yet to get a stamp. */
  static @Nullable UncommittedCatalog find(Transaction transaction) {
    return transaction.findSchemaEdits() instanceof UncommittedCatalog uncommitted
            && uncommitted.readEditNumber(transaction) != 0
        ? uncommitted
        : null;
  }

  /**
   * Records that the transaction has written the records of {@code changedOids}.
   *
   * @param catalog the committed catalog of {@code stamp} with the edits that the editor knows
   * @param baseNumber the last of those edits before this one, or {@link #UNKNOWN_EDIT}
   * @return the editor's next {@code baseNumber}
   */
  static int addEdit(
      Transaction transaction,
      int baseNumber,
      Catalog before,
      Catalog catalog,
      String stamp,
      Set<Integer> changedOids,
      ChangeFootprint footprint) {
    Map<Integer, Optional<StoredRecord>> replacedByOid = new HashMap<>();
    // An index or a system relation can have a comment, but has no record.
    changedOids.forEach(oid ->
        replacedByOid.put(
            oid,
            Optional.ofNullable(StoredRecord.findObject(before, oid))
                .filter(_ ->
                    before
                        .getDigests()
                        .byKey()
                        .containsKey(ByteBuffer.wrap(KeySpace.CATALOG.getPrefix(oid))))));
    UncommittedCatalog uncommitted =
        transaction.findSchemaEdits() instanceof UncommittedCatalog existing
            ? existing
            : new UncommittedCatalog(catalog, stamp);
    // The statement's frame hides the edits of the statements that it has nested.
    transaction.exposeWrites();
    int previousNumber = uncommitted.readEditNumber(transaction);
    uncommitted.edits.add(new Edit(previousNumber, replacedByOid));
    int number = uncommitted.edits.size();
    // Otherwise the editor lacks another editor's records, and load() reads the stored ones.
    boolean isComplete = previousNumber == baseNumber;
    if (isComplete) {
      uncommitted.cacheCatalog(
          stamp, new Cached(catalog.inDatabase(DatabaseDefinition.DEFAULT_OID), number));
    }
    transaction.put(
        uncommitted.numberKey,
        ByteBuffer.allocate(Integer.BYTES).putInt(number).array(),
        ColumnMasks.ALL);
    uncommitted.footprints.add(footprint);
    transaction.markSchemaEdited(uncommitted);
    return isComplete ? number : UNKNOWN_EDIT;
  }

  /** Returns the number of the last edit that the running statement sees, or 0. */
  static int findEditNumber(Transaction transaction) {
    return transaction.findSchemaEdits() instanceof UncommittedCatalog uncommitted
        ? uncommitted.readEditNumber(transaction)
        : 0;
  }

  /** Returns the locks of all statements that have made an edit. */
  ChangeFootprint collectLocks() {
    ChangeFootprint union = new ChangeFootprint();
    footprints.forEach(union::addAll);
    return union;
  }

  /** Returns the catalog that the running statement sees, and its committed stamp. */
  CatalogStore.Stamped load(Transaction transaction) {
    int number = readEditNumber(transaction);
    String currentStamp = CatalogStore.readStamp(transaction);
    Cached cached = catalogsByStamp.get(currentStamp);
    while (cached == null || cached.editNumber() != number) {
      CatalogDifference difference = readDifference(transaction, currentStamp, number);
      // Any scan can advance the snapshot past a schema change.
      String laterStamp = CatalogStore.readStamp(transaction);
      cached =
          laterStamp.equals(currentStamp) ? new Cached(difference.createCatalog(), number) : null;
      currentStamp = laterStamp;
    }
    cacheCatalog(currentStamp, cached);
    return new CatalogStore.Stamped(currentStamp, cached.catalog());
  }

  private void cacheCatalog(String stamp, Cached cached) {
    catalogsByStamp.putLast(stamp, cached);
    if (catalogsByStamp.size() > MAX_CACHED_STAMPS) {
      catalogsByStamp.pollFirstEntry();
    }
  }

  /** Deletes the edit number, and returns the committed objects that the edits replace. */
  Map<Integer, Optional<StoredRecord>> finishEdits(Transaction transaction) {
    Map<Integer, Optional<StoredRecord>> replacedByOid = new TreeMap<>();
    for (int number = readEditNumber(transaction);
        number != 0;
        number = edits.get(number - 1).previousNumber()) {
      replacedByOid.putAll(edits.get(number - 1).replacedByOid());
    }
    transaction.delete(numberKey);
    return replacedByOid;
  }

  private CatalogDifference readDifference(Transaction transaction, String newStamp, int number) {
    long maxBytes = transaction.isBlocking() ? Long.MAX_VALUE : CatalogStore.LARGE_LOAD_BYTES;
    Set<Integer> oids = new TreeSet<>();
    String baseStamp =
        CatalogChangeLog.collectChanges(transaction, newStamp, catalogsByStamp::containsKey, oids);
    Cached base = baseStamp == null ? null : catalogsByStamp.get(baseStamp);
    CatalogDifference difference;
    if (base != null) {
      oids.addAll(listEditedOidsBetween(base.editNumber(), number));
      difference = CatalogDifference.tryRead(transaction, base.catalog(), oids, maxBytes);
    } else {
      Catalog lastUsed = catalogsByStamp.lastEntry().getValue().catalog();
      difference = CatalogDifference.tryReadAll(transaction, lastUsed, maxBytes);
    }
    if (difference == null) {
      throw WouldBlockException.forSharedWork();
    }
    return difference;
  }

  private Set<Integer> listEditedOidsBetween(int firstNumber, int secondNumber) {
    Set<Integer> oids = new TreeSet<>();
    int lower = Math.min(firstNumber, secondNumber);
    int higher = Math.max(firstNumber, secondNumber);
    while (lower != higher) {
      Edit edit = edits.get(higher - 1);
      oids.addAll(edit.replacedByOid().keySet());
      higher = Math.max(lower, edit.previousNumber());
      lower = Math.min(lower, edit.previousNumber());
    }
    return oids;
  }

  private int readEditNumber(Transaction transaction) {
    byte[] value = transaction.getWithoutValidation(numberKey);
    return value == null ? 0 : ByteBuffer.wrap(value).getInt();
  }
}
