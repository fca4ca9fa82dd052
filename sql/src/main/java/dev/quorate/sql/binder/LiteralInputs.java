package dev.quorate.sql.binder;

import dev.quorate.sql.ast.Expr;
import dev.quorate.sql.ast.Trees;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.expression.Call;
import dev.quorate.sql.expression.Constant;
import dev.quorate.sql.expression.Routine;
import dev.quorate.sql.expression.Scalar;
import dev.quorate.sql.function.Cast;
import dev.quorate.sql.function.CastContext;
import dev.quorate.sql.function.Casts;
import dev.quorate.sql.function.Implementation;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.type.DataType;
import dev.quorate.sql.type.Types;
import dev.quorate.sql.type.Values;
import dev.quorate.transaction.StatementMemory;
import java.util.ArrayList;
import java.util.Collection;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Converts the quoted literals of one statement to values, and records the type of each.
 *
 * <p>The value of a literal's unknown constant is the very {@code String} instance of its {@link
 * Expr.Literal}, so identity tells literals with equal text apart.
 */
final class LiteralInputs {
  private record Input(String text, DataType type) {}

  final EnumLiterals enumLiterals = new EnumLiterals();
  private final List<Input> inputs = new ArrayList<>();

  /** The literals with deferred checks. A clause can be bound more than once. */
  private final IdentityHashMap<String, DataType> checkedTypesByText = new IdentityHashMap<>(1);

  private final StatementState statement;
  private ExecutionContext context;

  /** Null unless the caller runs them; see {@link Binder#deferLiteralChecks}. */
  @Nullable List<LiteralCheck> deferredChecks;

  private int nestingDepth;
  private boolean hasContextualInputs;

  LiteralInputs(StatementState statement, ExecutionContext context) {
    this.statement = statement;
    this.context = context;
  }

  /** Runs {@code binding} of text from the catalog, whose literals no session setting affects. */
  <T> T bindStoredText(Supplier<T> binding) {
    ExecutionContext outer = context;
    context = outer.forStoredExpressions();
    nestingDepth++;
    try {
      return binding.get();
    } finally {
      nestingDepth--;
      context = outer;
    }
  }

  /** Returns whether {@link #bindStoredText} is running. */
  boolean isInNestedText() {
    return nestingDepth > 0;
  }

  boolean isInStoredText() {
    return context.isForStoredExpressions();
  }

  /**
   * Returns the value of {@code text}. Plans are specific to a time zone and a search path but
   * outlive a transaction, so input that reads the clock is converted by each execution.
   */
  Scalar bindLiteral(String text, DataType type, Cast cast, CastContext castContext) {
    if (!statement.resolver.isForStandardBody() || isInNestedText()) {
      hasContextualInputs |= TypedLiteral.hasContextualInput(type);
      return bindLiteral(text, type, cast, castContext, context);
    }
    try {
      return bindLiteral(text, type, cast, castContext, context.forStoredExpressions());
    } catch (SqlException e) {
      // An earlier release stored the name in a regtype or regproc literal without its schema.
      if (!e.getState().describesDefinition() || !type.contains(Types::isOidAlias)) {
        throw e;
      }
      return bindLiteral(text, type, cast, castContext, context);
    }
  }

  private Scalar bindLiteral(
      String text, DataType type, Cast cast, CastContext castContext, ExecutionContext source) {
    InputContext input = new InputContext(source, enumLiterals.getAnnotatedOids(text));
    Object value = cast.function().call(input, text);
    // A TypedLiteral is parsed again, by the names of its labels.
    if (!TypedLiteral.hasContextualInput(type)) {
      enumLiterals.recordLabels(text, input.getLabelOids());
    }
    StatementMemory.reserveConstant(Values.estimateBytesBySampling(value));
    inputs.add(new Input(text, type));
    BindingTrace trace = statement.findTrace();
    if (trace != null) {
      trace.recordLiteral(type, value, source.getCatalog());
    }
    if (!input.getDeferredChecks().isEmpty()) {
      DomainRoutines.addEffects(type, statement);
      if (deferredChecks == null) {
        input.getDeferredChecks().forEach(check -> check.run(source));
      } else if (!input.hasReadClock() && !type.equals(checkedTypesByText.put(text, type))) {
        deferredChecks.addAll(input.getDeferredChecks());
      }
    }
    if (!input.hasReadClock()) {
      return new Constant(type, value);
    }
    Implementation.Unary convertStored =
        (execution, argument) ->
            cast.function().call(ExecutionContext.from(execution).forStoredExpressions(), argument);
    Cast deferred =
        source.isForStoredExpressions() ? new Cast(convertStored, cast.volatility(), false) : cast;
    return Call.create(
        Routine.ofCast(deferred, Types.UNKNOWN, type, castContext),
        List.of(new Constant(Types.UNKNOWN, text)));
  }

  /** Records that {@code repetition} is not bound because it equals one of {@code bound}. */
  void recordRepetition(Expr repetition, Collection<Expr> bound) {
    if (!hasContextualInputs) {
      return;
    }
    Expr original = bound.stream().filter(repetition::equals).findFirst().orElseThrow();
    List<Expr.Literal> originals = Trees.findAll(original, Expr.Literal.class);
    List<Expr.Literal> repetitions = Trees.findAll(repetition, Expr.Literal.class);
    IdentityHashMap<String, Set<DataType>> typesByText = groupTypes();
    for (int index = 0; index < originals.size(); index++) {
      for (DataType type : typesByText.getOrDefault(originals.get(index).text(), Set.of())) {
        inputs.add(new Input(repetitions.get(index).text(), type));
      }
    }
  }

  /** Returns the literals of {@code tree} that have a type with contextual input. */
  List<TypedLiteral> findContextualLiterals(Object tree) {
    if (!hasContextualInputs) {
      return List.of();
    }
    return findLiterals(tree, TypedLiteral::hasContextualInput);
  }

  /** Returns the literals of {@code tree} that have a type that {@code isSelected} accepts. */
  List<TypedLiteral> findLiterals(Object tree, Predicate<DataType> isSelected) {
    IdentityHashMap<String, Set<DataType>> typesByText = groupTypes();
    List<TypedLiteral> literals = new ArrayList<>();
    for (Expr.Literal literal : Trees.findAll(tree, Expr.Literal.class)) {
      Set<DataType> types = typesByText.getOrDefault(literal.text(), Set.of());
      if (types.stream().anyMatch(isSelected)) {
        literals.add(new TypedLiteral(literal, List.copyOf(types)));
      }
    }
    return literals;
  }

  private IdentityHashMap<String, Set<DataType>> groupTypes() {
    IdentityHashMap<String, Set<DataType>> typesByText = new IdentityHashMap<>();
    for (Input input : inputs) {
      typesByText
          .computeIfAbsent(input.text(), _ -> new LinkedHashSet<>())
          .add(Casts.getInputType(input.type()));
    }
    return typesByText;
  }
}
