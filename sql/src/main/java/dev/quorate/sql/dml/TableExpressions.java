package dev.quorate.sql.dml;

import dev.quorate.sql.ast.Expr;
import dev.quorate.sql.binder.Binder;
import dev.quorate.sql.binder.BindingTrace;
import dev.quorate.sql.binder.Clause;
import dev.quorate.sql.binder.Scope;
import dev.quorate.sql.binder.TypedLiteral;
import dev.quorate.sql.binder.WriteTarget;
import dev.quorate.sql.builtin.SequenceFunctions;
import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.catalog.Column;
import dev.quorate.sql.catalog.DomainType;
import dev.quorate.sql.catalog.NameResolver;
import dev.quorate.sql.catalog.Sequence;
import dev.quorate.sql.catalog.Table;
import dev.quorate.sql.effect.Effect;
import dev.quorate.sql.effect.PlanEffects;
import dev.quorate.sql.expression.Constant;
import dev.quorate.sql.expression.EvaluationContext;
import dev.quorate.sql.expression.Scalar;
import dev.quorate.sql.expression.Slot;
import dev.quorate.sql.function.FunctionRegistry;
import dev.quorate.sql.function.Volatility;
import dev.quorate.sql.parser.Parser;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.type.DataType;
import java.util.List;
import java.util.Objects;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** Compiles the stored expressions of one table. The frame of each is a row of that table. */
public final class TableExpressions {
  private final ExecutionContext context;
  private final Table table;
  private final Binder binder;
  private final Scope rowScope;

  /** The table that the statement names: {@link #table}, or one of which it is a partition. */
  private Table target;

  private WriteTarget.@Nullable Checks checks;
  private @Nullable Catalog leafCatalog;

  public TableExpressions(ExecutionContext context, Table table) {
    this(table, table.name(), context.forStoredExpressions());
  }

  private TableExpressions(Table table, String referenceName, ExecutionContext context) {
    this.table = table;
    target = table;
    this.context = context;
    NameResolver resolver = context.createResolver();
    binder = DmlPlanner.createBinder(context, resolver, List.of());
    rowScope = binder.createScope().withTable(binder.bindTable(table, referenceName));
  }

  /** Adds the effects of all that this compiles to the statement of {@code statementBinder}. */
  public TableExpressions reportEffectsTo(Binder statementBinder) {
    statementBinder.getEffectCollector().addIndirect(this::getEffects);
    return this;
  }

  /** Adds the effects of the domain checks that the input of a value of {@code type} runs. */
  public void addInputEffects(DataType type) {
    var _ = binder.markDomainChecks(new Constant(type, null), type);
  }

  /** Returns the effects of the expressions compiled so far. None of them can read a view. */
  public PlanEffects getEffects() {
    return binder.getEffectCollector().getDirectEffects();
  }

  /** Returns a compiler of expressions that are not stored yet, with the session's settings. */
  public static TableExpressions forUserText(ExecutionContext context, Table table) {
    return forUserText(context, table, table.name());
  }

  /** The text calls the table {@code referenceName}. */
  static TableExpressions forUserText(ExecutionContext context, Table table, String referenceName) {
    return new TableExpressions(table, referenceName, context);
  }

  /** See {@link Binder#findContextualLiterals}. */
  public List<TypedLiteral> findContextualLiterals(Expr expression) {
    return binder.findContextualLiterals(expression);
  }

  /** See {@link Binder#setTrace}. */
  public void setTrace(BindingTrace trace) {
    binder.setTrace(trace);
  }

  /** See {@link Binder#qualifyRoutineCalls}. */
  public Expr qualifyRoutineCalls(Expr expression) {
    return binder.qualifyRoutineCalls(expression);
  }

  /** See {@link Binder#findLiterals}. */
  public List<TypedLiteral> findLiterals(Expr expression, int typeOid) {
    return binder.findLiterals(expression, typeOid);
  }

  /** See {@link Binder#addImplicitCasts}. */
  public Expr addImplicitCasts(
      Expr expression, BiFunction<TableExpressions, Expr, Scalar> compiler) {
    return binder.addImplicitCasts(
        expression,
        copy -> {
          var _ = compiler.apply(this, copy);
        });
  }

