package dev.quorate.sql.binder;

import dev.quorate.sql.ast.QualifiedName;
import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.catalog.NameResolver;
import dev.quorate.sql.catalog.RoutineDefinition;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.expression.Call;
import dev.quorate.sql.expression.EvaluationContext;
import dev.quorate.sql.expression.Scalar;
import dev.quorate.sql.expression.Slot;
import dev.quorate.sql.function.Accumulator;
import dev.quorate.sql.function.FunctionContext;
import dev.quorate.sql.function.Implementation;
import dev.quorate.sql.type.DataType;
import dev.quorate.sql.type.Values;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The code of a user-defined aggregate.
 *
 * @param transition reads the state from slot 0, and the inputs from the following ones
 * @param result reads the state from slot 0; the other slots are null
 * @param inverse reads the same slots as {@code transition}; only a moving form has it
 */
record UserAggregate(
    DataType stateType,
    @Nullable String initialState,
    Call transition,
    Scalar result,
    @Nullable Call inverse,
    @Nullable UserAggregate movingForm)
    implements Implementation.Aggregate, Implementation.UserDefined {

  static UserAggregate bind(
      Scope scope,
      RoutineDefinition.Aggregation aggregation,
      IntFunction<DataType> stateTypesByOid,
      List<DataType> inputTypes) {
    DataType stateType = stateTypesByOid.apply(aggregation.stateTypeOid());
    RoutineDefinition.Aggregation moving = aggregation.movingForm();
    List<DataType> types = Stream.concat(Stream.of(stateType), inputTypes.stream()).toList();
    return new UserAggregate(
        stateType,
        aggregation.initialState(),
        bindCall(scope, aggregation.transitionOid(), types),
        aggregation.finalOid() == 0
            ? new Slot(0, stateType, "state")
            : bindCall(
                scope,
                aggregation.finalOid(),
                aggregation.passesInputTypes() ? types : List.of(stateType)),
        aggregation.inverseOid() == 0 ? null : bindCall(scope, aggregation.inverseOid(), types),
        moving == null ? null : bind(scope, moving, stateTypesByOid, inputTypes));
  }

  private static Call bindCall(Scope scope, int functionOid, List<DataType> types) {
    Catalog catalog = scope.resolver.getCatalog();
    RoutineDefinition routine = catalog.find(RoutineDefinition.class, functionOid);
    QualifiedName name =
        routine != null
            ? QualifiedName.of(routine.getStoredQualifier(), routine.name())
            : QualifiedName.of(
                "pg_catalog",
                Objects.requireNonNull(scope.statement.functions.findSignature(functionOid))
                    .name());
    Scope stored = Scope.createRoot(scope.statement, NameResolver.forStoredExpressions(catalog));
    return new FunctionBinder(stored, new ExpressionBinder(stored)).bindSupportCall(name, types);
  }

  @Override
  public boolean isDeclaredImmutable() {
    return false;
  }

  @Override
  public Implementation.Aggregate getMovingForm() {
    return movingForm == null ? this : movingForm;
  }

  @Override
  public Accumulator createAccumulator(FunctionContext functionContext) {
    EvaluationContext context = (EvaluationContext) functionContext;
    int slotCount = transition.getChildren().size();
    return new Accumulator() {
      private @Nullable Object state = parseInitialState(context);
      private long inputCount;

      @Override
      public void add(Object[] arguments) {
        if (isSkipped(arguments)) {
          return;
        }
        // A strict function takes its first input as the state, if that has no initial value.
        if (inputCount++ == 0 && initialState == null && transition.getRoutine().isStrict()) {
          state = arguments[0];
          return;
        }
        state = applyFunction(transition, arguments);
        if (state == null && inverse != null) {
          throw new SqlException(
              SqlState.NULL_VALUE_NOT_ALLOWED,
              "moving-aggregate transition function must not return null");
        }
      }

      // The inverse function returns null if it cannot remove the input.
      @Override
      public boolean tryRemove(Object[] arguments) {
        if (inverse == null) {
          return false;
        }
        if (isSkipped(arguments)) {
          return true;
        }
        state = --inputCount == 0 ? parseInitialState(context) : applyFunction(inverse, arguments);
        return state != null || inputCount == 0;
      }

      private @Nullable Object applyFunction(Call function, Object[] arguments) {
        Object[] frame = new Object[slotCount];
        frame[0] = state;
        System.arraycopy(arguments, 0, frame, 1, arguments.length);
        return function.evaluate(frame, context);
      }

      @Override
      public @Nullable Object getResult() {
        Object[] frame = new Object[slotCount];
        frame[0] = state;
        return result.evaluate(frame, context);
      }

      @Override
      public boolean isGrowing() {
        return stateType.getLength() < 0;
      }

      @Override
      public long estimateBytes() {
        return Accumulator.super.estimateBytes() + Values.estimateBytesBySampling(state);
      }
    };
  }

  private @Nullable Object parseInitialState(EvaluationContext context) {
    return initialState == null ? null : stateType.parseText(initialState, context);
  }

  private boolean isSkipped(Object[] arguments) {
    return transition.getRoutine().isStrict() && Arrays.asList(arguments).contains(null);
  }
}
