package dev.quorate.sql.catalog;

import dev.quorate.sql.type.DataType;
import dev.quorate.sql.type.Types;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** One immutable version of the schema. Lists are in OID order. */
public final class Catalog {
  public static final int BOOTSTRAP_ROLE_OID = 10;
  public static final int PG_CATALOG_OID = 11;
  public static final int PUBLIC_SCHEMA_OID = 2200;
  public static final int INFORMATION_SCHEMA_OID = 13000;
  public static final int DATABASE_OID = 5;
  public static final int READ_ALL_DATA_ROLE_OID = 6181;
  public static final int WRITE_ALL_DATA_ROLE_OID = 6182;

  /** Every object with a lower OID is built in. */
  public static final int FIRST_USER_OID = 16384;

  public static final String BOOTSTRAP_ROLE_NAME = "quorate";

  /** The search path of stored expressions. They qualify every name that is outside it. */
  public static final List<String> STORED_SEARCH_PATH = List.of("public");

  /** A foreign key together with the table that declares it. */
  public record Referrer(Table table, Constraint.ForeignKey foreignKey) {}

  private record NameKey(int schemaOid, String name) {}

  private final SortedMap<Integer, CatalogObject> storedObjects;
  private final Map<Integer, List<Comment>> commentsByObject;
  private final List<Relation> systemRelations;

  private final Map<String, Schema> schemasByName = new HashMap<>();
  private final Map<String, Role> rolesByName = new HashMap<>();
  private final Map<NameKey, EnumType> enumsByName = new HashMap<>();
  private final Map<Integer, DataType> enumTypesByOid = new HashMap<>();
  private final Map<NameKey, Relation> relationsByName = new HashMap<>();
  private final Map<Integer, Relation> relationsByOid = new HashMap<>();
  private final Map<Integer, List<Referrer>> referrersByTable = new HashMap<>();
  private final Map<Integer, List<Sequence>> sequencesByTable = new HashMap<>();

  Catalog(
      SortedMap<Integer, CatalogObject> storedObjects,
      Map<Integer, List<Comment>> commentsByObject,
      List<Relation> systemRelations) {
    this.storedObjects = storedObjects;
    this.commentsByObject = commentsByObject;
    this.systemRelations = systemRelations;
    systemRelations.forEach(this::addRelation);
    for (CatalogObject object : storedObjects.values()) {
      switch (object) {
        case Schema schema -> schemasByName.put(schema.name(), schema);
        case Role role -> rolesByName.put(role.name(), role);
        case EnumType type -> addEnum(type);
        case Relation relation -> addRelation(relation);
        case Database _ -> {}
        default -> throw new IllegalArgumentException("not a stored object: " + object);
      }
    }
  }

  /** Returns the catalog of a new cluster. */
  public static Catalog createInitial(List<Relation> systemRelations) {
    Acl usable = Acl.ownedBy(BOOTSTRAP_ROLE_OID).grant(Acl.PUBLIC, Set.of(Privilege.USAGE));
    TreeMap<Integer, CatalogObject> objects = new TreeMap<>();
    for (CatalogObject object :
        List.of(
            new Role(BOOTSTRAP_ROLE_OID, BOOTSTRAP_ROLE_NAME, true, true, true, null, List.of()),
            new Role(
                READ_ALL_DATA_ROLE_OID, "pg_read_all_data", false, false, false, null, List.of()),
            new Role(
                WRITE_ALL_DATA_ROLE_OID, "pg_write_all_data", false, false, false, null, List.of()),
            new Database(DATABASE_OID, "quorate", Acl.ownedBy(BOOTSTRAP_ROLE_OID)),
            new Schema(PG_CATALOG_OID, "pg_catalog", usable),
            new Schema(PUBLIC_SCHEMA_OID, "public", usable),
            new Schema(INFORMATION_SCHEMA_OID, "information_schema", usable))) {
      objects.put(object.oid(), object);
    }
    return new Catalog(objects, Map.of(), List.copyOf(systemRelations));
  }

  private void addEnum(EnumType type) {
    enumsByName.put(new NameKey(type.schemaOid(), type.name()), type);
    DataType dataType = type.toDataType();
    enumTypesByOid.put(type.oid(), dataType);
    enumTypesByOid.put(type.arrayOid(), dataType.getArrayType());
  }

  private void addRelation(Relation relation) {
    relationsByName.put(new NameKey(relation.schemaOid(), relation.name()), relation);
    relationsByOid.put(relation.oid(), relation);
    if (relation instanceof Table table) {
      table.indexes().forEach(this::addRelation);
      for (Constraint constraint : table.constraints()) {
        if (constraint instanceof Constraint.ForeignKey foreignKey) {
          referrersByTable
              .computeIfAbsent(foreignKey.referencedTableOid(), _ -> new ArrayList<>())
              .add(new Referrer(table, foreignKey));
        }
      }
    } else if (relation instanceof Sequence sequence && sequence.owner() != null) {
      sequencesByTable
          .computeIfAbsent(sequence.owner().tableOid(), _ -> new ArrayList<>())
          .add(sequence);
    }
  }

  /** Returns the stored schemas, roles, enums, tables, views or sequences. */
  public <T extends CatalogObject> List<T> list(Class<T> kind) {
    return storedObjects.values().stream().filter(kind::isInstance).map(kind::cast).toList();
  }

