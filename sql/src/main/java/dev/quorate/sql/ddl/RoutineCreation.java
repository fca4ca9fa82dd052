package dev.quorate.sql.ddl;

import static dev.quorate.sql.ddl.RoutineParameters.createError;

import dev.quorate.sql.ast.DdlStatement.ObjectKind;
import dev.quorate.sql.ast.RoutineStatement;
import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.catalog.ClusterVersion;
import dev.quorate.sql.catalog.DefaultPrivileges;
import dev.quorate.sql.catalog.InstalledExtension;
import dev.quorate.sql.catalog.RoutineDefinition;
import dev.quorate.sql.catalog.RoutineDefinition.Parameter;
import dev.quorate.sql.catalog.RoutineTypes;
import dev.quorate.sql.catalog.Schema;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.function.PolymorphicTypes;
import dev.quorate.sql.function.Signature;
import dev.quorate.sql.function.Volatility;
import dev.quorate.sql.routine.SqlLanguage;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.runtime.ResolvedRoutine;
import dev.quorate.sql.runtime.RoutineInvoker;
import dev.quorate.sql.runtime.RoutineSettings;
import dev.quorate.sql.type.DataType;
import dev.quorate.sql.type.TypeCategory;
import dev.quorate.sql.type.Types;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** CREATE FUNCTION and CREATE PROCEDURE. */
final class RoutineCreation {
  private RoutineCreation() {}

  static void create(DdlContext context, RoutineStatement.Create statement) {
    context.getCatalog().requireClusterVersion(ClusterVersion.V4, statement.getCommand());
    if (statement.kind() == ObjectKind.AGGREGATE) {
      AggregateCreation.create(context, statement);
      return;
    }
    Schema schema = context.createResolver().resolveCreationSchema(statement.name());
    RoutineDefinition.Body body = createBody(context, statement);
    boolean isProcedure = statement.kind() == ObjectKind.PROCEDURE;
    RoutineParameters parameters =
        new RoutineParameters(context, statement.parameters(), isProcedure);
    RoutineDefinition routine =
        new RoutineDefinition(
            0,
            schema.oid(),
            statement.name().name(),
            context.createAcl(schema, DefaultPrivileges.Target.FUNCTIONS),
            isProcedure ? RoutineDefinition.Kind.PROCEDURE : RoutineDefinition.Kind.FUNCTION,
            parameters.getParameters(),
            parameters.resolveResultType(statement.resultType()).getDeclaredOid(),
            statement.returnsSet(),
            body,
            RoutineAttributes.createDefaults(statement.returnsSet()));
    routine = RoutineAttributes.applyClauses(context, routine, statement.clauses());
    routine = chooseRules(context.getCatalog(), routine);
    checkPseudoTypes(context.getCatalog(), routine);
    if (body.isStandard()) {
      routine = StandardBodies.resolveNames(context, routine);
    }
    routine = store(context, routine, statement.orReplace());
    ExecutionContext execution = context.createExecutionContext();
    if (execution.getSession().getSettings().get("check_function_bodies").equals("on")) {
      // The body may call the routine itself.
      context.editor.publish();
      validate(routine, context.createExecutionContext());
    } else if (body.isStandard()) {
      context.editor.publish();
      StandardBodies.requireValid(routine, context.createExecutionContext());
    }
  }

  /** Turns the comment of a dump into the mark, and fixes the operand types of a standard body. */
  private static RoutineDefinition chooseRules(Catalog catalog, RoutineDefinition routine) {
    boolean isVersion5 = catalog.getClusterVersion().isAtLeast(ClusterVersion.V5);
    if (routine.body().source().startsWith(RoutineStatement.VERSION_4_COMMENT)) {
      routine = removeComment(routine, RoutineStatement.VERSION_4_COMMENT);
      if (isVersion5) {
        routine = routine.withAttributes(routine.attributes().withVersion4Rules());
      }
    }
    if (!routine.body().isStandard()) {
      return routine;
    }
    boolean usesBaseTypes = !routine.mayHaveStoredResults();
    if (routine.body().source().startsWith(RoutineStatement.BASE_TYPES_COMMENT)) {
      routine = removeComment(routine, RoutineStatement.BASE_TYPES_COMMENT);
      usesBaseTypes = true;
    } else if (routine.body().source().startsWith(RoutineStatement.DOMAIN_TYPES_COMMENT)) {
      routine = removeComment(routine, RoutineStatement.DOMAIN_TYPES_COMMENT);
      usesBaseTypes = false;
    }
    return isVersion5 && usesBaseTypes
        ? routine.withCode(routine.parameters(), routine.body().withBaseTypes())
        : routine;
  }

