package dev.quorate.sql;

import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.parser.LiteralNormalizer;
import dev.quorate.sql.parser.NormalizedSql;
import dev.quorate.sql.type.Types;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A statement with parameters in place of literals, so that statements that differ only in those
 * literals share a syntax tree and a plan. Run it only if {@link SqlEngine#dependsOnConstants}
 * returns false, and the original text otherwise. See journal/literal-templates.md.
 *
 * @param values the text of each parameter
 */
public record LiteralTemplate(SqlStatement statement, List<String> values) {
  /** Returns null if {@code sql} has no template. */
  public static @Nullable LiteralTemplate create(SqlEngine engine, String sql) {
    LiteralTemplate candidate = prepare(engine, LiteralNormalizer.normalize(sql, _ -> true));
    return candidate == null || candidate.statement.isValidTemplate()
        ? candidate
        : prepare(
            engine,
            LiteralNormalizer.normalize(sql, candidate.statement.getReplaceableLiterals()::get));
  }

  private static @Nullable LiteralTemplate prepare(
      SqlEngine engine, @Nullable NormalizedSql normalized) {
    if (normalized == null) {
      return null;
    }
    int[] typeOids = new int[normalized.values().size()];
    for (int index = 0; index < typeOids.length; index++) {
      typeOids[index] =
          switch (normalized.template().types().get(index)) {
            case INT4 -> Types.INT4.getOid();
            case INT8 -> Types.INT8.getOid();
            case NUMERIC -> Types.NUMERIC.getOid();
            case UNKNOWN -> 0;
          };
    }
    try {
      return new LiteralTemplate(
          Objects.requireNonNull(engine.prepare(normalized.template().text(), typeOids)),
          normalized.values());
    } catch (SqlException invalidTemplate) {
      return null;
    }
  }
}
