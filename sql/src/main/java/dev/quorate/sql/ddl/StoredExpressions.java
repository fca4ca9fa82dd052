package dev.quorate.sql.ddl;

import dev.quorate.sql.ast.Expr;
import dev.quorate.sql.ast.Position;
import dev.quorate.sql.ast.QualifiedName;
import dev.quorate.sql.ast.Trees;
import dev.quorate.sql.ast.TypeName;
import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.catalog.Column;
import dev.quorate.sql.catalog.Constraint;
import dev.quorate.sql.catalog.EnumType;
import dev.quorate.sql.catalog.NameResolver;
import dev.quorate.sql.catalog.Relation;
import dev.quorate.sql.catalog.Schema;
import dev.quorate.sql.catalog.Table;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.parser.Identifiers;
import dev.quorate.sql.parser.Parser;
import dev.quorate.sql.parser.SqlPrinter;
import dev.quorate.sql.type.DataType;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The SQL text that the catalog stores. In it, columns are unqualified, and enum types and {@code
 * regclass} constants are named for {@link Catalog#STORED_SEARCH_PATH}. The objects that an
 * expression depends on are found by resolving those names.
 */
final class StoredExpressions {
  private static final Set<String> SEQUENCE_FUNCTIONS = Set.of("nextval", "currval", "setval");

  private final NameResolver resolver;
  private final Catalog targetCatalog;
  private final Set<Integer> referencedOids = new HashSet<>();

  /** Names are resolved by {@code resolver}, and printed as {@code targetCatalog} has them. */
  private StoredExpressions(NameResolver resolver, Catalog targetCatalog) {
    this.resolver = resolver;
    this.targetCatalog = targetCatalog;
  }

  /** Returns the stored form of an expression that the user wrote. */
  static String store(DdlContext context, Expr expression) {
    return SqlPrinter.print(normalize(context, expression));
  }

  static Expr normalize(DdlContext context, Expr expression) {
    requireNoParameters(expression);
    StoredExpressions names = new StoredExpressions(context.createResolver(), context.getCatalog());
    return Trees.rewrite(
        names.rewriteNames(expression),
        node ->
            node instanceof Expr.ColumnRef column
                ? new Expr.ColumnRef(List.of(column.getColumnName()), column.position())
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

  /** Returns {@code tree} with the names that its objects have in {@code targetCatalog}. */
  static <T> T translateNames(T tree, NameResolver resolver, Catalog targetCatalog) {
    return new StoredExpressions(resolver, targetCatalog).rewriteNames(tree);
  }

  /** Returns the OIDs of the enum types and {@code regclass} constants in {@code tree}. */
  static Set<Integer> findReferences(Object tree, NameResolver resolver) {
    StoredExpressions names = new StoredExpressions(resolver, resolver.getCatalog());
    names.rewriteNames(tree);
    return names.referencedOids;
  }

  static String createNextValueText(Catalog catalog, Relation sequence) {
    return SqlPrinter.print(
        Expr.FunctionCall.of(
            QualifiedName.of("nextval"), List.of(createRegclass(catalog, sequence))));
  }

  /** Returns the positions of the columns that {@code text} names, in ascending order. */
  static List<Integer> findColumns(Table table, String text) {
    return Trees.findAll(Parser.parseExpression(text), Expr.ColumnRef.class).stream()
        .map(column -> table.findColumn(column.getColumnName()))
        .filter(position -> position >= 0)
        .distinct()
        .sorted()
        .toList();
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
            ? new Constraint.Check(
                check.oid(),
                check.name(),
                check.columns(),
                SqlPrinter.print(rewriter.apply(Parser.parseExpression(check.expression()))),
                check.validated())
            : constraint);
    return table
        .withColumns(columns)
        .withConstraints(constraints)
        .withIndexes(
            table.indexes().stream()
                .map(index ->
                    index.withDefinition(
                        index.keys().stream()
                            .map(key ->
                                key.withSource(
                                    rewrite(key.expression(), rewriter), key.name(), key.type()))
                            .toList(),
                        rewrite(index.predicate(), rewriter)))
                .toList());
  }

  private static @Nullable String rewrite(@Nullable String text, UnaryOperator<Expr> rewriter) {
    return text == null ? null : SqlPrinter.print(rewriter.apply(Parser.parseExpression(text)));
  }

  private <T> T rewriteNames(T tree) {
    // Bare sequence names get their cast first, so that each constant is translated once.
    return Trees.rewrite(
        Trees.rewrite(tree, StoredExpressions::addRegclassCast), this::rewriteName);
  }

  private static Object addRegclassCast(Object node) {
    if (node instanceof Expr.FunctionCall call
        && SEQUENCE_FUNCTIONS.contains(call.name().name())
        && !call.arguments().isEmpty()
        && call.arguments().getFirst() instanceof Expr.Literal literal
        && literal.kind() == Expr.LiteralKind.STRING) {
      List<Expr> arguments = new ArrayList<>(call.arguments());
      arguments.set(0, new Expr.Cast(literal, TypeName.ofBuiltin("regclass"), literal.position()));
      return Expr.FunctionCall.of(call.name(), arguments);
    }
    return node;
  }

  private Object rewriteName(Object node) {
    if (node instanceof TypeName typeName) {
      DataType type = resolver.findType(typeName.name());
      EnumType target = type == null ? null : targetCatalog.find(EnumType.class, type.getOid());
      if (target != null) {
        referencedOids.add(target.oid());
        return new TypeName(
            qualify(targetCatalog, target.schemaOid(), target.name()),
            typeName.modifiers(),
            typeName.isArray());
      }
    } else if (node instanceof Expr.Cast(Expr.Literal literal, TypeName type, _)
        && literal.kind() == Expr.LiteralKind.STRING
        && type.name().name().equals("regclass")
        && !type.isArray()) {
      Relation relation = resolver.findRelation(Identifiers.parseQualifiedName(literal.text()));
      if (relation != null) {
        referencedOids.add(relation.oid());
        return createRegclass(targetCatalog, targetCatalog.get(Relation.class, relation.oid()));
      }
    }
    return node;
  }

  private static Expr createRegclass(Catalog catalog, Relation relation) {
    QualifiedName name = qualify(catalog, relation.schemaOid(), relation.name());
    String text =
        (name.schema() == null ? "" : Identifiers.quote(name.schema()) + ".")
            + Identifiers.quote(name.name());
    return new Expr.Cast(
        new Expr.Literal(Expr.LiteralKind.STRING, text, Position.NONE),
        new TypeName(QualifiedName.of("regclass"), List.of(), false),
        Position.NONE);
  }

  private static QualifiedName qualify(Catalog catalog, int schemaOid, String name) {
    String schemaName = catalog.get(Schema.class, schemaOid).name();
    return QualifiedName.of(
        Catalog.STORED_SEARCH_PATH.contains(schemaName) ? null : schemaName, name);
  }
}
