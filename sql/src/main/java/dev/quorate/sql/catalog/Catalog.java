package dev.quorate.sql.catalog;

import dev.quorate.sql.ast.QualifiedName;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.type.DataType;
import dev.quorate.sql.type.Types;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.pcollections.PMap;
import org.pcollections.TreePMap;

/**
 * One immutable version of the schema of one database, with the roles and the other shared objects.
 * It finds nothing of another database. Lists are in OID order.
 */
public final class Catalog {
  public static final int BOOTSTRAP_ROLE_OID = 10;
  public static final int PG_CATALOG_OID = 11;
  public static final int PUBLIC_SCHEMA_OID = 2200;
  public static final int INFORMATION_SCHEMA_OID = 13000;
  public static final int TEMPORARY_SCHEMA_OID = 13001;

  // The next three need cluster version 4.
  public static final int MONITOR_ROLE_OID = 3373;
  public static final int READ_ALL_SETTINGS_ROLE_OID = 3374;
  public static final int READ_ALL_STATS_ROLE_OID = 3375;

  public static final int READ_ALL_DATA_ROLE_OID = 6181;
  public static final int WRITE_ALL_DATA_ROLE_OID = 6182;

  /** Every object with a lower OID is built in. */
  public static final int FIRST_USER_OID = 16384;

  public static final String BOOTSTRAP_ROLE_NAME = "quorate";

  /** The search path of stored expressions. They qualify every name that is outside it. */
  public static final List<String> STORED_SEARCH_PATH = List.of("public");

  public static final List<Role> PREDEFINED_ROLES =
      List.of(
          Role.createGroup(
              MONITOR_ROLE_OID, "pg_monitor", READ_ALL_SETTINGS_ROLE_OID, READ_ALL_STATS_ROLE_OID),
          Role.createGroup(READ_ALL_SETTINGS_ROLE_OID, "pg_read_all_settings"),
          Role.createGroup(READ_ALL_STATS_ROLE_OID, "pg_read_all_stats"),
          Role.createGroup(READ_ALL_DATA_ROLE_OID, "pg_read_all_data"),
          Role.createGroup(WRITE_ALL_DATA_ROLE_OID, "pg_write_all_data"));

  private static final Acl INITIAL_SCHEMA_ACL =
      Acl.ownedBy(BOOTSTRAP_ROLE_OID).grant(Acl.PUBLIC, Set.of(Privilege.USAGE));

  /** A foreign key together with the table that declares it. */
  public record Referrer(Table table, Constraint.ForeignKey foreignKey) {}

  private final CatalogVersion version;
  private final int databaseOid;
  private final CatalogMaps maps;
  private final CatalogMaps sharedMaps;

  /** Null unless this is a session's overlay of temporary objects. */
  private final @Nullable Catalog permanent;

  /** Null unless this is the result of {@link LaterPrivileges}. */
  private final @Nullable Catalog stored;

  /** Null unless {@link #stored} is set, and policies or views have changed since. */
  final @Nullable LaterRowFilters laterRowFilters;

  /** The last result of {@link LaterPrivileges}: plans are cached by the identity of a catalog. */
  volatile @Nullable LaterPrivileges laterPrivileges;

  Catalog(CatalogVersion version, int databaseOid, @Nullable Catalog permanent) {
    this(version, databaseOid, permanent, null, null);
  }

  private Catalog(
      CatalogVersion version,
      int databaseOid,
      @Nullable Catalog permanent,
      @Nullable Catalog stored,
      @Nullable LaterRowFilters laterRowFilters) {
    this.laterRowFilters = laterRowFilters;
    this.stored = stored;
    this.version = version;
    this.databaseOid = databaseOid;
    this.permanent = permanent;
    maps = version.getMaps(databaseOid);
    sharedMaps = version.sharedMaps;
  }

