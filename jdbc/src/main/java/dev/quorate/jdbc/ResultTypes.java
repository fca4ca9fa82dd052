package dev.quorate.jdbc;

import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.sql.Types;
import org.jspecify.annotations.Nullable;
import org.postgresql.core.BaseConnection;
import org.postgresql.core.TypeInfo;
import org.postgresql.jdbc.PgResultSet;

/**
 * Fills pgjdbc's cache of types before a commit. A getter queries a type that is not built in at
 * its first use, which fails if the commit has lost the connection.
 */
final class ResultTypes {
  private ResultTypes() {}

  static void loadForStatement(BaseConnection physical, Statement statement) throws SQLException {
    loadColumnTypes(physical.getTypeInfo(), statement.getResultSet());
    loadColumnTypes(physical.getTypeInfo(), statement.getGeneratedKeys());
  }

  private static void loadColumnTypes(TypeInfo types, @Nullable ResultSet rows)
      throws SQLException {
    if (rows == null || rows.isClosed()) {
      return;
    }
    for (int column = rows.getMetaData().getColumnCount(); column > 0; column--) {
      int oid = rows.unwrap(PgResultSet.class).getColumnOID(column);
      if (loadType(types, oid) == Types.ARRAY) {
        types.getArrayDelimiter(oid);
        loadType(types, types.getPGArrayElement(oid));
      }
    }
  }

  /** Returns the type's constant in {@link Types}. */
  private static int loadType(TypeInfo types, int oid) throws SQLException {
    String name = types.getPGType(oid);
    return name == null ? Types.OTHER : types.getSQLType(name);
  }
}
