package dev.quorate.sql.executor;

import dev.quorate.sql.expression.Routine;
import dev.quorate.sql.expression.Scalar;
import dev.quorate.sql.expression.Scalars;
import dev.quorate.sql.function.Implementation;
import dev.quorate.sql.function.Volatility;
import dev.quorate.sql.type.DataType;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** A call of a set-returning function. A scalar expression in FROM has no {@code routine}. */
public record SetCall(@Nullable Routine routine, List<Scalar> arguments) {
  public DataType getResultType() {
    return routine == null ? arguments.getFirst().type() : routine.resultType();
  }

  public boolean isUserDefined() {
    return routine != null && routine.isUserDefined();
  }

  public boolean isVolatile() {
    return (routine != null && routine.volatility() == Volatility.VOLATILE)
        || arguments.stream().anyMatch(Scalars::isVolatile);
  }

  public SetCall mapArguments(UnaryOperator<Scalar> mapper) {
    return new SetCall(routine, Scalars.mapAll(arguments, mapper));
  }

  Iterator<?> openValues(Object[] frame, QueryContext context) {
    Object[] values = Scalars.evaluateAll(arguments, frame, context);
    if (routine == null) {
      return Arrays.asList(values).iterator();
    }
    return routine.isStrict() && Arrays.asList(values).contains(null)
        ? Collections.emptyIterator()
        : ((Implementation.SetReturning) routine.implementation()).open(context, values);
  }

  @Override
  public String toString() {
    return (routine == null ? "" : routine.name()) + "(" + Scalars.join(arguments, ", ") + ")";
  }
}
