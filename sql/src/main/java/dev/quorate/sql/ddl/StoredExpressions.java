package dev.quorate.sql.ddl;

import dev.quorate.sql.ast.Expr;
import dev.quorate.sql.ast.Trees;
import dev.quorate.sql.binder.NameTranslator;
import dev.quorate.sql.binder.TypedLiteral;
import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.catalog.CatalogObject;
import dev.quorate.sql.catalog.Column;
import dev.quorate.sql.catalog.Constraint;
import dev.quorate.sql.catalog.DomainType;
import dev.quorate.sql.catalog.Index;
import dev.quorate.sql.catalog.PartitionKey;
import dev.quorate.sql.catalog.Relation;
import dev.quorate.sql.catalog.RoutineDefinition;
import dev.quorate.sql.catalog.Table;
import dev.quorate.sql.catalog.ViewDefinition;
import dev.quorate.sql.dml.TableExpressions;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.expression.Scalar;
import dev.quorate.sql.parser.Identifiers;
import dev.quorate.sql.parser.Parser;
import dev.quorate.sql.parser.SqlPrinter;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.type.Types;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The SQL text that the catalog stores, which means the same to every session. In it, columns are
 * unqualified, date and time literals are resolved, and enum types and {@code regclass} constants
 * are named for {@link Catalog#STORED_SEARCH_PATH}. The objects that an expression depends on are
 * found by resolving those names. See journal/stored-definitions.md.
 */
final class StoredExpressions {
  private StoredExpressions() {}

  /**
   * Returns the stored form of an expression over {@code table} that the user wrote.
   *
   * @param compiler compiles an expression as its later uses will, which gives literals their types
   */
  static Expr normalize(
      DdlContext context,
      Table table,
      Expr expression,
      BiFunction<TableExpressions, Expr, Scalar> compiler) {
    requireNoParameters(expression);
    ExecutionContext execution = context.createExecutionContext();
    TableExpressions expressions = TableExpressions.forUserText(execution, table);
    var _ = compiler.apply(expressions, expression);
    // No column that is added later can hide a whole row that is written with a star.
    return RowReferences.renameTable(
        table,
        resolve(
            expressions.qualifyRoutineCalls(expression),
            expressions.findContextualLiterals(expression),
            execution),
        table.name());
  }

  /** Returns {@code tree} with the values and the objects that it denotes in {@code context}. */
  static <T> T resolve(T tree, List<TypedLiteral> literals, ExecutionContext context) {
    return new NameTranslator(context, context.forStoredExpressions())
        .translate(replaceRowTypes(StoredLiterals.resolve(tree, literals, context), context));
  }

  /**
   * Turns {@code t.*::t} into {@code t.*::record}, which survives a rename by a release of version
   * 3.
   */
  private static <T> T replaceRowTypes(T tree, ExecutionContext context) {
    return Trees.rewrite(
        tree,
        node ->
            node instanceof Expr.Cast cast
                    && cast.operand() instanceof Expr.Star
                    && context.usesVersion3Results()
                    && context.createResolver().findTypeDefinition(cast.type().name())
                        instanceof Relation
                ? new Expr.Cast(cast.operand(), Parser.parseTypeName("record"), cast.position())
                : node);
  }

  static void requireNoParameters(Object tree) {
    for (Expr.Parameter parameter : Trees.findAll(tree, Expr.Parameter.class)) {
      throw parameter
          .position()
          .attachTo(
              new SqlException(
                  SqlState.UNDEFINED_PARAMETER, "there is no parameter $" + parameter.number()));
    }
  }

  /** Returns the relation {@code oid}, or the domain {@code oid} as a table, or null. */
  static @Nullable Relation findRelationOrDomain(Catalog catalog, int oid) {
    DomainType domain = catalog.find(DomainType.class, oid);
    return domain == null ? catalog.find(Relation.class, oid) : domain.toTable();
  }

  /** Returns the query and the defaults of a view, or the expressions of a table. */
  static List<String> listTexts(Relation relation) {
    return switch (relation) {
      case ViewDefinition view ->
          Stream.concat(
                  Stream.of(view.query()),
                  view.columns().stream().map(Column::expression).filter(Objects::nonNull))
              .toList();
      case Table table ->
          Stream.of(
                  table.columns().stream().map(Column::expression).filter(Objects::nonNull),
                  table.getConstraints(Constraint.Check.class).stream()
                      .map(Constraint.Check::expression),
                  table.indexes().stream().flatMap(index -> index.getExpressions().stream()),
                  Stream.ofNullable(table.partitionKey())
                      .flatMap(key -> key.getExpressions().stream()))
              .flatMap(Function.identity())
              .toList();
      default -> List.of();
    };
  }

  /** Returns the texts of {@code relation} that its previous version, {@code old}, lacks. */
  static Set<String> findAddedTexts(Relation relation, @Nullable Relation old) {
    Set<String> texts = new HashSet<>(listTexts(relation));
    if (old != null) {
      listTexts(old).forEach(texts::remove);
    }
    return texts;
  }

  static boolean mayNameAny(Relation relation, List<String> names) {
    return listTexts(relation).stream()
        .anyMatch(text -> names.stream().anyMatch(name -> mayName(text, name)));
  }

  /** Returns the name by which a stored expression refers to {@code object}. */
  static String getStoredName(CatalogObject object) {
    return object instanceof RoutineDefinition routine
        ? routine.getStoredQualifier()
        : object.name();
  }

  /** A name that quoting leaves unchanged appears verbatim, so most texts need no parsing. */
  static boolean mayName(String text, String name) {
    return text.contains(name)
        || name.chars().anyMatch(character -> "'\"\\".indexOf(character) >= 0);
  }

  static String createNextValueText(DdlContext context, Relation sequence) {
    String name =
        Types.REGCLASS.formatText(
            (long) sequence.oid(), context.createExecutionContext().forStoredExpressions());
    return "nextval(" + Identifiers.quoteLiteral(name) + "::regclass)";
  }

  /** Returns the positions of the columns that {@code text} names, in ascending order. */
  static List<Integer> findColumns(Table table, String text) {
    return RowReferences.findColumns(table, Parser.parseExpression(text));
  }

  /** Returns {@code table} with {@code rewriter} applied to each of its expressions. */
  static Table rewriteAll(Table table, UnaryOperator<Expr> rewriter) {
    List<Column> columns =
        table.columns().stream()
            .map(column ->
                column.withGeneration(column.generation(), rewrite(column.expression(), rewriter)))
            .toList();
    List<Constraint> constraints = new ArrayList<>(table.constraints());
    constraints.replaceAll(constraint ->
        constraint instanceof Constraint.Check check
            ? check.withExpression(
                SqlPrinter.print(rewriter.apply(Parser.parseExpression(check.expression()))))
            : constraint);
    PartitionKey key = table.partitionKey();
    return table
        .withPartitioning(
            key == null
                ? null
                : new PartitionKey(key.strategy(), rewriteKeys(key.keys(), rewriter)),
            table.partition())
        .withColumns(columns)
        .withConstraints(constraints)
        .withIndexes(
            table.indexes().stream()
                .map(index ->
                    index.withDefinition(
                        rewriteKeys(index.keys(), rewriter), rewrite(index.predicate(), rewriter)))
                .toList());
  }

  private static List<Index.Key> rewriteKeys(List<Index.Key> keys, UnaryOperator<Expr> rewriter) {
    return keys.stream()
        .map(key -> key.withSource(rewrite(key.expression(), rewriter), key.name(), key.type()))
        .toList();
  }

  private static @Nullable String rewrite(@Nullable String text, UnaryOperator<Expr> rewriter) {
    return text == null ? null : SqlPrinter.print(rewriter.apply(Parser.parseExpression(text)));
  }
}
