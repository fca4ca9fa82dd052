package dev.quorate.sql.binder;

import dev.quorate.sql.ast.Expr;
import dev.quorate.sql.ast.Position;
import dev.quorate.sql.ast.QualifiedName;
import dev.quorate.sql.ast.Trees;
import dev.quorate.sql.ast.TypeName;
import dev.quorate.sql.expression.Scalar;
import dev.quorate.sql.expression.Slot;
import dev.quorate.sql.function.CastContext;
import dev.quorate.sql.function.Casts;
import dev.quorate.sql.function.FunctionDefinition;
import dev.quorate.sql.type.Collation;
import dev.quorate.sql.type.DataType;
import dev.quorate.sql.type.Types;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Records the casts that binding adds to an expression, and writes them into its tree. PostgreSQL
 * keeps them, and the types of literals, when it binds a definition again for a new column type.
 */
final class ImplicitCasts {
  private final IdentityHashMap<Scalar, Expr> syntaxByValue = new IdentityHashMap<>();
  private final IdentityHashMap<Object, Set<DataType>> targetsByNode = new IdentityHashMap<>();

  private final IdentityHashMap<Object, ArrayPart> arraysByList = new IdentityHashMap<>();
  private final IdentityHashMap<Scalar, @Nullable DataType> targetsByArray =
      new IdentityHashMap<>();
  private final IdentityHashMap<Object, DataType> typesByNode = new IdentityHashMap<>();

  /** For each node, how many more operators took it than casts. */
  private final IdentityHashMap<Object, Integer> uncastUseCounts = new IdentityHashMap<>();

  /** The arguments whose collation C a routine with the rules of cluster version 4 ignores. */
  private final Set<Object> nodesWithIgnoredCollation =
      Collections.newSetFromMap(new IdentityHashMap<>());

  /** The literals to which a domain over an array has applied its modifier. */
  private final IdentityHashMap<Object, DataType> arrayDomainsByNode = new IdentityHashMap<>();

  final StatementState statement;

  private ImplicitCasts(StatementState statement) {
    this.statement = statement;
  }

  /** The values of an IN list, by their indexes, that were bound as one array. */
  private record ArrayPart(Scalar array, Set<Integer> valueIndexes) {}

  /** Completes the copy of a node that was bound. */
  interface Rewriter {
    /** {@code copy} has the rewritten children of {@code bound}. */
    Object rewriteNode(ImplicitCasts casts, Object bound, Object copy);
  }

  /**
   * Returns {@code expression} with the casts that {@code binding} of it adds in {@code statement}.
   */
  static Expr addToTree(StatementState statement, Expr expression, Consumer<Expr> binding) {
    return rewriteBoundTree(
        statement,
        Trees.rewrite(
            expression, node -> node instanceof Expr.Between range ? expandRange(range) : node),
        binding,
        (casts, bound, copy) ->
            casts.addCast(
                bound,
                casts.isArrayList(bound)
                    ? casts.expandList(bound, (Expr.InList) copy, null)
                    : copy));
  }

  /** Runs {@code binding} on a copy of {@code tree} that shares no node, and rewrites that. */
  static <T> T rewriteBoundTree(
      StatementState statement, T tree, Consumer<T> binding, Rewriter rewriter) {
    // A rewrite copies each node, so the second one finds the bound nodes by their order.
    List<Object> nodes = new ArrayList<>();
    T copy =
        Trees.rewrite(
            tree,
            node -> {
              nodes.add(node);
              return node;
            });
    ImplicitCasts casts = new ImplicitCasts(statement);
    statement.implicitCasts = casts;
    try {
      binding.accept(copy);
    } finally {
      statement.implicitCasts = null;
    }
    Iterator<Object> boundNodes = nodes.iterator();
    return Trees.rewrite(copy, node -> rewriter.rewriteNode(casts, boundNodes.next(), node));
  }

