package dev.quorate.sql.catalog;

import dev.quorate.sql.parser.Identifiers;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The settings that ALTER ROLE or ALTER DATABASE has given to new sessions.
 *
 * @param roleOid the role that logs in, or {@link #ANY}
 * @param databaseOid the database, or {@link #ANY}
 * @param values as they were written, by canonical name, in the order of their first assignment
 */
public record SettingDefaults(int oid, int roleOid, int databaseOid, Map<String, String> values)
    implements CatalogObject {
  public static final int ANY = 0;

  public static @Nullable SettingDefaults find(Catalog catalog, int roleOid, int databaseOid) {
    return catalog.findByName(
        SettingDefaults.class, CatalogMaps.GLOBAL_SCOPE, createName(roleOid, databaseOid));
  }

  /** Returns the values for a login of {@code roleOid}. A role's override the database's. */
  public static Map<String, String> resolveValues(Catalog catalog, int roleOid) {
    Map<String, String> values = new LinkedHashMap<>();
    for (int roleScope : new int[] {ANY, roleOid}) {
      for (int databaseScope : new int[] {ANY, catalog.getDatabaseOid()}) {
        SettingDefaults defaults = find(catalog, roleScope, databaseScope);
        if (defaults != null) {
          values.putAll(defaults.values());
        }
      }
    }
    return values;
  }

  /**
   * Returns the search path for code that runs as the role {@code ownerOid} outside its sessions:
   * that of new sessions in the database of {@code catalog}. The database's owner chooses that
   * path. Unless it is a member of that role, only the schemas that no other role can create
   * objects in are kept, followed by {@code public}. A schema that shares a name with an earlier
   * one that was left out is left out too: the name must fail rather than denote another object.
   */
  public static String resolveSearchPath(Catalog catalog, int ownerOid) {
    String path = resolveValues(catalog, ANY).getOrDefault("search_path", "\"$user\", public");
    if (isMember(catalog, catalog.getDatabase().acl().ownerOid(), ownerOid)) {
      return path;
    }
    String ownerName = catalog.get(Role.class, ownerOid).name();
    List<String> names =
        new ArrayList<>(
            Objects.requireNonNullElse(Identifiers.splitIdentifiers(path, ','), List.of()));
    names.add("$user");
    names.add("public");
    names.replaceAll(name -> name.equals("$user") ? ownerName : name);
    List<String> keptNames = new ArrayList<>();
    List<Schema> passedSchemas = new ArrayList<>();
    boolean keepsPublic = false;
    for (String name : new LinkedHashSet<>(names)) {
      Schema schema = catalog.findSchema(name);
      if (schema == null) {
        continue;
      }
      if (name.equals("public")) {
        keepsPublic = !isShadowed(catalog, schema, passedSchemas);
        passedSchemas.add(schema);
      } else if (isWritableOnlyByMembers(catalog, schema, ownerOid)
          && !isShadowed(catalog, schema, passedSchemas)) {
        keptNames.add(name);
      } else {
        passedSchemas.add(schema);
      }
    }
    if (keepsPublic) {
      keptNames.add("public");
    }
    return keptNames.stream().map(Identifiers::quote).collect(Collectors.joining(", "));
  }

  /**
   * Returns the start of {@link #resolveSearchPath}, up to the first schema in which a role that is
   * no member of {@code ownerOid} can create objects. It is safe for code that runs unattended.
   */
  public static String resolvePrivateSearchPath(Catalog catalog, int ownerOid) {
    String ownerName = catalog.get(Role.class, ownerOid).name();
    return Objects.requireNonNullElse(
            Identifiers.splitIdentifiers(resolveSearchPath(catalog, ownerOid), ','),
            List.<String>of())
        .stream()
        .map(name -> catalog.findSchema(name.equals("$user") ? ownerName : name))
        .filter(Objects::nonNull)
        .takeWhile(schema -> isWritableOnlyByMembers(catalog, schema, ownerOid))
        .map(schema -> Identifiers.quote(schema.name()))
        .collect(Collectors.joining(", "));
  }

  /** Returns whether a session finds a name of {@code schema} in one of {@code earlierSchemas}. */
  private static boolean isShadowed(Catalog catalog, Schema schema, List<Schema> earlierSchemas) {
    return earlierSchemas.stream()
        .anyMatch(earlier ->
            catalog.list(RoutineDefinition.class).stream()
                    .anyMatch(routine ->
                        routine.schemaOid() == earlier.oid()
                            && !catalog.findRoutines(schema.oid(), routine.name()).isEmpty())
                || catalog.list(SchemaObject.class).stream()
                    .anyMatch(object ->
                        object.schemaOid() == earlier.oid()
                            && (catalog.findRelation(schema.oid(), object.name()) != null
                                || catalog.findTypeDefinition(schema.oid(), object.name())
                                    != null)));
  }

  private static boolean isWritableOnlyByMembers(Catalog catalog, Schema schema, int roleOid) {
    return !schema.isTemporary()
        && isMember(catalog, schema.acl().ownerOid(), roleOid)
        && schema.acl().listGranteeOids().stream()
            .filter(granteeOid -> schema.acl().isHeldBy(granteeOid, Privilege.CREATE))
            .allMatch(granteeOid -> isMember(catalog, granteeOid, roleOid));
  }

  private static boolean isMember(Catalog catalog, int granteeOid, int roleOid) {
    return granteeOid != Acl.PUBLIC
        && catalog.isMember(catalog.get(Role.class, granteeOid), roleOid);
  }

  @Override
  public String name() {
    return createName(roleOid, databaseOid);
  }

  private static String createName(int roleOid, int databaseOid) {
    return "settings of role " + roleOid + " in database " + databaseOid;
  }
}
