package dev.quorate.sql.catalog;

import dev.quorate.sql.ast.QualifiedName;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.type.Resources;
import java.util.Set;

/**
 * The errors for unknown names. One that PostgreSQL has built in is unsupported, not misspelled.
 */
final class MissingObjects {
  private static final Set<String> RELATIONS =
      Resources.readWords(MissingObjects.class, "unsupported-relations.txt");
  private static final Set<String> TYPES =
      Resources.readWords(MissingObjects.class, "unsupported-types.txt");

  private MissingObjects() {}

  static SqlException createRelationError(QualifiedName name) {
    return isListed(name, RELATIONS)
        ? SqlException.unsupported("the system relation " + name)
        : new SqlException(SqlState.UNDEFINED_TABLE, "relation \"" + name + "\" does not exist");
  }

  static SqlException createTypeError(QualifiedName name, boolean isArray) {
    return isListed(name, TYPES)
        ? SqlException.unsupported("type " + name)
        : new SqlException(
            SqlState.UNDEFINED_OBJECT,
            "type \"" + name + (isArray ? "[]" : "") + "\" does not exist");
  }

  private static boolean isListed(QualifiedName name, Set<String> names) {
    return names.contains("pg_catalog".equals(name.schema()) ? name.name() : name.toString());
  }
}
