package dev.quorate.sql.catalog;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.quorate.sql.table.KeySpace;
import dev.quorate.transaction.KeyCursor;
import dev.quorate.transaction.Transaction;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Reads catalogs from the key space and caches them. It is thread-safe.
 *
 * <p>Every schema change stores a new random stamp. The stamp identifies a catalog before and after
 * its transaction commits, so the node that ran the change never decodes what it has just written.
 */
public final class CatalogStore {
  static final byte[] STAMP_KEY = KeySpace.CATALOG.getPrefix(0);

  private static final byte[] FIRST_OBJECT_KEY = KeySpace.CATALOG.getPrefix(1);
  private static final int MAX_CACHED_CATALOG_COUNT = 16;

  private record Versioned(long schemaVersion, Catalog catalog) {}

  private final Catalog initialCatalog;
  private final Cache<String, Catalog> catalogsByStamp =
      Caffeine.newBuilder().maximumSize(MAX_CACHED_CATALOG_COUNT).build();
  private volatile @Nullable Versioned newest;

  public CatalogStore(List<Relation> systemRelations) {
    initialCatalog = Catalog.createInitial(systemRelations);
    // Jackson takes hundreds of milliseconds to initialize, which must not stall an event loop.
    Table emptyTable = new Table(0, 0, "", Acl.PUBLIC_READ, 0, List.of(), List.of(), List.of(), -1);
    CatalogCodec.decode(CatalogCodec.encode(emptyTable), initialCatalog);
  }

  /** Returns the catalog as the running statement of {@code transaction} sees it. */
  public Catalog getCatalog(Transaction transaction) {
    long schemaVersion = transaction.getSchemaVersion();
    Versioned cached = newest;
    if (cached != null && cached.schemaVersion() == schemaVersion) {
      return cached.catalog();
    }
    Catalog catalog = findByStamp(transaction);
    if (schemaVersion >= 0) {
      newest = new Versioned(schemaVersion, catalog);
    }
    return catalog;
  }

  /** Locks the schema and returns an editor of its newest version. */
  public CatalogEditor startEditing(Transaction transaction) {
    transaction.lockSchema();
    Catalog catalog = findByStamp(transaction);
    CatalogEditor editor = new CatalogEditor(this, transaction, catalog);
    if (catalog == initialCatalog) {
      catalog.getStoredObjects().forEach(editor::put);
    }
    return editor;
  }

  void cache(String stamp, Catalog catalog) {
    catalogsByStamp.put(stamp, catalog);
  }

  private Catalog findByStamp(Transaction transaction) {
    String stamp;
    try (KeyCursor cursor = transaction.scanWithoutValidation(STAMP_KEY, FIRST_OBJECT_KEY, false)) {
      if (!cursor.next()) {
        return initialCatalog;
      }
      stamp = new String(cursor.getValue(), StandardCharsets.US_ASCII);
    }
    Catalog catalog = catalogsByStamp.getIfPresent(stamp);
    if (catalog == null) {
      catalog = load(transaction);
      cache(stamp, catalog);
    }
    return catalog;
  }

  private Catalog load(Transaction transaction) {
    TreeMap<Integer, CatalogObject> objects = new TreeMap<>();
    Map<Integer, List<Comment>> comments = new TreeMap<>();
    List<byte[]> encodedRelations = new ArrayList<>();
    try (KeyCursor cursor =
        transaction.scanWithoutValidation(FIRST_OBJECT_KEY, KeySpace.COMMENT.getEnd(), false)) {
      while (cursor.next()) {
        int oid = KeySpace.getId(cursor.getKey());
        byte[] value = cursor.getValue();
        if (Relation.class.isAssignableFrom(CatalogCodec.getKind(value))) {
          encodedRelations.add(value);
        } else {
          Object decoded = CatalogCodec.decode(value, initialCatalog);
          if (decoded instanceof Comment[] objectComments) {
            comments.put(oid, List.of(objectComments));
          } else {
            objects.put(oid, (CatalogObject) decoded);
          }
        }
      }
    }
    // Relations come second because their columns may have enum types.
    Catalog types = new Catalog(new TreeMap<>(objects), Map.of(), List.of());
    for (byte[] value : encodedRelations) {
      Relation relation = (Relation) CatalogCodec.decode(value, types);
      objects.put(relation.oid(), relation);
    }
    return new Catalog(objects, comments, initialCatalog.listSystemRelations());
  }
}
