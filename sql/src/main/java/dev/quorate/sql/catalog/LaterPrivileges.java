package dev.quorate.sql.catalog;

import dev.quorate.transaction.Transaction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The catalog of a statement whose snapshot precedes a schema change: that of the snapshot, without
 * the privileges that have been withdrawn since. Every check reads them from the statement's
 * catalog, so none needs to know of this.
 *
 * @param schemaVersion the version that has the later privileges
 * @param merged null if none was withdrawn, and there are no {@link LaterRowFilters}
 */
record LaterPrivileges(long schemaVersion, @Nullable Catalog merged) {
  /** {@code catalogReader} reads the catalog at the position of {@code transaction}. */
  static Catalog apply(Catalog original, Transaction transaction, Supplier<Catalog> catalogReader) {
    long schemaVersion = transaction.getLaterSchemaVersion();
    if (schemaVersion == transaction.getSchemaVersion()) {
      return original;
    }
    LaterPrivileges cached = original.laterPrivileges;
    if (cached == null || cached.schemaVersion != schemaVersion) {
      cached =
          transaction.readLaterSchema(() ->
              new LaterPrivileges(
                  transaction.getSchemaVersion(), merge(original, catalogReader.get())));
      original.laterPrivileges = cached;
    }
    return cached.merged == null ? original : cached.merged;
  }

  private static @Nullable Catalog merge(Catalog original, Catalog later) {
    Catalog successor = later.inDatabase(original.getDatabaseOid());
    Catalog merged = new PrivilegeIntersection(original, successor).createCatalog();
    LaterRowFilters filters = LaterRowFilters.find(original, successor);
    return merged.equals(original) && filters == null
        ? null
        : merged.asSubstituteFor(original, filters);
  }
}
