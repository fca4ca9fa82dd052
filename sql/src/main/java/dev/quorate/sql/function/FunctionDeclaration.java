package dev.quorate.sql.function;

import dev.quorate.sql.effect.Effect;
import dev.quorate.sql.effect.PlanEffects;
import dev.quorate.sql.function.FunctionDefinition.Kind;
import dev.quorate.sql.type.DataType;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * An overload under construction. It is strict and immutable unless marked otherwise, and one of
 * the {@code as} methods registers it. Type parameters stand for the Java classes of the SQL
 * parameters.
 */
@SuppressWarnings("unchecked") // The signature fixes each argument's class; the lambda checks it.
public final class FunctionDeclaration {
  /** A scalar function of one argument. */
  @FunctionalInterface
  public interface Body1<A> {
    @Nullable Object apply(A first);
  }

  /** A scalar function of two arguments. */
  @FunctionalInterface
  public interface Body2<A, B> {
    @Nullable Object apply(A first, B second);
  }

  /** A scalar function of three arguments. */
  @FunctionalInterface
  public interface Body3<A, B, C> {
    @Nullable Object apply(A first, B second, C third);
  }

  /** A scalar function that also receives the resolved types of its parameters. */
  @FunctionalInterface
  public interface TypedBody {
    @Nullable Object apply(FunctionContext context, List<DataType> types, Object[] arguments);
  }

  /** Throws if the statement must not see {@code result}. */
  @FunctionalInterface
  public interface ResultCheck {
    void checkResult(FunctionContext context, Object[] arguments, @Nullable Object result);
  }

  /** A sequence read is forwarded by itself, as that of a sequence in FROM is. */
  private static final PlanEffects FORWARDED_EFFECTS =
      PlanEffects.COORDINATOR_CALLS.subtract(PlanEffects.of(Effect.READS_SEQUENCE));

  private final Signature signature;
  private final Consumer<FunctionDefinition> registry;
  private Volatility volatility = Volatility.IMMUTABLE;
  private boolean isStrict = true;
  private PlanEffects effects = PlanEffects.NONE;
  private @Nullable Comparison comparison;
  private boolean isLeakproof;
  private ResultCheck coordinatorResultCheck = (_, _, _) -> {};

  FunctionDeclaration(Signature signature, Consumer<FunctionDefinition> registry) {
    this.signature = signature;
    this.registry = registry;
  }

  public FunctionDeclaration withVolatility(Volatility newVolatility) {
    volatility = newVolatility;
    return this;
  }

  public FunctionDeclaration markStable() {
    return withVolatility(Volatility.STABLE);
  }

  /** A statement that calls the function runs once, and in a read-write transaction not locally. */
  public FunctionDeclaration markVolatile() {
    return markReplayableVolatile().addEffects(Effect.PREVENTS_REPLAY);
  }

  /** Declares a volatile function that a replay either repeats or detects as changed. */
  public FunctionDeclaration markReplayableVolatile() {
    return withVolatility(Volatility.VOLATILE).addEffects(Effect.CALLS_VOLATILE_FUNCTION);
  }

  /** Declares a volatile function without side effects, whose values a replay is supplied with. */
  public FunctionDeclaration markValueGenerator() {
    return withVolatility(Volatility.VOLATILE).addEffects(Effect.GENERATES_VALUES);
  }

  /** Declares effects that every statement which may call the function then has. */
  public FunctionDeclaration addEffects(Effect... addedEffects) {
    effects = effects.union(PlanEffects.of(addedEffects));
    return this;
  }

  /**
   * For a function whose body runs on the coordinator, sets a check that runs where the statement
   * does.
   */
  public FunctionDeclaration withCoordinatorResultCheck(ResultCheck check) {
    coordinatorResultCheck = check;
    return this;
  }

  /** Makes the function receive null arguments. It must take them as an array. */
  public FunctionDeclaration acceptNulls() {
    isStrict = false;
    return this;
  }

