package dev.quorate.sql.ddl;

import dev.quorate.sql.ast.DdlStatement.ObjectKind;
import dev.quorate.sql.ast.Position;
import dev.quorate.sql.ast.QualifiedName;
import dev.quorate.sql.ast.RoutineStatement;
import dev.quorate.sql.ast.RoutineStatement.ParameterMode;
import dev.quorate.sql.catalog.NameResolver;
import dev.quorate.sql.catalog.Relation;
import dev.quorate.sql.catalog.RoutineDefinition;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.function.FunctionDefinition;
import dev.quorate.sql.function.Signature;
import dev.quorate.sql.parser.Identifiers;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.type.DataType;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;

/** Finds the routine that ALTER, DROP, COMMENT, GRANT or {@code regprocedure} names. */
public final class RoutineLookup {
  private RoutineLookup() {}

  /** Returns a routine that the current role owns. */
  static RoutineDefinition resolveOwned(
      DdlContext context, ObjectKind kind, RoutineStatement.Signature signature) {
    RoutineDefinition routine = resolve(context.createExecutionContext(), kind, signature);
    requireOwner(context, routine);
    return routine;
  }

  static void requireOwner(DdlContext context, RoutineDefinition routine) {
    context.requireOwner(routine.acl().ownerOid(), routine.getKindName(), routine);
  }

  /** Throws 42883, or the error of a missing schema or type, if there is no such routine. */
  static RoutineDefinition resolve(
      ExecutionContext context, ObjectKind kind, RoutineStatement.Signature signature) {
    NameResolver resolver = context.createResolver();
    QualifiedName name = signature.name();
    if (name.schema() != null) {
      resolver.resolveSchema(name.schema());
    }
    List<RoutineDefinition> matches = findMatches(resolver, kind, signature);
    String kindName =
        kind == ObjectKind.ROUTINE ? "function" : kind.name().toLowerCase(Locale.ROOT);
    if (matches.size() > 1) {
      throw new SqlException(
              SqlState.AMBIGUOUS_FUNCTION,
              kind.name().toLowerCase(Locale.ROOT) + " name \"" + name + "\" is not unique")
          .with(
              SqlException.Field.HINT,
              "Specify the argument list to select the " + kindName + " unambiguously.");
    }
    if (matches.isEmpty()) {
      if (!findBuiltIns(context, signature).isEmpty()) {
        throw SqlException.unsupported("changing the built-in function " + name);
      }
      throw new SqlException(
          SqlState.UNDEFINED_FUNCTION,
          signature.parameters() == null
              ? "could not find a " + kindName + " named \"" + name + "\""
              : kindName + " " + describeSignature(resolver, signature) + " does not exist");
    }
    RoutineDefinition routine = matches.getFirst();
    if (!hasKind(routine, kind)) {
      throw new SqlException(
          SqlState.WRONG_OBJECT_TYPE,
          kind == ObjectKind.AGGREGATE
              ? "function " + describeSignature(resolver, signature) + " is not an aggregate"
              : describeSignature(resolver, signature) + " is not a " + kindName);
    }
    return routine;
  }

  /**
   * Returns the visible routines that {@code signature} fits; without parameters, of {@code kind}.
   */
  public static List<RoutineDefinition> findMatches(
      NameResolver resolver, ObjectKind kind, RoutineStatement.Signature signature) {
    Map<List<Integer>, RoutineDefinition> visible = new LinkedHashMap<>();
    resolver
        .findRoutines(signature.name())
        .forEach(routine -> visible.putIfAbsent(routine.listInputTypeOids(), routine));
    List<RoutineStatement.Parameter> parameters = signature.parameters();
    if (parameters == null) {
      return visible.values().stream().filter(routine -> hasKind(routine, kind)).toList();
    }
    List<Integer> typeOids =
        resolveInputTypes(resolver, parameters).stream().map(DataType::getDeclaredOid).toList();
    // Without modes, the list may also include the outputs of a procedure, as the standard says.
    boolean mayListOutputs =
        (kind == ObjectKind.PROCEDURE || kind == ObjectKind.ROUTINE)
            && parameters.stream().allMatch(parameter -> parameter.mode() == null);
    return visible.values().stream()
        .filter(routine ->
            routine.listInputTypeOids().equals(typeOids)
                || (mayListOutputs
                    && routine.parameters().stream()
                        .map(RoutineDefinition.Parameter::typeOid)
                        .toList()
                        .equals(typeOids)))
        .toList();
  }

  static boolean hasKind(RoutineDefinition routine, ObjectKind kind) {
    return switch (kind) {
      case FUNCTION -> !routine.isProcedure();
      case PROCEDURE -> routine.isProcedure();
      case AGGREGATE -> routine.kind() == RoutineDefinition.Kind.AGGREGATE;
      default -> true;
    };
  }

  public static List<Signature> findBuiltIns(
      ExecutionContext context, RoutineStatement.Signature signature) {
    QualifiedName name = signature.name();
    List<RoutineStatement.Parameter> parameters = signature.parameters();
    return context.getEnvironment().functions().findOverloads(name.name()).stream()
        .map(FunctionDefinition::signature)
        .filter(_ -> name.schema() == null || name.schema().equals("pg_catalog"))
        .filter(builtIn ->
            parameters == null
                || builtIn
                    .getParameterTypes()
                    .equals(resolveInputTypes(context.createResolver(), parameters)))
        .toList();
  }

  private static List<DataType> resolveInputTypes(
      NameResolver resolver, List<RoutineStatement.Parameter> parameters) {
    return parameters.stream()
        .filter(parameter -> parameter.mode() != ParameterMode.OUT)
        .map(parameter -> resolveType(resolver, parameter.type()))
        .toList();
  }

  /** As in PostgreSQL, a routine ignores the modifiers of its types. */
  static DataType resolveType(NameResolver resolver, RoutineStatement.TypeReference reference) {
    if (reference.name() != null) {
      return resolver.resolveType(reference.name()).withoutTypmod();
    }
    List<String> names = reference.column();
    Relation relation =
        resolver.resolveRelation(
            Identifiers.toQualifiedName(names.subList(0, names.size() - 1), Position.NONE));
    return relation.columns().get(relation.resolveColumn(names.getLast())).type().withoutTypmod();
  }

  private static String describeSignature(
      NameResolver resolver, RoutineStatement.Signature signature) {
    return resolveInputTypes(
            resolver, Objects.requireNonNullElse(signature.parameters(), List.of()))
        .stream()
        .map(DataType::toString)
        .collect(Collectors.joining(", ", signature.name() + "(", ")"));
  }
}
