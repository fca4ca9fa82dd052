package dev.quorate.sql;

import dev.quorate.sql.ast.DataStatement;
import dev.quorate.sql.ast.Expr;
import dev.quorate.sql.ast.Query;
import dev.quorate.sql.ast.SessionStatement;
import dev.quorate.sql.ast.Statement;
import dev.quorate.sql.ast.Trees;
import dev.quorate.sql.ast.UtilityStatement;
import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.effect.Effect;
import dev.quorate.sql.effect.PlanEffects;
import dev.quorate.sql.parser.ParsedStatement;
import dev.quorate.sql.parser.ReplaceableLiterals;
import dev.quorate.sql.parser.StatementNormalizer;
import dev.quorate.sql.runtime.SessionState;
import dev.quorate.sql.runtime.VariableResolver;
import dev.quorate.sql.settings.Settings;
import dev.quorate.sql.type.DataType;
import java.lang.ref.WeakReference;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A parsed statement with its declared parameter types and its plans. It is thread-safe. */
public final class SqlStatement {
  /** The number of role, search path and time zone combinations whose plans are kept. */
  private static final int MAX_PLAN_COUNT = 128;

  private static final CompiledStatement[] NO_PLANS = {};

  private static final Pattern CLOCK_WORD =
      Pattern.compile("now|today|tomorrow|yesterday", Pattern.CASE_INSENSITIVE);

  /** Every input that reads the time zone, the field order or the clock matches it. */
  private static final Pattern TIME_INPUT =
      Pattern.compile(
          "[0-9][^0-9]++[0-9]|[0-9]{3}|\\b(?:" + CLOCK_WORD.pattern() + ")\\b",
          Pattern.CASE_INSENSITIVE);

  private final ParsedStatement parsed;
  private final PlanEffects syntacticEffects;
  private final StatementKind kind;
  private final Command command;
  private final int[] declaredTypeOids;

  /** Only a statement of a routine's body has these; they add modifiers and fields to the OIDs. */
  private final @Nullable List<DataType> declaredTypes;

  private final @Nullable VariableResolver variables;
  private final boolean isSingleExpression;

  /** Newest first, and all for one permanent catalog. A lost update costs only a replan. */
  private volatile CompiledStatement[] plans = NO_PLANS;

  /** They serve until they are collected, so a plan too large to cache is not made at each use. */
  private volatile @Nullable WeakReference<CompiledStatement[]> evictedPlans;

  /** Computed on first use, since only a {@link LiteralTemplate} needs it. */
  private volatile @Nullable BitSet replaceableLiterals;

  final SharedPlanning sharedPlanning = new SharedPlanning(SharedPlanning.DEFAULT_TIMEOUT);

  private final LockDeferral lockDeferral;
  private final ValidationBackoff validationBackoff = new ValidationBackoff();

  /** 0 until its first use. */
  private volatile long queryId;

  SqlStatement(ParsedStatement parsed, PlanEffects syntacticEffects, int[] declaredTypeOids) {
    this(parsed, syntacticEffects, declaredTypeOids, null, null);
  }

  SqlStatement(
      ParsedStatement parsed,
      PlanEffects syntacticEffects,
      List<DataType> declaredTypes,
      @Nullable VariableResolver variables) {
    this(
        parsed,
        syntacticEffects,
        declaredTypes.stream().mapToInt(DataType::getOid).toArray(),
        declaredTypes,
        variables);
  }

  private SqlStatement(
      ParsedStatement parsed,
      PlanEffects syntacticEffects,
      int[] declaredTypeOids,
      @Nullable List<DataType> declaredTypes,
      @Nullable VariableResolver variables) {
    this.declaredTypes = declaredTypes;
    this.variables = variables;
    isSingleExpression = declaredTypes != null && isSingleExpression(parsed.statement());
    this.parsed = parsed;
    this.syntacticEffects = syntacticEffects;
    kind = StatementClassifier.findKind(parsed.statement(), syntacticEffects);
    command = Command.classify(parsed.statement());
    lockDeferral = new LockDeferral(syntacticEffects);
    this.declaredTypeOids = declaredTypeOids;
  }

  /** Returns the source of this statement alone. */
  public String getText() {
    return parsed.text();
  }

  public Statement getSyntaxTree() {
    return parsed.statement();
  }

  public StatementKind getKind() {
    return kind;
  }

  public Command getCommand() {
    return command;
  }

  /**
   * Returns whether {@code resolvedSql}, a result of {@link SqlEngine#resolveLiterals}, has
   * replaced a literal such as {@code 'now'}.
   */
  public boolean hasClockLiteral(String resolvedSql) {
    return CLOCK_WORD.matcher(getText()).results().count()
        != CLOCK_WORD.matcher(resolvedSql).results().count();
  }

  /** Returns whether a literal can be a date or a time in some catalog. */
  public boolean mayHaveTimeLiteral() {
    return isDataStatement()
        && Trees.findAll(getSyntaxTree(), Expr.Literal.class).stream()
            .anyMatch(literal ->
                literal.kind() == Expr.LiteralKind.STRING
                    && TIME_INPUT.matcher(literal.text()).find());
  }

  /** Returns whether the statement is SELECT, INSERT, UPDATE, DELETE or MERGE. */
  public boolean isDataStatement() {
    return getSyntaxTree() instanceof DataStatement;
  }

