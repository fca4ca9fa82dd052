package dev.quorate.sql.ddl;

import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.catalog.CatalogObject;
import dev.quorate.sql.catalog.DomainType;
import dev.quorate.sql.catalog.InstalledExtension;
import dev.quorate.sql.catalog.Policy;
import dev.quorate.sql.catalog.PublicationMember;
import dev.quorate.sql.catalog.Relation;
import dev.quorate.sql.catalog.ReplicaIdentity;
import dev.quorate.sql.catalog.RoutineDefinition;
import dev.quorate.sql.catalog.SchemaObject;
import dev.quorate.sql.catalog.Trigger;
import dev.quorate.sql.catalog.ViewDefinition;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Narrows the search for the dependents of an object to the definitions that have its OID or its
 * name, so that dropping many objects takes linear time.
 */
final class DependentIndex {
  /** Building the index costs about as much as this many scans of one kind of object. */
  private static final int MAX_SCAN_COUNT = 100;

  /** Leading underscores are skipped, because "_name" is the array type of "name". */
  private static final Pattern WORD = Pattern.compile("[\\p{L}\\p{N}][\\p{L}\\p{N}_]*");

  private final Catalog catalog;
  private final Map<Integer, Set<Integer>> userOidsByOid = new HashMap<>();
  private final Map<String, Set<Integer>> userOidsByWord = new HashMap<>();
  private int scanCount;
  private boolean isBuilt;

  DependentIndex(Catalog catalog) {
    this.catalog = catalog;
  }

  /**
   * Returns, in OID order, a superset of the objects of {@code kind} that refer to {@code used}.
   */
  <T extends CatalogObject> List<T> listCandidates(Class<T> kind, CatalogObject used) {
    List<String> words = findWords(StoredExpressions.getStoredName(used)).toList();
    if (++scanCount <= MAX_SCAN_COUNT || words.isEmpty()) {
      return catalog.list(kind);
    }
    if (!isBuilt) {
      catalog.list(CatalogObject.class).forEach(this::addUser);
      isBuilt = true;
    }
    Set<Integer> oids = new TreeSet<>(userOidsByOid.getOrDefault(used.oid(), Set.of()));
    words.stream()
        .map(word -> userOidsByWord.getOrDefault(word, Set.of()))
        .min(Comparator.comparingInt(Set::size))
        .ifPresent(oids::addAll);
    if (used instanceof RoutineDefinition) {
      // A regproc constant has the plain name.
      findWords(used.name())
          .forEach(word -> oids.addAll(userOidsByWord.getOrDefault(word, Set.of())));
    }
    return oids.stream()
        .map(oid -> catalog.get(CatalogObject.class, oid))
        .filter(kind::isInstance)
        .map(kind::cast)
        .toList();
  }

  private void addUser(CatalogObject user) {
    for (int oid : listUsedOids(user)) {
      userOidsByOid.computeIfAbsent(oid, _ -> new HashSet<>()).add(user.oid());
    }
    for (String text : listTexts(user)) {
      findWords(text)
          .forEach(
              word -> userOidsByWord.computeIfAbsent(word, _ -> new HashSet<>()).add(user.oid()));
    }
  }

  private static List<Integer> listUsedOids(CatalogObject user) {
    List<Integer> oids = new ArrayList<>();
    user.listUsedTypes().forEach(type -> oids.add(type.stripArray().getDeclaredOid()));
    if (user instanceof SchemaObject member) {
      oids.add(member.schemaOid());
    }
    switch (user) {
      case InstalledExtension extension -> oids.add(extension.schemaOid());
      case PublicationMember member ->
          oids.addAll(List.of(member.publicationOid(), member.targetOid()));
      case ReplicaIdentity identity -> oids.add(identity.tableOid());
      case ViewDefinition view -> view.references().forEach(reference -> oids.add(reference.oid()));
      case Policy policy -> {
        oids.add(policy.tableOid());
        oids.addAll(policy.roleOids());
      }
      case Trigger trigger ->
          oids.addAll(
              List.of(
                  trigger.relationOid(),
                  trigger.parentOid(),
                  trigger.action().referencedTableOid(),
                  trigger.action().routineOid()));
      default -> {}
    }
    return oids;
  }

  private static List<String> listTexts(CatalogObject user) {
    return switch (user) {
      case Relation relation -> StoredExpressions.listTexts(relation);
      case DomainType domain -> StoredExpressions.listTexts(domain.toTable());
      case Trigger trigger -> Stream.ofNullable(trigger.condition()).toList();
      default -> List.of();
    };
  }

  private static Stream<String> findWords(String text) {
    return WORD.matcher(text).results().map(MatchResult::group);
  }
}
