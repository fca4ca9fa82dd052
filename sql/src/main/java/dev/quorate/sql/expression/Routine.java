package dev.quorate.sql.expression;

import dev.quorate.sql.function.Cast;
import dev.quorate.sql.function.CastContext;
import dev.quorate.sql.function.Implementation;
import dev.quorate.sql.function.ResolvedFunction;
import dev.quorate.sql.function.Volatility;
import dev.quorate.sql.type.DataType;
import dev.quorate.sql.type.TypeCategory;
import dev.quorate.sql.type.Types;
import java.util.List;

/**
 * The code of a function, operator or cast. Two routines are equal if their names and types are.
 *
 * @param isStrict whether a null argument gives a null result without a call
 * @param isLeakproof see {@link Scalar#isLeakproofNode}
 */
public record Routine(
    String name,
    List<DataType> parameterTypes,
    DataType resultType,
    Volatility volatility,
    boolean isStrict,
    boolean isLeakproof,
    Implementation implementation) {
  private static final String CAST_NAME = "::";
  private static final String ASSIGNMENT_CAST_NAME = "::=";

  public static Routine of(ResolvedFunction function) {
    return new Routine(
        function.name(),
        function.parameterTypes(),
        function.resultType(),
        function.volatility(),
        function.isStrict(),
        function.isLeakproof(),
        function.implementation());
  }

  public static Routine ofCast(Cast cast, DataType source, DataType target, CastContext context) {
    // Only the treatment of a type modifier depends on the context.
    boolean checksModifier = context != CastContext.EXPLICIT && target.getTypmod() >= 0;
    boolean isWidening =
        (source.isInteger() && (target.equals(Types.NUMERIC) || target.is(Types.FLOAT8)))
            || (source.getCategory() == TypeCategory.STRING && target.is(Types.TEXT));
    return new Routine(
        checksModifier ? ASSIGNMENT_CAST_NAME : CAST_NAME,
        List.of(source),
        target,
        cast.volatility(),
        true,
        isWidening,
        cast.function());
  }

  public boolean isUserDefined() {
    return implementation instanceof Implementation.UserDefined;
  }

  public boolean isCast() {
    return name.equals(CAST_NAME) || name.equals(ASSIGNMENT_CAST_NAME);
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Routine routine
        && name.equals(routine.name)
        && parameterTypes.equals(routine.parameterTypes)
        && resultType.equals(routine.resultType);
  }

  @Override
  public int hashCode() {
    return name.hashCode();
  }
}
