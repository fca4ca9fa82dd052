package dev.quorate.sql.catalog;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.quorate.sql.codec.KeySpace;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.transaction.ColumnMasks;
import dev.quorate.transaction.KeyCursor;
import dev.quorate.transaction.MemoryBudget;
import dev.quorate.transaction.Transaction;
import dev.quorate.transaction.WouldBlockException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/**
 * Reads catalogs from the key space and caches them. It is thread-safe.
 *
 * <p>Every commit of schema changes stores a new random stamp. The stamp identifies a catalog
 * before and after its transaction commits, so the node that ran the change never decodes what it
 * has just written. Other nodes decode what the {@link CatalogChangeLog} lists since a catalog that
 * they have.
 */
public final class CatalogStore {
  /** The limit of a catalog's stored records: an eighth of the heap. */
  public static final long MAX_SIZE_BYTES = MemoryBudget.PROCESS.getCapacityBytes() / 4;

  static final byte[] STAMP_KEY = KeySpace.CATALOG.getPrefix(0);

  /** Stands for the stamp of a cluster that has had no schema change. */
  private static final String NO_STAMP = "";

  private static final int MAX_CACHED_OVERLAY_BYTES = 6 << 20;

  static final int LARGE_LOAD_BYTES = 256 << 10;

  /** {@code catalog} is the committed one of {@code stamp}, with the reader's own edits. */
  record Stamped(String stamp, Catalog catalog) {}

  private record OverlayKey(Catalog permanent, TemporaryObjects temporaryObjects) {}

  private record Versioned(long schemaVersion, String stamp, Catalog catalog) {}

  private final long maxSizeBytes;
  private final Catalog initialCatalog;

  /** Has only what is never stored. */
  private final Catalog emptyCatalog;

  private final RecentCatalogs recentCatalogs = new RecentCatalogs(MAX_SIZE_BYTES / 8);
  private final CatalogWindow overlaidCatalogs = new CatalogWindow();

  /** Statements that need one large catalog would otherwise each decode a copy of it. */
  private final ReentrantLock largeLoadLock = new ReentrantLock();

  private final Cache<OverlayKey, Catalog> overlays =
      Caffeine.newBuilder()
          .maximumWeight(MAX_CACHED_OVERLAY_BYTES)
          .<OverlayKey, Catalog>weigher((key, _) -> key.temporaryObjects().getSizeBytes())
          .build();
  private volatile @Nullable Versioned newest;

  /** The last catalog that a reader at an earlier schema than {@link #newest} has loaded. */
  private volatile @Nullable Versioned older;

  /** Only the holder of the lock for the commit of a schema change replaces it. */
  private volatile CommittedLocks newestLocks = new CommittedLocks(NO_STAMP, new ChangeFootprint());

  public CatalogStore(List<Relation> systemRelations) {
    this(systemRelations, MAX_SIZE_BYTES);
  }

  CatalogStore(List<Relation> systemRelations, long maxSizeBytes) {
    this.maxSizeBytes = maxSizeBytes;
    initialCatalog = Catalog.createInitial(systemRelations);
    Catalog empty = initialCatalog;
    for (CatalogObject object : initialCatalog.list(CatalogObject.class)) {
      empty = empty.withObject(object.oid(), null);
    }
    emptyCatalog = empty;
    // Jackson takes hundreds of milliseconds to initialize, which must not stall an event loop.
    Table emptyTable = Table.createTransient(0, 0, "", List.of());
    CatalogCodec.decode(CatalogCodec.encode(emptyTable), initialCatalog);
    CatalogCodec.decode(CatalogCodec.encode(TimeZoneData.LOCAL), initialCatalog);
  }

  /** Returns the default database's catalog, as the running statement sees it. */
  public Catalog getCatalog(Transaction transaction) {
    long schemaVersion = transaction.getSchemaVersion();
    Versioned cached = newest;
    if (cached != null && cached.schemaVersion() == schemaVersion) {
      return cached.catalog();
    }
    cached = older;
    if (cached != null && cached.schemaVersion() == schemaVersion) {
      return cached.catalog();
    }
    Stamped current = loadCatalog(transaction);
    if (schemaVersion >= 0 && schemaVersion == transaction.getSchemaVersion()) {
      cacheVersion(new Versioned(schemaVersion, current.stamp(), current.catalog()));
    }
    return current.catalog();
  }

