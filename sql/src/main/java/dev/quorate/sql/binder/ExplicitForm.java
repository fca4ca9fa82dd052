package dev.quorate.sql.binder;

import dev.quorate.sql.ast.DataStatement;
import dev.quorate.sql.ast.Expr;
import dev.quorate.sql.ast.FromItem;
import dev.quorate.sql.ast.Position;
import dev.quorate.sql.ast.Query;
import dev.quorate.sql.ast.SelectItem;
import dev.quorate.sql.ast.SortKey;
import dev.quorate.sql.ast.Trees;
import dev.quorate.sql.ast.TypeName;
import dev.quorate.sql.catalog.Table;
import dev.quorate.sql.catalog.ViewDefinition;
import dev.quorate.sql.parser.Parser;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.type.DataType;
import dev.quorate.sql.type.Types;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Writes what binding decides into a stored definition, as PostgreSQL prints it: the types of
 * literals, implicit casts, the names of outputs and the columns of NATURAL. Schema tools compare
 * that text. The result means the same as the stored text.
 */
public final class ExplicitForm {
  /**
   * PostgreSQL compares any two types of a group without a cast, and has arithmetic for the first
   * two groups.
   */
  private static final List<Set<DataType>> MIXED_OPERAND_GROUPS =
      List.of(
          Set.of(Types.INT2, Types.INT4, Types.INT8),
          Set.of(Types.FLOAT4, Types.FLOAT8),
          Set.of(Types.DATE, Types.TIMESTAMP, Types.TIMESTAMPTZ),
          Set.of(Types.NAME, Types.TEXT));

  /** PostgreSQL omits the implicit casts of their arguments. */
  private static final Set<String> KEYWORD_FUNCTIONS =
      Set.of(
          "extract",
          "timezone",
          "position",
          "overlaps",
          "substring",
          "overlay",
          "btrim",
          "ltrim",
          "rtrim");

  /** The type of the operand, and the target, of each cast that was added. */
  private record AddedCast(DataType source, DataType target) {}

  private final IdentityHashMap<Object, AddedCast> addedCasts = new IdentityHashMap<>();
  private final IdentityHashMap<Object, DataType> domainsByValue = new IdentityHashMap<>();
  private @Nullable ResolvedNames names;

  private ExplicitForm() {}

  /** Returns the query of {@code view} in this form, for the same references. */
  public static Query expandView(ViewDefinition view, ExecutionContext context) {
    ExplicitForm form = new ExplicitForm();
    Scope scope = ResolvedNames.createScope(view, context);
    return ImplicitCasts.rewriteBoundTree(
        scope.statement,
        Trees.rewrite(Parser.parseQuery(view.query()), ExplicitForm::expandSyntax),
        query -> {
          form.names = new ResolvedNames(query, scope, null);
          form.names.resolveUnknownOutputs(scope);
        },
        form::rewriteNode);
  }

  /**
   * {@code expression} calls the row of {@code table} by each of {@code referenceNames}.
   *
   * @param isCheck whether to write the collations that keep a restored check's result. Queries
   *     would not match an index or a partition key that had them.
   */
  public static Expr expandExpression(
      Expr expression,
      @Nullable Table table,
      List<String> referenceNames,
      boolean isCheck,
      ExecutionContext context) {
    ExplicitForm form = new ExplicitForm();
    Binder binder = Binder.createForDefinitions(context);
    Scope scope = binder.createScope();
    for (String name : referenceNames) {
      scope = scope.withTable(binder.bindTable(Objects.requireNonNull(table), name));
    }
    ExpressionBinder expressions = new ExpressionBinder(scope, Clause.CHECK);
    return ImplicitCasts.rewriteBoundTree(
        scope.statement,
        Trees.rewrite(expression, ExplicitForm::expandSyntax),
        copy -> {
          var _ = expressions.bind(copy);
        },
        (casts, bound, copy) -> {
          Object node = form.rewriteNode(casts, bound, copy);
          return isCheck ? casts.addCollation(bound, node) : node;
        });
  }

  /** {@code statement} has no FROM clause and no keys. {@code binder} knows its parameters. */
  public static DataStatement expandStatement(DataStatement statement, Binder binder) {
    return ImplicitCasts.rewriteBoundTree(
        binder.createScope().statement,
        Trees.rewrite(statement, ExplicitForm::expandSyntax),
        binder::planStatement,
        new ExplicitForm()::rewriteNode);
  }