  /** See {@link Binder#addNullIfCasts}. This must be the instance's only compilation. */
  public Expr addNullIfCasts(Expr expression) {
    var _ = binder.bindValue(expression, rowScope, Clause.CHECK);
    return binder.addNullIfCasts(expression);
  }

  /** Returns a compiler for the partition {@code leaf} of a statement that names {@code target}. */
  static TableExpressions forLeaf(ExecutionContext context, Table leaf, Table target) {
    TableExpressions expressions = new TableExpressions(context, leaf);
    expressions.target = target;
    return expressions;
  }

  /** Makes partitions be compiled in {@code catalog}, or in that of their execution for null. */
  TableExpressions setLeafCatalog(@Nullable Catalog catalog) {
    leafCatalog = catalog;
    return this;
  }

  @Nullable Catalog getLeafCatalog() {
    return leafCatalog;
  }

  /** Sets the checks of the writers that are created from now on. Foreign-key actions have none. */
  TableExpressions setChecks(WriteTarget.@Nullable Checks newChecks) {
    checks = newChecks;
    return this;
  }

  WriteTarget.@Nullable Checks getChecks() {
    return checks;
  }

  Table getTarget() {
    return target;
  }

  public Table getTable() {
    return table;
  }

  FunctionRegistry getFunctions() {
    return context.getEnvironment().functions();
  }

  ExecutionContext getContext() {
    return context;
  }

  public Catalog getCatalog() {
    return context.getCatalog();
  }

  public Scalar compileCheck(String text) {
    return compileCondition(binder.parseStoredExpression(text));
  }

  public Scalar compileCondition(Expr condition) {
    return binder.bindCondition(condition, rowScope, Clause.CHECK);
  }

  public Scalar compileIndexKey(Expr expression) {
    return binder.bindValue(expression, rowScope, Clause.INDEX);
  }

  public Scalar compileIndexPredicate(Expr condition) {
    return binder.bindCondition(condition, rowScope, Clause.INDEX);
  }

  /** Compiles the generation expression or the USING clause that gives {@code column} its value. */
  public Scalar compileDerivedValue(Expr expression, Column column, Clause clause) {
    return binder.bindAssignment(expression, rowScope, clause, column);
  }

  /** Returns the value of a generated column, before {@link #compileDomainCheck}. */
  Scalar compileGeneratedValue(Column column) {
    return compileDerivedValue(
        Parser.parseExpression(Objects.requireNonNull(column.expression())),
        column.withType(column.type().getBaseType()),
        Clause.GENERATED);
  }

  /** Returns the column at {@code position} of a row, after checking its domain if it has one. */
  Scalar compileDomainCheck(int position) {
    Column column = table.columns().get(position);
    return binder.coerceAssignment(
        new Slot(position, column.type().getBaseType(), column.name()), column);
  }

  /** Returns the value of {@code DEFAULT} for a column. It reads no slot of its frame. */
  public Scalar compileDefault(int position) {
    Column column = table.columns().get(position);
    if (column.isIdentity()) {
      binder
          .getEffectCollector()
          .addAll(PlanEffects.of(Effect.CHANGES_SEQUENCE, Effect.CALLS_VOLATILE_FUNCTION));
      return new IdentityValue(
          column.type(),
          Objects.requireNonNull(getCatalog().findOwnedSequence(table.oid(), position)));
    }
    if (column.expression() == null && column.type().isDomain()) {
      String text =
          getCatalog().get(DomainType.class, column.type().getDeclaredOid()).defaultValue();
      return compileDefault(binder.parseStoredExpression(text == null ? "NULL" : text), column);
    }
    if (column.expression() == null || column.generation() == Column.Generation.STORED) {
      return new Constant(column.type(), null);
    }
    return compileDefault(binder.parseStoredExpression(column.expression()), column);
  }

  public Scalar compileDefault(Expr expression, Column column) {
    return binder.bindAssignment(expression, binder.createScope(), Clause.DEFAULT, column);
  }

  private record IdentityValue(DataType type, Sequence sequence) implements Scalar {
    @Override
    public Object evaluate(Object[] frame, EvaluationContext context) {
      return SequenceFunctions.advance(ExecutionContext.from(context), sequence);
    }

    @Override
    public Volatility getOwnVolatility() {
      return Volatility.VOLATILE;
    }
  }
}