  private static RoutineDefinition removeComment(RoutineDefinition routine, String comment) {
    RoutineDefinition.Body body = routine.body();
    return routine.withCode(
        routine.parameters(),
        body.withSource(body.source().substring(comment.length()), body.usedOids()));
  }

  /** Stores {@code routine}, whose OID is ignored, and returns it with its OID. */
  static RoutineDefinition store(DdlContext context, RoutineDefinition routine, boolean orReplace) {
    RoutineDefinition old = findSameSignature(context.getCatalog(), routine);
    if (old != null) {
      if (!orReplace) {
        throw new SqlException(
            SqlState.DUPLICATE_FUNCTION,
            "function \"" + old.name() + "\" already exists with same argument types");
      }
      RoutineLookup.requireOwner(context, old);
      checkReplacement(context, old, routine);
    }
    RoutineDefinition stored =
        old == null
            ? routine.withOid(context.editor.allocateId())
            : routine.withOid(old.oid()).withAcl(old.acl());
    ExecutionContext before = context.createExecutionContext().forStoredExpressions();
    context.editor.put(stored);
    if (old == null
        && before.getCatalog().findRoutines(stored.schemaOid(), stored.name()).size() == 1) {
      // The first overload makes a regproc constant ambiguous.
      ObjectAlteration.translateNames(context, before, List.of(stored.name()), false);
    }
    return stored;
  }

  /** Stores a function whose code is in the server, and returns its OID. */
  static int storeNative(
      DdlContext context,
      Schema schema,
      Signature signature,
      String language,
      Volatility volatility) {
    List<Parameter> parameters =
        signature.parameters().stream()
            .map(parameter ->
                signature.isVariadic()
                    ? new Parameter(
                        parameter.name(),
                        RoutineDefinition.Mode.VARIADIC,
                        parameter.type().getArrayOid(),
                        null)
                    : new Parameter(
                        parameter.name(),
                        RoutineDefinition.Mode.IN,
                        parameter.type().getDeclaredOid(),
                        null))
            .toList();
    RoutineDefinition routine =
        new RoutineDefinition(
            0,
            schema.oid(),
            signature.name(),
            context
                .getCatalog()
                .createAcl(
                    Catalog.BOOTSTRAP_ROLE_OID, schema.oid(), DefaultPrivileges.Target.FUNCTIONS),
            RoutineDefinition.Kind.FUNCTION,
            parameters,
            signature.resultType().getOid(),
            false,
            new RoutineDefinition.Body(language, signature.name(), false, List.of()),
            new RoutineDefinition.Attributes(
                volatility,
                language.equals(InstalledExtension.LANGUAGE),
                false,
                false,
                's',
                1,
                0,
                Map.of()));
    return store(context, routine, false).oid();
  }

  static @Nullable RoutineDefinition findSameSignature(Catalog catalog, RoutineDefinition routine) {
    return catalog.findRoutines(routine.schemaOid(), routine.name()).stream()
        .filter(other -> other.listInputTypeOids().equals(routine.listInputTypeOids()))
        .findFirst()
        .orElse(null);
  }

  /** Checks the body under the routine's own settings. */
  static void validate(RoutineDefinition routine, ExecutionContext context) {
    RoutineSettings settings = RoutineSettings.apply(routine.attributes().settings(), context);
    try {
      context
          .getEnvironment()
          .routines()
          .resolveLanguage(routine.body().language())
          .validate(ResolvedRoutine.ofDeclaration(routine, context), context);
    } finally {
      if (settings != null) {
        settings.restore();
      }
    }
  }

