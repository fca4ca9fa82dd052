package dev.quorate.sql.binder;

import dev.quorate.sql.ast.DataStatement;
import dev.quorate.sql.ast.Query;
import dev.quorate.sql.catalog.ClusterVersion;
import dev.quorate.sql.catalog.NameResolver;
import dev.quorate.sql.catalog.ViewDefinition;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.expression.Constant;
import dev.quorate.sql.expression.Parameter;
import dev.quorate.sql.expression.Scalar;
import dev.quorate.sql.expression.Slot;
import dev.quorate.sql.function.Casts;
import dev.quorate.sql.function.FunctionRegistry;
import dev.quorate.sql.planner.BoundTable;
import dev.quorate.sql.planner.LogicalNode;
import dev.quorate.sql.planner.SlotAllocator;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.runtime.VariableResolver;
import dev.quorate.sql.type.Collation;
import dev.quorate.sql.type.DataType;
import dev.quorate.sql.type.Types;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What all the scopes of one statement share. */
final class StatementState {
  private static final int MAX_PARAMETER_COUNT = 65535;
  private static final int EXPRESSIONS_PER_WORK_UNIT = 64;

  final Binder binder;
  final ExecutionContext context;
  final NameResolver resolver;
  final FunctionRegistry functions;
  final ModificationPlanner modificationPlanner;
  final PlanSize planSize;
  final SlotAllocator slots;
  final Coercions coercions = new Coercions(this);
  final LiteralInputs literals;
  final NullIfCasts nullIfCasts = new NullIfCasts();
  final DomainParameters domainParameters = new DomainParameters();
  final ResolvedCalls calls = new ResolvedCalls();
  final IdentityHashMap<Source, Slot> xmaxBySource = new IdentityHashMap<>(1);
  final Map<Integer, BitSet> usedColumns = new HashMap<>();
  final Map<ColumnReads.Key, ColumnReads> readsByColumn = new HashMap<>();

  /** The subqueries and views in FROM whose tables an enclosing query locks. */
  final IdentityHashMap<Query, List<Query.Locking>> inheritedLocking = new IdentityHashMap<>(1);

  /** The queries of security barrier views, which PostgreSQL does not flatten. */
  final Set<Query> barrierQueries = Collections.newSetFromMap(new IdentityHashMap<>(0));

  /** The tables that a derived table has locked for all of its {@link #inheritedLocking}. */
  final Set<BoundTable> tablesLockedByInheritance =
      Collections.newSetFromMap(new IdentityHashMap<>(1));

  /** The tables of the policies whose subqueries are being bound. */
  final Set<Integer> activePolicyTableOids = new HashSet<>(0);

  /** The composite result type of each function in FROM, by the values of its columns. */
  final Map<List<Scalar>, DataType> rowTypesByColumns = new HashMap<>(0);

  /** The scans of the data-modifying common table expressions, in order. */
  final List<LogicalNode> modifications = new ArrayList<>();

  /** The scope around the statement itself, once it is known. */
  @Nullable Scope topLevelScope;

  /** The statement, if it modifies rows. Its parts are then planned before all are bound. */
  @Nullable DataStatement modifyingStatement;

  /** Set while the text of a view is bound only to learn what its names denote. */
  @Nullable ResolvedNames resolvedNames;

  /** Set while an expression is bound only to learn its implicit casts. */
  @Nullable ImplicitCasts implicitCasts;

  /** Null unless the statement is part of a routine's body. */
  @Nullable VariableResolver variables;

  /** Set while a definition is bound only to learn its meaning. */
  @Nullable BindingTrace trace;

  boolean definesView;
  boolean locksRows;
  boolean removesParents;

  /** The tables whose rows an UPDATE, DELETE or MERGE changes, also through views. */
  final Set<Integer> changedTableOids = new LinkedHashSet<>();

  /** The views that a write names or passes through, each before those that it reads. */
  final Set<Integer> writtenViewOids = new LinkedHashSet<>();

  final EffectCollector effects = new EffectCollector();

  /** Whether parameters are bound as constants with the values of the running execution. */
  boolean inlinesParameters;

  /** Whether a NULLIF has a domain type, so that a value of a domain may be an unchecked null. */
  boolean hasDomainNullIf;

  /** See {@link Binder#ignoreWriteMechanisms}. */
  boolean ignoresWriteMechanisms;

  /** Null for a parameter that is neither declared nor referenced. */
  private final List<@Nullable DataType> parameterTypes = new ArrayList<>();

  private final BitSet inferredParameters = new BitSet();

  /** Whether a parameter was bound in a way in which a quoted literal would not have been. */
  private boolean hasParameterUnlikeLiteral;

