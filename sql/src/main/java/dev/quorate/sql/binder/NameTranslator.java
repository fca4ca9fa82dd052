package dev.quorate.sql.binder;

import dev.quorate.sql.ast.Expr;
import dev.quorate.sql.ast.QualifiedName;
import dev.quorate.sql.ast.Trees;
import dev.quorate.sql.ast.TypeName;
import dev.quorate.sql.catalog.NameResolver;
import dev.quorate.sql.catalog.Relation;
import dev.quorate.sql.catalog.RoutineDefinition;
import dev.quorate.sql.catalog.Schema;
import dev.quorate.sql.catalog.SchemaObject;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.function.FunctionRegistry;
import dev.quorate.sql.parser.Parser;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.type.ArrayValue;
import dev.quorate.sql.type.DataType;
import dev.quorate.sql.type.Types;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Rewrites the names of catalog objects in a tree for another search path or catalog. */
public final class NameTranslator {
  private static final List<DataType> TRANSLATED_ALIAS_TYPES =
      List.of(
          Types.REGCLASS,
          Types.REGTYPE,
          Types.REGNAMESPACE,
          Types.REGROLE,
          Types.REGPROC,
          Types.REGPROCEDURE);

  private final ExecutionContext source;
  private final ExecutionContext target;
  private final NameResolver sourceNames;
  private final Set<Integer> namedOids = new HashSet<>();

  /** Names are resolved in {@code source}, and written so that {@code target} resolves them. */
  public NameTranslator(ExecutionContext source, ExecutionContext target) {
    this.source = source;
    this.target = target;
    this.sourceNames = source.createResolver();
  }

  /** Translates the types of {@code tree}, and constants such as {@code 'name'::regclass}. */
  public <T> T translate(T tree) {
    return Trees.rewrite(
        FunctionStyleCasts.convertCalls(tree, this::isCast),
        node ->
            switch (node) {
              case TypeName type -> translateType(type);
              case Expr.Cast cast -> translateConstant(cast);
              case Expr.FunctionCall call when RoutineDefinition.findStoredOid(call.name()) != 0 ->
                  translateCall(call);
              case Expr.FunctionCall call
                  when call.name().name().equals(FunctionRegistry.EXTENSION_FUNCTION) ->
                  Expr.FunctionCall.of(QualifiedName.of(call.name().name()), call.arguments());
              default -> node;
            });
  }

  /**
   * Returns the OIDs of the objects whose names {@link #translate} would rewrite in {@code tree}.
   */
  public static Set<Integer> findNamedOids(Object tree, ExecutionContext context) {
    NameTranslator translator = new NameTranslator(context, context);
    Trees.findAll(FunctionStyleCasts.convertCalls(tree, translator::isCast), TypeName.class)
        .forEach(translator::translateType);
    Trees.findAll(tree, Expr.Cast.class).forEach(translator::translateConstant);
    for (Expr.FunctionCall call : Trees.findAll(tree, Expr.FunctionCall.class)) {
      translator.namedOids.add(RoutineDefinition.findStoredOid(call.name()));
    }
    translator.namedOids.remove(0);
    return translator.namedOids;
  }

  /**
   * Returns whether {@code call} can only be a cast to a user's type. A routine's body, and text of
   * earlier releases, has casts in that syntax, which can also select a field.
   */
  private boolean isCast(Expr.FunctionCall call) {
    String name = call.name().name();
    if (call.arguments().size() != 1
        || RoutineDefinition.findStoredOid(call.name()) != 0
        || !source.getEnvironment().functions().findOverloads(name).isEmpty()
        || !sourceNames.findRoutines(call.name()).isEmpty()) {
      return false;
    }
    DataType type = sourceNames.findType(call.name());
    return type != null
        && !type.isComposite()
        && source.getCatalog().findTypeDefinition(type) != null
        && (call.name().schema() != null
            || call.arguments().getFirst() instanceof Expr.Literal
            || source.getCatalog().list(Relation.class).stream()
                .flatMap(relation -> relation.columns().stream())
                .noneMatch(column -> column.name().equals(name)));
  }

  /** A stored name holds in every catalog, so only a session needs another. */
  private Expr translateCall(Expr.FunctionCall call) {
    RoutineDefinition routine =
        target
            .getCatalog()
            .find(RoutineDefinition.class, RoutineDefinition.findStoredOid(call.name()));
    return routine == null || target.isForStoredExpressions()
        ? call
        : call.withName(getVisibleName(routine, target));
  }

