package dev.quorate.sql.system;

import dev.quorate.sql.ast.DataStatement;
import dev.quorate.sql.ast.Expr;
import dev.quorate.sql.ast.FromItem;
import dev.quorate.sql.ast.Position;
import dev.quorate.sql.ast.Query;
import dev.quorate.sql.ast.Trees;
import dev.quorate.sql.binder.Binder;
import dev.quorate.sql.binder.ExplicitForm;
import dev.quorate.sql.binder.NameTranslator;
import dev.quorate.sql.catalog.Relation;
import dev.quorate.sql.catalog.RoutineDefinition;
import dev.quorate.sql.dml.DmlPlanner;
import dev.quorate.sql.parser.Identifiers;
import dev.quorate.sql.parser.ParsedStatement;
import dev.quorate.sql.parser.Parser;
import dev.quorate.sql.parser.SqlPrinter;
import dev.quorate.sql.routine.SqlParameters;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.runtime.ResolvedRoutine;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Prints a RETURN or BEGIN ATOMIC body. A SELECT or INSERT that reads no relation gets PostgreSQL's
 * layout and implicit casts. Any other statement keeps its stored text, which means the same.
 */
final class StandardBodyPrinter {
  private static final String RETURN_KEYWORD = "RETURN";

  private final ExecutionContext context;
  private final RoutineDefinition routine;

  StandardBodyPrinter(ExecutionContext context, RoutineDefinition routine) {
    this.context = context;
    this.routine = routine;
  }

  String printBody() {
    String source = routine.body().source();
    List<String> statements =
        Parser.parseStandardBody(source).stream().map(this::printStatement).toList();
    return source.startsWith(RETURN_KEYWORD)
        ? statements.getFirst()
        : statements.stream()
            .map(text -> " " + text + ";\n")
            .collect(Collectors.joining("", "BEGIN ATOMIC\n", "END"));
  }

  private String printStatement(ParsedStatement parsed) {
    boolean isReturn = routine.body().source().startsWith(RETURN_KEYWORD, parsed.offset());
    String stored =
        isReturn ? RETURN_KEYWORD + parsed.text().substring("SELECT".length()) : parsed.text();
    DataStatement statement = (DataStatement) parsed.statement();
    return isPrintable(statement)
        ? DefinitionPrinter.tryBinding(
            () -> printExplicit(expandStatement(statement), isReturn), () -> stored)
        : stored;
  }

  private static boolean isPrintable(DataStatement statement) {
    return switch (statement) {
      case Query query -> readsOnlyParameters(query);
      case DataStatement.Insert insert ->
          insert.with() == null
              && insert.onConflict() == null
              && insert.returning().isEmpty()
              && insert.overriding() == DataStatement.Overriding.NONE
              && insert.columns().stream().allMatch(column -> column.path().isEmpty())
              && insert.source() != null
              && readsOnlyParameters(insert.source());
      default -> false;
    };
  }

  /** A key could name an output, and a star has an unknown number of columns. */
  private static boolean readsOnlyParameters(Query query) {
    return query.with() == null
        && query.orderBy().isEmpty()
        && Trees.findAll(query.body(), Object.class).stream()
            .noneMatch(node ->
                node instanceof Query
                    || node instanceof FromItem
                    || (node instanceof Expr value && value.expandsInList())
                    || (node instanceof Query.Select select
                        && !(select.groupBy().isEmpty() && select.distinctOn().isEmpty())));
  }

  private DataStatement expandStatement(DataStatement statement) {
    ExecutionContext binding =
        context.withTransaction(context.getTransaction(), context.getCatalog());
    SqlParameters parameters = new SqlParameters(ResolvedRoutine.ofDeclaration(routine, binding));
    binding.setVariables(parameters);
    Binder binder =
        DmlPlanner.createBinder(
            binding, parameters.adaptResolver(binding.createResolver()), parameters.getTypes());
    binder.enableVariables();
    DataStatement explicit =
        PrintedConstants.normalizeAll(ExplicitForm.expandStatement(statement, binder), context);
    boolean isQualified = statement instanceof DataStatement.Insert;
    return Trees.rewrite(
        new NameTranslator(context, context).translate(explicit),
        node -> nameParameter(node, isQualified));
  }

  /** PostgreSQL qualifies a parameter with its routine in a statement that has a relation. */
  private Object nameParameter(Object node, boolean isQualified) {
    List<String> inputNames =
        routine.parameters().stream()
            .filter(parameter -> parameter.mode().isInput())
            .map(RoutineDefinition.Parameter::name)
            .toList();
    String name =
        switch (node) {
          case Expr.Parameter(int number, _) when number <= inputNames.size() ->
              inputNames.get(number - 1);
          case Expr.ColumnRef(List<String> names, _) when names.size() == 1 -> names.getFirst();
          default -> "";
        };
    return name.isEmpty()
        ? node
        : new Expr.ColumnRef(
            isQualified ? List.of(routine.name(), name) : List.of(name), Position.NONE);
  }

  private String printExplicit(DataStatement statement, boolean isReturn) {
    if (statement instanceof DataStatement.Insert insert) {
      return printInsert(insert);
    }
    Query query = (Query) statement;
    return isReturn && query.body() instanceof Query.Select select
        ? RETURN_KEYWORD + " " + SqlPrinter.printBody(select.items().getFirst().expression())
        : SqlPrinter.printBody(query).stripLeading();
  }

  private String printInsert(DataStatement.Insert insert) {
    Relation table = context.createResolver().resolveRelation(insert.table().name());
    Query source = Objects.requireNonNull(insert.source());
    List<List<Expr>> rows =
        source.body() instanceof Query.Values values ? values.rows() : List.of();
    int columnCount =
        source.body() instanceof Query.Select select
            ? select.items().size()
            : rows.getFirst().size();
    Stream<String> columnNames =
        insert.columns().isEmpty()
            ? table.getLivePositions().stream()
                .limit(columnCount)
                .map(position -> table.columns().get(position).name())
            : insert.columns().stream().map(DataStatement.TargetColumn::name);
    String target =
        "INSERT INTO "
            + SystemObjectNames.formatRelation(context, table)
            + (columnCount == 0
                ? ""
                : columnNames.map(Identifiers::quote).collect(Collectors.joining(", ", " (", ")")));
    return rows.size() == 1 && source.equals(Query.of(source.body()))
        ? target
            + rows.getFirst().stream()
                .map(SqlPrinter::printBody)
                .collect(Collectors.joining(", ", "\n   VALUES (", ")"))
        : target + (rows.isEmpty() ? " " : "") + SqlPrinter.printBody(source);
  }
}