  private int expressionCount;

  StatementState(
      Binder binder,
      ExecutionContext context,
      NameResolver resolver,
      List<DataType> declaredTypes,
      ModificationPlanner modificationPlanner) {
    this.binder = binder;
    this.context = context;
    this.resolver = resolver;
    this.planSize = new PlanSize(context);
    this.slots = new SlotAllocator(() -> planSize.addColumns(1));
    this.literals = new LiteralInputs(this, context);
    FunctionRegistry allFunctions = context.getEnvironment().functions();
    this.functions =
        context.getBindingVersion().isAtLeast(ClusterVersion.V4)
            ? allFunctions
            : allFunctions.getVersion3Subset();
    this.modificationPlanner = modificationPlanner;
    declaredTypes.forEach(type -> parameterTypes.add(type.is(Types.UNKNOWN) ? null : type));
  }

  /** Returns false for a definition, which reads no row and so needs no privilege or policy. */
  boolean checksAccess() {
    return !definesView && resolvedNames == null && trace == null;
  }

  /** Returns the trace, unless there is none or the text of another definition is being bound. */
  @Nullable BindingTrace findTrace() {
    return trace == null || literals.isInNestedText() ? null : trace;
  }

  /** Returns the result of {@code binding}, which binds the stored text of a view or a policy. */
  <T> T bindStoredQuery(Supplier<T> binding) {
    return effects.collectIndirect(() -> literals.bindStoredText(binding));
  }

  /** Counts the binding of an expression as work, so that a long statement can be cancelled. */
  void countExpression() {
    if (++expressionCount % EXPRESSIONS_PER_WORK_UNIT == 0) {
      context.chargeWork(1);
    }
  }

  Scalar bindParameter(int index) {
    Parameter parameter = referenceParameter(index);
    // A literal has the unknown type each time that it is bound.
    hasParameterUnlikeLiteral |= inferredParameters.get(index);
    // A function call omits a void parameter, but no constant. A null constant of a domain would
    // skip the check that a parameter gets.
    return inlinesParameters
            && !parameter.type().is(Types.VOID)
            && !(parameter.type().isDomain() && context.getParameters()[index] == null)
        ? new Constant(parameter.type(), context.getParameters()[index])
        : parameter;
  }

  /** Returns the parameter at {@code index} with the type that is known so far. */
  Parameter referenceParameter(int index) {
    if (index < 0 || index >= MAX_PARAMETER_COUNT) {
      throw new SqlException(SqlState.UNDEFINED_PARAMETER, "there is no parameter $" + (index + 1));
    }
    while (parameterTypes.size() <= index) {
      parameterTypes.add(null);
    }
    DataType type = Objects.requireNonNullElse(parameterTypes.get(index), Types.UNKNOWN);
    parameterTypes.set(index, type);
    return new Parameter(type, index);
  }

  /** Gives the parameter at {@code index} the type {@code type}, unless it already has one. */
  Parameter inferParameter(int index, DataType type) {
    if (referenceParameter(index).type().is(Types.UNKNOWN)) {
      // The other uses of the parameter must not get the collation of this one.
      parameterTypes.set(index, type.withoutTypmod().withCollation(Collation.DEFAULT));
      inferredParameters.set(index);
    }
    Parameter parameter = referenceParameter(index);
    hasParameterUnlikeLiteral |= !parameter.type().equals(Casts.getInputType(type));
    return parameter;
  }

  /**
   * Returns whether the value of each inferred parameter is parsed as the type, with the modifier,
   * that a quoted literal in its position would be.
   */
  boolean bindsParametersAsLiterals() {
    return !hasParameterUnlikeLiteral && !parameterTypes.contains(Types.UNKNOWN);
  }

  List<DataType> getParameterTypes(int minimumCount) {
    List<DataType> types = new ArrayList<>();
    for (int index = 0; index < Math.max(minimumCount, parameterTypes.size()); index++) {
      DataType type = index < parameterTypes.size() ? parameterTypes.get(index) : null;
      if (type == null) {
        throw new SqlException(
            SqlState.INDETERMINATE_DATATYPE,
            "could not determine data type of parameter $" + (index + 1));
      }
      types.add(type.is(Types.UNKNOWN) ? Types.TEXT : type);
    }
    return types;
  }

  /** Returns the resolver for the query of {@code view}, which {@code caller} has resolved. */
  NameResolver createViewResolver(NameResolver caller, ViewDefinition view) {
    return ignoresWriteMechanisms ? caller.forViewAsSuperuser(view) : caller.forView(view);
  }
}