  /** Schema versions have no order, so this compares the stamps. A wrong order costs only time. */
  private synchronized void cacheVersion(Versioned loaded) {
    Versioned cached = newest;
    if (cached != null && CatalogChangeLog.isRecentPredecessor(loaded.stamp(), cached.stamp())) {
      older = loaded;
    } else {
      newest = loaded;
      older = null;
    }
  }

  private Stamped loadCatalog(Transaction transaction) {
    UncommittedCatalog uncommitted = UncommittedCatalog.find(transaction);
    if (uncommitted != null) {
      return uncommitted.load(transaction);
    }
    while (true) {
      String stamp = readStamp(transaction);
      Catalog catalog = getByStamp(transaction, stamp);
      if (stamp.equals(readStamp(transaction))) {
        return new Stamped(stamp, catalog);
      }
    }
  }

  /**
   * Gives the transaction's edits, if it has any, the next stamp. Other schema changes cannot
   * commit from here to its end, so it must wait for nothing else.
   */
  public void prepareCommit(Transaction transaction) {
    if (transaction.findSchemaEdits() != null) {
      // The caller's frame hides the edits of the statements that it has nested.
      transaction.exposeWrites();
    }
    UncommittedCatalog uncommitted = UncommittedCatalog.find(transaction);
    if (uncommitted == null) {
      return;
    }
    transaction.lockSchemaForCommit();
    Stamped merged = uncommitted.load(transaction);
    Catalog base = Objects.requireNonNullElse(findCached(merged.stamp()), emptyCatalog);
    if (uncommitted.isLimitedBySize) {
      // Each statement has counted only the changes that were committed before it.
      checkGrowth(base, merged.catalog());
    }
    Map<Integer, Optional<StoredRecord>> replacedByOid = uncommitted.finishEdits(transaction);
    CatalogHistory.append(transaction, merged.catalog(), replacedByOid);
    String stamp = CatalogChangeLog.append(transaction, merged.stamp(), replacedByOid.keySet());
    transaction.put(STAMP_KEY, stamp.getBytes(StandardCharsets.US_ASCII), ColumnMasks.ALL);
    transaction.markSchemaChanged();
    newestLocks = newestLocks.append(stamp, uncommitted.collectLocks());

    recentCatalogs.addIfAbsent(stamp, merged.catalog(), base);
  }

  /** Throws 54000 if {@code after} is larger than both {@code before} and the limit. */
  void checkGrowth(Catalog before, Catalog after) {
    long sizeBytes = after.getDigests().sizeBytes();
    if (sizeBytes > Math.max(maxSizeBytes, before.getDigests().sizeBytes())) {
      throw new SqlException(
              SqlState.PROGRAM_LIMIT_EXCEEDED,
              "the definitions and comments of the database would take %d bytes; the limit is %d"
                  .formatted(sizeBytes, maxSizeBytes))
          .with(SqlException.Field.HINT, "Drop objects, or raise --memory on every node.");
    }
  }

  /** Returns the catalog of the database {@code databaseOid}, or throws 3D000 if it is dropped. */
  public Catalog getCatalog(Transaction transaction, int databaseOid) {
    Catalog catalog = getCatalog(transaction).inDatabase(databaseOid);
    if (databaseOid != DatabaseDefinition.DEFAULT_OID) {
      var _ = catalog.getDatabase();
    }
    return catalog;
  }

  /** Returns the catalog of the database of {@code session}, with its temporary objects. */
  public Catalog getCatalog(Transaction transaction, TemporaryObjectOwner session) {
    return getCatalog(transaction, session.getDatabaseOid(), session.getTemporaryObjects());
  }

  public Catalog getCatalog(Transaction transaction, int databaseOid, TemporaryObjects objects) {
    Catalog catalog =
        addOverlay(LaterLabels.apply(getCatalog(transaction, databaseOid), transaction), objects);
    return LaterPrivileges.apply(catalog, transaction, () -> getCatalog(transaction));
  }

  /** See {@link LaterLabels#tryRerun}. */
  public void tryRerunWithLaterLabels(Transaction transaction, int databaseOid) {
    LaterLabels.tryRerun(getCatalog(transaction, databaseOid), transaction);
  }