  /**
   * Returns the type that each use of {@code bound} was cast to, or null. The comparisons of IN,
   * BETWEEN or CASE share an operand, and can differ in that.
   */
  @Nullable DataType findTarget(Object bound) {
    Set<DataType> targets = targetsByNode.getOrDefault(bound, Set.of());
    return targets.size() == 1 && uncastUseCounts.getOrDefault(bound, 0) <= 0
        ? targets.iterator().next()
        : null;
  }

  /** Returns the type of {@code bound} before its cast. */
  DataType getType(Object bound) {
    return typesByNode.getOrDefault(bound, Types.UNKNOWN);
  }

  Object addCast(Object bound, Object copy) {
    DataType target = findTarget(bound);
    return target == null
        ? copy
        : new Expr.Cast((Expr) copy, toTypeName(target, statement), Position.NONE);
  }

  boolean isArrayList(Object bound) {
    return arraysByList.containsKey(bound);
  }

  /** Returns the type that the array of the list {@code bound} was cast to. */
  @Nullable TypeName findArrayTarget(Object bound) {
    DataType target = targetsByArray.get(Objects.requireNonNull(arraysByList.get(bound)).array());
    return target == null ? null : toTypeName(target, statement);
  }

  /**
   * Records that the values of {@code list} at {@code valueIndexes} were bound as {@code array}.
   */
  void recordArrayList(Expr.InList list, Scalar array, Set<Integer> valueIndexes) {
    arraysByList.put(list, new ArrayPart(array, valueIndexes));
    targetsByArray.put(array, null);
  }

  /** Returns {@code value} as an instance that stands for this occurrence of {@code syntax}. */
  Scalar recordValue(Expr syntax, Scalar value) {
    Scalar instance =
        value instanceof Slot(int index, DataType type, String name)
            ? new Slot(index, type, name)
            : value;
    typesByNode.put(syntax, value.type());
    // Any other value of a column is one instance for all of its occurrences.
    if (value instanceof Slot || !(syntax instanceof Expr.ColumnRef)) {
      syntaxByValue.put(instance, syntax);
    }
    return instance;
  }

  /** PostgreSQL passes a literal to a parameter of any type as it is. */
  void ignoreArgumentsOfAnyType(String functionName, List<Scalar> arguments) {
    for (FunctionDefinition overload : statement.functions.findOverloads(functionName)) {
      List<DataType> types = overload.signature().getParameterTypes();
      if (!types.isEmpty() && types.getLast().is(Types.ANY)) {
        arguments.stream().skip(types.size() - 1L).forEach(syntaxByValue::remove);
      }
    }
  }

  void recordArrayDomain(Scalar literal, DataType domain) {
    Expr syntax = syntaxByValue.get(literal);
    DataType baseType = domain.getBaseType();
    if (syntax != null && !baseType.equals(baseType.withoutTypmod())) {
      arrayDomainsByNode.put(syntax, domain);
    }
  }

  /** Is {@link #addCast}, but keeps the domain without which a literal would not be rounded. */
  Object addPrintedCast(Object bound, Object copy) {
    DataType domain = arrayDomainsByNode.get(bound);
    return domain == null
        ? addCast(bound, copy)
        : new Expr.Cast((Expr) copy, toTypeName(domain, statement), Position.NONE);
  }

  void recordIgnoredCollation(Scalar argument) {
    Expr syntax = syntaxByValue.get(argument);
    if (syntax != null && Collations.derive(List.of(argument)) == Collation.C) {
      nodesWithIgnoredCollation.add(syntax);
    }
  }

  /**
   * Gives an argument whose collation is ignored the default one, and its call's result C again, so
   * that the text has the same result if the routine uses its arguments' collation.
   */
  Object addCollation(Object bound, Object copy) {
    DataType target = findTarget(bound);
    if (target != null && !target.isCollatable()) {
      return copy;
    }
    if (nodesWithIgnoredCollation.contains(bound)) {
      return new Expr.Collate((Expr) copy, QualifiedName.of("default"), Position.NONE);
    }
    return bound instanceof Expr.FunctionCall call
            && getType(bound).isCollatable()
            && call.arguments().stream()
                .map(argument ->
                    argument instanceof Expr.NamedArgument named ? named.value() : argument)
                .anyMatch(nodesWithIgnoredCollation::contains)
        ? new Expr.Collate((Expr) copy, QualifiedName.of("C"), Position.NONE)
        : copy;
  }