  /** Returns the catalog of a new cluster. */
  public static Catalog createInitial(List<Relation> systemRelations) {
    Catalog catalog =
        new CatalogVersion(systemRelations).getCatalog(DatabaseDefinition.DEFAULT_OID);
    for (CatalogObject object :
        List.of(
            new Role(
                BOOTSTRAP_ROLE_OID,
                BOOTSTRAP_ROLE_NAME,
                true,
                true,
                true,
                null,
                List.of(),
                List.of()),
            new DatabaseDefinition(
                DatabaseDefinition.DEFAULT_OID,
                DatabaseDefinition.DEFAULT_NAME,
                Acl.ownedBy(BOOTSTRAP_ROLE_OID),
                null),
            new Schema(PG_CATALOG_OID, "pg_catalog", INITIAL_SCHEMA_ACL),
            new Schema(PUBLIC_SCHEMA_OID, "public", INITIAL_SCHEMA_ACL),
            new Schema(INFORMATION_SCHEMA_OID, "information_schema", INITIAL_SCHEMA_ACL))) {
      catalog = catalog.withObject(object.oid(), object);
    }
    for (Role role : PREDEFINED_ROLES) {
      catalog = catalog.withObject(role.oid(), role);
    }
    return catalog;
  }

  /** Returns the stored schemas, roles, enums, tables, views or sequences. */
  public <T extends CatalogObject> List<T> list(Class<T> kind) {
    if (kind.isAssignableFrom(Table.class)) {
      CatalogLookups.record(CatalogLookups.ANY_TABLE, null);
    }
    List<T> own = maps.list(kind);
    List<T> shared = sharedMaps.list(kind);
    return shared.isEmpty()
        ? own
        : Stream.concat(shared.stream().map(object -> kind.cast(adaptShared(object))), own.stream())
            .sorted(Comparator.comparingInt(CatalogObject::oid))
            .toList();
  }

  /** Gives a system schema the ACL that it has in this database. */
  private @Nullable CatalogObject adaptShared(@Nullable CatalogObject object) {
    if (databaseOid == DatabaseDefinition.DEFAULT_OID || !(object instanceof Schema schema)) {
      return object;
    }
    Acl acl =
        sharedMaps.objectsByOid.get(databaseOid) instanceof DatabaseDefinition database
            ? database.getSystemSchemaAcls().getOrDefault(schema.oid(), INITIAL_SCHEMA_ACL)
            : INITIAL_SCHEMA_ACL;
    return acl.equals(schema.acl()) ? schema : new Schema(schema.oid(), schema.name(), acl);
  }

  /** Is {@link #list} without the shared objects. */
  public List<CatalogObject> listOwnObjects() {
    CatalogLookups.record(CatalogLookups.ANY_TABLE, null);
    return maps.list(CatalogObject.class);
  }

  /**
   * Returns whether {@code oid} is that of a role, or of another object that all databases have.
   */
  public boolean isShared(int oid) {
    return sharedMaps.storedObjects.containsKey(oid);
  }

  public int getDatabaseOid() {
    return databaseOid;
  }

  /** Returns the same permanent version as the database {@code otherOid} sees it. */
  public Catalog inDatabase(int otherOid) {
    return permanent == null && otherOid == databaseOid
        ? this
        : getPermanent().version.getCatalog(otherOid);
  }

  /** Returns {@link #inDatabase} of every database. */
  public List<Catalog> listDatabaseCatalogs() {
    return list(DatabaseDefinition.class).stream()
        .map(database -> inDatabase(database.oid()))
        .toList();
  }

  /** Returns a key whose identity the catalogs of all databases share at one permanent version. */
  public Object getVersionKey() {
    return getPermanent().version;
  }

  /** Returns the tables, and each domain as a table of one column. */
  public List<Table> listTablesAndDomains() {
    return Stream.concat(
            list(Table.class).stream(), list(DomainType.class).stream().map(DomainType::toTable))
        .toList();
  }

  /** Returns {@code relation} if it is a view, or as a view if it is a materialized one. */
  public @Nullable ViewDefinition findQuery(@Nullable Relation relation) {
    if (relation instanceof Table table && table.materialization() != null) {
      return get(ViewDefinition.class, table.materialization().queryOid())
          .withName(table.schemaOid(), table.name())
          .withAcl(table.acl())
          .withColumns(table.columns());
    }
    return relation instanceof ViewDefinition view ? view : null;
  }

