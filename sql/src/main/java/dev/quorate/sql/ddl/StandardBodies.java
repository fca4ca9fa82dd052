package dev.quorate.sql.ddl;

import dev.quorate.sql.ast.DataStatement;
import dev.quorate.sql.ast.Expr;
import dev.quorate.sql.ast.FromItem;
import dev.quorate.sql.ast.QualifiedName;
import dev.quorate.sql.ast.Trees;
import dev.quorate.sql.ast.TypeName;
import dev.quorate.sql.ast.With;
import dev.quorate.sql.binder.Binder;
import dev.quorate.sql.binder.BindingTrace;
import dev.quorate.sql.binder.NameTranslator;
import dev.quorate.sql.binder.TypedLiteral;
import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.catalog.CatalogObject;
import dev.quorate.sql.catalog.NameResolver;
import dev.quorate.sql.catalog.Relation;
import dev.quorate.sql.catalog.RoutineDefinition;
import dev.quorate.sql.catalog.RoutineTypes;
import dev.quorate.sql.catalog.Schema;
import dev.quorate.sql.catalog.SchemaObject;
import dev.quorate.sql.dml.DmlPlanner;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.parser.Identifiers;
import dev.quorate.sql.parser.ParsedStatement;
import dev.quorate.sql.parser.Parser;
import dev.quorate.sql.routine.SqlLanguage;
import dev.quorate.sql.routine.SqlParameters;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.runtime.ResolvedRoutine;
import dev.quorate.sql.type.DataType;
import dev.quorate.sql.type.Types;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The bodies RETURN and BEGIN ATOMIC, whose names are resolved at creation. Their stored text is
 * the user's, with a schema inserted before each name that the search path resolved.
 */
final class StandardBodies {
  private static final Pattern QUALIFIER =
      Pattern.compile("(\"(?:[^\"]|\"\")++\"|[\\w$\\P{ASCII}]++)\\s*\\.\\s*");
  private static final Pattern STRING = Pattern.compile("(?:'[^']*+')++");
  private static final Pattern STAR = Pattern.compile("(?:" + QUALIFIER + ")*\\*");
  private static final Pattern TABLE_KEYWORD =
      Pattern.compile("table\\b", Pattern.CASE_INSENSITIVE);
  private static final Pattern KEY_CLAUSE =
      Pattern.compile("group|constraint", Pattern.CASE_INSENSITIVE);

  private final ExecutionContext context;
  private final SqlParameters parameters;
  private final Set<Integer> usedOids = new TreeSet<>();

  private StandardBodies(ExecutionContext context, RoutineDefinition routine) {
    this.context = context;
    parameters = new SqlParameters(ResolvedRoutine.ofDeclaration(routine, context));
  }

  static RoutineDefinition resolveNames(DdlContext context, RoutineDefinition routine) {
    StandardBodies resolver = new StandardBodies(context.createExecutionContext(), routine);
    List<String> statements = new ArrayList<>();
    try {
      for (ParsedStatement parsed : Parser.parseStandardBody(routine.body().source())) {
        String text =
            resolver.removeDatabaseNames(
                resolver.qualifyNames(resolver.resolveLiterals(parsed.text())));
        boolean isReturn =
            routine
                .body()
                .source()
                .regionMatches(true, parsed.offset(), "return", 0, "return".length());
        statements.add(isReturn ? "RETURN" + text.substring("SELECT".length()) : text);
      }
    } catch (SqlException e) {
      throw e.without(SqlException.Field.POSITION);
    }
    String source =
        routine.body().source().regionMatches(true, 0, "return", 0, "return".length())
            ? statements.getFirst()
            : statements.stream()
                .map(text -> " " + text + ";\n")
                .collect(Collectors.joining("", "BEGIN ATOMIC\n", "END"));
    return routine.withCode(
        routine.parameters(), routine.body().withSource(source, List.copyOf(resolver.usedOids)));
  }

