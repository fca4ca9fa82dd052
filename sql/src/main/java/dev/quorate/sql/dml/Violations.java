package dev.quorate.sql.dml;

import dev.quorate.sql.catalog.Column;
import dev.quorate.sql.catalog.Privilege;
import dev.quorate.sql.catalog.Role;
import dev.quorate.sql.catalog.Schema;
import dev.quorate.sql.catalog.Table;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.type.DataType;
import java.util.List;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/** The errors of constraints, in PostgreSQL's wording. */
public final class Violations {
  private static final int MAX_VALUE_LENGTH = 64;

  private Violations() {}

  /** Returns an error about {@code table}. Only a role that may read it gets {@code detail}. */
  public static SqlException create(
      ExecutionContext context,
      SqlState state,
      Table table,
      String message,
      @Nullable String detail) {
    return create(context, state, table, message, detail, table);
  }

  /** Is {@link #create} for a {@code detail} that has values of {@code describedTable}. */
  static SqlException create(
      ExecutionContext context,
      SqlState state,
      Table table,
      String message,
      @Nullable String detail,
      Table describedTable) {
    SqlException error =
        new SqlException(state, message)
            .with(
                SqlException.Field.SCHEMA,
                context.getCatalog().get(Schema.class, table.schemaOid()).name())
            .with(SqlException.Field.TABLE, table.name());
    // A handler in a SECURITY DEFINER function sees the error too.
    if (detail != null
        && canReadAll(context, context.getSecurity().getCallerRole(), describedTable)
        && canReadAll(context, context.getCurrentRole(), describedTable)) {
      error.with(SqlException.Field.DETAIL, detail);
    }
    return error;
  }

  private static boolean canReadAll(ExecutionContext context, Role role, Table table) {
    return !context.getCatalog().isSubjectToRowSecurity(role, table.acl())
        && context
            .getCatalog()
            .hasColumnPrivilege(role, table.acl(), Privilege.SELECT, table.getLivePositions());
  }

  static String describeKey(
      ExecutionContext context, List<String> names, List<DataType> types, Object[] values) {
    return "Key (" + String.join(", ", names) + ")=(" + formatValues(context, types, values) + ")";
  }

  static String formatValues(ExecutionContext context, List<DataType> types, Object[] values) {
    StringJoiner text = new StringJoiner(", ");
    for (int index = 0; index < values.length; index++) {
      text.add(
          values[index] == null ? "null" : types.get(index).formatText(values[index], context));
    }
    return text.toString();
  }

  static String describeRow(ExecutionContext context, Table table, Object[] row) {
    StringJoiner text = new StringJoiner(", ", "Failing row contains (", ").");
    for (int position = 0; position < row.length; position++) {
      Column column = table.columns().get(position);
      if (!column.dropped()) {
        text.add(
            row[position] == null
                ? "null"
                : abbreviate(column.type().formatText(row[position], context), MAX_VALUE_LENGTH));
      }
    }
    return text.toString();
  }

  /** Returns the first {@code maxLength} code points of {@code text}, marked if that is not all. */
  public static String abbreviate(String text, int maxLength) {
    return text.codePointCount(0, text.length()) <= maxLength
        ? text
        : text.substring(0, text.offsetByCodePoints(0, maxLength)) + "...";
  }
}
