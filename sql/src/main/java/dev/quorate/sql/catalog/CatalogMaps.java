package dev.quorate.sql.catalog;

import dev.quorate.sql.type.DataType;
import dev.quorate.sql.type.Types;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.pcollections.HashTreePMap;
import org.pcollections.PMap;
import org.pcollections.TreePMap;

/**
 * The lookup tables of one database, or of the shared objects. They are persistent maps, so a copy
 * is free and a change takes logarithmic time. An instance is not changed once a catalog holds it.
 */
final class CatalogMaps {
  /** The scope of the names of schemas and roles. */
  static final int GLOBAL_SCOPE = 0;

  /**
   * {@code kind} is {@link Schema}, {@link Role}, {@link UserType}, {@link Relation} or {@link
   * Constraint}.
   */
  record NameKey(Class<?> kind, int schemaOid, String name) {}

  PMap<Integer, CatalogObject> storedObjects = TreePMap.empty();
  PMap<Integer, List<Comment>> commentsByObject = TreePMap.empty();

  PMap<Integer, Relation> temporaryRelations = TreePMap.empty();

  /** The part of {@link #storedObjects} that each class has. */
  PMap<Class<?>, PMap<Integer, CatalogObject>> storedObjectsByClass = HashTreePMap.empty();

  /** This and the next include the indexes and the system relations. */
  PMap<Integer, CatalogObject> objectsByOid = HashTreePMap.empty();

  PMap<NameKey, CatalogObject> objectsByName = HashTreePMap.empty();
  PMap<NameKey, PMap<Integer, Constraint>> constraintsByName = HashTreePMap.empty();
  PMap<Integer, DataType> userTypesByOid = HashTreePMap.empty();

  /** By the OID of a type that is not built in, the stored objects that use it directly. */
  PMap<Integer, PMap<Integer, CatalogObject>> usersByType = HashTreePMap.empty();

  PMap<Integer, PMap<Integer, Catalog.Referrer>> referrersByTable = HashTreePMap.empty();
  PMap<Integer, PMap<Integer, Sequence>> sequencesByTable = HashTreePMap.empty();

  PMap<Integer, PMap<Integer, Table>> partitionsByParent = HashTreePMap.empty();
  PMap<NameKey, PMap<Integer, RoutineDefinition>> routinesByName = HashTreePMap.empty();
  PMap<Integer, PMap<Integer, Trigger>> triggersByRelation = HashTreePMap.empty();
  PMap<Integer, PMap<Integer, Policy>> policiesByTable = HashTreePMap.empty();

  CatalogMaps copy() {
    CatalogMaps copy = new CatalogMaps();

    copy.storedObjects = storedObjects;
    copy.storedObjectsByClass = storedObjectsByClass;
    copy.commentsByObject = commentsByObject;
    copy.temporaryRelations = temporaryRelations;
    copy.objectsByOid = objectsByOid;
    copy.objectsByName = objectsByName;
    copy.constraintsByName = constraintsByName;
    copy.userTypesByOid = userTypesByOid;
    copy.usersByType = usersByType;
    copy.referrersByTable = referrersByTable;
    copy.sequencesByTable = sequencesByTable;
    copy.partitionsByParent = partitionsByParent;
    copy.routinesByName = routinesByName;
    copy.triggersByRelation = triggersByRelation;
    copy.policiesByTable = policiesByTable;
    return copy;
  }

  <T extends CatalogObject> List<T> list(Class<T> kind) {
    PMap<Integer, CatalogObject> candidates =
        kind.isRecord() ? storedObjectsByClass.getOrDefault(kind, TreePMap.empty()) : storedObjects;
    return candidates.isEmpty()
        ? List.of()
        : candidates.values().stream().filter(kind::isInstance).map(kind::cast).toList();
  }

  void storeComments(int objectOid, List<Comment> comments) {
    commentsByObject = update(commentsByObject, objectOid, comments, !comments.isEmpty());
  }