  /**
   * Returns {@code routine} with its own name before each name of its body that denotes a parameter
   * in {@code expected}, and no longer does in {@code actual}, since a new column takes precedence.
   */
  static RoutineDefinition qualifyCapturedParameters(
      RoutineDefinition routine, BindingTrace expected, BindingTrace actual) {
    StringBuilder source = new StringBuilder(routine.body().source());
    expected.getParameterOffsets().stream()
        .filter(offset -> !actual.getParameterOffsets().contains(offset))
        .sorted(Comparator.reverseOrder())
        .forEach(offset -> source.insert(offset, Identifiers.quote(routine.name()) + "."));
    return replaceSource(routine, source.toString());
  }

  /**
   * Returns {@code routine} with the columns of {@code expected} in place of each star of its body
   * that has others in {@code actual}. PostgreSQL does that for every star, at creation.
   */
  static RoutineDefinition expandChangedStars(
      RoutineDefinition routine, BindingTrace expected, BindingTrace actual) {
    StringBuilder source = new StringBuilder(routine.body().source());
    new TreeMap<>(expected.getStarColumnsByOffset())
        .reversed()
        .forEach((offset, columns) -> {
          if (columns.equals(actual.getStarColumnsByOffset().get(offset))) {
            return;
          }
          String list = " " + String.join(", ", columns) + " ";
          Matcher star = STAR.matcher(source).region(offset, source.length());
          if (star.lookingAt()) {
            source.replace(offset, star.end(), list);
          } else if (star.usePattern(TABLE_KEYWORD).region(offset, source.length()).lookingAt()) {
            source.replace(offset, star.end(), "SELECT" + list + "FROM");
          }
        });
    return replaceSource(routine, source.toString());
  }

  /**
   * Returns {@code routine} with a body of equal meaning that neither a new column nor a new
   * overload makes ambiguous. It qualifies the columns of {@code expected} that have one of {@code
   * newColumnNames}, and gives a signature to the {@code regproc} constants that need one.
   */
  static RoutineDefinition disambiguateNames(
      RoutineDefinition routine,
      BindingTrace expected,
      Set<String> newColumnNames,
      NameTranslator translator) {
    String text = routine.body().source();
    StringBuilder source = new StringBuilder(text);
    SortedMap<Integer, Runnable> editsByOffset = new TreeMap<>(Comparator.reverseOrder());
    expected
        .getQualifiedColumnsByOffset()
        .forEach((offset, column) -> {
          if (newColumnNames.contains(column.name())) {
            String prefix = " " + Identifiers.quote(Objects.requireNonNull(column.schema())) + ".";
            editsByOffset.put(offset, () -> source.insert(offset, prefix));
          }
        });
    for (var parsed : Parser.parseStandardBody(text)) {
      for (Expr.Cast cast : Trees.findAll(parsed.statement(), Expr.Cast.class)) {
        String operand = translator.findUnambiguousOperand(cast);
        if (operand != null) {
          int offset = cast.operand().position().offset();
          Matcher literal = STRING.matcher(text).region(offset, text.length());
          if (literal.lookingAt()) {
            editsByOffset.put(offset, () -> source.replace(offset, literal.end(), operand));
          }
        }
      }
    }
    editsByOffset.values().forEach(Runnable::run);
    return replaceSource(routine, source.toString());
  }

  /** Returns {@code routine} with its name for each {@code oldName} that qualifies a parameter. */
  static RoutineDefinition renameQualifiers(
      RoutineDefinition routine, String oldName, BindingTrace expected) {
    StringBuilder source = new StringBuilder(routine.body().source());
    for (int offset : new TreeSet<>(expected.getParameterOffsets()).reversed()) {
      Matcher qualifier = QUALIFIER.matcher(source).region(offset, source.length());
      if (qualifier.lookingAt()
          && List.of(oldName).equals(Identifiers.splitIdentifiers(qualifier.group(1), '.'))) {
        source.replace(offset, qualifier.end(1), Identifiers.quote(routine.name()));
      }
    }
    return replaceSource(routine, source.toString());
  }

  private static RoutineDefinition replaceSource(RoutineDefinition routine, String source) {
    RoutineDefinition.Body body = routine.body();
    return routine.withCode(routine.parameters(), body.withSource(source, body.usedOids()));
  }

