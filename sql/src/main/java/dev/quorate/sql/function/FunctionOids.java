package dev.quorate.sql.function;

import dev.quorate.sql.type.Resources;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * The OIDs of built-in functions and operators. Tables store them as {@code regproc} values, so an
 * OID depends only on the overload's name and parameter types.
 */
public final class FunctionOids {
  /**
   * Every overload of cluster version 3, which numbered them in registration order. Never edit it.
   */
  private static final Map<String, Integer> VERSION_3_OIDS =
      Resources.readText(FunctionOids.class, "version-3-oids.txt")
          .lines()
          .map(line -> line.split(" ", 2))
          .collect(
              Collectors.toUnmodifiableMap(
                  fields -> fields[1], fields -> Integer.valueOf(fields[0])));

  /**
   * A later overload has this OID plus 24 bits of a hash. {@link FunctionRegistry} rejects a
   * collision.
   */
  private static final int FIRST_HASHED_OID = 0x3F00_0000;

  private static final int HASH_MASK = 0xFF_FFFF;

  private FunctionOids() {}

  public static int getOid(Signature signature) {
    String identity = signature.formatIdentity();
    return VERSION_3_OIDS.getOrDefault(
        identity, FIRST_HASHED_OID + (identity.hashCode() & HASH_MASK));
  }

  static boolean existsInVersion3(Signature signature) {
    return VERSION_3_OIDS.containsKey(signature.formatIdentity());
  }
}
