package dev.quorate.sql;

import dev.quorate.sql.ast.Expr;
import dev.quorate.sql.ast.FromItem;
import dev.quorate.sql.ast.QualifiedName;
import dev.quorate.sql.ast.Query;
import dev.quorate.sql.ast.Trees;
import java.util.List;

/**
 * Recognizes the queries that a driver sends by itself to describe the database. It uses only the
 * syntax, because such a query can fail before it has a plan.
 */
public final class MetadataQueries {
  private MetadataQueries() {}

  /** Returns whether {@code statement} {@link #readsOnlyMetadata}, and takes no lock. */
  public static boolean matches(SqlStatement statement) {
    return statement.getKind() == StatementKind.READ && readsOnlyMetadata(statement);
  }

  /** Returns whether {@code statement} is a query of system relations, or of the current schema. */
  public static boolean readsOnlyMetadata(SqlStatement statement) {
    if (!statement.isQueryWithoutWrites() || !(statement.getSyntaxTree() instanceof Query query)) {
      return false;
    }
    List<FromItem.Relation> relations = Trees.findAll(query, FromItem.Relation.class);
    return relations.isEmpty()
        ? Trees.findAll(query, Expr.FunctionCall.class).stream()
            .anyMatch(call -> call.name().name().equals("current_schema"))
        : relations.stream().allMatch(relation -> isSystemRelation(relation.name()));
  }

  private static boolean isSystemRelation(QualifiedName name) {
    return switch (name.schema()) {
      case null -> name.name().startsWith("pg_");
      case "pg_catalog", "information_schema" -> true;
      default -> false;
    };
  }
}