  /**
   * Refuses an overload that the text of a body would call. The body itself keeps its routines, but
   * its dump would not.
   */
  static void checkOverloads(DdlContext context) {
    Catalog catalog = context.getCatalog();
    Set<Integer> overloadedOids = new HashSet<>();
    for (int oid : context.editor.getEditedOids()) {
      RoutineDefinition edited = catalog.find(RoutineDefinition.class, oid);
      if (edited != null) {
        catalog.findRoutines(edited.schemaOid(), edited.name()).stream()
            .map(RoutineDefinition::oid)
            .filter(otherOid -> otherOid != oid)
            .forEach(overloadedOids::add);
      }
    }
    if (overloadedOids.isEmpty()) {
      return;
    }
    Catalog original = context.editor.getOriginal();
    for (RoutineDefinition routine : catalog.list(RoutineDefinition.class)) {
      RoutineDefinition old = original.find(RoutineDefinition.class, routine.oid());
      if (old != null
          && routine.body().isStandard()
          && old.body().equals(routine.body())
          && !Collections.disjoint(routine.body().usedOids(), overloadedOids)
          && !denotesOwnCalls(context, catalog, routine)
          && denotesOwnCalls(context, original, old)) {
        throw new SqlException(
                SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
                "the overload would change the meaning of the body of %s %s"
                    .formatted(routine.getKindName(), routine.name()))
            .with(
                SqlException.Field.HINT,
                "Cast the arguments of its call to the types of the parameters.");
      }
    }
  }

  /** Checks the body of {@code routine} without the keys and triggers that only its runs need. */
  static void requireValid(RoutineDefinition routine, ExecutionContext context) {
    ExecutionContext binding = context.forBindingOnly();
    SqlException error =
        MeaningCheck.findError(
            binding,
            trace -> SqlLanguage.bindStandardBody(routine, binding, trace, false),
            new BindingTrace());
    if (error != null) {
      throw error.without(SqlException.Field.POSITION);
    }
  }

  /** Returns the OIDs of the constraints without which the body of {@code routine} is invalid. */
  static Set<Integer> findKeyOids(RoutineDefinition routine, ExecutionContext context) {
    BindingTrace meaning = new BindingTrace();
    return routine.body().isStandard()
            && KEY_CLAUSE.matcher(routine.body().source()).find()
            && MeaningCheck.bindsBody(context.forBindingOnly(), routine, meaning)
        ? meaning.getKeyOids()
        : Set.of();
  }

  /** Returns whether the body of {@code routine} names the column {@code item}. */
  static boolean namesColumn(
      RoutineDefinition routine, Dependencies.Item item, ExecutionContext context) {
    BindingTrace meaning = new BindingTrace();
    return routine.body().isStandard()
        && routine.body().usedOids().contains(item.oid())
        && MeaningCheck.bindsBody(context.forBindingOnly(), routine, meaning)
        && meaning.namesColumn(item.oid(), item.partId());
  }

  /** Returns whether the text of the body of {@code routine} denotes the routines that it runs. */
  private static boolean denotesOwnCalls(
      DdlContext context, Catalog catalog, RoutineDefinition routine) {
    ExecutionContext binding = MeaningCheck.createBindingContext(context, catalog);
    BindingTrace expected = new BindingTrace();
    BindingTrace actual = new BindingTrace();
    return MeaningCheck.bindsBody(binding, routine, expected)
        && MeaningCheck.findError(
                binding,
                trace -> SqlLanguage.bindStandardBody(routine, binding, trace, true),
                actual)
            == null
        && actual.hasSameMeaning(expected);
  }

  /**
   * Refuses to drop a column of {@code relation} if a body may take its columns by position, where
   * the later ones would replace it. {@code typeUsers} have its row type.
   */
  static void checkDroppedColumn(
      DdlContext context, Relation relation, List<CatalogObject> typeUsers) {
    ExecutionContext execution = context.createExecutionContext();
    Set<Integer> changedOids = new HashSet<>(Set.of(relation.oid()));
    typeUsers.forEach(user -> changedOids.add(user.oid()));
    for (RoutineDefinition routine : context.getCatalog().list(RoutineDefinition.class)) {
      if (!routine.body().isStandard()) {
        continue;
      }
      Set<Integer> usedOids = new HashSet<>(RoutineDependencies.findUsedOids(routine, execution));
      for (int oid : routine.body().usedOids()) {
        RoutineDefinition called = context.getCatalog().find(RoutineDefinition.class, oid);
        if (called != null) {
          usedOids.addAll(RoutineDependencies.findUsedOids(called, execution));
        }
      }
      if (!Collections.disjoint(usedOids, changedOids)
          && Parser.parseStandardBody(routine.body().source()).stream()
              .flatMap(parsed -> Trees.findAll(parsed.statement(), Object.class).stream())
              .anyMatch(node -> isPositional(node, relation))) {
        throw new SqlException(
            SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
            "cannot drop a column of \"%s\" because the body of %s %s takes columns by position"
                .formatted(relation.name(), routine.getKindName(), routine.name()));
      }
    }
  }