  /** Stores {@code object} under {@code oid}, or removes what is there if it is null. */
  void store(int oid, @Nullable CatalogObject object) {
    CatalogObject old = storedObjects.get(oid);
    if (old != null) {
      index(old, false);
      storedObjectsByClass = updateGroup(storedObjectsByClass, old.getClass(), oid, old, false);
    }
    storedObjects = object == null ? storedObjects.minus(oid) : storedObjects.plus(oid, object);
    temporaryRelations =
        object instanceof Relation relation && relation.isTemporary()
            ? temporaryRelations.plus(oid, relation)
            : temporaryRelations.minus(oid);
    if (object != null) {
      index(object, true);
      storedObjectsByClass =
          updateGroup(storedObjectsByClass, object.getClass(), oid, object, true);
    }
  }

  /** Adds the derived entries of {@code object}, or removes them. */
  void index(CatalogObject object, boolean adds) {
    objectsByOid = update(objectsByOid, object.oid(), object, adds);
    objectsByName = update(objectsByName, getNameKey(object), object, adds);
    if (!(object instanceof Index)) {
      for (DataType type : object.listUsedTypes()) {
        if (!Types.isBuiltIn(type)) {
          usersByType = updateGroup(usersByType, type.getDeclaredOid(), object.oid(), object, adds);
        }
      }
    }
    switch (object) {
      case UserType type -> {
        DataType dataType = type.toDataType();
        userTypesByOid = update(userTypesByOid, type.oid(), dataType, adds);
        userTypesByOid = update(userTypesByOid, type.arrayOid(), dataType.getArrayType(), adds);
      }
      case Table table -> {
        table.indexes().forEach(index -> index(index, adds));
        if (table.partition() != null) {
          partitionsByParent =
              updateGroup(
                  partitionsByParent, table.partition().parentOid(), table.oid(), table, adds);
        }
        for (Constraint constraint : table.constraints()) {
          NameKey name = new NameKey(Constraint.class, table.schemaOid(), constraint.name());
          constraintsByName =
              updateGroup(constraintsByName, name, constraint.oid(), constraint, adds);
        }
        for (Constraint.ForeignKey key : table.getConstraints(Constraint.ForeignKey.class)) {
          referrersByTable =
              updateGroup(
                  referrersByTable,
                  key.referencedTableOid(),
                  key.oid(),
                  new Catalog.Referrer(table, key),
                  adds);
        }
      }
      case RoutineDefinition routine ->
          routinesByName =
              updateGroup(routinesByName, getNameKey(routine), routine.oid(), routine, adds);
      case Trigger trigger ->
          triggersByRelation =
              updateGroup(triggersByRelation, trigger.relationOid(), trigger.oid(), trigger, adds);
      case Policy policy ->
          policiesByTable =
              updateGroup(policiesByTable, policy.tableOid(), policy.oid(), policy, adds);
      case Sequence sequence when sequence.owner() != null ->
          sequencesByTable =
              updateGroup(
                  sequencesByTable, sequence.owner().tableOid(), sequence.oid(), sequence, adds);
      default -> {}
    }
  }

  static NameKey getNameKey(CatalogObject object) {
    return switch (object) {
      case Relation relation -> new NameKey(Relation.class, relation.schemaOid(), relation.name());
      case RoutineDefinition routine ->
          new NameKey(RoutineDefinition.class, routine.schemaOid(), routine.name());
      case UserType type -> new NameKey(UserType.class, type.schemaOid(), type.name());
      case Trigger trigger -> new NameKey(Trigger.class, trigger.relationOid(), trigger.name());
      case Policy policy -> new NameKey(Policy.class, policy.tableOid(), policy.name());
      default -> new NameKey(object.getClass(), GLOBAL_SCOPE, object.name());
    };
  }

  private static <K, V> PMap<K, V> update(PMap<K, V> map, K key, V value, boolean adds) {
    return adds ? map.plus(key, value) : map.minus(key);
  }

  private static <K, V> PMap<K, PMap<Integer, V>> updateGroup(
      PMap<K, PMap<Integer, V>> groups, K key, int oid, V value, boolean adds) {
    PMap<Integer, V> group = update(groups.getOrDefault(key, TreePMap.empty()), oid, value, adds);
    return update(groups, key, group, !group.isEmpty());
  }
}