  /** Returns the version that this one overlays with temporary objects, or else this one. */
  public Catalog getPermanent() {
    return permanent == null ? this : permanent;
  }

  /** Returns this catalog with the privileges of its own snapshot, as the system tables show it. */
  public Catalog getStored() {
    return stored == null ? this : stored;
  }

  public List<Relation> listTemporaryRelations() {
    return maps.temporaryRelations.values().stream().toList();
  }

  /** Returns the virtual tables and views of {@code pg_catalog} and {@code information_schema}. */
  public List<Relation> listSystemRelations() {
    return version.systemRelations;
  }

  public List<Comment> listComments() {
    CatalogLookups.record(CatalogLookups.ANY_TABLE, null);
    return Stream.of(sharedMaps, maps)
        .flatMap(scope -> scope.commentsByObject.values().stream())
        .flatMap(List::stream)
        .toList();
  }

  public List<Comment> getComments(int objectOid) {
    CatalogLookups.record(CatalogLookups.ANY_TABLE, null);
    return (isShared(objectOid) ? sharedMaps : maps)
        .commentsByObject.getOrDefault(objectOid, List.of());
  }

  /** Returns the object of {@code kind} with {@code oid}: anything but a constraint. */
  public <T extends CatalogObject> @Nullable T find(Class<T> kind, int oid) {
    CatalogObject object = maps.objectsByOid.get(oid);
    if (object == null) {
      object = adaptShared(sharedMaps.objectsByOid.get(oid));
    }
    CatalogLookups.record(oid, object);
    return kind.isInstance(object) ? kind.cast(object) : null;
  }

  /** Returns the object with {@code oid}, which must exist in this catalog. */
  public <T extends CatalogObject> T get(Class<T> kind, int oid) {
    T object = find(kind, oid);
    if (object == null) {
      throw new IllegalStateException("no " + kind.getSimpleName() + " has OID " + oid);
    }
    return object;
  }

  /** Throws 3D000 if the database has been dropped. */
  public DatabaseDefinition getDatabase() {
    DatabaseDefinition database = find(DatabaseDefinition.class, databaseOid);
    if (database == null) {
      throw new SqlException(
          SqlState.INVALID_CATALOG_NAME,
          "the database with OID " + databaseOid + " has been dropped");
    }
    return database;
  }

  public @Nullable DatabaseDefinition findDatabase(String name) {
    return findByName(DatabaseDefinition.class, CatalogMaps.GLOBAL_SCOPE, name);
  }

  /** Returns the ACL of {@code database}, with what is implicit before cluster version 4. */
  public Acl getDatabaseAcl(DatabaseDefinition database) {
    return getClusterVersion().isAtLeast(ClusterVersion.V4)
        ? database.acl()
        : database.acl().grant(Acl.PUBLIC, DatabaseDefinition.PUBLIC_PRIVILEGES);
  }

  /** Throws 42501 unless {@code role} holds {@code privilege} on this database. */
  public void requireDatabasePrivilege(Role role, Privilege privilege) {
    if (!hasPrivilege(role, getDatabaseAcl(getDatabase()), privilege)) {
      throw new SqlException(
              SqlState.INSUFFICIENT_PRIVILEGE,
              "permission denied for database " + getDatabase().name())
          .with(
              SqlException.Field.DETAIL,
              "Role \"" + role.name() + "\" lacks the " + privilege + " privilege.");
    }
  }

  /** Throws 0A000 if {@code name} is qualified by another database. */
  public void requireOwnName(QualifiedName name) {
    if (name.database() != null && !name.database().equals(getDatabase().name())) {
      throw name.position()
          .attachTo(
              new SqlException(
                  SqlState.FEATURE_NOT_SUPPORTED,
                  "cross-database references are not implemented: \"%s.%s\""
                      .formatted(name.database(), name)));
    }
  }

  public UpgradeState getUpgradeState() {
    UpgradeState state = find(UpgradeState.class, UpgradeState.OID);
    return state == null ? UpgradeState.UNVERSIONED : state;
  }

  public ClusterVersion getClusterVersion() {
    return ClusterVersion.fromNumber(getUpgradeState().clusterVersion());
  }