  /** Returns the name of {@code routine}, with its schema unless the search path finds it. */
  public static QualifiedName getVisibleName(RoutineDefinition routine, ExecutionContext context) {
    List<Integer> typeOids = routine.listInputTypeOids();
    boolean isVisible =
        context.createResolver().findRoutines(QualifiedName.of(routine.name())).stream()
                .filter(overload -> overload.listInputTypeOids().equals(typeOids))
                .limit(1)
                .anyMatch(overload -> overload.oid() == routine.oid())
            && context.getEnvironment().functions().findOverloads(routine.name()).stream()
                .noneMatch(builtIn ->
                    builtIn.signature().getParameterTypes().stream()
                        .map(DataType::getOid)
                        .toList()
                        .equals(typeOids));
    return QualifiedName.of(
        isVisible ? null : context.getCatalog().get(Schema.class, routine.schemaOid()).name(),
        routine.name());
  }

  /** Returns the name of {@code type}, with its schema unless the search path finds it. */
  public static TypeName toTypeName(DataType type, ExecutionContext context) {
    return Parser.parseTypeName(
        Types.isBuiltIn(type)
            ? type.toString()
            : Types.REGTYPE.formatText((long) type.getDeclaredOid(), context));
  }

  private TypeName translateType(TypeName typeName) {
    DataType type = sourceNames.findType(typeName.name());
    if (type == null) {
      return typeName;
    }
    // "_name" is an array type.
    SchemaObject definition = target.getCatalog().findTypeDefinition(type);
    if (definition == null) {
      return typeName;
    }
    namedOids.add(definition.oid());
    QualifiedName name = QualifiedName.of(definition.name());
    DataType visible = target.createResolver().findType(name);
    if (visible == null || visible.getDeclaredOid() != definition.oid()) {
      name =
          QualifiedName.of(
              target.getCatalog().get(Schema.class, definition.schemaOid()).name(),
              definition.name());
    }
    return new TypeName(name, typeName.modifiers(), typeName.isArray() || type.isSubarray());
  }

  private Expr translateConstant(Expr.Cast cast) {
    DataType aliasType = Types.findByName(cast.type().name().name());
    if (aliasType == null
        || !TRANSLATED_ALIAS_TYPES.contains(aliasType)
        || !(cast.operand() instanceof Expr.Literal literal)
        || literal.kind() != Expr.LiteralKind.STRING) {
      return cast;
    }
    DataType type = cast.type().isArray() ? aliasType.getArrayType() : aliasType;
    Object value;
    try {
      value = type.parseText(literal.text(), source);
    } catch (SqlException droppedObject) {
      // Only a use of the expression reports it, so that other objects can be renamed and dumped.
      return cast;
    }
    Object[] oids = value instanceof ArrayValue array ? array.elements() : new Object[] {value};
    for (Object oid : oids) {
      if (oid != null) {
        namedOids.add(((Long) oid).intValue());
        DataType named =
            aliasType.is(Types.REGTYPE)
                ? source.getCatalog().findType(((Long) oid).intValue())
                : null;
        // An array type has no record of its own.
        SchemaObject definition =
            named == null ? null : source.getCatalog().findTypeDefinition(named);
        if (definition != null) {
          namedOids.add(definition.oid());
        }
      }
    }
    if (aliasType.is(Types.REGPROC)
        && Arrays.stream(oids).anyMatch(oid -> oid instanceof Long id && isOverloaded(id))) {
      DataType signatureType =
          type.isArray() ? Types.REGPROCEDURE.getArrayType() : Types.REGPROCEDURE;
      return createCast(createConstant(signatureType, value, literal, cast), type, cast);
    }
    return createConstant(type, value, literal, cast);
  }

  /**
   * Returns the SQL of a {@code regprocedure} constant that must replace the operand of {@code
   * cast}, if that is a {@code regproc} constant which is ambiguous in the target.
   */
  public @Nullable String findUnambiguousOperand(Expr.Cast cast) {
    return cast.operand() instanceof Expr.Literal
            && translateConstant(cast) instanceof Expr.Cast translated
            && translated.operand() instanceof Expr.Cast signature
            && signature.operand() instanceof Expr.Literal literal
        ? "('%s'::pg_catalog.regprocedure%s)"
            .formatted(literal.text().replace("'", "''"), signature.type().isArray() ? "[]" : "")
        : null;
  }

  private boolean isOverloaded(long routineOid) {
    RoutineDefinition routine = target.getCatalog().find(RoutineDefinition.class, (int) routineOid);
    return routine != null
        && target.getCatalog().findRoutines(routine.schemaOid(), routine.name()).size() > 1;
  }

  private Expr createConstant(DataType type, Object value, Expr.Literal old, Expr.Cast oldCast) {
    return createCast(
        new Expr.Literal(old.kind(), type.formatText(value, target), old.position()),
        type,
        oldCast);
  }

  private static Expr createCast(Expr operand, DataType type, Expr.Cast oldCast) {
    return new Expr.Cast(
        operand,
        new TypeName(QualifiedName.of(type.stripArray().getName()), List.of(), type.isArray()),
        oldCast.position());
  }
}
