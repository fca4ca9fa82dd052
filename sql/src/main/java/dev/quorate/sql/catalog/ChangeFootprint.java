package dev.quorate.sql.catalog;

import com.fasterxml.jackson.core.JsonPointer;
import com.fasterxml.jackson.databind.JsonNode;
import dev.quorate.sql.catalog.CatalogMaps.NameKey;
import dev.quorate.sql.catalog.RecordDigests.Digest;
import dev.quorate.sql.codec.KeySpace;
import dev.quorate.sql.function.Volatility;
import dev.quorate.transaction.LockMode;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The locks of a change to the catalog. Two changes whose locks are compatible give the same valid
 * catalog in either order, and neither would have acted differently after the other.
 *
 * <p>A change locks its objects and the names that they take or free. It takes KEY_SHARE on each
 * object that a new part of a record may refer to, by an OID or a name. Those are found in the
 * record's JSON, which covers every kind of object; a false match only costs a wait.
 */
final class ChangeFootprint {
  /** No dependent of an object relies on these, except on the owner. */
  private static final Set<String> INDEPENDENT_FIELDS = Set.of("acl", "estimatedRowCount");

  /** These refer to no object. */
  private static final Set<String> OPAQUE_FIELDS =
      Set.of("name", "storageId", "estimatedRowCount", "passwordVerifier");

  private static final JsonPointer OWNER = JsonPointer.compile("/acl/ownerOid");
  private static final Pattern WORD = Pattern.compile("[\\w$\\P{ASCII}]+");
  private static final Pattern OID = Pattern.compile("(?<!\\d)\\d{1,10}(?!\\d)");

  private final Map<ByteBuffer, LockMode> modesByKey = new TreeMap<>();

  /** Returns the footprint of all changes from {@code before} to {@code after}. */
  static ChangeFootprint ofDifference(Catalog before, Catalog after) {
    Map<ByteBuffer, Digest> oldDigests = before.getDigests().byKey();
    Map<ByteBuffer, Digest> newDigests = after.getDigests().byKey();
    ChangeFootprint footprint = new ChangeFootprint();
    Stream.concat(
            newDigests.keySet().stream()
                .filter(key -> !Objects.equals(newDigests.get(key), oldDigests.get(key))),
            oldDigests.keySet().stream().filter(key -> !newDigests.containsKey(key)))
        .forEach(key -> {
          int oid = KeySpace.getId(key.array());
          int databaseOid =
              Objects.requireNonNull(newDigests.getOrDefault(key, oldDigests.get(key)))
                  .databaseOid();
          if (KeySpace.COMMENT.contains(key.array())) {
            footprint.addComments(after.inDatabase(databaseOid), oid);
          } else {
            footprint.addChange(before.inDatabase(databaseOid), after.inDatabase(databaseOid), oid);
          }
        });
    return footprint;
  }

  /** In key order, so that two statements take their locks in the same order. */
  Map<ByteBuffer, LockMode> getModesByKey() {
    return modesByKey;
  }

  /** Returns whether the lock of {@code key} was added or strengthened. */
  boolean addLock(ByteBuffer key, LockMode mode) {
    LockMode held = modesByKey.get(key);
    boolean isStronger = held == null || held.compareTo(mode) < 0;
    if (isStronger) {
      modesByKey.put(key, mode);
    }
    return isStronger;
  }

  ChangeFootprint addAll(ChangeFootprint other) {
    other.modesByKey.forEach(this::addLock);
    return this;
  }

  boolean conflictsWith(ChangeFootprint other) {
    return other.modesByKey.entrySet().stream()
        .anyMatch(lock -> areConflicting(modesByKey.get(lock.getKey()), lock.getValue()));
  }

  private static boolean areConflicting(@Nullable LockMode first, LockMode second) {
    return first != null
        && (first == LockMode.EXCLUSIVE
            || second == LockMode.EXCLUSIVE
            || (first == LockMode.UPDATE && second == LockMode.UPDATE));
  }

