package dev.quorate.sql.catalog;

import dev.quorate.sql.catalog.RecordDigests.Digest;
import dev.quorate.sql.codec.KeySpace;
import dev.quorate.transaction.KeyCursor;
import dev.quorate.transaction.Transaction;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The stored records that differ from those of a base catalog. Each is decoded as it is read, so a
 * load never holds more than one encoded record.
 */
final class CatalogDifference {
  private record Addition(ByteBuffer key, Digest digest, Object decoded) {}

  private final Catalog base;
  private final Set<ByteBuffer> removedKeys;
  private final List<Addition> additions = new ArrayList<>();

  /** Each of {@code comparedKeys} counts as deleted until {@link #addRecord} is given it. */
  CatalogDifference(Catalog base, Set<ByteBuffer> comparedKeys) {
    this.base = base;
    removedKeys = new HashSet<>(comparedKeys);
  }

  /** Compares the records of {@code oids}. Returns null if they exceed {@code maxBytes}. */
  static @Nullable CatalogDifference tryRead(
      Transaction transaction, Catalog base, Set<Integer> oids, long maxBytes) {
    CatalogDifference difference = new CatalogDifference(base, Set.of());
    long readBytes = 0;
    for (KeySpace space : List.of(KeySpace.CATALOG, KeySpace.COMMENT)) {
      for (int oid : oids) {
        ByteBuffer key = ByteBuffer.wrap(space.getPrefix(oid));
        difference.removedKeys.add(key);
        byte[] record = CatalogStore.readValue(transaction, space, oid);
        if (record != null) {
          readBytes += record.length;
          if (readBytes > maxBytes) {
            return null;
          }
          difference.addRecord(key, record);
        }
      }
    }
    return difference;
  }

  /** Compares all records. Returns null if they exceed {@code maxBytes}. */
  static @Nullable CatalogDifference tryReadAll(
      Transaction transaction, Catalog base, long maxBytes) {
    CatalogDifference difference = new CatalogDifference(base, base.getDigests().byKey().keySet());
    long readBytes = 0;
    try (KeyCursor cursor =
        transaction.scanWithoutValidation(
            KeySpace.CATALOG.getPrefix(1), KeySpace.COMMENT.getEnd(), false)) {
      while (cursor.next()) {
        byte[] record = cursor.getValue();
        readBytes += record.length;
        if (readBytes > maxBytes) {
          return null;
        }
        difference.addRecord(ByteBuffer.wrap(cursor.getKey()), record);
      }
    }
    return difference;
  }

  Catalog getBase() {
    return base;
  }

  void addRecord(ByteBuffer key, byte[] record) {
    Digest digest = Digest.of(record);
    if (digest.equals(base.getDigests().byKey().get(key))) {
      removedKeys.remove(key);
    } else {
      additions.add(
          new Addition(
              key, digest, CatalogCodec.decode(record, base.inDatabase(digest.databaseOid()))));
    }
  }

  Catalog createCatalog() {
    Catalog catalog = base;
    boolean mayLackEnum = false;
    // Removals come first, so that an object can take the name that another one had.
    for (ByteBuffer key : removedKeys) {
      int oid = KeySpace.getId(key.array());
      Digest old = base.getDigests().byKey().get(key);
      catalog =
          catalog
              .inDatabase(old == null ? DatabaseDefinition.DEFAULT_OID : old.databaseOid())
              .withDigest(key, null);
      if (KeySpace.COMMENT.contains(key.array())) {
        catalog = catalog.withComments(oid, List.of());
      } else {
        mayLackEnum |= catalog.find(EnumType.class, oid) != null;
        catalog = catalog.withObject(oid, null);
      }
    }
    for (Addition addition : additions) {
      int oid = KeySpace.getId(addition.key().array());
      int databaseOid = addition.digest().databaseOid();
      catalog = catalog.inDatabase(databaseOid).withDigest(addition.key(), addition.digest());
      if (addition.decoded() instanceof CatalogObject object) {
        mayLackEnum |=
            object instanceof Relation relation
                && !base.inDatabase(databaseOid).hasTypesOf(relation);
        catalog = catalog.withObject(oid, object);
      } else {
        catalog = catalog.withComments(oid, List.of((Comment[]) addition.decoded()));
      }
    }
    if (mayLackEnum) {
      catalog = DroppedTypes.repairCatalog(catalog.inDatabase(DatabaseDefinition.DEFAULT_OID));
    }
    return catalog.inDatabase(base.getDatabaseOid());
  }
}