  public TimeZoneData getTimeZoneData() {
    TimeZoneData data = find(TimeZoneData.class, TimeZoneData.OID);
    return data == null ? TimeZoneData.UNKNOWN : data;
  }

  /** Returns whether this node's time zone rules give other entries than {@code index} has. */
  public boolean hasOtherTimeZoneRules(Index index) {
    return getTimeZoneData().differsFor(this, index, TimeZoneData.LOCAL);
  }

  /** Returns whether those rules can change a generated column or a check of {@code table}. */
  public boolean hasOtherTimeZoneRules(Table table) {
    return getTimeZoneData().differsFor(this, table, TimeZoneData.LOCAL);
  }

  /** Returns whether those rules can change the result of the stored {@code expression}. */
  public boolean hasOtherTimeZoneRules(String expression) {
    return getTimeZoneData().differsFor(this, expression, TimeZoneData.LOCAL);
  }

  /** Returns how far this node can rely on {@code index}. */
  public IndexState getIndexState(Index index) {
    IndexState state = getUpgradeState().getIndexState(index);
    if (state != IndexState.TRUSTED || !index.valid()) {
      return state;
    }
    // No migration sees a temporary index, so its entries may be from any time zone data, or from
    // an earlier cluster version.
    boolean mayDiffer =
        index.isTemporary()
            ? TimeZoneData.UNKNOWN.differsFor(this, index, TimeZoneData.LOCAL)
                || (index.storageId() < getUpgradeState().firstStorageId()
                    && !PortableExpressions.isPortable(this, index))
            : hasOtherTimeZoneRules(index);
    return mayDiffer ? IndexState.UNVERIFIED : state;
  }

  /** Returns whether the entries of {@code index} can be stale at a later cluster version. */
  public boolean needsRepairAfterUpgrade(Index index) {
    return getUpgradeState().getIndexState(index) == IndexState.UNVERIFIED
        || !PortableExpressions.isPortable(this, index);
  }