  private static boolean isPositional(Object node, Relation relation) {
    return switch (node) {
      case Expr.Star _ -> true;
      case Expr.FieldSelect select -> select.field() == null;
      case FromItem.Alias alias -> !alias.columnNames().isEmpty();
      case FromItem.Join join -> join.natural();
      case DataStatement.Insert insert ->
          insert.columns().isEmpty()
              && insert.source() != null
              && insert.table().name().name().equals(relation.name());
      default -> false;
    };
  }

  private Binder bindStatement(DataStatement statement, NameResolver resolver) {
    context.setVariables(parameters);
    Binder binder = DmlPlanner.createBinder(context, resolver, parameters.getTypes());
    binder.enableVariables();
    binder.ignoreWriteMechanisms();
    binder.planStatement(statement);
    return binder;
  }

  private static DataStatement parseStatement(String text) {
    return (DataStatement) Parser.parseScript(text).getFirst().statement();
  }

  /** Fixes the literals that depend on the session, such as the sequence of {@code nextval}. */
  private String resolveLiterals(String text) {
    DataStatement statement = parseStatement(text);
    NameResolver resolver = context.createResolver();
    Map<Integer, String> valuesByOffset = new HashMap<>();
    for (TypedLiteral typed :
        bindStatement(statement, resolver).findContextualLiterals(statement)) {
      String value = typed.literal().text();
      DataType type = typed.types().getFirst();
      if (!Types.isOidAlias(type.stripArray())) {
        value = typed.resolveText(context);
      } else if (!value.chars().allMatch(Character::isDigit)) {
        value = resolveAlias(type, value);
      }
      valuesByOffset.put(typed.literal().position().offset(), value);
    }
    return Parser.replaceStrings(text, valuesByOffset);
  }

  /** Returns the literal {@code text} of an OID alias {@code type}, for any search path. */
  private String resolveAlias(DataType type, String text) {
    Catalog catalog = context.getCatalog();
    Object value = type.parseText(text, context);
    if (value instanceof Long oid) {
      CatalogObject object = catalog.find(CatalogObject.class, oid.intValue());
      DataType named = type.is(Types.REGTYPE) ? catalog.findType(oid.intValue()) : null;
      if (named != null) {
        return qualifyType(named);
      }
      if (object instanceof Relation relation) {
        return qualifyName(relation, relation.schemaOid());
      }
      if (object instanceof RoutineDefinition routine) {
        String name = qualifyName(routine, routine.schemaOid());
        return type.is(Types.REGPROC)
            ? name
            : routine.listInputTypeOids().stream()
                .map(typeOid -> qualifyType(RoutineTypes.getType(catalog, typeOid)))
                .collect(Collectors.joining(",", name + "(", ")"));
      }
    }
    return type.formatText(value, context.forStoredExpressions());
  }

  private String qualifyType(DataType type) {
    SchemaObject definition = context.getCatalog().findTypeDefinition(type);
    return definition == null
        ? type.getDisplayName()
        : qualifyName(definition, definition.schemaOid()) + (type.isSubarray() ? "[]" : "");
  }

  private String qualifyName(CatalogObject object, int schemaOid) {
    return Identifiers.quote(QualifiedName.of(recordUse(object, schemaOid), object.name()));
  }