  private static Object expandSyntax(Object node) {
    return switch (node) {
      // Each level of nesting would double the text.
      case Expr.Between range
          when Trees.findAll(range, Expr.Between.class).size() == 1 && isSmall(range.operand()) ->
          ImplicitCasts.expandRange(range);
      case Expr.IsDistinct(Expr left, Expr right, boolean negated, Position position)
          when negated ->
          new Expr.Not(new Expr.IsDistinct(left, right, false, position), position);
      case Expr.Binary(String operator, Expr.Row left, Expr.Row right, _)
          when (operator.equals("=") || operator.equals("<>"))
              && hasScalarFields(left)
              && hasScalarFields(right) ->
          ImplicitCasts.joinTests(
              operator.equals("="),
              IntStream.range(0, left.fields().size())
                  .<Expr>mapToObj(index ->
                      new Expr.Binary(
                          operator,
                          left.fields().get(index),
                          right.fields().get(index),
                          Position.NONE))
                  .toList());
      case Expr.Case(Expr operand, List<Expr.When> branches, Expr fallback, Position position)
          when fallback == null ->
          new Expr.Case(
              operand, branches, new Expr.Literal(Expr.LiteralKind.NULL, "", position), position);
      case SelectItem(Expr value, String alias)
          when alias == null && !(value instanceof Expr.ColumnRef) && !value.expandsInList() ->
          new SelectItem(value, ColumnNames.deriveName(value));
      default -> node;
    };
  }

  /** Returns whether {@code operand} has no repeated operand of its own, and no subquery. */
  private static boolean isSmall(Expr operand) {
    return Trees.findAll(operand, Object.class).stream()
        .noneMatch(node ->
            node instanceof Query
                || node instanceof Expr.And
                || node instanceof Expr.Or
                || node instanceof Expr.InList);
  }

  private static boolean hasScalarFields(Expr.Row row) {
    return row.fields().stream()
        .noneMatch(field -> field.expandsInList() || field instanceof Expr.Row);
  }

  private Object rewriteNode(ImplicitCasts casts, Object bound, Object copy) {
    Object node =
        switch (copy) {
          case Expr.InList list
              when !(list.operand() instanceof Expr.Row) && isSmall(list.operand()) ->
              expandList(casts, (Expr.InList) bound, list);
          case Expr.Binary _, Expr.QuantifiedArray _, Expr.IsDistinct _ ->
              adjustOperands((Expr) copy, casts);
          case Expr.Conditional call when call.kind() == Expr.ConditionalKind.NULLIF ->
              new Expr.Conditional(
                  call.kind(),
                  List.of(
                      // In a definition, the result has this operand's domain.
                      domainsByValue.containsKey(call.arguments().getFirst())
                          ? call.arguments().getFirst()
                          : adjustOperand(call.arguments().getFirst(), "=", casts),
                      adjustOperand(call.arguments().getLast(), "=", casts)),
                  call.position());
          case Expr.Cast cast when isRedundant((Expr.Cast) bound, casts) -> cast.operand();
          case Expr.FunctionCall call
              when KEYWORD_FUNCTIONS.contains(call.name().name()) && call.name().schema() != null ->
              call.withTarget(
                  call.name(), call.arguments().stream().map(this::removeValueCast).toList());
          case Expr.Case(Expr operand, List<Expr.When> branches, Expr fallback, Position position)
              when operand != null ->
              new Expr.Case(removeValueCast(operand), branches, fallback, position);
          case Expr.Cast(Expr.ArrayConstructor array, TypeName type, _)
              when hasOnlyStrings(array) && type.isArray() ->
              castElements(array, type);
          case Expr.FunctionCall call when call.distinct() ->
              repeatSortedArguments((Expr.FunctionCall) bound, call);
          case SelectItem item -> new SelectItem(removeValueCast(item.expression()), item.alias());
          case Query.Values values ->
              new Query.Values(
                  values.rows().stream()
                      .map(row -> row.stream().map(this::removeValueCast).toList())
                      .toList());
          case FromItem.Join join when join.natural() ->
              replaceNatural((FromItem.Join) bound, join);
          default -> copy;
        };
    DataType target = casts.findTarget(bound);
    DataType source = casts.getType(bound);
    if (target == null
        || source.isRow()
        || target.isRow()
        || target.is(Types.UNKNOWN)
        || target.stripArray().is(Types.RECORD)) {
      if (source.isDomain() && Types.isBuiltIn(source.getBaseType()) && !source.isArray()) {
        domainsByValue.put(node, source);
      }
      return node;
    }
    Object cast = casts.addPrintedCast(bound, node);
    addedCasts.put(cast, new AddedCast(source, target));
    return cast;
  }

  private Expr expandList(ImplicitCasts casts, Expr.InList bound, Expr.InList list) {
    Expr test =
        casts.isArrayList(bound)
            ? casts.expandList(bound, list, casts.findArrayTarget(bound))
            : ImplicitCasts.joinTests(
                list.negated(),
                list.values().stream()
                    .<Expr>map(value ->
                        new Expr.Binary(
                            list.negated() ? "<>" : "=", list.operand(), value, Position.NONE))
                    .toList());
    List<Expr> tests =
        test instanceof Expr.And || test instanceof Expr.Or
            ? Trees.getChildren(test)
            : List.of(test);
    return ImplicitCasts.joinTests(
        list.negated(), tests.stream().map(part -> adjustOperands(part, casts)).toList());
  }

