package dev.quorate.sql.expression;

import dev.quorate.sql.function.Implementation;
import dev.quorate.sql.function.Volatility;
import dev.quorate.sql.type.DataType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A call of a scalar function, operator or cast. The subclasses avoid an argument array. */
public abstract sealed class Call implements Scalar {
  private final Routine routine;
  private final List<Scalar> arguments;

  private Call(Routine routine, List<Scalar> arguments) {
    this.routine = routine;
    this.arguments = List.copyOf(arguments);
  }

  public static Call create(Routine routine, List<Scalar> arguments) {
    return switch (routine.implementation()) {
      case Implementation.Unary body -> new UnaryCall(routine, arguments, body);
      case Implementation.Binary body -> new BinaryCall(routine, arguments, body);
      case Implementation.Nary body -> new NaryCall(routine, arguments, body);
      default -> throw new IllegalArgumentException(routine.name() + " is not a scalar function");
    };
  }

  public Routine getRoutine() {
    return routine;
  }

  @Override
  public DataType type() {
    return routine.resultType();
  }

  @Override
  public List<Scalar> getChildren() {
    return arguments;
  }

  @Override
  public Scalar withChildren(List<Scalar> children) {
    return create(routine, children);
  }

  @Override
  public Volatility getOwnVolatility() {
    return routine.volatility();
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Call call
        && routine.equals(call.routine)
        && arguments.equals(call.arguments);
  }

  @Override
  public int hashCode() {
    return 31 * routine.hashCode() + arguments.hashCode();
  }

  @Override
  public boolean isLeakproofNode() {
    return routine.isLeakproof();
  }

  @Override
  public String toString() {
    if (routine.isCast()) {
      return "(" + arguments.getFirst() + ")::" + type();
    }
    boolean isInfix = arguments.size() == 2 && !Character.isLetter(routine.name().charAt(0));
    return isInfix
        ? "(" + Scalars.join(arguments, " " + routine.name() + " ") + ")"
        : routine.name() + "(" + Scalars.join(arguments, ", ") + ")";
  }

  private static final class UnaryCall extends Call {
    private final Implementation.Unary body;
    private final Scalar argument;

    UnaryCall(Routine routine, List<Scalar> arguments, Implementation.Unary body) {
      super(routine, arguments);
      this.body = body;
      this.argument = arguments.getFirst();
    }

    @Override
    public @Nullable Object evaluate(Object[] frame, EvaluationContext context) {
      Object value = argument.evaluate(frame, context);
      return value == null ? null : body.call(context, value);
    }
  }

  private static final class BinaryCall extends Call {
    private final Implementation.Binary body;
    private final Scalar left;
    private final Scalar right;

    BinaryCall(Routine routine, List<Scalar> arguments, Implementation.Binary body) {
      super(routine, arguments);
      this.body = body;
      this.left = arguments.get(0);
      this.right = arguments.get(1);
    }

    @Override
    public @Nullable Object evaluate(Object[] frame, EvaluationContext context) {
      Object leftValue = left.evaluate(frame, context);
      Object rightValue = PendingOperands.evaluateRight(leftValue, right, frame, context);
      return leftValue == null || rightValue == null
          ? null
          : body.call(context, leftValue, rightValue);
    }
  }

  private static final class NaryCall extends Call {
    private final Implementation.Nary body;

    NaryCall(Routine routine, List<Scalar> arguments, Implementation.Nary body) {
      super(routine, arguments);
      this.body = body;
    }

    @Override
    public @Nullable Object evaluate(Object[] frame, EvaluationContext context) {
      Object[] values = Scalars.evaluateAll(getChildren(), frame, context);
      if (getRoutine().isStrict()) {
        for (Object value : values) {
          if (value == null) {
            return null;
          }
        }
      }
      return body.call(context, values);
    }
  }
}
