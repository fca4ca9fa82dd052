package dev.quorate.sql.catalog;

import dev.quorate.sql.ast.Expr;
import dev.quorate.sql.ast.PolicyStatement;
import dev.quorate.sql.ast.QualifiedName;
import dev.quorate.sql.ast.TypeName;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.parser.Identifiers;
import dev.quorate.sql.type.DataType;
import dev.quorate.sql.type.Types;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Resolves the names of one statement for one role and search path, checks privileges, and records
 * what was resolved. It is not thread-safe.
 */
public final class NameResolver {
  private final Catalog catalog;
  private final Role role;

  /** The role of the statement. In the text of a view, {@link #role} can be the view's owner. */
  private final Role invoker;

  private final boolean searchesTemporarySchema;
  private final List<Schema> pathSchemas = new ArrayList<>();
  private final List<ViewDefinition.Reference> viewReferences;
  private final Set<Integer> usedTableOids;

  /** See {@link CatalogReads}. */
  private final Set<Long> readIds;

  /** The search path, including the schemas that do not exist. */
  private final List<String> pathNames = new ArrayList<>();

  private final Map<List<String>, Relation> relationsByWrittenName = new LinkedHashMap<>();

  /** Set for a RETURN or BEGIN ATOMIC body: the routines that its calls can denote. */
  private @Nullable Predicate<RoutineDefinition> isCallableFromBody;

  private boolean usesBaseTypes;

  /** {@code searchPath} lists schema names; it may contain {@code $user} and missing schemas. */
  public NameResolver(Catalog catalog, Role role, List<String> searchPath) {
    this(
        catalog,
        role,
        role,
        searchPath,
        true,
        List.of(),
        new LinkedHashSet<>(),
        new LinkedHashSet<>());
  }

  private NameResolver(
      Catalog catalog,
      Role role,
      Role invoker,
      List<String> searchPath,
      boolean searchesTemporarySchema,
      List<ViewDefinition.Reference> viewReferences,
      Set<Integer> usedTableOids,
      Set<Long> readIds) {
    this.catalog = catalog;
    this.role = role;
    this.invoker = invoker;
    this.searchesTemporarySchema = searchesTemporarySchema;
    this.viewReferences = viewReferences;
    this.usedTableOids = usedTableOids;
    this.readIds = readIds;
    for (String name : searchPath) {
      pathNames.add(name.equals("$user") ? role.name() : name);
      Schema schema = catalog.findSchema(pathNames.getLast());
      if (schema != null && !pathSchemas.contains(schema) && canUseSchema(schema)) {
        pathSchemas.add(schema);
      }
    }
  }

  /** Returns the resolver for stored expressions, which mean the same to every session. */
  public static NameResolver forStoredExpressions(Catalog catalog) {
    Role superuser = catalog.get(Role.class, Catalog.BOOTSTRAP_ROLE_OID);
    return new NameResolver(
        catalog,
        superuser,
        superuser,
        Catalog.STORED_SEARCH_PATH,
        false,
        List.of(),
        new LinkedHashSet<>(),
        new LinkedHashSet<>());
  }

  /**
   * Returns the resolver for the query of {@code view}. It has the privileges and the policies of
   * the view's owner, or with {@code security_invoker}, of the statement's role.
   */
  public NameResolver forView(ViewDefinition view) {
    return forQuery(
        view, view.isSecurityInvoker() ? invoker : catalog.get(Role.class, view.acl().ownerOid()));
  }

  /** Is {@link #forView} for a binding that never runs, which needs no privilege. */
  public NameResolver forViewAsSuperuser(ViewDefinition view) {
    return forQuery(view, catalog.get(Role.class, Catalog.BOOTSTRAP_ROLE_OID));
  }

  /** Returns the resolver for the {@code condition} of a policy that applies to this one's role. */
  public NameResolver forPolicy(ViewDefinition condition) {
    return forQuery(condition, role);
  }

  /**
   * Returns the resolver for a RETURN or BEGIN ATOMIC body, whose names were resolved at its
   * creation. It needs no USAGE of a schema, and finds only the routines that {@code isCallable}
   * accepts, so that no later overload runs with the privileges of the body's caller or owner.
   */
  public NameResolver forStandardBody(Predicate<RoutineDefinition> isCallable) {
    NameResolver resolver = new NameResolver(catalog, role, List.of());
    resolver.isCallableFromBody = isCallable;
    return resolver;
  }