  private static RoutineDefinition.Body createBody(
      DdlContext context, RoutineStatement.Create statement) {
    String standardBody = statement.standardBody();
    String language = statement.clauses().findValue("language");
    if (language == null && standardBody == null) {
      throw createError("no language specified");
    }
    language = Objects.requireNonNullElse(language, SqlLanguage.NAME);
    context.createExecutionContext().getEnvironment().routines().resolveLanguage(language);
    String source = statement.clauses().findValue("as");
    if (standardBody != null) {
      if (source != null) {
        throw createError("duplicate function body specified");
      }
      if (!language.equals(SqlLanguage.NAME)) {
        throw createError("inline SQL function body only valid for language SQL");
      }
      return new RoutineDefinition.Body(language, standardBody, true, List.of());
    }
    if (source == null) {
      throw createError("no function body specified");
    }
    if (statement.clauses().options().stream().anyMatch(option -> option.names().size() > 1)) {
      throw createError("only one AS item needed for language \"" + language + "\"");
    }
    return new RoutineDefinition.Body(language, source, false, List.of());
  }

  private static void checkPseudoTypes(Catalog catalog, RoutineDefinition routine) {
    boolean isSql = routine.body().language().equals(SqlLanguage.NAME);
    DataType resultType = RoutineTypes.getType(catalog, routine.resultTypeOid());
    if (isUnusable(resultType)
        && !resultType.is(Types.VOID)
        && (isSql || !resultType.is(Types.TRIGGER))) {
      throw createPseudoTypeError(isSql, "return type " + resultType);
    }
    for (Parameter parameter : routine.parameters()) {
      DataType type = RoutineTypes.getType(catalog, parameter.typeOid());
      if (isUnusable(type) || (isSql && type.is(Types.RECORD) && parameter.mode().isInput())) {
        throw createPseudoTypeError(
            isSql, (isSql ? "have arguments of type " : "accept type ") + type);
      }
      if (routine.body().isStandard() && PolymorphicTypes.isPolymorphic(type)) {
        throw createError(
            "SQL function with unquoted function body cannot have polymorphic arguments");
      }
    }
    if (resultType.is(Types.TRIGGER) && !routine.parameters().isEmpty()) {
      throw createError("trigger functions cannot have declared arguments");
    }
  }

  private static boolean isUnusable(DataType type) {
    return (type.getCategory() == TypeCategory.PSEUDO || type.is(Types.UNKNOWN))
        && !type.is(Types.RECORD)
        && !PolymorphicTypes.isPolymorphic(type);
  }

  private static SqlException createPseudoTypeError(boolean isSql, String action) {
    return isSql
        ? createError("SQL functions cannot " + action)
        : new SqlException(SqlState.FEATURE_NOT_SUPPORTED, "PL/pgSQL functions cannot " + action);
  }

  /** Stored calls of {@code old} must stay valid. */
  private static void checkReplacement(
      DdlContext context, RoutineDefinition old, RoutineDefinition routine) {
    if (old.kind() != routine.kind()) {
      throw new SqlException(SqlState.WRONG_OBJECT_TYPE, "cannot change routine kind")
          .with(
              SqlException.Field.DETAIL, "\"" + old.name() + "\" is a " + old.getKindName() + ".");
    }
    String problem = findIncompatibility(context.getCatalog(), old, routine);
    if (problem != null) {
      throw createError(problem)
          .with(
              SqlException.Field.HINT,
              "Use DROP %s %s first."
                  .formatted(
                      old.kind(),
                      RoutineInvoker.formatSignature(old, context.createExecutionContext())));
    }
  }

  private static @Nullable String findIncompatibility(
      Catalog catalog, RoutineDefinition old, RoutineDefinition routine) {
    if (old.isProcedure() && old.resultTypeOid() != routine.resultTypeOid()) {
      return "cannot change whether a procedure has output parameters";
    }
    if (old.returnsSet() != routine.returnsSet()
        || old.resultTypeOid() != routine.resultTypeOid()
        || !RoutineTypes.getResultType(catalog, old)
            .equals(RoutineTypes.getResultType(catalog, routine))) {
      return "cannot change return type of existing function";
    }
    Iterator<Parameter> inputs = routine.listInputs().iterator();
    for (Parameter oldInput : old.listInputs()) {
      Parameter input = inputs.next();
      if (!oldInput.name().isEmpty() && !oldInput.name().equals(input.name())) {
        return "cannot change name of input parameter \"" + oldInput.name() + "\"";
      }
      if (oldInput.defaultExpression() != null && input.defaultExpression() == null) {
        return "cannot remove parameter defaults from existing function";
      }
    }
    return null;
  }
}