  ChangeFootprint addObject(int oid, LockMode mode) {
    addLock(ByteBuffer.wrap(KeySpace.CATALOG.getPrefix(oid)), mode);
    return this;
  }

  /** All kinds share a scope's names, since a relation's row type takes its name. */
  ChangeFootprint addName(int scopeOid, String name) {
    return addName(scopeOid, name, LockMode.EXCLUSIVE);
  }

  /** A quoted body resolves a call when it runs, so a new overload can change its result. */
  private void addOverloads(RoutineDefinition routine, LockMode mode) {
    addName(routine.schemaOid(), routine.name() + "(", mode);
  }

  private ChangeFootprint addName(int scopeOid, String name, LockMode mode) {
    byte[] bytes = name.getBytes(StandardCharsets.UTF_8);
    addLock(
        ByteBuffer.allocate(KeySpace.PREFIX_LENGTH + Integer.BYTES + bytes.length)
            .put(CatalogStore.STAMP_KEY)
            .putInt(scopeOid)
            .put(bytes)
            .flip(),
        mode);
    return this;
  }

  ChangeFootprint addComments(Catalog catalog, int oid) {
    addLock(ByteBuffer.wrap(KeySpace.COMMENT.getPrefix(oid)), LockMode.EXCLUSIVE);
    addUse(catalog, oid, new HashSet<>());
    if (!catalog.isShared(oid)) {
      addObject(catalog.getDatabaseOid(), LockMode.KEY_SHARE);
    }
    return this;
  }

  /** Adds the change of the object {@code oid} from {@code before} to {@code after}. */
  void addChange(Catalog before, Catalog after, int oid) {
    CatalogObject old = before.find(CatalogObject.class, oid);
    CatalogObject object = after.find(CatalogObject.class, oid);
    boolean isShared = before.isShared(oid) || after.isShared(oid);
    if (!isShared) {
      addObject(after.getDatabaseOid(), LockMode.KEY_SHARE);
    }
    Set<NameKey> oldNames = listNames(old);
    Set<NameKey> newNames = listNames(object);
    Stream.concat(oldNames.stream(), newNames.stream())
        .filter(name -> oldNames.contains(name) != newNames.contains(name))
        .forEach(name ->
            addName(
                name.schemaOid() == CatalogMaps.GLOBAL_SCOPE && !isShared
                    ? after.getDatabaseOid()
                    : name.schemaOid(),
                name.name()));

    if (object instanceof RoutineDefinition routine && !oldNames.equals(newNames)) {
      addOverloads(routine, LockMode.EXCLUSIVE);
    }
    JsonNode oldTree = CatalogCodec.toTree(old);
    JsonNode newTree = CatalogCodec.toTree(object);
    Set<String> changedFields = new HashSet<>();
    oldTree.fieldNames().forEachRemaining(changedFields::add);
    newTree.fieldNames().forEachRemaining(changedFields::add);
    changedFields.removeIf(field -> oldTree.path(field).equals(newTree.path(field)));
    boolean affectsDependents =
        (!isShared && !oldTree.at(OWNER).equals(newTree.at(OWNER)))
            || affectsDependents(old, object, changedFields);
    addObject(oid, affectsDependents ? LockMode.EXCLUSIVE : LockMode.UPDATE);
    CatalogObject changed = object == null ? old : object;
    if (!isShared) {
      addPublications(
          after.getDatabaseOid(),
          changed instanceof Publication || changed instanceof PublicationMember
              ? LockMode.EXCLUSIVE
              : LockMode.KEY_SHARE);
    }

    // A parent's partitions and triggers must agree with one another, so they count as its parts.
    for (CatalogObject version : Arrays.asList(old, object)) {
      if (version instanceof Trigger trigger) {
        addObject(trigger.relationOid(), LockMode.EXCLUSIVE);
      } else if (version instanceof Table table
          && table.partition() != null
          && changedFields.contains("partition")) {
        addObject(table.partition().parentOid(), LockMode.EXCLUSIVE);
      }
    }
    if (affectsDependents) {
      addPartitionTrees(before, old);
      addPartitionTrees(after, object);
    }
    if (object != null) {
      References references = new References();
      changedFields.forEach(
          field -> references.addNewParts(field, oldTree.path(field), newTree.path(field)));
      if (changedFields.isEmpty()) {
        // OR REPLACE with an equal definition has still resolved its names.
        references.addNode(newTree);
      }
      if (affectsDependents) {
        // An expression can name a label or a field of a column's type without naming the type.
        references.oids.add(oid);
      }
      Set<Integer> visitedOids = new HashSet<>();
      references.resolve(after, object).forEach(used -> addUse(after, used, visitedOids));
    }
  }