  public boolean isForStandardBody() {
    return isCallableFromBody != null;
  }

  private NameResolver forQuery(ViewDefinition view, Role queryRole) {
    NameResolver resolver =
        new NameResolver(
            catalog,
            queryRole,
            invoker,
            Catalog.STORED_SEARCH_PATH,
            false,
            view.references(),
            usedTableOids,
            readIds);
    resolver.usesBaseTypes = view.usesBaseTypes();
    return resolver;
  }

  /** Returns whether this resolves the text of a view with {@link ViewDefinition#usesBaseTypes}. */
  public boolean usesBaseTypes() {
    return usesBaseTypes;
  }

  public void setUsesBaseTypes(boolean usesBaseTypes) {
    this.usesBaseTypes = usesBaseTypes;
  }

  /** Returns whether the role could itself read every row that {@code view} reads. */
  public boolean canReadSources(ViewDefinition view) {
    for (ViewDefinition.Reference reference : view.references()) {
      Relation source = catalog.get(Relation.class, reference.oid());
      if (!catalog.hasPrivilege(role, source.acl(), Privilege.SELECT)
          || !catalog.hasSchemaPrivilege(
              role, catalog.get(Schema.class, source.schemaOid()), Privilege.USAGE)
          || catalog.isSubjectToRowSecurity(role, source.acl())
          || (source instanceof ViewDefinition inner && !canReadSources(inner))) {
        return false;
      }
    }
    return true;
  }

  /** Returns whether this resolves the text of a view or a stored expression. */
  public boolean isForStoredText() {
    return !searchesTemporarySchema;
  }

  public Catalog getCatalog() {
    return catalog;
  }

  /** Returns the schemas searched, as {@code current_schemas(includeImplicit)} does. */
  public List<Schema> getPathSchemas(boolean includeImplicit) {
    List<Schema> schemas = new ArrayList<>(pathSchemas);
    Schema systemSchema = catalog.get(Schema.class, Catalog.PG_CATALOG_OID);
    if (includeImplicit && !schemas.contains(systemSchema)) {
      schemas.addFirst(systemSchema);
    }
    Schema temporarySchema = catalog.find(Schema.class, Catalog.TEMPORARY_SCHEMA_OID);
    if (includeImplicit
        && searchesTemporarySchema
        && temporarySchema != null
        && !schemas.contains(temporarySchema)) {
      schemas.addFirst(temporarySchema);
    }
    return schemas;
  }

  /** Returns the OIDs of the tables resolved so far, through views too. */
  public Set<Integer> getUsedTableOids() {
    return usedTableOids;
  }

  /** Returns the {@link CatalogReads} IDs on which the lookups so far depend, through views too. */
  public long[] getReadIds() {
    return readIds.stream().mapToLong(Long::longValue).toArray();
  }

  /** Returns the relations resolved so far, but not through views, by their names as written. */
  public Map<List<String>, Relation> getResolvedRelations() {
    return relationsByWrittenName;
  }

  public Schema resolveSchema(String name) {
    Schema schema = catalog.findSchema(name);
    if (schema == null) {
      throw new SqlException(
          SqlState.INVALID_SCHEMA_NAME, "schema \"" + name + "\" does not exist");
    }
    return schema;
  }

  /** Returns the schema in which an object called {@code name} is to be created. */
  public Schema resolveCreationSchema(QualifiedName name) {
    if (name.schema() == null && pathSchemas.isEmpty()) {
      throw new SqlException(
          SqlState.INVALID_SCHEMA_NAME, "no schema has been selected to create in");
    }
    Schema schema = name.schema() == null ? pathSchemas.getFirst() : resolveSchema(name.schema());
    if (schema.isTemporary()) {
      throw SqlException.unsupported("a temporary object other than a new table or sequence");
    }
    requirePermission(
        !schema.isSystem() && catalog.hasSchemaPrivilege(role, schema, Privilege.CREATE),
        "schema",
        schema.name());
    return schema;
  }

