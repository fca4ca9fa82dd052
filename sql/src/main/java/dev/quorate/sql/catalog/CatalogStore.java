package dev.quorate.sql.catalog;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.quorate.sql.runtime.SessionState;
import dev.quorate.sql.settings.SessionSettings;
import dev.quorate.sql.table.KeySpace;
import dev.quorate.transaction.KeyCursor;
import dev.quorate.transaction.Transaction;
import dev.quorate.transaction.WouldBlockException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Reads catalogs from the key space and caches them. It is thread-safe.
 *
 * <p>Every schema change stores a new random stamp. The stamp identifies a catalog before and after
 * its transaction commits, so the node that ran the change never decodes what it has just written.
 * Other nodes decode what the {@link CatalogChangeLog} lists since a catalog that they have.
 */
public final class CatalogStore {
  static final byte[] STAMP_KEY = KeySpace.CATALOG.getPrefix(0);

  private static final byte[] FIRST_OBJECT_KEY = KeySpace.CATALOG.getPrefix(1);

  /** Stands for the stamp of a cluster that has had no schema change. */
  private static final String NO_STAMP = "";

  private static final int MAX_CACHED_OVERLAY_BYTES = 6 << 20;

  private record OverlayKey(Catalog permanent, TemporaryObjects temporaryObjects) {}

  private record Versioned(long schemaVersion, String stamp, Catalog catalog) {}

  /** A decoded catalog, and the stored values that it came from by their keys. */
  private record Decoded(Catalog catalog, Map<ByteBuffer, byte[]> values) {}

  /** The {@code keys} that differ from {@code base}, and the values of those that still exist. */
  private record Changes(Catalog base, List<ByteBuffer> keys, Map<ByteBuffer, byte[]> values) {}

  /**
   * Evicts the least recently used catalog. Caffeine's policy prefers frequently used entries,
   * which here are obsolete, to the new ones that open transactions are about to use.
   */
  private static final class RecentCatalogs extends LinkedHashMap<String, Catalog> {
    private static final long serialVersionUID = 1;

    /** Successive catalogs share all but their changes. */
    private static final int MAX_COUNT = 64;

    RecentCatalogs() {
      super(2 * MAX_COUNT, 0.75f, true);
    }

    @Override
    protected boolean removeEldestEntry(Map.Entry<String, Catalog> eldest) {
      return size() > MAX_COUNT;
    }
  }

  private final Catalog initialCatalog;
  private final Map<String, Catalog> catalogsByStamp =
      Collections.synchronizedMap(new RecentCatalogs());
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
    String stamp = readStamp(transaction);
    Catalog catalog = getByStamp(transaction, stamp);
    if (schemaVersion >= 0 && schemaVersion == transaction.getSchemaVersion()) {
      newest = new Versioned(schemaVersion, stamp, catalog);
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
    String stamp = readStamp(transaction);
    Catalog catalog = getByStamp(transaction, stamp);
    CatalogEditor editor =
        new CatalogEditor(
            this,
            transaction,
            session,
            addOverlay(catalog, session.getSessionSettings()),
            stamp,
            true);
    if (catalog == initialCatalog) {
      catalog.list(CatalogObject.class).forEach(editor::put);
    }
    return editor;
  }

