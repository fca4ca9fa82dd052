package dev.quorate.server.logical;

import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.catalog.Publication;
import dev.quorate.sql.catalog.PublicationMember;
import dev.quorate.sql.catalog.Table;
import dev.quorate.sql.error.SqlException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Finds the publications that a consumer has named, in each version of the catalog. Where no
 * publication has a name, it denotes the one that had it when the stream started, or until that one
 * gets the name, its predecessor. So a renaming hides no change.
 */
final class StreamPublications {
  private record Version(Catalog catalog, Publication publication) {
    boolean includes(Table table) {
      return publication.allTables()
          || PublicationMember.find(catalog, publication, table.oid()) != null
          || PublicationMember.find(catalog, publication, table.schemaOid()) != null;
    }
  }

  private final Map<String, Integer> startOidsByName = new HashMap<>();

  /** The publication that last had each name, up to that of {@link #startOidsByName}. */
  private final Map<String, Integer> followedOidsByName = new HashMap<>();

  private final Map<String, Version> lastVersionsByName = new HashMap<>();
  private final List<String> droppedNames = new ArrayList<>();

  /** Throws 42704 unless {@code newestCatalog} has all of {@code names}. */
  StreamPublications(List<String> names, Catalog newestCatalog) {
    for (String name : names) {
      Publication publication = newestCatalog.findPublication(name);
      if (publication == null) {
        throw Publication.createMissingError(name);
      }
      startOidsByName.put(name, publication.oid());
    }
  }

  /** Takes each version of the catalog, in order. */
  void recordCatalog(Catalog catalog) {
    droppedNames.clear();
    startOidsByName.forEach((name, oid) -> {
      Publication named = catalog.findPublication(name);
      // Once the stream has reached its own publication, it follows no other.
      if (named != null && !oid.equals(followedOidsByName.get(name))) {
        followedOidsByName.put(name, named.oid());
      }
      Publication resolved = resolveName(catalog, name);
      if (resolved != null) {
        lastVersionsByName.put(name, new Version(catalog, resolved));
      } else if (lastVersionsByName.containsKey(name)) {
        droppedNames.add(name);
      }
    });
  }

  private @Nullable Publication resolveName(Catalog catalog, String name) {
    Publication named = catalog.findPublication(name);
    Integer followedOid = followedOidsByName.get(name);
    if (named == null && followedOid != null) {
      named = catalog.find(Publication.class, followedOid);
    }
    return named != null
        ? named
        : catalog.find(Publication.class, Objects.requireNonNull(startOidsByName.get(name)));
  }

  /** Returns whether a publication has been dropped, and none has taken its name since. */
  boolean hasDroppedPublication() {
    return !droppedNames.isEmpty();
  }

  /** Omits the publications that do not exist yet, and throws 42704 for one that was dropped. */
  Set<Integer> resolveOids(Catalog catalog) {
    if (hasDroppedPublication()) {
      throw createDroppedError(droppedNames.getFirst());
    }
    Set<Integer> oids = new HashSet<>();
    for (String name : startOidsByName.keySet()) {
      Publication resolved = resolveName(catalog, name);
      if (resolved != null) {
        oids.add(resolved.oid());
      }
    }
    return oids;
  }

  /** Throws 42704 if a dropped publication would include {@code table} of {@code catalog}. */
  void checkUnpublishedWrite(Catalog catalog, Table table) {
    for (String name : droppedNames) {
      Version last = Objects.requireNonNull(lastVersionsByName.get(name));
      if (table.isPublishable() && catalog.listAncestry(table).stream().anyMatch(last::includes)) {
        throw createDroppedError(name);
      }
    }
  }

  private static SqlException createDroppedError(String name) {
    return Publication.createMissingError(name)
        .with(SqlException.Field.DETAIL, "A table was written after the publication was dropped.")
        .with(SqlException.Field.HINT, "Drop the slot, create it again, and copy the tables.");
  }
}