  /**
   * What a partition may be depends on the definitions of all its ancestors, and the reverse.
   * Changes of different partitions stay compatible.
   */
  private void addPartitionTrees(Catalog catalog, @Nullable CatalogObject version) {
    CatalogObject changed =
        version instanceof Trigger trigger
            ? catalog.find(Table.class, trigger.relationOid())
            : version;
    if (!(changed instanceof Table table)) {
      return;
    }
    for (Table member : catalog.listAncestry(table)) {
      if (member.isPartitioned()) {
        addSubtree(member, member.oid() == table.oid() ? LockMode.EXCLUSIVE : LockMode.KEY_SHARE);
      }
    }
  }

  private void addSubtree(Table root, LockMode mode) {
    addMembers(root.oid(), mode);
  }

  /** Publications decide what every other change in their database logs for replication slots. */
  private void addPublications(int databaseOid, LockMode mode) {
    addMembers(databaseOid, mode);
  }

  /** Adds a lock for a set of objects that belong to {@code oid}, apart from its own lock. */
  private void addMembers(int oid, LockMode mode) {
    addLock(
        ByteBuffer.allocate(KeySpace.PREFIX_LENGTH + 1)
            .put(KeySpace.CATALOG.getPrefix(oid))
            .put((byte) 0)
            .flip(),
        mode);
  }

  private static boolean affectsDependents(
      @Nullable CatalogObject old, @Nullable CatalogObject object, Set<String> changedFields) {
    if (old instanceof DatabaseDefinition && object != null) {
      return false;
    }
    if (old instanceof Role && object != null) {
      return changedFields.contains("name") || changedFields.contains("memberOf");
    }
    return !INDEPENDENT_FIELDS.containsAll(changedFields);
  }

  private static Set<NameKey> listNames(@Nullable CatalogObject object) {
    Set<NameKey> names = new HashSet<>();
    if (object != null) {
      names.add(CatalogMaps.getNameKey(object));
    }
    if (object instanceof Table table) {
      table.indexes().forEach(index -> names.add(CatalogMaps.getNameKey(index)));
      // Generated names avoid those of all constraints in the schema.
      table
          .constraints()
          .forEach(constraint ->
              names.add(new NameKey(Constraint.class, table.schemaOid(), constraint.name())));
    }
    return names;
  }

  /** Adds the use of the record that defines {@code oid}, if there is one, and of its types. */
  private void addUse(Catalog catalog, int oid, Set<Integer> visitedOids) {
    if (!visitedOids.add(oid)) {
      return;
    }
    CatalogObject used = catalog.find(CatalogObject.class, oid);
    if (used instanceof Index index) {
      addUse(catalog, index.tableOid(), visitedOids);
    } else if (used != null) {
      addObject(oid, LockMode.KEY_SHARE);
      used.listUsedTypes().forEach(type -> addUse(catalog, type.getDeclaredOid(), visitedOids));
      if (used instanceof RoutineDefinition routine) {
        addRoutineUses(catalog, routine).forEach(other -> addUse(catalog, other, visitedOids));
      }
    } else if (oid >= Catalog.FIRST_USER_OID) {
      Optional.ofNullable(catalog.findType(oid))
          .ifPresent(type -> addUse(catalog, type.stripArray().getDeclaredOid(), visitedOids));
    }
  }

