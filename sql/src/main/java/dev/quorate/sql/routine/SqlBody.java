package dev.quorate.sql.routine;

import dev.quorate.sql.ast.DataStatement;
import dev.quorate.sql.ast.Expr;
import dev.quorate.sql.ast.QualifiedName;
import dev.quorate.sql.ast.Trees;
import dev.quorate.sql.catalog.RoutineDefinition;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.parser.ParsedStatement;
import dev.quorate.sql.parser.Parser;
import dev.quorate.sql.runtime.CompiledRoutine;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.runtime.NestedSink;
import dev.quorate.sql.runtime.NestedStatement;
import dev.quorate.sql.runtime.ResolvedRoutine;
import dev.quorate.sql.runtime.ResultColumn;
import dev.quorate.sql.runtime.RoutineCall;
import dev.quorate.sql.runtime.StatementStoppedException;
import dev.quorate.sql.type.DataType;
import dev.quorate.sql.type.Types;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** The compiled body of a routine in the language SQL. */
final class SqlBody implements CompiledRoutine {
  /** The conversion for one plan of the last statement; {@code source} identifies that plan. */
  private record Conversion(@Nullable Object source, SqlResult result) {}

  private final ResolvedRoutine routine;
  private final SqlParameters parameters;
  private final List<NestedStatement> statements = new ArrayList<>();
  private final boolean returnsValue;
  private volatile @Nullable Conversion conversion;

  SqlBody(ResolvedRoutine routine, ExecutionContext context) {
    this.routine = routine;
    parameters = new SqlParameters(routine);
    returnsValue = !routine.resultType().is(Types.VOID);
    try {
      for (ParsedStatement parsed : parseBody(routine.definition().body())) {
        for (Expr.Parameter parameter : Trees.findAll(parsed.statement(), Expr.Parameter.class)) {
          if (parameter.number() > parameters.getInputCount()) {
            throw new SqlException(
                SqlState.UNDEFINED_PARAMETER, "there is no parameter $" + parameter.number());
          }
        }
        statements.add(
            context
                .getEnvironment()
                .statements()
                .prepare(parsed, parameters.getTypes(), parameters));
      }
      if (returnsValue && statements.isEmpty()) {
        var _ = new SqlResult(routine, null);
      }
    } catch (SqlException e) {
      throw addContext(e, "");
    }
  }

  /** No search path may change the meaning of a standard body. */
  static List<ParsedStatement> parseBody(RoutineDefinition.Body body) {
    if (!body.isStandard()) {
      return Parser.parseScript(body.source());
    }
    UnaryOperator<Object> qualifier =
        node ->
            node instanceof Expr.FunctionCall call && call.name().schema() == null
                ? call.withName(QualifiedName.of("pg_catalog", call.name().name()))
                : node;
    return Parser.parseStandardBody(body.source()).stream()
        .map(parsed ->
            new ParsedStatement(Trees.rewrite(parsed.statement(), qualifier), parsed.text(), 0, 0))
        .toList();
  }

  /** Finds the errors that depend on no argument. Privileges matter only when the body runs. */
  void planStatements(ExecutionContext context) {
    for (int index = 0; index < statements.size(); index++) {
      try {
        List<ResultColumn> columns = statements.get(index).describe(context);
        if (returnsValue && index == statements.size() - 1) {
          var _ = new SqlResult(routine, isResultStatement(statements.get(index)) ? columns : null);
        }
      } catch (SqlException e) {
        if (e.getState() != SqlState.INSUFFICIENT_PRIVILEGE) {
          throw addContext(e, "");
        }
      }
    }
  }

  private static boolean isResultStatement(NestedStatement statement) {
    return statement.getSyntaxTree() instanceof DataStatement;
  }

