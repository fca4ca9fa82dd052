package dev.quorate.sql.expression;

import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.function.Comparison;
import dev.quorate.sql.function.Volatility;
import dev.quorate.sql.type.DataType;
import dev.quorate.sql.type.Values;
import dev.quorate.transaction.StatementMemory;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Rewrites an expression to the form that the planner analyzes: constants are folded, relabels are
 * removed, junctions are flattened and NOT is moved inward. The result has the same values, but its
 * type may be another with the same representation.
 */
public final class Simplifier {
  private static final Object[] EMPTY = {};

  private Simplifier() {}

  public static Scalar simplify(Scalar scalar) {
    Scalar node = Scalars.mapChildren(scalar, Simplifier::simplify);
    return switch (node) {
      case Relabel relabel when relabel.operand() instanceof Constant constant ->
          new Constant(relabel.type(), constant.value());
      case Relabel(DataType type, Scalar operand) when hasSameOrder(type, operand.type()) ->
          operand;
      case Junction junction -> simplifyJunction(junction.isAnd(), junction.operands());
      case Not not -> negate(not.operand());
      case NullTest test when Constructs.isVolatileRow(test.operand()) -> splitRowTest(test);
      case Coalesce coalesce -> simplifyCoalesce(coalesce);
      case Call _, Compare _, ArrayCompare _, NullTest _, Case _ -> foldConstants(node);
      default -> node;
    };
  }

  /** As in PostgreSQL, the fields after the one that decides {@code test} have no side effects. */
  private static Scalar splitRowTest(NullTest test) {
    List<Scalar> fieldTests = new ArrayList<>();
    for (Scalar field : test.operand().getChildren()) {
      // The test does not descend into a nested row.
      Scalar operand =
          field.type().isRow()
              ? foldConstants(Constructs.createRow(List.of("f1"), List.of(field)))
              : field;
      fieldTests.add(foldConstants(new NullTest(operand, test.isNegated())));
    }
    return simplifyJunction(true, fieldTests);
  }

  /** An optional filter such as {@code id = coalesce($1, id)} can then use an index. */
  private static Scalar simplifyCoalesce(Coalesce coalesce) {
    for (Scalar operand : coalesce.operands()) {
      if (!(operand instanceof Constant constant)) {
        return coalesce;
      }
      if (constant.value() != null) {
        return new Constant(coalesce.type(), constant.value());
      }
    }
    return new Constant(coalesce.type(), null);
  }

  private static boolean hasSameOrder(DataType first, DataType second) {
    return first.getRepresentation() == second.getRepresentation()
        && (!first.isArray() || hasSameOrder(first.getElementType(), second.getElementType()));
  }

  /** Returns the simplified conjuncts of a filter, for which null is the same as false. */
  public static List<Scalar> toConjuncts(Scalar condition) {
    return Junction.getConjuncts(replaceNullByFalse(simplify(condition)));
  }

  private static Scalar replaceNullByFalse(Scalar condition) {
    if (condition instanceof Junction(boolean isAnd, List<Scalar> operands)) {
      return simplifyJunction(isAnd, Scalars.mapAll(operands, Simplifier::replaceNullByFalse));
    }
    return isNull(condition) ? Constant.FALSE : condition;
  }

  private static boolean isNull(Scalar scalar) {
    return scalar instanceof Constant constant && constant.value() == null;
  }

  private static boolean isAlwaysNull(Scalar node) {
    return switch (node) {
      case Compare compare -> isNull(compare.left()) || isNull(compare.right());
      case ArrayCompare compare ->
          isNull(compare.operand()) && Constructs.getArrayLength(compare.array()) > 0;
      case Call call ->
          call.getRoutine().isStrict() && call.getChildren().stream().anyMatch(Simplifier::isNull);
      default -> false;
    };
  }

  private static Scalar foldConstants(Scalar node) {
    if (isAlwaysNull(node)) {
      return new Constant(node.type(), null);
    }
    if (node.getOwnVolatility() != Volatility.IMMUTABLE) {
      return node;
    }
    for (Scalar child : node.getChildren()) {
      if (!(child instanceof Constant)) {
        return node;
      }
    }
    try {
      Object value = node.evaluate(EMPTY, new DetachedContext(EMPTY));
      StatementMemory.reserveConstant(Values.estimateBytesBySampling(value));
      return new Constant(node.type(), value);
    } catch (SqlException _) {
      // The error is raised again if execution reaches the expression.
      return node;
    }
  }

  private static Scalar simplifyJunction(boolean isAnd, List<Scalar> operands) {
    List<Scalar> flattened = new ArrayList<>();
    for (Scalar operand : operands) {
      if (operand instanceof Junction nested && nested.isAnd() == isAnd) {
        flattened.addAll(nested.operands());
      } else if (operand instanceof Constant constant && constant.value() instanceof Boolean bit) {
        if (bit != isAnd) {
          return constant;
        }
      } else {
        flattened.add(operand);
      }
    }
    return isAnd || flattened.size() < 2 ? Junction.create(isAnd, flattened) : factorOr(flattened);
  }

  /** Turns {@code (a AND b) OR (a AND c)} into {@code a AND (b OR c)}, to expose join keys. */
  private static Scalar factorOr(List<Scalar> alternatives) {
    Set<Scalar> common = new LinkedHashSet<>(Junction.getConjuncts(alternatives.getFirst()));
    for (Scalar alternative : alternatives) {
      if (!common.isEmpty()) {
        common.retainAll(new HashSet<>(Junction.getConjuncts(alternative)));
      }
    }
    common.removeIf(Scalars::isVolatile);
    if (common.isEmpty()) {
      return Junction.or(alternatives);
    }
    List<Scalar> remainders = new ArrayList<>();
    for (Scalar alternative : alternatives) {
      List<Scalar> remainder = new ArrayList<>(Junction.getConjuncts(alternative));
      remainder.removeAll(common);
      remainders.add(Junction.and(remainder));
    }
    List<Scalar> factors = new ArrayList<>(common);
    factors.add(simplifyJunction(false, remainders));
    return simplifyJunction(true, factors);
  }

  private static Scalar negate(Scalar condition) {
    return switch (condition) {
      case Not not -> not.operand();
      case Compare(Comparison comparison, DataType type, Scalar left, Scalar right) ->
          new Compare(invertComparison(comparison), type, left, right);
      case Junction(boolean isAnd, List<Scalar> operands) ->
          simplifyJunction(!isAnd, Scalars.mapAll(operands, Simplifier::negate));
      case NullTest test when !test.operand().type().isRow() ->
          new NullTest(test.operand(), !test.isNegated());
      default -> foldConstants(new Not(condition));
    };
  }

  private static Comparison invertComparison(Comparison comparison) {
    return switch (comparison) {
      case EQUAL -> Comparison.NOT_EQUAL;
      case NOT_EQUAL -> Comparison.EQUAL;
      case LESS -> Comparison.GREATER_OR_EQUAL;
      case LESS_OR_EQUAL -> Comparison.GREATER;
      case GREATER -> Comparison.LESS_OR_EQUAL;
      case GREATER_OR_EQUAL -> Comparison.LESS;
    };
  }
}
