package dev.quorate.sql.binder;

import dev.quorate.sql.expression.Case;
import dev.quorate.sql.expression.Routine;
import dev.quorate.sql.expression.Scalar;
import dev.quorate.sql.function.FunctionRegistry;
import dev.quorate.sql.function.ResolvedFunction;
import dev.quorate.sql.type.Collation;
import dev.quorate.sql.type.DataType;
import java.util.ArrayList;
import java.util.List;

/** Derives the collation of an expression from those of its columns and COLLATE clauses. */
final class Collations {
  private Collations() {}

  /** Returns the type for a slot that holds {@code value}. */
  static DataType deriveType(Scalar value) {
    return applyTo(value.type(), List.of(value));
  }

  /** Returns {@code type} with the collation of a result that is computed from {@code inputs}. */
  static DataType applyTo(DataType type, List<Scalar> inputs) {
    return type.isCollatable() ? type.withCollation(derive(inputs)) : type;
  }

  static Routine createRoutine(ResolvedFunction function, List<Scalar> arguments) {
    ResolvedFunction variant = FunctionRegistry.applyCollation(function, derive(arguments));
    return new Routine(
        variant.name(),
        variant.parameterTypes(),
        applyTo(variant.resultType(), arguments),
        variant.volatility(),
        variant.isStrict(),
        variant.isLeakproof(),
        variant.implementation());
  }

  static Collation derive(List<Scalar> values) {
    Collation collation = Collation.DEFAULT;
    for (Scalar value : values) {
      Collation own = value.type().getCollation();
      boolean isInherited = own == Collation.DEFAULT && value.type().isCollatable();
      collation = collation.combine(isInherited ? derive(getSources(value)) : own);
    }
    return collation;
  }

  /** The values that CASE only compares do not affect its result. */
  private static List<Scalar> getSources(Scalar value) {
    if (!(value instanceof Case(_, _, List<Scalar> branches, Scalar otherwise))) {
      return value.getChildren();
    }
    List<Scalar> results = new ArrayList<>(List.of(otherwise));
    for (int index = 1; index < branches.size(); index += 2) {
      results.add(branches.get(index));
    }
    return results;
  }
}