  /**
   * Returns the effects that follow from the syntax tree and the built-in functions, and so are the
   * same on every node. A plan's effects include them; see {@link SessionState#getPlanEffects}.
   */
  public PlanEffects getSyntacticEffects() {
    return syntacticEffects;
  }

  public LockDeferral getLockDeferral() {
    return lockDeferral;
  }

  public ValidationBackoff getValidationBackoff() {
    return validationBackoff;
  }

  /** See {@link StatementNormalizer#computeQueryId}. */
  public long getQueryId() {
    long id = queryId;
    if (id == 0) {
      id = StatementNormalizer.computeQueryId(getText());
      queryId = id;
    }
    return id;
  }

  /**
   * Returns false for the commands that, as in PostgreSQL, may precede a transaction's snapshot.
   */
  public boolean needsSnapshot() {
    return switch (getSyntaxTree()) {
      case SessionStatement _, UtilityStatement.SetConstraints _, UtilityStatement.LockTables _ ->
          false;
      default -> true;
    };
  }

  /** Returns whether this is a query without a data-modifying WITH. */
  public boolean isQueryWithoutWrites() {
    return getSyntaxTree() instanceof Query
        && !syntacticEffects.contains(Effect.WRITES_UNCOUNTED_ROWS);
  }

  public int getParameterCount() {
    return Math.max(parsed.parameterCount(), declaredTypeOids.length);
  }

  /** Returns the index of {@link #getText} in the script that it came from. */
  public int getOffset() {
    return parsed.offset();
  }

  /** Returns the types that {@link SqlEngine#prepare} was given. Do not modify the array. */
  public int[] getDeclaredTypeOids() {
    return declaredTypeOids;
  }

  @Nullable List<DataType> getDeclaredTypes() {
    return declaredTypes;
  }

  @Nullable VariableResolver getVariables() {
    return variables;
  }

  /** Returns whether this is a routine's SELECT of one value, with no clause and no subquery. */
  boolean isSingleExpression() {
    return isSingleExpression;
  }

  private static boolean isSingleExpression(Statement tree) {
    return tree instanceof Query query
        && query.body() instanceof Query.Select select
        && query.equals(Query.of(select))
        && select.equals(
            new Query.Select(
                false, List.of(), select.items(), List.of(), null, List.of(), null, List.of()))
        && select.items().size() == 1
        && Trees.findAll(select, Query.class).isEmpty();
  }

  /** Returns the indexes of the parameters that may stand for literals. Do not modify the set. */
  BitSet getReplaceableLiterals() {
    BitSet indexes = replaceableLiterals;
    if (indexes == null) {
      indexes = ReplaceableLiterals.findIndexes(getSyntaxTree());
      replaceableLiterals = indexes;
    }
    return indexes;
  }

  /** Returns whether the syntax allows every parameter to stand for a literal. */
  boolean isValidTemplate() {
    return getReplaceableLiterals().cardinality() == getParameterCount();
  }

  @Nullable CompiledStatement findPlan(Catalog catalog, Settings.Environment environment) {
    for (CompiledStatement plan : getCandidatePlans()) {
      if (plan.catalog() == catalog && plan.environment().equals(environment)) {
        return plan;
      }
    }
    return null;
  }

  /** Returns a plan of another catalog that is valid in {@code catalog}, for {@link #addPlan}. */
  @Nullable CompiledStatement tryReusePlan(Catalog catalog, Settings.Environment environment) {
    return Arrays.stream(getCandidatePlans())
        .filter(plan -> plan.environment().equals(environment))
        .map(plan -> plan.tryReuseIn(catalog))
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(null);
  }

  private CompiledStatement[] getCandidatePlans() {
    CompiledStatement[] candidates = plans;
    WeakReference<CompiledStatement[]> evicted = evictedPlans;
    return candidates.length == 0 && evicted != null
        ? Objects.requireNonNullElse(evicted.get(), NO_PLANS)
        : candidates;
  }

  /** Returns whether its newest plan on this node may write rows, which predicts its route. */
  public boolean hasWritingPlan() {
    CompiledStatement[] known = plans;
    return known.length > 0 && known[0].effects().contains(Effect.WRITES_ROWS);
  }

  void evictPlans() {
    evictedPlans = new WeakReference<>(plans);
    plans = NO_PLANS;
  }

  boolean retainsPlans() {
    return plans.length > 0;
  }

  /** Returns the size of all the plans that the statement now has. */
  long addPlan(CompiledStatement plan) {
    Stream<CompiledStatement> kept =
        Arrays.stream(plans)
            .map(old ->
                old.catalog().getVersionKey().equals(plan.catalog().getVersionKey())
                    ? old
                    : old.tryReuseIn(plan.catalog().inDatabase(old.catalog().getDatabaseOid())))
            .filter(old ->
                old != null
                    && !(old.catalog() == plan.catalog()
                        && old.environment().equals(plan.environment())));
    plans =
        Stream.concat(Stream.of(plan), kept)
            .limit(MAX_PLAN_COUNT)
            .toArray(CompiledStatement[]::new);
    return getPlanBytes();
  }

  long getPlanBytes() {
    return Arrays.stream(plans).mapToLong(plan -> plan.sizeBytes() + plan.addedBytes().get()).sum();
  }
}