  /** Returns the virtual tables and views of {@code pg_catalog} and {@code information_schema}. */
  public List<Relation> listSystemRelations() {
    return systemRelations;
  }

  public List<Comment> listComments() {
    return commentsByObject.values().stream().flatMap(List::stream).toList();
  }

  public List<Comment> getComments(int objectOid) {
    return commentsByObject.getOrDefault(objectOid, List.of());
  }

  /** Returns the object of {@code kind} with {@code oid}: anything but a constraint. */
  public <T extends CatalogObject> @Nullable T find(Class<T> kind, int oid) {
    CatalogObject object = relationsByOid.get(oid);
    if (object == null) {
      object = storedObjects.get(oid);
    }
    return kind.isInstance(object) ? kind.cast(object) : null;
  }

  /** Is {@link #find} for an OID that this catalog refers to. */
  public <T extends CatalogObject> T get(Class<T> kind, int oid) {
    T object = find(kind, oid);
    if (object == null) {
      throw new IllegalStateException("no " + kind.getSimpleName() + " has OID " + oid);
    }
    return object;
  }

  public Database getDatabase() {
    return get(Database.class, DATABASE_OID);
  }

  public @Nullable Schema findSchema(String name) {
    return schemasByName.get(name);
  }

  public @Nullable Role findRole(String name) {
    return rolesByName.get(name);
  }

  public @Nullable Relation findRelation(int schemaOid, String name) {
    return relationsByName.get(new NameKey(schemaOid, name));
  }

  public @Nullable EnumType findEnum(int schemaOid, String name) {
    return enumsByName.get(new NameKey(schemaOid, name));
  }

  /** Returns the built-in, enum or array type with {@code oid}. */
  public @Nullable DataType findType(int oid) {
    return oid < FIRST_USER_OID ? Types.findByOid(oid) : enumTypesByOid.get(oid);
  }

  /** Returns the foreign keys that reference the table {@code tableOid}. */
  public List<Referrer> getReferrers(int tableOid) {
    return referrersByTable.getOrDefault(tableOid, List.of());
  }

  /** Returns the sequences that columns of the table {@code tableOid} own. */
  public List<Sequence> getOwnedSequences(int tableOid) {
    return sequencesByTable.getOrDefault(tableOid, List.of());
  }

  /** Returns the sequence of an identity or serial column, preferring the identity's. */
  public @Nullable Sequence findOwnedSequence(int tableOid, int position) {
    Sequence found = null;
    for (Sequence sequence : getOwnedSequences(tableOid)) {
      Sequence.Owner owner = sequence.owner();
      if (owner != null && owner.position() == position && (found == null || owner.identity())) {
        found = sequence;
      }
    }
    return found;
  }

  /** Returns the OIDs of {@code role} and of every role that it is a member of, at any depth. */
  public Set<Integer> getMemberships(Role role) {
    Set<Integer> oids = new HashSet<>();
    addMemberships(role, oids);
    return oids;
  }

  private void addMemberships(Role role, Set<Integer> oids) {
    if (oids.add(role.oid())) {
      role.memberOf().forEach(oid -> addMemberships(get(Role.class, oid), oids));
    }
  }

  /** Returns whether {@code role} may act as the role {@code otherOid}. */
  public boolean isMember(Role role, int otherOid) {
    return role.superuser() || getMemberships(role).contains(otherOid);
  }

  public boolean hasPrivilege(Role role, Acl acl, Privilege privilege) {
    if (role.superuser()) {
      return true;
    }
    Set<Integer> grantees = getMemberships(role);
    grantees.add(Acl.PUBLIC);
    boolean readsAll = grantees.contains(READ_ALL_DATA_ROLE_OID);
    boolean writesAll = grantees.contains(WRITE_ALL_DATA_ROLE_OID);
    boolean predefined =
        switch (privilege) {
          case SELECT -> readsAll;
          case INSERT, UPDATE, DELETE -> writesAll;
          case USAGE -> readsAll || writesAll;
          case TRUNCATE, REFERENCES, TRIGGER, CREATE -> false;
        };
    return predefined
        || grantees.contains(acl.ownerOid())
        || grantees.stream()
            .anyMatch(oid -> acl.grants().getOrDefault(oid, Set.of()).contains(privilege));
  }

  Collection<CatalogObject> getStoredObjects() {
    return Collections.unmodifiableCollection(storedObjects.values());
  }

  /** Returns this catalog with {@code object} under {@code oid}, or with nothing if it is null. */
  Catalog withObject(int oid, @Nullable CatalogObject object) {
    TreeMap<Integer, CatalogObject> objects = new TreeMap<>(storedObjects);
    objects.compute(oid, (_, _) -> object);
    return new Catalog(objects, commentsByObject, systemRelations);
  }

  Catalog mapRelations(UnaryOperator<Relation> mapper) {
    TreeMap<Integer, CatalogObject> objects = new TreeMap<>(storedObjects);
    objects.replaceAll(
        (_, object) -> object instanceof Relation relation ? mapper.apply(relation) : object);
    return new Catalog(objects, commentsByObject, systemRelations);
  }

  Catalog withComments(int objectOid, List<Comment> comments) {
    Map<Integer, List<Comment>> changed = new TreeMap<>(commentsByObject);
    changed.compute(objectOid, (_, _) -> comments.isEmpty() ? null : comments);
    return new Catalog(storedObjects, changed, systemRelations);
  }
}