  /** Returns the relation called {@code name}, without checking its privileges. */
  public @Nullable Relation findRelation(QualifiedName name) {
    catalog.requireOwnName(name);
    ViewDefinition.Reference reference = findViewReference(name);
    Relation relation =
        reference == null ? lookUpRelation(name) : catalog.get(Relation.class, reference.oid());
    recordLookup(name, relation, relation == null ? 0 : relation.schemaOid());
    if (relation != null) {
      relationsByWrittenName.put(getParts(name), relation);
      if (relation instanceof Table) {
        usedTableOids.add(relation.oid());
      }
    }
    return relation;
  }

  /** Is {@link #findRelation}, but throws 42P01 if there is none. */
  public Relation resolveRelation(QualifiedName name) {
    Relation relation = findRelation(name);
    if (relation == null) {
      throw name.position().attachTo(MissingObjects.createRelationError(name));
    }
    return relation;
  }

  /** Returns a relation of a FROM clause: one that has rows. It checks no privilege. */
  public Relation resolveReadableRelation(QualifiedName name) {
    Relation relation = resolveRelation(name);
    if (relation instanceof Index || relation instanceof CompositeType) {
      String kind = relation instanceof Index ? "an index" : "a composite type";
      throw name.position()
          .attachTo(
              new SqlException(SqlState.WRONG_OBJECT_TYPE, "\"" + name.name() + "\" is " + kind));
    }
    return relation;
  }

  /** Is {@link #resolveTable}, but refuses a materialized view. */
  public Table resolvePlainTable(QualifiedName name) {
    Table table = resolveTable(name);
    if (table.isMaterializedView()) {
      throw new SqlException(
          SqlState.WRONG_OBJECT_TYPE, "\"" + name.name() + "\" is a materialized view");
    }
    return table;
  }

  /** Returns the stored table called {@code name}, without checking its privileges. */
  public Table resolveTable(QualifiedName name) {
    if (resolveRelation(name) instanceof Table table) {
      return table;
    }
    throw new SqlException(SqlState.WRONG_OBJECT_TYPE, "\"" + name.name() + "\" is not a table");
  }

  public int getRoleOid() {
    return role.oid();
  }

  public boolean hasPrivilege(Relation relation, Privilege privilege) {
    return catalog.hasPrivilege(role, relation.acl(), privilege);
  }

  /** Throws 42501 unless the role holds {@code privilege} on the whole of {@code relation}. */
  public void requirePrivilege(Relation relation, Privilege privilege) {
    requirePermission(hasPrivilege(relation, privilege), getKindName(relation), relation.name());
  }

  /** Throws 42501 unless {@link Catalog#hasColumnPrivilege} holds for the role. */
  public void requireColumnPrivilege(
      Relation relation, Privilege privilege, Collection<Integer> positions) {
    requirePermission(
        catalog.hasColumnPrivilege(role, relation.acl(), privilege, positions),
        getKindName(relation),
        relation.name());
  }

  public boolean isSubjectToRowSecurity(Relation relation) {
    if (!catalog.isSubjectToRowSecurity(role, relation.acl())) {
      if (catalog.laterRowFilters != null && catalog.laterRowFilters.appliesTo(role, relation)) {
        throw createChangedPoliciesError(relation);
      }
      return false;
    }
    Catalog stored = catalog.getStored();
    if (!stored.equals(catalog)
        && !stored.isSubjectToRowSecurity(
            stored.get(Role.class, role.oid()), stored.get(Relation.class, relation.oid()).acl())) {
      throw createChangedPoliciesError(relation);
    }
    return true;
  }

  /** Returns the policies of {@code table} for the role and {@code command}, by name. */
  public List<Policy> listPolicies(Table table, PolicyStatement.Command command) {
    List<Policy> policies = listPolicies(catalog, role, table, command);
    Catalog stored = catalog.getStored();
    if (!stored.equals(catalog)
        && !policies.equals(
            listPolicies(stored, stored.get(Role.class, role.oid()), table, command))) {
      throw createChangedPoliciesError(table);
    }
    if (catalog.laterRowFilters != null
        && catalog.laterRowFilters.mayRestrict(catalog, role, table, command)) {
      throw createChangedPoliciesError(table);
    }
    return policies;
  }