  @Override
  public @Nullable Object invoke(RoutineCall call) {
    ExecutionContext context = call.context();
    Object[] values = parameters.computeValues(call.arguments());
    int index = 0;
    try {
      for (; index < statements.size() - (returnsValue ? 1 : 0); index++) {
        statements
            .get(index)
            .execute(
                context,
                values,
                new NestedSink(context) {
                  @Override
                  public void addRow(Object[] row) {}
                });
      }
      return returnsValue ? computeResult(statements.getLast(), call, values) : null;
    } catch (SqlException e) {
      throw addContext(e, " statement " + (index + 1));
    }
  }

  private @Nullable Object computeResult(
      NestedStatement statement, RoutineCall call, Object[] values) {
    ExecutionContext context = call.context();
    boolean returnsSet = routine.definition().returnsSet();
    if (statements.size() == 1 && !returnsSet && !context.mayHaveNewerSchema()) {
      ExecutionContext inlined = context.createNested(context.getCatalog(), values);
      NestedStatement.InlineExpression expression = statement.findInlineExpression(inlined);
      if (expression != null) {
        Object[] row = {expression.value().evaluate(new Object[expression.frameSize()], inlined)};
        return getResult(expression, () -> statement.describe(context)).convertRow(row, context);
      }
    }
    ResultCollector collector = new ResultCollector(call, statement);
    try {
      statement.execute(context, values, collector);
    } catch (StatementStoppedException stopped) {
      if (collector.firstRow == null) {
        throw stopped;
      }
    }
    SqlResult result = collector.getResult();
    return collector.firstRow == null
        ? null
        : result.convertRow(collector.firstRow, collector.getConversionContext());
  }

  @SuppressWarnings("ReferenceEquality") // A plan keeps its instance.
  private SqlResult getResult(
      @Nullable Object source, Supplier<@Nullable List<ResultColumn>> columns) {
    Conversion last = conversion;
    if (last == null || last.source() != source) {
      last = new Conversion(source, new SqlResult(routine, columns.get()));
      conversion = last;
    }
    return last.result();
  }

  private SqlException addContext(SqlException error, String suffix) {
    RoutineDefinition definition = routine.definition();
    SqlException located =
        error.getFields().containsKey(SqlException.Field.POSITION)
                && !definition.body().isStandard()
            ? error.addStatementContext("SQL statement", definition.body().source(), 0)
            : error.without(SqlException.Field.POSITION);
    return located.addContext("SQL function \"" + definition.name() + "\"" + suffix);
  }

  /** Passes on the rows of a set, or keeps the first row, after which a query stops. */
  private final class ResultCollector extends NestedSink {
    private final RoutineCall call;
    private final NestedStatement statement;
    private @Nullable SqlResult result;
    private @Nullable ExecutionContext conversionContext;
    Object @Nullable [] firstRow;

    ResultCollector(RoutineCall call, NestedStatement statement) {
      super(call.context());
      this.call = call;
      this.statement = statement;
    }

    SqlResult getResult() {
      if (result == null) {
        List<ResultColumn> columns = isResultStatement(statement) ? getColumns() : null;
        result = SqlBody.this.getResult(columns, () -> columns);
      }
      return result;
    }

    /** The text of a value such as a regclass needs the catalog that the statement had. */
    ExecutionContext getConversionContext() {
      if (conversionContext == null) {
        ExecutionContext context = call.context();
        conversionContext =
            getResult().convertsToText() && !context.isNonVolatileRoutine()
                ? context.withCatalog(context.getEnvironment().statements().readCatalog(context))
                : context;
      }
      return conversionContext;
    }

    /** The checks of a domain can call functions. */
    @Override
    public boolean runsStatements() {
      return routine.definition().returnsSet() && routine.resultType().contains(DataType::isDomain);
    }

    @Override
    public void addRow(Object[] row) {
      if (routine.definition().returnsSet()) {
        call.resultRows().accept(getResult().convertRow(row, getConversionContext()));
      } else if (firstRow == null) {
        firstRow = row.clone();
        if (statement.isQueryWithoutWrites()) {
          throw new StatementStoppedException();
        }
      }
    }
  }
}
