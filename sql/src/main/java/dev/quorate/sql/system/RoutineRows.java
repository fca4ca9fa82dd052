package dev.quorate.sql.system;

import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.catalog.RoutineDefinition;
import dev.quorate.sql.catalog.RoutineDefinition.Mode;
import dev.quorate.sql.catalog.RoutineDefinition.Parameter;
import dev.quorate.sql.catalog.RoutineTypes;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.settings.SettingDefinition;
import dev.quorate.sql.settings.SettingDefinitions;
import dev.quorate.sql.type.ArrayValue;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** User-defined routines as rows of {@code pg_proc}. */
final class RoutineRows {
  private static final Map<String, Integer> LANGUAGE_OIDS =
      new TreeMap<>(
          Map.of("internal", SystemOids.INTERNAL_LANGUAGE, "c", 13, "sql", 14, "plpgsql", 13563));

  private RoutineRows() {}

  static void writeLanguages(CatalogRowBuilder rows) {
    LANGUAGE_OIDS.forEach((name, oid) ->
        rows.addRow()
            .set("oid", oid.longValue())
            .set("lanname", name)
            .set("lanispl", name.equals("plpgsql"))
            .set("lanpltrusted", name.endsWith("sql")));
  }

  /** Writes the rows of {@code pg_aggregate}, which lists only user-defined aggregates. */
  static void writeAggregates(Catalog catalog, CatalogRowBuilder rows) {
    for (RoutineDefinition routine : catalog.list(RoutineDefinition.class)) {
      RoutineDefinition.Aggregation aggregation = routine.body().aggregation();
      if (aggregation != null) {
        rows.addRow()
            .set("aggfnoid", routine.oid())
            .set("aggtransfn", aggregation.transitionOid())
            .set("aggfinalfn", aggregation.finalOid())
            .set("aggfinalextra", aggregation.passesInputTypes())
            .set("aggtranstype", aggregation.stateTypeOid())
            .set("agginitval", aggregation.initialState());
        RoutineDefinition.Aggregation moving = aggregation.movingForm();
        if (moving != null) {
          rows.set("aggmtransfn", moving.transitionOid())
              .set("aggminvtransfn", moving.inverseOid())
              .set("aggmfinalfn", moving.finalOid())
              .set("aggmfinalextra", moving.passesInputTypes())
              .set("aggmtranstype", moving.stateTypeOid())
              .set("aggminitval", moving.initialState());
        }
      }
    }
  }

  static void writeRoutines(ExecutionContext context, CatalogRowBuilder rows) {
    Catalog catalog = context.getCatalog();
    for (RoutineDefinition routine : catalog.list(RoutineDefinition.class)) {
      RoutineDefinition.Attributes attributes = routine.attributes();
      RoutineDefinition.Body body = routine.body();
      rows.addRow()
          .set("oid", routine.oid())
          .set("proname", routine.name())
          .set("pronamespace", routine.schemaOid())
          .set("proowner", routine.acl().ownerOid())
          .set("prolang", Objects.requireNonNull(LANGUAGE_OIDS.get(body.language())).longValue())
          .set("procost", Double.valueOf(attributes.cost()))
          .set("prorows", Double.valueOf(attributes.rowCount()))
          .setCode("prokind", Character.toLowerCase(routine.kind().name().charAt(0)))
          .set("prosecdef", attributes.isSecurityDefiner())
          .set("proleakproof", attributes.isLeakproof())
          .set("proisstrict", attributes.isStrict())
          .set("proretset", routine.returnsSet())
          .setCode("provolatile", attributes.volatility().getCode())
          .setCode("proparallel", attributes.parallelSafety())
          .set("prorettype", routine.resultTypeOid())
          .set(
              "prosrc",
              body.isStandard() ? "" : RoutinePrinter.printMark(context, routine) + body.source())
          .set("prosqlbody", body.isStandard() ? body.source() : null)
          .set("proconfig", formatSettings(attributes.listVisibleSettings()))
          .set("proacl", AclItems.formatRoutineAcl(catalog, routine.acl()));
      setParameters(catalog, routine, rows);
    }
  }

  private static @Nullable ArrayValue formatSettings(Map<String, String> settings) {
    return settings.isEmpty()
        ? null
        : ArrayValue.of(
            settings.entrySet().stream()
                .map(entry -> getSettingName(entry.getKey()) + "=" + entry.getValue())
                .toList());
  }

  /** Returns {@code name} in the case that PostgreSQL shows. */
  static String getSettingName(String name) {
    SettingDefinition definition = SettingDefinitions.find(name);
    return definition == null ? name : definition.name();
  }

  private static void setParameters(
      Catalog catalog, RoutineDefinition routine, CatalogRowBuilder row) {
    List<Parameter> parameters = routine.parameters();
    List<String> defaults =
        parameters.stream().map(Parameter::defaultExpression).filter(Objects::nonNull).toList();
    row.set("pronargs", routine.listInputs().size())
        .set("pronargdefaults", defaults.size())
        .set(
            "proargdefaults",
            defaults.isEmpty() ? null : "ROW(" + String.join(", ", defaults) + ")")
        .setIntegers("proargtypes", routine.listInputs().stream().mapToInt(Parameter::typeOid), 0);
    if (parameters.stream().anyMatch(parameter -> parameter.mode() != Mode.IN)) {
      row.setIntegers("proallargtypes", parameters.stream().mapToInt(Parameter::typeOid), 1)
          .set(
              "proargmodes",
              ArrayValue.of(parameters.stream().map(RoutineRows::getModeCode).toList()));
    }
    if (parameters.stream().anyMatch(parameter -> !parameter.name().isEmpty())) {
      row.set("proargnames", ArrayValue.of(parameters.stream().map(Parameter::name).toList()));
    }
    for (Parameter parameter : parameters) {
      if (parameter.mode() == Mode.VARIADIC) {
        row.set(
            "provariadic",
            RoutineTypes.getVariadicElementType(RoutineTypes.getType(catalog, parameter.typeOid()))
                .getDeclaredOid());
      }
    }
  }

  private static String getModeCode(Parameter parameter) {
    return switch (parameter.mode()) {
      case IN -> "i";
      case OUT -> "o";
      case INOUT -> "b";
      case VARIADIC -> "v";
      case TABLE -> "t";
    };
  }
}
