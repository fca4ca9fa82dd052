package dev.quorate.sql.catalog;

import java.util.LinkedHashMap;
import java.util.Map;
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
   * Returns the search path of a new session in the database of {@code catalog}, for most roles.
   */
  public static String resolveSearchPath(Catalog catalog) {
    return resolveValues(catalog, ANY).getOrDefault("search_path", "\"$user\", public");
  }

  @Override
  public String name() {
    return createName(roleOid, databaseOid);
  }

  private static String createName(int roleOid, int databaseOid) {
    return "settings of role " + roleOid + " in database " + databaseOid;
  }
}
