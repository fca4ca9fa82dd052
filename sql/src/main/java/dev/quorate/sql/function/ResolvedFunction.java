package dev.quorate.sql.function;

import dev.quorate.sql.effect.PlanEffects;
import dev.quorate.sql.type.DataType;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The overload chosen for one call.
 *
 * @param parameterTypes one for each argument of the call, in call order. The caller casts each
 *     argument to it implicitly. Variadic arguments are passed individually.
 * @param resultType for a set-returning function, the type of one row
 * @param resultName the column name that a scalar result has in FROM, or empty
 * @param comparison non-null for a comparison operator. Both parameter types then have the same
 *     representation, so either one can compare, hash or key-encode both operands.
 */
public record ResolvedFunction(
    String name,
    List<DataType> parameterTypes,
    DataType resultType,
    String resultName,
    Volatility volatility,
    PlanEffects effects,
    boolean isStrict,
    boolean isLeakproof,
    Implementation implementation,
    @Nullable Comparison comparison) {
  public boolean isAggregate() {
    return implementation instanceof Implementation.Aggregate;
  }

  public boolean isSetReturning() {
    return implementation instanceof Implementation.SetReturning;
  }

  /** Calls a scalar function, applying strictness. Hot paths call the implementation directly. */
  public @Nullable Object call(FunctionContext context, Object[] arguments) {
    if (isStrict && Arrays.asList(arguments).contains(null)) {
      return null;
    }
    return switch (implementation) {
      case Implementation.Unary unary -> unary.call(context, arguments[0]);
      case Implementation.Binary binary -> binary.call(context, arguments[0], arguments[1]);
      case Implementation.Nary nary -> nary.call(context, arguments);
      default -> throw new IllegalStateException("function " + name + " is not scalar");
    };
  }
}
