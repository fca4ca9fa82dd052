package dev.quorate.sql;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.quorate.sql.ast.DataStatement;
import dev.quorate.sql.ast.Option;
import dev.quorate.sql.binder.Binder;
import dev.quorate.sql.catalog.NameResolver;
import dev.quorate.sql.dml.DataPlan;
import dev.quorate.sql.dml.DmlPlanner;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.executor.Operator;
import dev.quorate.sql.planner.PlanPrinter;
import dev.quorate.sql.runtime.CommandResult;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.runtime.ResultColumn;
import dev.quorate.sql.runtime.ResultSink;
import dev.quorate.sql.runtime.StatementPlan;
import dev.quorate.sql.type.DataType;
import dev.quorate.sql.type.Types;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** EXPLAIN. Each execution plans anew, because a measuring plan holds its counters. */
final class ExplainPlan implements StatementPlan {
  private final DataStatement statement;
  private final List<DataType> parameterTypes;
  private final List<ResultColumn> columns;
  private boolean isAnalyzed;
  private boolean showsCosts = true;
  private boolean showsTiming = true;
  private boolean isJson;
  private @Nullable Boolean showsSummary;

  ExplainPlan(DataStatement statement, List<DataType> parameterTypes, List<Option> options) {
    this.statement = statement;
    this.parameterTypes = parameterTypes;
    for (Option option : options) {
      switch (option.name()) {
        case "analyze" -> isAnalyzed = option.getBoolean();
        case "costs" -> showsCosts = option.getBoolean();
        case "summary" -> showsSummary = option.getBoolean();
        case "format" -> isJson = isJsonFormat(option.getText());
        case "timing" -> showsTiming = option.getBoolean();
        case "verbose", "buffers", "wal", "settings" -> option.getBoolean();
        default ->
            throw option
                .position()
                .attachTo(
                    new SqlException(
                        SqlState.SYNTAX_ERROR,
                        "unrecognized EXPLAIN option \"" + option.name() + "\""));
      }
    }
    columns = List.of(ResultColumn.of("QUERY PLAN", isJson ? Types.JSON : Types.TEXT));
  }

  @Override
  public List<ResultColumn> getColumns() {
    return columns;
  }

  @Override
  public CommandResult execute(ExecutionContext context, ResultSink sink) {
    long startNanos = System.nanoTime();
    NameResolver resolver = context.createResolver();
    Binder binder = DmlPlanner.createBinder(context, resolver, parameterTypes);
    binder.enableVariables();
    binder.enableExplain();
    if (context.getSession().getSettings().usesCustomPlan(true)) {
      binder.enableCustomPlans();
    }
    DataPlan plan = new DataPlan(binder, statement);
    long plannedNanos = System.nanoTime();
    Map<String, Double> millisByLabel = new LinkedHashMap<>();
    millisByLabel.put("Planning Time", toMillis(plannedNanos - startNanos));
    if (isAnalyzed) {
      plan.run(context, _ -> {});
      millisByLabel.put("Execution Time", toMillis(System.nanoTime() - plannedNanos));
    }
    if (!Objects.requireNonNullElse(showsSummary, isAnalyzed)) {
      millisByLabel.clear();
    }
    sink.startRows(columns, context);
    for (String line :
        print(
            binder.createPrinter(isAnalyzed, showsCosts, showsTiming),
            plan.getQueryPlan().root(),
            millisByLabel)) {
      sink.addRow(new Object[] {line});
    }
    return CommandResult.of("EXPLAIN");
  }

  private List<String> print(
      PlanPrinter printer, Operator root, Map<String, Double> millisByLabel) {
    if (!isJson) {
      List<String> lines = new ArrayList<>(printer.printText(root));
      millisByLabel.forEach(
          (label, millis) -> lines.add(String.format(Locale.ROOT, "%s: %.3f ms", label, millis)));
      return lines;
    }
    Map<String, Object> document = new LinkedHashMap<>(Map.of("Plan", printer.toTree(root)));
    document.putAll(millisByLabel);
    try {
      return List.of(
          new ObjectMapper()
              .writerWithDefaultPrettyPrinter()
              .writeValueAsString(List.of(document)));
    } catch (JsonProcessingException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static double toMillis(long nanos) {
    return Math.round(nanos / 1e3) / 1e3;
  }

  private static boolean isJsonFormat(String format) {
    return switch (format.toLowerCase(Locale.ROOT)) {
      case "text" -> false;
      case "json" -> true;
      case "xml", "yaml" -> throw SqlException.unsupported("EXPLAIN format " + format);
      default ->
          throw new SqlException(
              SqlState.INVALID_PARAMETER_VALUE,
              "unrecognized value for EXPLAIN option \"format\": \"" + format + "\"");
    };
  }
}
