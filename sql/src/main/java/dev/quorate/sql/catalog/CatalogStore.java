package dev.quorate.sql.catalog;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.quorate.sql.runtime.SessionState;
import dev.quorate.sql.settings.SessionSettings;
import dev.quorate.sql.table.KeySpace;
import dev.quorate.transaction.KeyCursor;
import dev.quorate.transaction.Transaction;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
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

  private static final int MAX_CACHED_OVERLAY_BYTES = 6 << 20;

  private record OverlayKey(Catalog permanent, TemporaryObjects temporaryObjects) {}

  private record Versioned(long schemaVersion, Catalog catalog) {}

  /** A decoded catalog, and the stored values that it came from by their keys. */
  private record Decoded(Catalog catalog, Map<ByteBuffer, byte[]> values) {}

  private final Catalog initialCatalog;
  private final Cache<String, Catalog> catalogsByStamp =
      Caffeine.newBuilder().maximumSize(MAX_CACHED_CATALOG_COUNT).build();
  private final Cache<OverlayKey, Catalog> overlays =
      Caffeine.newBuilder()
          .maximumWeight(MAX_CACHED_OVERLAY_BYTES)
          .<OverlayKey, Catalog>weigher((key, _) -> key.temporaryObjects().getSizeBytes())
          .build();
  private volatile @Nullable Versioned newest;
  private volatile Decoded lastDecoded;

  public CatalogStore(List<Relation> systemRelations) {
    initialCatalog = Catalog.createInitial(systemRelations);
    Catalog empty = initialCatalog;
    for (CatalogObject object : initialCatalog.list(CatalogObject.class)) {
      empty = empty.withObject(object.oid(), null);
    }
    lastDecoded = new Decoded(empty, Map.of());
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

  /** Returns that catalog with the temporary objects that {@code settings} carry. */
  public Catalog getCatalog(Transaction transaction, SessionSettings settings) {
    return addOverlay(getCatalog(transaction), settings);
  }

  /** Locks the schema and returns an editor of its newest version. */
  public CatalogEditor startEditing(Transaction transaction, SessionState session) {
    transaction.lockSchema();
    Catalog catalog = findByStamp(transaction);
    CatalogEditor editor =
        new CatalogEditor(
            this, transaction, session, addOverlay(catalog, session.getSessionSettings()), true);
    if (catalog == initialCatalog) {
      catalog.list(CatalogObject.class).forEach(editor::put);
    }
    return editor;
  }

  /** Returns an editor of the session's temporary objects alone, which takes no lock. */
  public CatalogEditor startEditingTemporaryObjects(Transaction transaction, SessionState session) {
    return new CatalogEditor(
        this, transaction, session, getCatalog(transaction, session.getSessionSettings()), false);
  }

  private Catalog addOverlay(Catalog permanent, SessionSettings settings) {
    TemporaryObjects objects = settings.temporaryObjects();
    return objects.isEmpty()
        ? permanent
        : overlays.get(new OverlayKey(permanent, objects), _ -> objects.overlay(permanent));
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

  /** Decodes only the values that differ from those of the last catalog that was decoded. */
  private Catalog load(Transaction transaction) {
    Map<ByteBuffer, byte[]> values = new HashMap<>();
    try (KeyCursor cursor =
        transaction.scanWithoutValidation(FIRST_OBJECT_KEY, KeySpace.COMMENT.getEnd(), false)) {
      while (cursor.next()) {
        values.put(ByteBuffer.wrap(cursor.getKey()), cursor.getValue());
      }
    }
    Decoded base = lastDecoded;
    Catalog catalog = base.catalog();
    boolean changesEnum = false;
    // Removals come first, so that an object can take the name that another one had.
    for (ByteBuffer key : findChangedKeys(base.values(), values)) {
      Class<?> kind = CatalogCodec.getKind(Objects.requireNonNull(base.values().get(key)));
      int oid = KeySpace.getId(key.array());
      catalog =
          kind == Comment[].class
              ? catalog.withComments(oid, List.of())
              : catalog.withObject(oid, null);
      changesEnum |= kind == EnumType.class;
    }
    List<ByteBuffer> addedKeys = findChangedKeys(values, base.values());
    // Relations come last, because their columns may have enum types.
    addedKeys.sort(
        Comparator.comparing(key ->
            Relation.class.isAssignableFrom(
                CatalogCodec.getKind(Objects.requireNonNull(values.get(key))))));
    for (ByteBuffer key : addedKeys) {
      Object decoded = CatalogCodec.decode(Objects.requireNonNull(values.get(key)), catalog);
      int oid = KeySpace.getId(key.array());
      catalog =
          decoded instanceof Comment[] comments
              ? catalog.withComments(oid, List.of(comments))
              : catalog.withObject(oid, (CatalogObject) decoded);
    }
    if (changesEnum) {
      catalog = catalog.withRefreshedColumnTypes();
    }
    lastDecoded = new Decoded(catalog, values);
    return catalog;
  }

  /** Returns the keys of {@code values} that {@code others} lacks or maps to something else. */
  private static List<ByteBuffer> findChangedKeys(
      Map<ByteBuffer, byte[]> values, Map<ByteBuffer, byte[]> others) {
    List<ByteBuffer> keys = new ArrayList<>(values.keySet());
    keys.removeIf(key -> Arrays.equals(values.get(key), others.get(key)));
    return keys;
  }
}
