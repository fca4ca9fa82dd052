package dev.quorate.sql.parser;

import dev.quorate.sql.ast.AlterAction;
import dev.quorate.sql.ast.Expr;
import dev.quorate.sql.ast.PartitionClause;
import dev.quorate.sql.ast.QualifiedName;
import dev.quorate.sql.ast.SortKey;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Parses the clauses of declarative partitioning. */
final class PartitionParser {
  private PartitionParser() {}

  /** Parses an optional {@code PARTITION BY}. */
  static PartitionClause.@Nullable Key parseKey(TokenStream tokens) {
    return tokens.accept("partition", "by")
        ? new PartitionClause.Key(
            tokens.parseName(),
            tokens.parseParenthesizedList(() -> {
              List<String> operatorClasses = new ArrayList<>();
              SortKey part = CreateParser.parseIndexKey(tokens, "btree", operatorClasses);
              // No class is recorded, and these ignore the trailing spaces of any string type.
              if (operatorClasses.getLast().startsWith("bpchar")) {
                throw tokens.createUnsupportedError(
                    "operator class " + operatorClasses.getLast() + " in a partition key");
              }
              tokens.require(!part.descending() && !part.nullsFirst());
              return part;
            }))
        : null;
  }

  static PartitionClause.Bound parseBound(TokenStream tokens) {
    if (tokens.accept("default")) {
      return new PartitionClause.Default();
    }
    tokens.expect("for", "values");
    if (tokens.accept("in")) {
      return new PartitionClause.Values(parseValues(tokens));
    }
    if (tokens.accept("with")) {
      return parseHashBound(tokens);
    }
    tokens.expect("from");
    List<Expr> from = parseValues(tokens);
    tokens.expect("to");
    return new PartitionClause.Range(from, parseValues(tokens));
  }

  /** Parses {@code ATTACH PARTITION} or {@code DETACH PARTITION} of a table. */
  static AlterAction parseAction(TokenStream tokens) {
    boolean attaches = tokens.expectEither("attach", "detach");
    tokens.expect("partition");
    QualifiedName name = tokens.parseQualifiedName();
    if (attaches) {
      return new AlterAction.AttachPartition(name, parseBound(tokens));
    }
    tokens.refuse("finalize", "DETACH PARTITION ... FINALIZE");
    return new AlterAction.DetachPartition(name, tokens.accept("concurrently"));
  }

  private static List<Expr> parseValues(TokenStream tokens) {
    return tokens.parseParenthesizedList(() -> ExpressionParser.parseExpression(tokens));
  }

  private static PartitionClause.Bound parseHashBound(TokenStream tokens) {
    tokens.expect("(");
    boolean startsWithModulus = tokens.expectEither("modulus", "remainder");
    int first = parseInteger(tokens);
    tokens.expect(",", startsWithModulus ? "remainder" : "modulus");
    int second = parseInteger(tokens);
    tokens.expect(")");
    return startsWithModulus
        ? new PartitionClause.Hash(first, second)
        : new PartitionClause.Hash(second, first);
  }

  private static int parseInteger(TokenStream tokens) {
    long value = tokens.parseSignedLong();
    tokens.require(value >= 0 && value <= Integer.MAX_VALUE);
    return (int) value;
  }
}