  /**
   * Returns an editor of the newest catalog, which waits only for changes of related objects. The
   * transaction must call {@link #prepareCommit}.
   */
  public CatalogEditor startEditing(Transaction transaction, TemporaryObjectOwner session) {
    CommittedLocks lastCommit = newestLocks;
    transaction.lockDatabaseSchema(session.getDatabaseOid(), false);
    Stamped current = loadCatalog(transaction);
    Catalog catalog = current.catalog();
    String stamp = current.stamp();
    CatalogEditor editor =
        new CatalogEditor(
            this,
            new CatalogLocks(this, transaction, stamp, lastCommit),
            transaction,
            session,
            addOverlay(catalog.inDatabase(session.getDatabaseOid()), session.getTemporaryObjects()),
            stamp,
            true);
    if (catalog == initialCatalog) {
      catalog.list(CatalogObject.class).forEach(editor::put);
    }
    return editor;
  }

  /** Returns an editor of the session's temporary objects alone, which takes no lock. */
  public CatalogEditor startEditingTemporaryObjects(
      Transaction transaction, TemporaryObjectOwner session) {
    return new CatalogEditor(
        this,
        new CatalogLocks(this, transaction, NO_STAMP, newestLocks),
        transaction,
        session,
        getCatalog(transaction, session),
        NO_STAMP,
        false);
  }

  private Catalog addOverlay(Catalog permanent, TemporaryObjects objects) {
    if (objects.isEmpty()) {
      return permanent;
    }
    OverlayKey key = new OverlayKey(permanent, objects);
    Catalog overlay = overlays.getIfPresent(key);
    if (overlay == null) {
      overlay = overlays.get(key, _ -> objects.overlay(permanent));
      if (overlaidCatalogs.recordUse(permanent)) {
        overlays.asMap().keySet().removeIf(old -> !overlaidCatalogs.contains(old.permanent()));
      }
    }
    return overlay;
  }

  /** Reads without validation. A local transaction can do that only by a scan. */
  static byte @Nullable [] readValue(Transaction transaction, KeySpace space, int id) {
    try (KeyCursor cursor =
        transaction.scanWithoutValidation(space.getPrefix(id), space.getPrefix(id + 1), false)) {
      return cursor.next() ? cursor.getValue() : null;
    }
  }

  static String readStamp(Transaction transaction) {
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
    CatalogDifference difference =
        tryReadDifference(
            transaction,
            stamp,
            largeLoadLock.isHeldByCurrentThread() ? Long.MAX_VALUE : LARGE_LOAD_BYTES);
    if (difference == null) {
      return loadExclusively(transaction, stamp);
    }
    // Any scan can advance a writer's snapshot. Values from both sides of a schema change belong to
    // no catalog.
    String currentStamp = readStamp(transaction);
    if (!currentStamp.equals(stamp)) {
      return getByStamp(transaction, currentStamp);
    }
    // Statements that load at once agree on one instance, by which plans are cached.
    return recentCatalogs.addIfAbsent(stamp, difference.createCatalog(), difference.getBase());
  }

  private Catalog loadExclusively(Transaction transaction, String stamp) {
    if (!transaction.isBlocking()) {
      throw WouldBlockException.forSharedWork();
    }
    largeLoadLock.lock();
    try {
      return getByStamp(transaction, stamp);
    } finally {
      largeLoadLock.unlock();
    }
  }

  private @Nullable Catalog findCached(String stamp) {
    Versioned cached = newest;
    return cached != null && cached.stamp().equals(stamp) && !stamp.equals(NO_STAMP)
        ? cached.catalog()
        : recentCatalogs.find(stamp);
  }

  /** Returns null if the records to compare exceed {@code maxBytes}. */
  private @Nullable CatalogDifference tryReadDifference(
      Transaction transaction, String stamp, long maxBytes) {
    Versioned cached = newest;
    // The initial catalog is no base: its objects have no records whose absence would remove them.
    if (cached == null || cached.stamp().equals(NO_STAMP)) {
      return CatalogDifference.tryReadAll(transaction, emptyCatalog, maxBytes);
    }
    Set<Integer> changedOids = new TreeSet<>();
    String baseStamp =
        CatalogChangeLog.collectChanges(
            transaction, stamp, candidate -> findCached(candidate) != null, changedOids);
    Catalog base = baseStamp == null ? null : findCached(baseStamp);
    return base != null
        ? CatalogDifference.tryRead(transaction, base, changedOids, maxBytes)
        : CatalogDifference.tryReadAll(transaction, cached.catalog(), maxBytes);
  }
}