  void recordOperand(Scalar operand) {
    Expr syntax = syntaxByValue.get(operand);
    if (syntax != null) {
      uncastUseCounts.merge(syntax, 1, Integer::sum);
    }
  }

  void recordCast(Scalar value, DataType target, CastContext context) {
    DataType source = value.type();
    // The cast of a typed value to its column is made again for the new type.
    boolean isKept =
        source.is(Types.UNKNOWN)
            ? context != CastContext.EXPLICIT
            : context == CastContext.IMPLICIT;
    if (targetsByArray.containsKey(value)) {
      targetsByArray.put(value, target);
    }
    Expr syntax = syntaxByValue.get(value);
    if (isKept && syntax != null && !source.is(target)) {
      targetsByNode.computeIfAbsent(syntax, _ -> new HashSet<>()).add(Casts.getInputType(target));
      uncastUseCounts.merge(syntax, -1, Integer::sum);
    }
  }

  /** Gives each comparison its own operand, since each can cast it to another type. */
  static Expr expandRange(Expr.Between range) {
    Expr test = createRangeTest(range, range.lower(), range.upper());
    if (!range.symmetric()) {
      return test;
    }
    return joinTests(
        range.negated(), List.of(test, createRangeTest(range, range.upper(), range.lower())));
  }

  private static Expr createRangeTest(Expr.Between range, Expr lower, Expr upper) {
    return joinTests(
        !range.negated(),
        List.of(
            new Expr.Binary(range.negated() ? "<" : ">=", range.operand(), lower, Position.NONE),
            new Expr.Binary(range.negated() ? ">" : "<=", range.operand(), upper, Position.NONE)));
  }

  static Expr joinTests(boolean isAnd, List<Expr> tests) {
    if (tests.size() == 1) {
      return tests.getFirst();
    }
    return isAnd ? new Expr.And(tests, Position.NONE) : new Expr.Or(tests, Position.NONE);
  }

  /** The type of a list depends on its operand, and that of an array does not. */
  Expr expandList(Object bound, Expr.InList list, @Nullable TypeName arrayTarget) {
    Set<Integer> elementIndexes = Objects.requireNonNull(arraysByList.get(bound)).valueIndexes();
    String symbol = list.negated() ? "<>" : "=";
    List<Expr> elements = new ArrayList<>();
    List<Expr> tests = new ArrayList<>();
    for (int index = 0; index < list.values().size(); index++) {
      Expr value = list.values().get(index);
      if (!elementIndexes.contains(index)) {
        tests.add(new Expr.Binary(symbol, list.operand(), value, Position.NONE));
      } else {
        elements.add(value);
      }
    }
    Expr array = new Expr.ArrayConstructor(elements, Position.NONE);
    tests.addFirst(
        new Expr.QuantifiedArray(
            list.operand(),
            symbol,
            list.negated() ? Expr.Quantifier.ALL : Expr.Quantifier.ANY,
            arrayTarget == null ? array : new Expr.Cast(array, arrayTarget, Position.NONE),
            Position.NONE));
    return joinTests(list.negated(), tests);
  }

  static TypeName toTypeName(DataType type, StatementState statement) {
    if ((type.isArray() ? type.getElementType() : type).is(Types.BPCHAR)
        || type.stripArray().is(Types.BIT)) {
      // The names "character" and "bit" have the length 1.
      return new TypeName(QualifiedName.of(type.stripArray().getName()), List.of(), type.isArray());
    }
    return NameTranslator.toTypeName(type, statement.context);
  }
}