  /** Throws 40001 if {@code view} has been replaced since the snapshot, and limits the role. */
  public void requireCurrentView(ViewDefinition view) {
    if (catalog.laterRowFilters != null
        && catalog.laterRowFilters.hasChanged(view)
        && !canReadSources(view)) {
      throw new SqlException(
          SqlState.SERIALIZATION_FAILURE,
          "could not serialize access because a concurrent change replaced view \"%s\""
              .formatted(view.name()));
    }
  }

  /**
   * {@link LaterPrivileges} must not choose among the snapshot's policies: the rows of such a mix
   * can be more, or fewer, than either catalog shows.
   */
  private static SqlException createChangedPoliciesError(Relation relation) {
    return new SqlException(
        SqlState.SERIALIZATION_FAILURE,
        "could not serialize access because a concurrent change gave the role other policies on table \"%s\""
            .formatted(relation.name()));
  }

  static List<Policy> listPolicies(
      Catalog catalog, Role role, Table table, PolicyStatement.Command command) {
    Set<Integer> roleOids = catalog.getMemberships(role);
    roleOids.add(Acl.PUBLIC);
    return catalog.getPolicies(table.oid()).stream()
        .filter(policy ->
            policy.command() == command || policy.command() == PolicyStatement.Command.ALL)
        .filter(policy -> !Collections.disjoint(policy.roleOids(), roleOids))
        .toList();
  }

  /** Returns the word for the kind of {@code relation} in messages. */
  public static String getKindName(Relation relation) {
    return switch (relation) {
      case Index _ -> "index";
      case ViewDefinition _ -> "view";
      case Sequence _ -> "sequence";
      case CompositeType _ -> "type";
      case Table table when table.isMaterializedView() -> "materialized view";
      default -> "table";
    };
  }

  /**
   * Returns the user-defined routines called {@code name}, in the order of the search path. In
   * stored text, an unqualified name is that of a built-in function.
   */
  public List<RoutineDefinition> findRoutines(QualifiedName name) {
    if (isForStoredText()) {
      RoutineDefinition routine =
          catalog.find(RoutineDefinition.class, RoutineDefinition.findStoredOid(name));
      if (routine != null || name.schema() == null) {
        return routine == null ? List.of() : List.of(routine);
      }
    }
    List<RoutineDefinition> routines = new ArrayList<>(0);
    if (!"pg_catalog".equals(name.schema())) {
      getCandidateSchemas(name)
          .forEach(schema -> routines.addAll(catalog.findRoutines(schema.oid(), name.name())));
    }
    if (isCallableFromBody != null) {
      routines.removeIf(isCallableFromBody.negate());
    }
    return routines;
  }

  /** Records that a call of {@code name} resolved to {@code routine}, or to none. */
  public void recordRoutineLookup(QualifiedName name, @Nullable RoutineDefinition routine) {
    // An overload in any schema of the path could be a better match.
    recordLookup(name, routine, 0);
  }

  /** Returns the index of the schema {@code schemaOid} in the search path, or -1. */
  public int findPathIndex(int schemaOid) {
    return getPathSchemas(true).stream().map(Schema::oid).toList().indexOf(schemaOid);
  }

  /**
   * Returns the object that defines the type {@code name}, which is not a built-in or array type.
   */
  public @Nullable SchemaObject findTypeDefinition(QualifiedName name) {
    catalog.requireOwnName(name);

    for (Schema schema : getCandidateSchemas(name)) {
      SchemaObject definition = catalog.findTypeDefinition(schema.oid(), name.name());
      if (definition != null) {
        recordLookup(name, definition, schema.oid());
        return definition;
      }
    }
    recordLookup(name, null, 0);
    return null;
  }

  /** Returns the type called {@code name}, with no modifier. */
  public @Nullable DataType findType(QualifiedName name) {
    catalog.requireOwnName(name);
    if (name.schema() == null || name.schema().equals("pg_catalog")) {
      DataType builtIn = Types.findByName(name.name());
      if (builtIn != null && !isHiddenByEnum(builtIn, name)) {
        return builtIn;
      }
    }
    SchemaObject definition = findTypeDefinition(name);
    boolean isArray = definition == null && name.name().startsWith("_");
    if (isArray) {
      definition = findTypeDefinition(QualifiedName.of(name.schema(), name.name().substring(1)));
    }
    DataType type = definition == null ? null : catalog.findType(definition.oid());
    return type != null && isArray ? type.getArrayType() : type;
  }

