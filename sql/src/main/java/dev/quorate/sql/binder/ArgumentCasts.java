package dev.quorate.sql.binder;

import dev.quorate.sql.catalog.ClusterVersion;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.expression.Constant;
import dev.quorate.sql.expression.Scalar;
import dev.quorate.sql.type.DataType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Converts an argument of EXECUTE to the type of its parameter. The cast syntax cannot do that: it
 * truncates strings, accepts explicit casts, and needs the type's name and USAGE on its schema.
 */
public final class ArgumentCasts {
  static final String FUNCTION_NAME = "quorate_assign_argument";

  private ArgumentCasts() {}

  /** Returns the text of an assignment cast of {@code argumentSql}. It needs cluster version 5. */
  public static String formatCast(String argumentSql, int typeOid) {
    return "pg_catalog.%s(%s, %s)"
        .formatted(FUNCTION_NAME, argumentSql, Integer.toUnsignedString(typeOid));
  }

  /** Returns null in a definition, which would have no dependency on the type. */
  static @Nullable Scalar tryBindCall(List<Scalar> arguments, Scope scope) {
    StatementState statement = scope.statement;
    if (scope.clause != Clause.SELECT
        || !statement.checksAccess()
        || statement.variables != null
        || !scope.resolver.getCatalog().getClusterVersion().isAtLeast(ClusterVersion.V5)
        || arguments.size() != 2
        || !(arguments.getLast() instanceof Constant(_, Long oid))) {
      return null;
    }
    DataType type = scope.resolver.getCatalog().findType(oid.intValue());
    if (type == null) {
      throw new SqlException(SqlState.UNDEFINED_OBJECT, "type with OID " + oid + " does not exist");
    }
    return statement.coercions.coerceOperand(arguments.getFirst(), type, "EXECUTE");
  }
}
