package dev.quorate.server.execution;

import dev.quorate.pgwire.BackendEncoder.Column;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import java.util.Arrays;
import java.util.List;

/**
 * The columns that a client was told, by whose types and names it reads a prepared statement's
 * rows. Type modifiers are no part of it, so that widening a column fails no statement.
 */
public record ResultSignature(int[] typeOids, long nameDigest) {

  private static final long DIGEST_MULTIPLIER = 0x9E3779B97F4A7C15L;

  /** pgjdbc and asyncpg prepare the statement again only if the routine has this name. */
  private static final String MISMATCH_ROUTINE = "RevalidateCachedQuery";

  public static ResultSignature of(List<Column> columns) {
    int[] typeOids = new int[columns.size()];
    long digest = 1;
    for (int index = 0; index < typeOids.length; index++) {
      typeOids[index] = columns.get(index).typeOid();
      String name = columns.get(index).name();
      for (int offset = 0; offset < name.length(); offset++) {
        digest = (digest + name.charAt(offset)) * DIGEST_MULTIPLIER;
      }
      // No name contains the character 0, so it separates them.
      digest *= DIGEST_MULTIPLIER;
    }
    return new ResultSignature(typeOids, digest);
  }

  /** Returns whether {@code error} is that of {@link #requireMatch}. */
  public static boolean isMismatch(SqlException error) {
    return MISMATCH_ROUTINE.equals(error.getFields().get(SqlException.Field.ROUTINE));
  }

  /** Throws 0A000 if DDL or another search path has given the statement other {@code columns}. */
  void requireMatch(List<Column> columns) {
    ResultSignature actual = of(columns);
    if (!Arrays.equals(typeOids, actual.typeOids) || nameDigest != actual.nameDigest) {
      throw new SqlException(
              SqlState.FEATURE_NOT_SUPPORTED, "cached plan must not change result type")
          .with(SqlException.Field.ROUTINE, MISMATCH_ROUTINE);
    }
  }
}