  /**
   * A call relies on the types of the signature. The result of an immutable routine can be stored,
   * so a call of one also relies on all that its code names. Returns the OIDs of both.
   */
  private Set<Integer> addRoutineUses(Catalog catalog, RoutineDefinition routine) {
    References references = new References();
    references.oids.add(routine.resultTypeOid());
    routine.parameters().forEach(parameter -> references.oids.add(parameter.typeOid()));
    if (routine.attributes().volatility() == Volatility.IMMUTABLE) {
      for (RoutineDefinition reached :
          RoutineCalls.findReachable(catalog, routine.getStoredQualifier())) {
        references.addNode(CatalogCodec.toTree(reached));
        if (reached.oid() != routine.oid()) {
          addOverloads(reached, LockMode.KEY_SHARE);
        }
      }
    }
    return references.resolve(catalog, routine);
  }

  /** The numbers and words of JSON, each of which may be an OID or a name. */
  private static final class References {
    final Set<Integer> oids = new HashSet<>();
    final Set<String> names = new HashSet<>();

    /** Of a list, only the elements that {@code old} lacks are new. */
    void addNewParts(String field, JsonNode old, JsonNode current) {
      if (!current.isArray()) {
        addField(field, current);
        return;
      }
      Set<JsonNode> oldElements = old.valueStream().collect(Collectors.toSet());
      current.valueStream().filter(part -> !oldElements.contains(part)).forEach(this::addNode);
    }

    private void addField(String field, JsonNode value) {
      addOids(field);
      if (!OPAQUE_FIELDS.contains(field)) {
        addNode(value);
      }
    }

    private void addNode(JsonNode node) {
      if (node.isObject()) {
        node.forEachEntry(this::addField);
      } else if (node.isArray()) {
        node.forEach(this::addNode);
      } else if (node.isInt()) {
        oids.add(node.intValue());
      } else if (node.isTextual()) {
        addText(node.textValue());
      }
    }

    /**
     * A name can be inside a literal, so quotes are not paired: any part between two may be one.
     */
    private void addText(String text) {
      addOids(text);
      WORD.matcher(text)
          .results()
          .map(MatchResult::group)
          .forEach(word -> {
            names.add(word);
            names.add(word.toLowerCase(Locale.ROOT));
          });
      for (String part : text.replace("\"\"", "\0").split("\"", -1)) {
        String name = part.replace('\0', '"');
        names.add(name);
        names.add(name.replace("''", "'"));
      }
    }

    private void addOids(String text) {
      OID.matcher(text).results().forEach(match -> oids.add((int) Long.parseLong(match.group())));
    }

    /** Returns the OIDs, with those of the objects that the names can mean in {@code user}. */
    Set<Integer> resolve(Catalog catalog, CatalogObject user) {
      if (!(user instanceof SettingDefaults)) {
        // The built-in databases have OIDs as small as a column's position.
        oids.removeIf(oid -> catalog.find(DatabaseDefinition.class, oid) != null);
      }
      Set<Integer> schemaOids =
          names.stream()
              .map(catalog::findSchema)
              .filter(Objects::nonNull)
              .map(Schema::oid)
              .collect(Collectors.toCollection(HashSet::new));
      oids.addAll(schemaOids);
      Optional.ofNullable(catalog.findSchema("public")).map(Schema::oid).ifPresent(schemaOids::add);
      if (user instanceof SchemaObject member) {
        schemaOids.add(member.schemaOid());
      }
      for (int schemaOid : schemaOids) {
        for (String name : names) {
          Stream.concat(
                  Stream.of(
                      catalog.findRelation(schemaOid, name),
                      catalog.findTypeDefinition(schemaOid, name),
                      catalog.findTypeDefinition(schemaOid, name.replaceFirst("^_", ""))),
                  catalog.findRoutines(schemaOid, name).stream())
              .filter(Objects::nonNull)
              .forEach(found -> {
                oids.add(found.oid());
                // A rename of the schema must rewrite even a text that does not name it.
                oids.add(schemaOid);
              });
        }
      }
      return oids;
    }
  }
}