  private String qualifyNames(String text) {
    DataStatement statement = parseStatement(text);
    NameResolver resolver = context.createResolver();
    Binder binder = bindStatement(statement, resolver);
    // The null value marks a name that stays as it is.
    IdentityHashMap<QualifiedName, @Nullable String> schemasByName = new IdentityHashMap<>();
    for (Object node : Trees.findAll(statement, Object.class)) {
      switch (node) {
        case Expr.FunctionCall call when binder.isCast(call) ->
            schemasByName.put(call.name(), findTypeSchema(call.name(), resolver));
        case Expr.FunctionCall call -> {
          RoutineDefinition routine = binder.findRoutine(call);
          schemasByName.put(
              call.name(), routine == null ? null : recordUse(routine, routine.schemaOid()));
        }
        case TypeName type -> schemasByName.put(type.name(), findTypeSchema(type.name(), resolver));
        case Expr.Collate collate -> schemasByName.put(collate.collation(), null);
        case QualifiedName name when !schemasByName.containsKey(name) ->
            schemasByName.put(name, findRelationSchema(name, statement, resolver));
        default -> {}
      }
    }
    SortedMap<Integer, String> prefixesByOffset = new TreeMap<>(Comparator.reverseOrder());
    schemasByName.forEach((name, schema) -> {
      if (schema != null && name.schema() == null) {
        prefixesByOffset.put(name.position().offset(), Identifiers.quote(schema) + ".");
      }
    });
    StringBuilder result = new StringBuilder(text);
    prefixesByOffset.forEach(result::insert);
    return result.toString();
  }

  /**
   * The database can be renamed or copied. Binding has checked that {@code text} names no other.
   */
  private String removeDatabaseNames(String text) {
    TreeSet<Integer> offsets = new TreeSet<>();
    for (Object node : Trees.findAll(parseStatement(text), Object.class)) {
      switch (node) {
        case QualifiedName name when name.database() != null ->
            offsets.add(name.position().offset());
        case Expr.ColumnRef column when column.names().size() == 4 ->
            offsets.add(column.position().offset());
        case Expr.Star star when star.qualifier().size() == 3 ->
            offsets.add(star.position().offset());
        default -> {}
      }
    }
    List<String> databaseName = List.of(context.getCatalog().getDatabase().name());
    StringBuilder result = new StringBuilder(text);
    for (int offset : offsets.tailSet(0, true).reversed()) {
      Matcher qualifier = QUALIFIER.matcher(text).region(offset, text.length());
      if (qualifier.lookingAt()
          && databaseName.equals(Identifiers.splitIdentifiers(qualifier.group(1), '.'))) {
        // A quoted name needs no space after a keyword.
        result.replace(offset, qualifier.end(), text.charAt(offset) == '"' ? " " : "");
      }
    }
    return result.toString();
  }

  private @Nullable String findRelationSchema(
      QualifiedName name, DataStatement statement, NameResolver resolver) {
    Relation relation =
        resolver
            .getResolvedRelations()
            .get(
                name.schema() == null ? List.of(name.name()) : List.of(name.schema(), name.name()));
    if (relation == null) {
      return null;
    }
    if (name.schema() == null
        && Trees.findAll(statement, With.Cte.class).stream()
            .anyMatch(cte -> cte.name().equals(name.name()))) {
      throw SqlException.unsupported(
          "\"" + name + "\" as both a table and a WITH query in an unquoted SQL function body");
    }
    return recordUse(relation, relation.schemaOid());
  }

  private @Nullable String findTypeSchema(QualifiedName name, NameResolver resolver) {
    DataType type = resolver.findType(name);
    CatalogObject object = type == null ? null : context.getCatalog().findTypeDefinition(type);
    if (object == null) {
      return null;
    }
    return resolver.getPathSchemas(true).stream()
        .filter(schema ->
            name.schema() != null
                || resolver.findType(QualifiedName.of(schema.name(), name.name())) != null)
        .map(schema -> recordUse(object, schema.oid()))
        .findFirst()
        .orElseThrow();
  }

  /** Returns the name of the schema {@code schemaOid}. */
  private String recordUse(CatalogObject object, int schemaOid) {
    if (object instanceof Relation relation && relation.isTemporary()) {
      throw SqlException.unsupported("a temporary table in an unquoted SQL function body");
    }
    usedOids.add(object.oid());
    return context.getCatalog().get(Schema.class, schemaOid).name();
  }
}