  /** Returns an editor of the session's temporary objects alone, which takes no lock. */
  public CatalogEditor startEditingTemporaryObjects(Transaction transaction, SessionState session) {
    return new CatalogEditor(
        this,
        transaction,
        session,
        getCatalog(transaction, session.getSessionSettings()),
        NO_STAMP,
        false);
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

  /** Reads without validation. A local transaction can do that only by a scan. */
  static byte @Nullable [] readValue(Transaction transaction, KeySpace space, int id) {
    try (KeyCursor cursor =
        transaction.scanWithoutValidation(space.getPrefix(id), space.getPrefix(id + 1), false)) {
      return cursor.next() ? cursor.getValue() : null;
    }
  }

  private static String readStamp(Transaction transaction) {
    byte[] stamp = readValue(transaction, KeySpace.CATALOG, 0);
    return stamp == null ? NO_STAMP : new String(stamp, StandardCharsets.US_ASCII);
  }

  private Catalog getByStamp(Transaction transaction, String stamp) {
    Catalog catalog = stamp.equals(NO_STAMP) ? initialCatalog : findCached(stamp);
    if (catalog != null) {
      return catalog;
    }
    try {
      return load(transaction, stamp);
    } catch (WouldBlockException wait) {
      throw wait.isLongStatement() ? WouldBlockException.forSharedWork() : wait;
    }
  }

  private Catalog load(Transaction transaction, String stamp) {
    Changes changes = tryReadChanges(transaction, stamp);
    Map<ByteBuffer, byte[]> values = changes != null ? changes.values() : readAll(transaction);
    // Any scan can advance a writer's snapshot. Values from both sides of a schema change belong to
    // no catalog, and may not even decode.
    String currentStamp = readStamp(transaction);
    if (!currentStamp.equals(stamp)) {
      return getByStamp(transaction, currentStamp);
    }
    Catalog loaded =
        changes != null ? applyChanges(changes.base(), changes.keys(), values) : decodeAll(values);
    // Statements that load at once agree on one instance, by which plans are cached.
    return catalogsByStamp.computeIfAbsent(stamp, _ -> loaded);
  }

  private @Nullable Catalog findCached(String stamp) {
    Versioned cached = newest;
    return cached != null && cached.stamp().equals(stamp) && !stamp.equals(NO_STAMP)
        ? cached.catalog()
        : catalogsByStamp.get(stamp);
  }

  /** Returns null unless the log leads back from {@code stamp} to a cached catalog. */
  private @Nullable Changes tryReadChanges(Transaction transaction, String stamp) {
    if (newest == null) {
      return null;
    }
    Set<Integer> changedOids = new TreeSet<>();
    for (CatalogChangeLog.Entry entry = CatalogChangeLog.findEntry(transaction, stamp);
        entry != null;
        entry = CatalogChangeLog.findEntry(transaction, entry.previousStamp())) {
      Arrays.stream(entry.changedOids()).forEach(changedOids::add);
      Catalog base = findCached(entry.previousStamp());
      if (base != null) {
        Map<ByteBuffer, byte[]> values = new HashMap<>();
        List<ByteBuffer> keys = new ArrayList<>();
        for (int oid : changedOids) {
          for (KeySpace space : List.of(KeySpace.CATALOG, KeySpace.COMMENT)) {
            keys.add(ByteBuffer.wrap(space.getPrefix(oid)));
            values.compute(keys.getLast(), (_, _) -> readValue(transaction, space, oid));
          }
        }
        return new Changes(base, keys, values);
      }
    }
    return null;
  }

  private static Map<ByteBuffer, byte[]> readAll(Transaction transaction) {
    Map<ByteBuffer, byte[]> values = new HashMap<>();
    try (KeyCursor cursor =
        transaction.scanWithoutValidation(FIRST_OBJECT_KEY, KeySpace.COMMENT.getEnd(), false)) {
      while (cursor.next()) {
        values.put(ByteBuffer.wrap(cursor.getKey()), cursor.getValue());
      }
    }
    return values;
  }

  /** Decodes only the values that differ from those of the last catalog that was decoded. */
  private Catalog decodeAll(Map<ByteBuffer, byte[]> values) {
    Decoded base = lastDecoded;
    Catalog catalog =
        applyChanges(
            base.catalog(),
            findChanges(base.values(), values).keySet(),
            findChanges(values, base.values()));
    lastDecoded = new Decoded(catalog, values);
    return catalog;
  }

  private static Catalog applyChanges(
      Catalog base, Collection<ByteBuffer> removedKeys, Map<ByteBuffer, byte[]> values) {
    Catalog catalog = base;
    boolean changesEnum = false;
    // Removals come first, so that an object can take the name that another one had.
    for (ByteBuffer key : removedKeys) {
      int oid = KeySpace.getId(key.array());
      if (Arrays.equals(key.array(), KeySpace.COMMENT.getPrefix(oid))) {
        catalog = catalog.withComments(oid, List.of());
      } else {
        changesEnum |= base.find(EnumType.class, oid) != null;
        catalog = catalog.withObject(oid, null);
      }
    }
    List<ByteBuffer> addedKeys = new ArrayList<>(values.keySet());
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
    return changesEnum ? catalog.withRefreshedColumnTypes() : catalog;
  }

  /** Returns the entries of {@code values} that {@code others} lacks or maps to something else. */
  private static Map<ByteBuffer, byte[]> findChanges(
      Map<ByteBuffer, byte[]> values, Map<ByteBuffer, byte[]> others) {
    Map<ByteBuffer, byte[]> changes = new HashMap<>(values);
    changes.keySet().removeIf(key -> Arrays.equals(values.get(key), others.get(key)));
    return changes;
  }
}