  /** Refuses {@code feature} while a member may be unable to read what it would write. */
  public void requireClusterVersion(ClusterVersion required, String feature) {
    if (!getClusterVersion().isAtLeast(required)) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "%s needs cluster version %d, and the cluster has version %d; upgrade every member first"
              .formatted(feature, required.getNumber(), getClusterVersion().getNumber()));
    }
  }

  public @Nullable Schema findSchema(String name) {
    return TemporaryObjects.isSchemaName(name)
        ? find(Schema.class, TEMPORARY_SCHEMA_OID)
        : findByName(Schema.class, CatalogMaps.GLOBAL_SCOPE, name);
  }

  public @Nullable InstalledExtension findExtension(String name) {
    return findByName(InstalledExtension.class, CatalogMaps.GLOBAL_SCOPE, name);
  }

  public @Nullable Publication findPublication(String name) {
    return findByName(Publication.class, CatalogMaps.GLOBAL_SCOPE, name);
  }

  public @Nullable Subscription findSubscription(String name) {
    return findByName(Subscription.class, CatalogMaps.GLOBAL_SCOPE, name);
  }

  public @Nullable Role findRole(String name) {
    return findByName(Role.class, CatalogMaps.GLOBAL_SCOPE, name);
  }

  public @Nullable Relation findRelation(int schemaOid, String name) {
    return findByName(Relation.class, schemaOid, name);
  }

  public @Nullable DefaultPrivileges findDefaultPrivileges(
      int ownerOid, int schemaOid, DefaultPrivileges.Target target) {
    return findByName(
        DefaultPrivileges.class,
        CatalogMaps.GLOBAL_SCOPE,
        DefaultPrivileges.createName(ownerOid, schemaOid, target));
  }

  /** Returns the ACL of a new object of {@code ownerOid} in {@code schemaOid}. */
  public Acl createAcl(int ownerOid, int schemaOid, DefaultPrivileges.Target target) {
    Acl acl =
        findDefaultPrivileges(ownerOid, DefaultPrivileges.ANY_SCHEMA, target) == null
            ? DefaultPrivileges.createImplicitAcl(ownerOid, DefaultPrivileges.ANY_SCHEMA, target)
            : Acl.ownedBy(ownerOid);
    for (int scope : new int[] {DefaultPrivileges.ANY_SCHEMA, schemaOid}) {
      DefaultPrivileges defaults = findDefaultPrivileges(ownerOid, scope, target);
      if (defaults != null) {
        acl = acl.revoke(ownerOid, defaults.acl().revokedFromOwner());
        for (Map.Entry<Integer, Set<Privilege>> grant : defaults.acl().grants().entrySet()) {
          acl = acl.grant(grant.getKey(), grant.getValue());
        }
      }
    }
    return acl;
  }

  /** Returns the {@link UserType} or the {@link Relation} whose type is called {@code name}. */
  public @Nullable SchemaObject findTypeDefinition(int schemaOid, String name) {
    UserType type = findByName(UserType.class, schemaOid, name);
    Relation relation = findRelation(schemaOid, name);
    return type == null && relation != null && relation.hasRowType() ? relation : type;
  }

  /** Returns the object that defines {@code type} or its elements, or null for a built-in type. */
  public @Nullable SchemaObject findTypeDefinition(DataType type) {
    return Types.isBuiltIn(type)
        ? null
        : find(SchemaObject.class, type.stripArray().getDeclaredOid());
  }

  /** Returns the type with {@code oid}, of any kind. */
  public @Nullable DataType findType(int oid) {
    DataType type = oid < FIRST_USER_OID ? Types.findByOid(oid) : maps.userTypesByOid.get(oid);
    if (type != null) {
      return type;
    }
    for (int relationOid : new int[] {oid, oid ^ Relation.ARRAY_OID_BIT}) {
      Relation relation = find(Relation.class, relationOid);
      if (relation != null && relation.hasRowType()) {
        return relationOid == oid ? relation.getRowType() : relation.getRowType().getArrayType();
      }
    }
    return null;
  }

  /**
   * Returns the objects that use the type of {@code definition}, directly or through other types.
   * Each follows those whose types it uses.
   */
  public List<CatalogObject> listTypeUsers(CatalogObject definition) {
    List<CatalogObject> users = new ArrayList<>();
    addTypeUsers(definition, new HashSet<>(Set.of(definition.oid())), users);
    return users.reversed();
  }

  private void addTypeUsers(
      CatalogObject definition, Set<Integer> visitedOids, List<CatalogObject> users) {
    int arrayOid =
        definition instanceof UserType type
            ? type.arrayOid()
            : definition.oid() ^ Relation.ARRAY_OID_BIT;
    for (int typeOid : new int[] {definition.oid(), arrayOid}) {
      for (CatalogObject user : maps.usersByType.getOrDefault(typeOid, TreePMap.empty()).values()) {
        if (visitedOids.add(user.oid())) {
          addTypeUsers(user, visitedOids, users);
          users.add(user);
        }
      }
    }
  }

  /**
   * Returns the triggers of the relation {@code relationOid} by name, the order in which they fire.
   */
  public List<Trigger> getTriggers(int relationOid) {
    PMap<Integer, Trigger> triggers = maps.triggersByRelation.get(relationOid);
    return triggers == null
        ? List.of()
        : triggers.values().stream()
            .sorted(Comparator.comparing(Trigger::name, Types.NAME::compare))
            .toList();
  }

  /** Returns the policies of the table {@code tableOid} by name. */
  public List<Policy> getPolicies(int tableOid) {
    return maps.policiesByTable.getOrDefault(tableOid, TreePMap.empty()).values().stream()
        .sorted(Comparator.comparing(Policy::name, Types.NAME::compare))
        .toList();
  }

  public @Nullable Policy findPolicy(int tableOid, String name) {
    return findByName(Policy.class, tableOid, name);
  }

  public @Nullable Trigger findTrigger(int relationOid, String name) {
    return findByName(Trigger.class, relationOid, name);
  }

  /** Returns the overloads of the routine {@code name} in the schema {@code schemaOid}. */
  public Collection<RoutineDefinition> findRoutines(int schemaOid, String name) {
    Collection<RoutineDefinition> routines =
        maps.routinesByName
            .getOrDefault(
                new CatalogMaps.NameKey(RoutineDefinition.class, schemaOid, name), TreePMap.empty())
            .values();
    routines.forEach(routine -> CatalogLookups.record(routine.oid(), routine));
    return routines;
  }

  /** Returns the foreign keys that reference the table {@code tableOid}. */
  public List<Referrer> getReferrers(int tableOid) {
    return List.copyOf(maps.referrersByTable.getOrDefault(tableOid, TreePMap.empty()).values());
  }

  /**
   * Returns the foreign keys that reference {@code table}, or a table of which it is a partition.
   */
  public List<Referrer> getReferrersOfRows(Table table) {
    return listAncestry(table).stream()
        .flatMap(owner -> getReferrers(owner.oid()).stream())
        .toList();
  }

  /** Returns the key expressions that decide which rows belong in {@code table}. */
  public List<String> listPartitionKeyExpressions(Table table) {
    return listAncestry(table).stream()
        .skip(1)
        .flatMap(parent -> Objects.requireNonNull(parent.partitionKey()).keys().stream())
        .map(Index.Key::expression)
        .filter(Objects::nonNull)
        .toList();
  }

  /** Returns the direct partitions of {@code table}. */
  public List<Table> getPartitions(Table table) {
    CatalogLookups.record(table.oid(), null);
    return List.copyOf(
        maps.partitionsByParent.getOrDefault(table.oid(), TreePMap.empty()).values());
  }

  /**
   * Returns {@code object}, an index or constraint of {@code table}, and all that implement it in
   * partitions.
   */
  public <T extends CatalogObject> List<T> listInheritors(Class<T> kind, Table table, T object) {
    List<T> objects = new ArrayList<>(List.of(object));
    for (Table partition : getPartitions(table)) {
      T inheritor = partition.findInheritor(kind, object);
      if (inheritor != null) {
        objects.addAll(listInheritors(kind, partition, inheritor));
      }
    }
    return objects;
  }

  public @Nullable Table findParent(Table table) {
    return table.partition() == null ? null : find(Table.class, table.partition().parentOid());
  }

  /** Returns {@code table}, its parent, and so on up to the root. */
  public List<Table> listAncestry(Table table) {
    return Stream.iterate(table, Objects::nonNull, this::findParent).toList();
  }

  /** Returns {@code table} and its partitions at every level, each after its parent. */
  public List<Table> listSubtree(Table table) {
    List<Table> tables = new ArrayList<>(List.of(table));
    for (int index = 0; index < tables.size(); index++) {
      tables.addAll(getPartitions(tables.get(index)));
    }
    return tables;
  }

  /** Returns whether any table of the schema {@code schemaOid} has a constraint {@code name}. */
  public boolean hasConstraintName(int schemaOid, String name) {
    return maps.constraintsByName.containsKey(
        new CatalogMaps.NameKey(Constraint.class, schemaOid, name));
  }

  /** Returns the sequences that columns of the table {@code tableOid} own. */
  public List<Sequence> getOwnedSequences(int tableOid) {
    return List.copyOf(maps.sequencesByTable.getOrDefault(tableOid, TreePMap.empty()).values());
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

  /** The predefined roles have USAGE on every schema, and on no other object. */
  public boolean hasSchemaPrivilege(Role role, Schema schema, Privilege privilege) {
    return hasPrivilege(role, schema.acl(), privilege)
        || (privilege == Privilege.USAGE
            && (isMember(role, READ_ALL_DATA_ROLE_OID) || isMember(role, WRITE_ALL_DATA_ROLE_OID)));
  }

  /** For a schema, use {@link #hasSchemaPrivilege}. */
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
          case TRUNCATE, REFERENCES, TRIGGER, EXECUTE, USAGE, CREATE, TEMPORARY, CONNECT -> false;
        };
    return predefined || grantees.stream().anyMatch(oid -> acl.isHeldBy(oid, privilege));
  }

  /**
   * Returns whether {@code role} holds {@code privilege} on the relation with {@code acl}, or else
   * on each of its columns at {@code positions}. Without positions, any column suffices.
   */
  public boolean hasColumnPrivilege(
      Role role, Acl acl, Privilege privilege, Collection<Integer> positions) {
    if (hasPrivilege(role, acl, privilege)) {
      return true;
    }
    Set<Integer> grantees = getMemberships(role);
    grantees.add(Acl.PUBLIC);
    Predicate<Integer> isGranted =
        position -> {
          Acl column = acl.getColumnAcl(position);
          return grantees.stream().anyMatch(oid -> column.getGranted(oid).contains(privilege));
        };
    return positions.isEmpty()
        ? acl.columnGrants().keySet().stream().anyMatch(isGranted)
        : positions.stream().allMatch(isGranted);
  }

  /** Returns whether the policies of the table with {@code acl} limit the rows of {@code role}. */
  public boolean isSubjectToRowSecurity(Role role, Acl acl) {
    return acl.rowSecurity().contains(Acl.RowSecurity.ENABLED)
        && !role.superuser()
        && !role.hasAttribute(Role.Attribute.BYPASSRLS)
        && (acl.rowSecurity().contains(Acl.RowSecurity.FORCED) || !isMember(role, acl.ownerOid()));
  }

  /**
   * Returns this catalog with {@code object} under {@code oid}, or with nothing if it is null. The
   * object and the users of its type get the current definitions of their types.
   */
  Catalog withObject(int oid, @Nullable CatalogObject object) {
    Catalog changed =
        version
            .withChange(
                object == null ? isShared(oid) : CatalogVersion.isShared(object),
                databaseOid,
                version.tableChanges.append(this, find(CatalogObject.class, oid), object),
                copy -> copy.store(oid, object))
            .getCatalog(databaseOid);
    if (object != null && !CatalogVersion.isShared(object)) {
      changed.refreshTypes(object);
      changed.listTypeUsers(object).forEach(changed::refreshTypes);
    }
    return changed;
  }

  /** Changes a catalog under construction. The encoding of a type is its OID. */
  private void refreshTypes(CatalogObject user) {
    if (!listUserTypes(user).isEmpty()) {
      maps.store(user.oid(), (CatalogObject) CatalogCodec.decode(CatalogCodec.encode(user), this));
    }
  }

  boolean isOverlay() {
    return permanent != null;
  }

  TableChanges getTableChanges() {
    return version.tableChanges;
  }

  RecordDigests getDigests() {
    return version.digests;
  }

  Catalog withDigest(ByteBuffer key, RecordDigests.@Nullable Digest digest) {
    return version.withDigests(version.digests.with(key, digest)).getCatalog(databaseOid);
  }

  /** Returns the types that {@code object} uses and that are not built in, with arrays stripped. */
  public static List<DataType> listUserTypes(CatalogObject object) {
    return object.listUsedTypes().stream()
        .filter(type -> !Types.isBuiltIn(type))
        .map(DataType::stripArray)
        .toList();
  }

  boolean hasTypesOf(CatalogObject object) {
    return listUserTypes(object).stream().allMatch(this::hasType);
  }

  boolean hasType(DataType type) {
    return findType(type.getDeclaredOid()) != null;
  }

  Catalog asOverlayOf(Catalog base) {
    return new Catalog(version, databaseOid, base);
  }

  Catalog asSubstituteFor(Catalog original, @Nullable LaterRowFilters filters) {
    return new Catalog(version, databaseOid, original.permanent, original, filters);
  }

  Catalog withComments(int objectOid, List<Comment> comments) {
    // A shared object can be removed before its comments.
    boolean isShared = isShared(objectOid) || sharedMaps.commentsByObject.containsKey(objectOid);
    return version
        .withChange(
            isShared,
            databaseOid,
            version.tableChanges,
            copy -> copy.storeComments(objectOid, comments))
        .getCatalog(databaseOid);
  }

  <T> @Nullable T findByName(Class<T> kind, int schemaOid, String name) {
    CatalogMaps.NameKey key = new CatalogMaps.NameKey(kind, schemaOid, name);
    CatalogObject object = maps.objectsByName.get(key);
    CatalogLookups.record(key.hashCode(), object);
    return kind.cast(
        object == null && schemaOid == CatalogMaps.GLOBAL_SCOPE
            ? adaptShared(sharedMaps.objectsByName.get(key))
            : object);
  }
}
