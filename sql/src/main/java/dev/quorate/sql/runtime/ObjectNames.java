package dev.quorate.sql.runtime;

import dev.quorate.sql.type.DataType;
import org.jspecify.annotations.Nullable;

/** The text input and output of {@code regclass} and the other OID alias types. */
public interface ObjectNames {
  /** Returns the OID that {@code name} denotes as an {@code aliasType}, or throws. */
  long resolveName(ExecutionContext context, DataType aliasType, String name);

  /** Returns the name of {@code oid} as an {@code aliasType}, or null if no such object exists. */
  @Nullable String findName(ExecutionContext context, DataType aliasType, long oid);
}