  /** Without its cast, a number or a bare name could denote an output of the query. */
  private boolean isRedundant(Expr.Cast cast, ImplicitCasts casts) {
    return casts.getType(cast).equals(casts.getType(cast.operand()))
        && switch (cast.operand()) {
          case Expr.ColumnRef column -> names == null || names.findReference(column) != null;
          case Expr.FunctionCall _, Expr.Binary _, Expr.Conditional _ -> true;
          default -> false;
        };
  }

  private static boolean hasOnlyStrings(Expr.ArrayConstructor array) {
    return !array.elements().isEmpty()
        && array.elements().stream()
            .allMatch(element ->
                element instanceof Expr.Literal literal
                    && literal.kind() == Expr.LiteralKind.STRING);
  }

  private static Expr castElements(Expr.ArrayConstructor array, TypeName type) {
    TypeName elementType = new TypeName(type.name(), type.modifiers(), false);
    return new Expr.ArrayConstructor(
        array.elements().stream()
            .<Expr>map(element -> new Expr.Cast(element, elementType, Position.NONE))
            .toList(),
        array.position());
  }

  private Expr adjustOperands(Expr operation, ImplicitCasts casts) {
    return switch (operation) {
      case Expr.Binary(String operator, Expr left, Expr right, Position position) ->
          new Expr.Binary(
              operator,
              adjustOperand(left, operator, casts),
              adjustOperand(right, operator, casts),
              position);
      case Expr.IsDistinct(Expr left, Expr right, boolean negated, Position position) ->
          new Expr.IsDistinct(
              adjustOperand(left, "=", casts), adjustOperand(right, "=", casts), negated, position);
      case Expr.QuantifiedArray test ->
          new Expr.QuantifiedArray(
              adjustOperand(test.operand(), test.operator(), casts),
              test.operator(),
              test.quantifier(),
              adjustOperand(test.array(), test.operator(), casts),
              test.position());
      default -> operation;
    };
  }

  /** PostgreSQL casts a domain to its base type, and nothing within a group of mixed operands. */
  private Expr adjustOperand(Expr operand, String operator, ImplicitCasts casts) {
    AddedCast added = addedCasts.get(operand);
    if (added == null) {
      DataType domain = domainsByValue.get(operand);
      // These operators are polymorphic, and may need the domain.
      return domain == null || Set.of("||", "@>", "<@").contains(operator)
          ? operand
          : new Expr.Cast(
              operand,
              ImplicitCasts.toTypeName(domain.getBaseType().withoutTypmod(), casts.statement),
              Position.NONE);
    }
    int groupCount =
        operator.matches("[<>=]|<>|[<>]=")
            ? MIXED_OPERAND_GROUPS.size()
            : operator.matches("[-+*/]") ? 2 : 0;
    return MIXED_OPERAND_GROUPS.stream()
            .limit(groupCount)
            .anyMatch(group -> isInGroup(added.source(), group) && isInGroup(added.target(), group))
        ? ((Expr.Cast) operand).operand()
        : operand;
  }

  private static boolean isInGroup(DataType type, Set<DataType> group) {
    return group.stream().anyMatch(type.stripArray()::is);
  }

  /** At the top of an output, PostgreSQL shows only the type of a literal. */
  private Expr removeValueCast(Expr value) {
    AddedCast added = addedCasts.get(value);
    return added == null || added.source().is(Types.UNKNOWN)
        ? value
        : ((Expr.Cast) value).operand();
  }

  /** A sort key of a DISTINCT aggregate must stay equal to its argument. */
  private static Expr repeatSortedArguments(Expr.FunctionCall bound, Expr.FunctionCall call) {
    List<SortKey> keys = new ArrayList<>();
    for (SortKey key : call.orderBy()) {
      int index = bound.arguments().indexOf(bound.orderBy().get(keys.size()).expression());
      keys.add(
          index < 0
              ? key
              : new SortKey(call.arguments().get(index), key.descending(), key.nullsFirst()));
    }
    return new Expr.FunctionCall(
        call.name(),
        call.arguments(),
        call.star(),
        true,
        call.variadic(),
        keys,
        call.withinGroup(),
        call.filter(),
        call.over(),
        call.position());
  }

  private FromItem replaceNatural(FromItem.Join bound, FromItem.Join join) {
    List<String> columns = Objects.requireNonNull(names).findJoinColumns(bound);
    if (columns == null) {
      return join;
    }
    boolean needsCondition = columns.isEmpty() && join.type() != FromItem.JoinType.INNER;
    return new FromItem.Join(
        join.type(),
        join.left(),
        join.right(),
        false,
        needsCondition ? new Expr.Literal(Expr.LiteralKind.BOOLEAN, "true", Position.NONE) : null,
        columns,
        join.alias());
  }
}
