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
import dev.quorate.sql.parser.Parser;
import dev.quorate.sql.type.DataType;
import dev.quorate.sql.type.Types;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Records the casts that binding adds to an expression, and writes them into its tree. PostgreSQL
 * keeps them, and the types of literals, when it binds a definition again for a new column type.
 */
final class ImplicitCasts {
  private final IdentityHashMap<Scalar, Expr> syntaxByValue = new IdentityHashMap<>();
  private final IdentityHashMap<Object, Set<DataType>> targetsByNode = new IdentityHashMap<>();

  private final Set<Object> arrayLists = Collections.newSetFromMap(new IdentityHashMap<>());

  private ImplicitCasts() {}

  /**
   * Returns {@code expression} with the casts that {@code binding} of it adds in {@code statement}.
   */
  static Expr addToTree(StatementState statement, Expr expression, Consumer<Expr> binding) {
    // A rewrite copies each node, so the second one finds the bound nodes by their order.
    List<Object> nodes = new ArrayList<>();
    Expr copy =
        Trees.rewrite(
            Trees.rewrite(
                expression, node -> node instanceof Expr.Between range ? expandRange(range) : node),
            node -> {
              nodes.add(node);
              return node;
            });
    ImplicitCasts casts = new ImplicitCasts();
    statement.implicitCasts = casts;
    try {
      binding.accept(copy);
    } finally {
      statement.implicitCasts = null;
    }
    Iterator<Object> boundNodes = nodes.iterator();
    return Trees.rewrite(
        copy,
        node -> {
          Object bound = boundNodes.next();
          Object result = casts.arrayLists.contains(bound) ? expandList((Expr.InList) node) : node;
          // The operand of IN or CASE can have several.
          Set<DataType> targets = casts.targetsByNode.getOrDefault(bound, Set.of());
          return targets.size() == 1
              ? new Expr.Cast(
                  (Expr) result, toTypeName(targets.iterator().next(), statement), Position.NONE)
              : result;
        });
  }

  /** Records that the values of {@code list} that read no column were bound as one array. */
  void recordArrayList(Expr.InList list) {
    arrayLists.add(list);
  }

  /** Returns {@code value} as an instance that stands for this occurrence of {@code syntax}. */
  Scalar recordValue(Expr syntax, Scalar value) {
    Scalar instance =
        value instanceof Slot(int index, DataType type, String name)
            ? new Slot(index, type, name)
            : value;
    syntaxByValue.put(instance, syntax);
    return instance;
  }

  void recordCast(Scalar value, DataType target, CastContext context) {
    DataType source = value.type();
    // The cast of a typed value to its column is made again for the new type.
    boolean isKept =
        source.is(Types.UNKNOWN)
            ? context != CastContext.EXPLICIT
            : context == CastContext.IMPLICIT;
    Expr syntax = syntaxByValue.get(value);
    if (isKept && syntax != null && !source.is(target)) {
      targetsByNode.computeIfAbsent(syntax, _ -> new HashSet<>()).add(Casts.getInputType(target));
    }
  }

  /** Gives each comparison its own operand, since each can cast it to another type. */
  private static Expr expandRange(Expr.Between range) {
    Expr test = createRangeTest(range.operand(), range.lower(), range.upper());
    if (range.symmetric()) {
      test =
          new Expr.Or(
              List.of(test, createRangeTest(range.operand(), range.upper(), range.lower())),
              Position.NONE);
    }
    return range.negated() ? new Expr.Not(test, Position.NONE) : test;
  }

  private static Expr createRangeTest(Expr operand, Expr lower, Expr upper) {
    return new Expr.And(
        List.of(
            new Expr.Binary(">=", operand, lower, Position.NONE),
            new Expr.Binary("<=", operand, upper, Position.NONE)),
        Position.NONE);
  }

  /** The type of a list depends on its operand, and that of an array does not. */
  private static Expr expandList(Expr.InList list) {
    String symbol = list.negated() ? "<>" : "=";
    List<Expr> elements = new ArrayList<>();
    List<Expr> tests = new ArrayList<>();
    for (Expr value : list.values()) {
      if (Trees.anyMatch(value, Expr.ColumnRef.class::isInstance)) {
        tests.add(new Expr.Binary(symbol, list.operand(), value, Position.NONE));
      } else {
        elements.add(value);
      }
    }
    tests.addFirst(
        new Expr.QuantifiedArray(
            list.operand(),
            symbol,
            list.negated() ? Expr.Quantifier.ALL : Expr.Quantifier.ANY,
            new Expr.ArrayConstructor(elements, Position.NONE),
            Position.NONE));
    if (tests.size() == 1) {
      return tests.getFirst();
    }
    return list.negated() ? new Expr.And(tests, Position.NONE) : new Expr.Or(tests, Position.NONE);
  }

  static TypeName toTypeName(DataType type, StatementState statement) {
    if ((type.isArray() ? type.getElementType() : type).is(Types.BPCHAR)
        || type.stripArray().is(Types.BIT)) {
      // The names "character" and "bit" have the length 1.
      return new TypeName(QualifiedName.of(type.stripArray().getName()), List.of(), type.isArray());
    }
    return Parser.parseTypeName(
        Types.isBuiltIn(type)
            ? type.toString()
            : Types.REGTYPE.formatText((long) type.getDeclaredOid(), statement.context));
  }
}
