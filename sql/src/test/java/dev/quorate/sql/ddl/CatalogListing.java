package dev.quorate.sql.ddl;

import dev.quorate.sql.TestSession;
import java.util.List;

/** Describes all user objects without their OIDs. */
final class CatalogListing {
  private static final String QUERY =
      """
      SELECT concat_ws(' ', oid::regclass, relkind, relowner::regrole,
          (SELECT string_agg(item::text, ',' ORDER BY item::text) FROM unnest(relacl) item),
          pg_get_expr(relpartbound, oid), obj_description(oid, 'pg_class'))
        FROM pg_class WHERE oid >= 16384
      UNION ALL SELECT concat_ws(' ', attrelid::regclass, attname, format_type(atttypid, atttypmod))
        FROM pg_attribute WHERE attrelid >= 16384 AND NOT attisdropped
      UNION ALL SELECT concat_ws(' ', adrelid::regclass, pg_get_expr(adbin, adrelid)) FROM pg_attrdef
      UNION ALL SELECT concat_ws(' ', conname, pg_get_constraintdef(oid))
        FROM pg_constraint WHERE oid >= 16384
      UNION ALL SELECT pg_get_indexdef(indexrelid) FROM pg_index WHERE indexrelid >= 16384
      UNION ALL SELECT pg_get_triggerdef(oid) FROM pg_trigger WHERE NOT tgisinternal
      UNION ALL SELECT concat_ws(' ', enumtypid::regtype, enumlabel) FROM pg_enum
      UNION ALL SELECT oid::regtype::text FROM pg_type WHERE oid >= 16384
      UNION ALL SELECT proname FROM pg_proc WHERE pronamespace = 2200
      UNION ALL SELECT nspname FROM pg_namespace
      UNION ALL SELECT rolname FROM pg_roles
      UNION ALL SELECT concat_ws(' ', roleid::regrole, member::regrole) FROM pg_auth_members
      ORDER BY 1
      """;

  private CatalogListing() {}

  static List<String> list(TestSession session) {
    return session.query(QUERY);
  }
}
