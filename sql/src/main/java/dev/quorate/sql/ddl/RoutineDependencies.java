package dev.quorate.sql.ddl;

import dev.quorate.sql.binder.NameTranslator;
import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.catalog.CatalogObject;
import dev.quorate.sql.catalog.RoutineDefinition;
import dev.quorate.sql.catalog.RoutineTypes;
import dev.quorate.sql.parser.Parser;
import dev.quorate.sql.parser.SqlPrinter;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.type.DataType;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/** What routines depend on. */
public final class RoutineDependencies {
  private RoutineDependencies() {}

  /** Returns the OIDs of what {@code routine} names outside a quoted body. */
  public static Set<Integer> findUsedOids(RoutineDefinition routine, ExecutionContext context) {
    Catalog catalog = context.getCatalog();
    Set<Integer> oids = new TreeSet<>(routine.body().usedOids());
    List<DataType> types = new ArrayList<>(RoutineTypes.listParameterTypes(catalog, routine));
    types.add(RoutineTypes.getType(catalog, routine.resultTypeOid()));
    for (DataType type : types) {
      CatalogObject object = catalog.findTypeDefinition(type);
      if (object != null) {
        oids.add(object.oid());
      }
    }
    for (RoutineDefinition.Parameter parameter : routine.parameters()) {
      if (parameter.defaultExpression() != null) {
        oids.addAll(
            NameTranslator.findNamedOids(
                Parser.parseExpression(parameter.defaultExpression()),
                context.forStoredExpressions()));
      }
    }
    oids.remove(routine.oid());
    return oids;
  }

  /** Returns the OIDs of the primary keys and unique constraints that an unquoted body needs. */
  public static Set<Integer> findKeyOids(RoutineDefinition routine, ExecutionContext context) {
    return StandardBodies.findKeyOids(routine, context);
  }

  /** Returns the routines that depend on each object, by its OID. A schema's members count. */
  static Map<Integer, List<RoutineDefinition>> indexDependents(ExecutionContext context) {
    Map<Integer, List<RoutineDefinition>> routinesByOid = new HashMap<>();
    for (RoutineDefinition routine : context.getCatalog().list(RoutineDefinition.class)) {
      Set<Integer> oids = findUsedOids(routine, context);
      oids.add(routine.schemaOid());
      oids.forEach(oid -> routinesByOid.computeIfAbsent(oid, _ -> new ArrayList<>()).add(routine));
    }
    return routinesByOid;
  }

  /** Updates the defaults of parameters after a rename. */
  static void translateDefaults(
      DdlContext context, NameTranslator names, List<String> changedNames) {
    for (RoutineDefinition routine : context.getCatalog().list(RoutineDefinition.class)) {
      List<RoutineDefinition.Parameter> parameters = new ArrayList<>(routine.parameters());
      parameters.replaceAll(parameter -> {
        String text = parameter.defaultExpression();
        return text == null
                || changedNames.stream().noneMatch(name -> StoredExpressions.mayName(text, name))
            ? parameter
            : new RoutineDefinition.Parameter(
                parameter.name(),
                parameter.mode(),
                parameter.typeOid(),
                SqlPrinter.print(names.translate(Parser.parseExpression(text))));
      });
      if (!parameters.equals(routine.parameters())) {
        context.editor.put(routine.withCode(parameters, routine.body()));
      }
    }
  }
}