  /** Until the raise has qualified its name, an enum precedes a type that version 3 lacks. */
  private boolean isHiddenByEnum(DataType builtIn, QualifiedName name) {
    return !catalog.getClusterVersion().isAtLeast(ClusterVersion.V4)
        && builtIn.needsVersion4()
        && findTypeDefinition(name) instanceof EnumType;
  }

  public DataType resolveType(TypeName typeName) {
    QualifiedName name = typeName.name();
    try {
      DataType type = findType(name);
      if (type == null) {
        throw MissingObjects.createTypeError(name, typeName.isArray());
      }
      type = type.withModifiers(typeName.modifiers());
      return typeName.isArray() ? type.getArrayType() : type;
    } catch (SqlException e) {
      throw name.position().attachTo(e);
    }
  }

  /** Returns the relation that {@code cast} names, if it is a {@code regclass} constant. */
  public @Nullable Relation findRegclassConstant(Expr.Cast cast) {
    String name = findRegclassText(cast);
    return name == null ? null : findRelation(Identifiers.parseQualifiedName(name));
  }

  private static @Nullable String findRegclassText(Expr.Cast cast) {
    boolean isRegclass = cast.type().name().name().equals("regclass") && !cast.type().isArray();
    return isRegclass
            && cast.operand() instanceof Expr.Literal literal
            && literal.kind() == Expr.LiteralKind.STRING
        ? literal.text()
        : null;
  }

  /** Returns what {@code name} denoted when the view that this resolves for was created. */
  public ViewDefinition.@Nullable Reference findViewReference(QualifiedName name) {
    for (ViewDefinition.Reference reference : viewReferences) {
      if (reference.writtenName().equals(getParts(name))) {
        return reference;
      }
    }
    return null;
  }

  /** Returns whether the unqualified name of {@code relation} resolves to it. */
  public boolean isVisible(Relation relation) {
    Relation found = lookUpRelation(QualifiedName.of(relation.name()));
    return found != null && found.oid() == relation.oid();
  }

  private static List<String> getParts(QualifiedName name) {
    return name.schema() == null ? List.of(name.name()) : List.of(name.schema(), name.name());
  }

  private @Nullable Relation lookUpRelation(QualifiedName name) {
    for (Schema schema : getCandidateSchemas(name)) {
      Relation relation = catalog.findRelation(schema.oid(), name.name());
      if (relation != null) {
        return relation;
      }
    }
    return null;
  }

  /** Records {@code found}, and the absence of {@code name} from the schemas searched before. */
  private void recordLookup(QualifiedName name, @Nullable CatalogObject found, int schemaOid) {
    Schema foundSchema = found == null ? null : catalog.find(Schema.class, schemaOid);
    if (found != null) {
      readIds.add((long) found.oid());
    }
    for (String schemaName : name.schema() == null ? pathNames : List.of(name.schema())) {
      if (foundSchema != null && foundSchema.name().equals(schemaName)) {
        break;
      }
      readIds.add(CatalogReads.getNameId(catalog, schemaName, name.name()));
    }
  }

  private List<Schema> getCandidateSchemas(QualifiedName name) {
    if (name.schema() == null) {
      return getPathSchemas(true);
    }
    Schema schema = catalog.findSchema(name.schema());
    if (schema == null) {
      return List.of();
    }
    requirePermission(canUseSchema(schema), "schema", schema.name());
    return List.of(schema);
  }

  /** The names in stored text, which has no temporary schema, were checked when it was written. */
  private boolean canUseSchema(Schema schema) {
    return isForStoredText()
        || isForStandardBody()
        || catalog.hasSchemaPrivilege(role, schema, Privilege.USAGE);
  }

  private static void requirePermission(boolean isPermitted, String kind, String name) {
    if (!isPermitted) {
      throw new SqlException(
          SqlState.INSUFFICIENT_PRIVILEGE, "permission denied for " + kind + " " + name);
    }
  }
}
