package dev.quorate.server.session;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.quorate.pgwire.Formats;
import dev.quorate.server.execution.Request.Parameters;
import dev.quorate.sql.SqlEngine;
import dev.quorate.sql.SqlStatement;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.parser.LiteralNormalizer;
import dev.quorate.sql.parser.NormalizedSql;
import dev.quorate.sql.type.Types;
import org.jspecify.annotations.Nullable;

/** Lets simple queries that differ only in their literals share one syntax tree and one plan. */
final class LiteralTemplates {
  private LiteralTemplates() {}

  /** Returns a portal that has the literals of {@code sql} as parameters, or null if it cannot. */
  static @Nullable Portal createPortal(SqlEngine engine, String sql) {
    NormalizedSql normalized = LiteralNormalizer.normalize(sql);
    if (normalized == null) {
      return null;
    }
    int[] typeOids = new int[normalized.values().size()];
    byte[][] values = new byte[typeOids.length][];
    for (int index = 0; index < typeOids.length; index++) {
      values[index] = normalized.values().get(index).getBytes(UTF_8);
      typeOids[index] =
          switch (normalized.template().types().get(index)) {
            case INT4 -> Types.INT4.getOid();
            case INT8 -> Types.INT8.getOid();
            case NUMERIC -> Types.NUMERIC.getOid();
            case UNKNOWN -> 0;
          };
    }
    SqlStatement template;
    try {
      template = engine.prepare(normalized.template().text(), typeOids);
    } catch (SqlException invalidTemplate) {
      return null;
    }
    Portal portal =
        new Portal(
            new PreparedStatement(template, null),
            new Parameters(Formats.TEXT, values),
            Formats.TEXT);
    portal.literalSql = sql;
    return portal;
  }
}
