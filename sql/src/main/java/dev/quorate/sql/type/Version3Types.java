package dev.quorate.sql.type;

import java.util.Set;

/** The types of the releases of cluster version 3. A type that is not listed here is newer. */
final class Version3Types {
  private static final Set<String> NAMES =
      Set.of(
          """
          aclitem any anyarray anycompatible anycompatiblearray anyelement anyenum anynonarray bool
          bpchar bytea char cidr date float4 float8 inet int2 int4 int8 interval json
          jsonb name numeric oid pg_node_tree record regclass regnamespace regoper
          regoperator regproc regprocedure regrole regtype text time timestamp timestamptz timetz
          unknown uuid varchar void xid xid8
          """
              .split("\\s+"));

  private Version3Types() {}

  /** Does not test the elements or fields of {@code type}. */
  static boolean contains(DataType type) {
    if (type.getCategory() == TypeCategory.ARRAY) {
      // The vector types had no array types.
      return !type.isDomain()
          && type.listComponents().stream()
              .noneMatch(element -> element.getCategory() == TypeCategory.ARRAY);
    }
    return !type.isDomain()
        && (type.getCategory() == TypeCategory.ENUM
            || (Types.isBuiltIn(type) && NAMES.contains(type.getName())));
  }
}
