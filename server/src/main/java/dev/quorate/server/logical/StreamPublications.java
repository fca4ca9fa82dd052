package dev.quorate.server.logical;

import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.catalog.Publication;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Finds the publications that a consumer has named, in each version of the catalog. Where no
 * publication has a name, it denotes the one that had it when the stream started, or until that one
 * gets the name, its predecessor. So a renaming hides no change.
 */
final class StreamPublications {
  private final Map<String, Integer> startOidsByName = new HashMap<>();

  /** The publication that last had each name, up to that of {@link #startOidsByName}. */
  private final Map<String, Integer> followedOidsByName = new HashMap<>();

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
    startOidsByName.forEach((name, oid) -> {
      Publication named = catalog.findPublication(name);
      // Once the stream has reached its own publication, it follows no other.
      if (named != null && !oid.equals(followedOidsByName.get(name))) {
        followedOidsByName.put(name, named.oid());
      }
    });
  }

  /** Omits the publications that do not exist yet, and throws 42704 for one that was dropped. */
  Set<Integer> resolveOids(Catalog catalog) {
    Set<Integer> oids = new HashSet<>();
    startOidsByName.forEach((name, oid) -> {
      Publication named = catalog.findPublication(name);
      Integer followedOid = followedOidsByName.get(name);
      if (named != null) {
        oids.add(named.oid());
      } else if (followedOid != null && catalog.find(Publication.class, followedOid) != null) {
        oids.add(followedOid);
      } else if (catalog.find(Publication.class, oid) != null) {
        oids.add(oid);
      } else if (followedOid != null) {
        throw Publication.createMissingError(name);
      }
    });
    return oids;
  }
}
