package dev.quorate.sql;

import dev.quorate.sql.ast.DataStatement;
import dev.quorate.sql.ast.DdlStatement;
import dev.quorate.sql.ast.Expr;
import dev.quorate.sql.ast.FromItem;
import dev.quorate.sql.ast.Query;
import dev.quorate.sql.ast.SessionStatement;
import dev.quorate.sql.ast.Statement;
import dev.quorate.sql.ast.Trees;
import dev.quorate.sql.ast.UtilityStatement;
import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.parser.ParsedStatement;
import dev.quorate.sql.parser.ReplaceableLiterals;
import dev.quorate.sql.parser.StatementNormalizer;
import dev.quorate.sql.settings.Settings;
import java.lang.ref.WeakReference;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A parsed statement with its declared parameter types and its plans. It is thread-safe. */
public final class SqlStatement {
  /** The number of role, search path and time zone combinations whose plans are kept. */
  private static final int MAX_PLAN_COUNT = 16;

  private static final CompiledStatement[] NO_PLANS = {};
  private static final Pattern ROW_EFFECT_CALL =
      Pattern.compile("(?i)\\b(nextval|setval|pg_(try_)?advisory_\\w+)\"?\\s*\\(");
  private static final Pattern IRREVERSIBLE_CALL =
      Pattern.compile("(?i)\\b(setval|pg_cancel_backend|pg_terminate_backend)\"?\\s*\\(");

  private final ParsedStatement parsed;
  private final StatementKind kind;
  private final int[] declaredTypeOids;

  /** Newest first, and all for one permanent catalog. A lost update costs only a replan. */
  private volatile CompiledStatement[] plans = NO_PLANS;

  /** They serve until they are collected, so a plan too large to cache is not made at each use. */
  private volatile @Nullable WeakReference<CompiledStatement[]> evictedPlans;

  /** Computed on first use, since only a {@link LiteralTemplate} needs it. */
  private volatile @Nullable BitSet replaceableLiterals;

  private @Nullable LockDeferral lockDeferral;

  /** 0 until its first use. */
  private volatile long queryId;

  SqlStatement(ParsedStatement parsed, StatementKind kind, int[] declaredTypeOids) {
    this.parsed = parsed;
    this.kind = kind;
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

  /** Returns whether the statement is SELECT, INSERT, UPDATE, DELETE or MERGE. */
  public boolean isDataStatement() {
    return getSyntaxTree() instanceof DataStatement;
  }

  public LockDeferral getLockDeferral() {
    LockDeferral deferral = lockDeferral;
    if (deferral == null) {
      deferral = new LockDeferral(getSyntaxTree(), kind);
      lockDeferral = deferral;
    }
    return deferral;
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

  /**
   * Returns whether this is a query that names no table or view, so that any snapshot serves it.
   */
  public boolean isQueryWithoutTables() {
    return getSyntaxTree() instanceof Query query
        && Trees.findAll(query, FromItem.Relation.class).isEmpty()
        && !getLockDeferral().hasNestedWrite();
  }

  /** Returns false for a query that leaves no row lock or transaction-level advisory lock. */
  public boolean mayTakeTransactionLock() {
    return !isQueryWithoutTables()
        || mayCallRowWritingFunction()
        || Trees.findAll(getSyntaxTree(), Expr.FunctionCall.class).stream()
            .anyMatch(call -> call.name().name().contains("advisory_xact_lock"));
  }

  public boolean mayChangeSchema() {
    return getSyntaxTree() instanceof DdlStatement
        || getSyntaxTree() instanceof UtilityStatement.Do;
  }

  /**
   * Returns whether the text calls a function whose effect no rollback undoes. It searches the text
   * instead of the tree, which lacks the statements of a DO block.
   */
  public boolean mayHaveIrreversibleEffect() {
    return IRREVERSIBLE_CALL.matcher(getText()).find();
  }

  /** Returns whether this is a query without a data-modifying WITH. */
  public boolean isQueryWithoutWrites() {
    return getSyntaxTree() instanceof Query
        && (kind == StatementKind.READ || !getLockDeferral().hasNestedWrite());
  }

  /**
   * Returns whether the text may call a function that writes rows, as none of PostgreSQL's does.
   */
  public boolean mayCallRowWritingFunction() {
    return Trees.findAll(getSyntaxTree(), Expr.FunctionCall.class).stream()
        .anyMatch(call -> call.name().name().startsWith("quorate_"));
  }

  /**
   * Returns whether this is a query whose text may draw a value or take an advisory lock for each
   * row.
   */
  boolean hasEffectsForEachRow() {
    return kind == StatementKind.WRITE
        && getSyntaxTree() instanceof Query query
        && ROW_EFFECT_CALL.matcher(getText()).find()
        && !Trees.findAll(query, FromItem.class).isEmpty();
  }

  /** Returns whether a query that {@link #hasEffectsForEachRow} has none in finding a row. */
  boolean hasEffectsOnlyInOutputs() {
    return getSyntaxTree() instanceof Query query
        && query.body() instanceof Query.Select select
        && countRowEffectCalls(select.items()) == countRowEffectCalls(query);
  }

  static long countRowEffectCalls(Object tree) {
    return Trees.findAll(tree, Expr.FunctionCall.class).stream()
        .filter(call -> ROW_EFFECT_CALL.matcher(call.name().name() + "(").matches())
        .count();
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
    CompiledStatement[] candidates = plans;
    WeakReference<CompiledStatement[]> evicted = evictedPlans;
    if (candidates.length == 0 && evicted != null) {
      candidates = Objects.requireNonNullElse(evicted.get(), NO_PLANS);
    }
    for (CompiledStatement plan : candidates) {
      if (plan.catalog() == catalog && plan.environment().equals(environment)) {
        return plan;
      }
    }
    return null;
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
            .filter(old ->
                old.catalog().getPermanent() == plan.catalog().getPermanent()
                    && !(old.catalog() == plan.catalog()
                        && old.environment().equals(plan.environment())));
    plans =
        Stream.concat(Stream.of(plan), kept)
            .limit(MAX_PLAN_COUNT)
            .toArray(CompiledStatement[]::new);
    return Arrays.stream(plans).mapToLong(CompiledStatement::sizeBytes).sum();
  }
}