  /** Lets the function see rows that a view hides: it has no side effect, and no value fails it. */
  public FunctionDeclaration markLeakproof() {
    isLeakproof = true;
    return this;
  }

  /** Tells the planner that this operator is {@code newComparison} in index key order. */
  public FunctionDeclaration markComparison(Comparison newComparison) {
    comparison = newComparison;
    return this;
  }

  public <A> void as(Body1<A> body) {
    asUnary((_, argument) -> body.apply((A) argument));
  }

  public <A, B> void as(Body2<A, B> body) {
    asBinary((_, left, right) -> body.apply((A) left, (B) right));
  }

  public <A, B, C> void as(Body3<A, B, C> body) {
    asNary((_, arguments) -> body.apply((A) arguments[0], (B) arguments[1], (C) arguments[2]));
  }

  public void asUnary(Implementation.Unary body) {
    asPolymorphic(Kind.SCALAR, _ -> body);
  }

  public void asBinary(Implementation.Binary body) {
    asPolymorphic(Kind.SCALAR, _ -> body);
  }

  public void asNary(Implementation.Nary body) {
    asPolymorphic(Kind.SCALAR, _ -> body);
  }

  public void asTyped(TypedBody body) {
    asPolymorphic(
        Kind.SCALAR,
        types ->
            (Implementation.Nary) (context, arguments) -> body.apply(context, types, arguments));
  }

  public void asSetReturning(Implementation.SetReturning body) {
    asPolymorphic(Kind.SET_RETURNING, _ -> body);
  }

  public void asAggregate(Implementation.Aggregate body) {
    asPolymorphic(Kind.AGGREGATE, _ -> body);
  }

  /** Registers a function whose code depends on the resolved parameter types. */
  public void asPolymorphic(Kind kind, Function<List<DataType>, ? extends Implementation> factory) {
    registry.accept(
        new FunctionDefinition(
            signature,
            kind,
            volatility,
            effects,
            isStrict && kind != Kind.AGGREGATE,
            isLeakproof,
            comparison,
            effects.equals(PlanEffects.NONE) ? factory : factory.andThen(this::enforceEffects)));
  }

  private Implementation enforceEffects(Implementation body) {
    Implementation routed =
        effects.containsAny(FORWARDED_EFFECTS) && !effects.containsAny(PlanEffects.DATA_EFFECTS)
            ? routeToCoordinator(body)
            : body;
    return effects.contains(Effect.PREVENTS_REPLAY) ? guardAgainstReplay(routed) : routed;
  }

  private Implementation.Nary routeToCoordinator(Implementation implementation) {
    Implementation.Nary body =
        switch (implementation) {
          case Implementation.Unary unary -> (context, values) -> unary.call(context, values[0]);
          case Implementation.Binary binary ->
              (context, values) -> binary.call(context, values[0], values[1]);
          case Implementation.Nary nary -> nary;
          default ->
              throw new IllegalArgumentException(
                  "function " + signature.name() + " needs the coordinator, but is not scalar");
        };
    return (context, arguments) -> {
      Object result = context.callOnCoordinator(signature, effects, arguments, body);
      coordinatorResultCheck.checkResult(context, arguments, result);
      return result;
    };
  }

  private static Implementation guardAgainstReplay(Implementation implementation) {
    return switch (implementation) {
      case Implementation.Unary body ->
          (Implementation.Unary) (context, argument) -> body.call(forbidReplay(context), argument);
      case Implementation.Binary body ->
          (Implementation.Binary)
              (context, left, right) -> body.call(forbidReplay(context), left, right);
      case Implementation.Nary body ->
          (Implementation.Nary) (context, arguments) -> body.call(forbidReplay(context), arguments);
      case Implementation.SetReturning body ->
          (Implementation.SetReturning)
              (context, arguments) -> body.open(forbidReplay(context), arguments);
      default -> throw new IllegalArgumentException("an aggregate cannot be volatile");
    };
  }

  private static FunctionContext forbidReplay(FunctionContext context) {
    context.forbidReplay();
    return context;
  }
}
