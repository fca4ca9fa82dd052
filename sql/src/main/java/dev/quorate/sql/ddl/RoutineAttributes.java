package dev.quorate.sql.ddl;

import dev.quorate.sql.ast.Option;
import dev.quorate.sql.ast.RoutineStatement;
import dev.quorate.sql.catalog.RoutineDefinition;
import dev.quorate.sql.catalog.RoutineDefinition.Attributes;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.function.Volatility;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.runtime.SessionState;
import dev.quorate.sql.settings.Settings;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;

/** Applies the clauses of CREATE and ALTER to the attributes of a routine. */
final class RoutineAttributes {

  private static final Set<String> PROCEDURE_OPTIONS = Set.of("as", "language", "security");

  private RoutineAttributes() {}

  static Attributes createDefaults(boolean returnsSet) {
    return new Attributes(
        Volatility.VOLATILE,
        false,
        false,
        false,
        'u',
        RoutineDefinition.DEFAULT_COST,
        returnsSet ? RoutineDefinition.DEFAULT_ROW_COUNT : 0,
        Map.of());
  }

  static RoutineDefinition applyClauses(
      DdlContext context, RoutineDefinition routine, RoutineStatement.Clauses clauses) {
    RoutineDdl.rejectAggregate(routine);
    for (Option option : clauses.options()) {
      if (routine.isProcedure() && !PROCEDURE_OPTIONS.contains(option.name())) {
        throw option
            .position()
            .attachTo(
                new SqlException(
                    SqlState.INVALID_FUNCTION_DEFINITION,
                    "invalid attribute in procedure definition"));
      }
    }
    if ("true".equals(clauses.findValue("leakproof")) && !context.getCurrentRole().superuser()) {
      throw new SqlException(
          SqlState.INSUFFICIENT_PRIVILEGE, "only superuser can define a leakproof function");
    }
    Attributes old = routine.attributes();
    Attributes attributes =
        new Attributes(
            getValue(
                clauses,
                "volatility",
                text -> Volatility.valueOf(text.toUpperCase(Locale.ROOT)),
                old.volatility()),
            getValue(clauses, "strict", Boolean::valueOf, old.isStrict()),
            getValue(clauses, "security", Boolean::valueOf, old.isSecurityDefiner()),
            getValue(clauses, "leakproof", Boolean::valueOf, old.isLeakproof()),
            getValue(
                clauses, "parallel", RoutineAttributes::parseParallelSafety, old.parallelSafety()),
            getValue(clauses, "cost", text -> parsePositive("COST", text), old.cost()),
            getValue(clauses, "rows", text -> parsePositive("ROWS", text), old.rowCount()),
            applySettings(context, old.settings(), clauses.settings()));
    if (attributes.rowCount() > 0 && !routine.returnsSet()) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE,
          "ROWS is not applicable when function does not return a set");
    }
    return routine.withAttributes(attributes);
  }

  private static <T> T getValue(
      RoutineStatement.Clauses clauses, String name, Function<String, T> parser, T oldValue) {
    String text = clauses.findValue(name);
    return text == null ? oldValue : parser.apply(text);
  }

  private static char parseParallelSafety(String text) {
    if (!Set.of("safe", "restricted", "unsafe").contains(text)) {
      throw new SqlException(
          SqlState.SYNTAX_ERROR, "parameter \"parallel\" must be SAFE, RESTRICTED, or UNSAFE");
    }
    return text.charAt(0);
  }

  private static float parsePositive(String clause, String text) {
    float value = Math.min(Float.parseFloat(text), Float.MAX_VALUE);
    if (value <= 0) {
      throw new SqlException(SqlState.INVALID_PARAMETER_VALUE, clause + " must be positive");
    }
    return value;
  }

  private static Map<String, String> applySettings(
      DdlContext context, Map<String, String> old, List<RoutineStatement.SettingClause> clauses) {
    ExecutionContext execution = context.createExecutionContext();
    SessionState session = execution.getSession();
    Map<String, String> values = new LinkedHashMap<>(old);
    for (RoutineStatement.SettingClause clause : clauses) {
      String name = clause.name();
      if (name == null) {
        // RESET ALL must not change results by removing a mark that the user cannot see.
        values.keySet().retainAll(Set.of(Attributes.RULES_VERSION));
        continue;
      }
      String value =
          clause.isFromCurrent()
              ? session.findSetting(name)
              : Settings.joinValues(name, clause.values());
      if (value == null && clause.isFromCurrent()) {
        throw Settings.createUnknownNameError(name);
      }
      execution.getSecurity().requireSettable(name);
      var _ = session.getSessionSettings().set(name, value, true);
      if (value == null) {
        values.remove(name);
      } else {
        values.put(name, value);
      }
    }
    return Collections.unmodifiableMap(values);
  }
}
