package dev.quorate.sql.parser;

import dev.quorate.sql.ast.Expr;
import dev.quorate.sql.ast.Query;
import dev.quorate.sql.ast.TypeName;
import dev.quorate.sql.error.SqlException;
import java.util.List;

/** The parser's entry points. Each throws {@link SqlException} for text that it refuses. */
public final class Parser {
  private Parser() {}

  /** Parses statements that are separated by semicolons. Empty statements are omitted. */
  public static List<ParsedStatement> parseScript(String sql) {
    return refuse(sql);
  }

  /** Parses exactly one query, such as the stored definition of a view. */
  public static Query parseQuery(String sql) {
    return Parser.<Query>refuse(sql).getFirst();
  }

  /** Parses exactly one expression, such as a stored default or check condition. */
  public static Expr parseExpression(String sql) {
    return Parser.<Expr>refuse(sql).getFirst();
  }

  /** Parses exactly one type name, such as the input of {@code regtype}. */
  public static TypeName parseTypeName(String sql) {
    return Parser.<TypeName>refuse(sql).getFirst();
  }

  private static <T> List<T> refuse(String sql) {
    throw SqlException.unsupported("parsing " + sql);
  }
}
