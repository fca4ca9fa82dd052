package dev.quorate.sql.system;

import dev.quorate.sql.ast.Expr;
import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.catalog.Relation;
import dev.quorate.sql.parser.Parser;
import java.util.ArrayList;
import java.util.List;

/**
 * The default or generation expression of a column. Its OID is valid in one catalog version only.
 */
record ColumnDefault(int oid, Relation table, int position, Expr expression) {
  static List<ColumnDefault> listDefaults(Catalog catalog) {
    List<ColumnDefault> defaults = new ArrayList<>();
    for (Relation table : catalog.list(Relation.class)) {
      for (int position = 0; position < table.columns().size(); position++) {
        String text = table.columns().get(position).expression();
        if (text != null) {
          defaults.add(
              new ColumnDefault(
                  Catalog.FIRST_USER_OID + defaults.size(),
                  table,
                  position,
                  Parser.parseExpression(text)));
        }
      }
    }
    return defaults;
  }
}
