package dev.quorate.server.session;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.quorate.pgwire.Formats;
import dev.quorate.server.execution.Request.Parameters;
import dev.quorate.sql.LiteralTemplate;

/** Lets simple queries that differ only in their literals share one syntax tree and one plan. */
final class LiteralTemplates {
  private LiteralTemplates() {}

  /** Returns a portal of {@code template} that has the literals of {@code sql} as parameters. */
  static Portal createPortal(LiteralTemplate template, String sql) {
    byte[][] values = new byte[template.values().size()][];
    for (int index = 0; index < values.length; index++) {
      values[index] = template.values().get(index).getBytes(UTF_8);
    }
    Portal portal =
        new Portal(
            new PreparedStatement(template.statement(), null),
            new Parameters(Formats.TEXT, values),
            Formats.TEXT);
    portal.literalSql = sql;
    return portal;
  }
}
