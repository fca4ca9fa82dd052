package dev.quorate.sql.ddl;

import dev.quorate.sql.binder.BindingTrace;
import dev.quorate.sql.binder.NameTranslator;
import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.catalog.CatalogObject;
import dev.quorate.sql.catalog.EnumType;
import dev.quorate.sql.catalog.PublicationMember;
import dev.quorate.sql.catalog.Relation;
import dev.quorate.sql.catalog.Role;
import dev.quorate.sql.catalog.RoutineDefinition;
import dev.quorate.sql.catalog.Schema;
import dev.quorate.sql.catalog.SchemaObject;
import dev.quorate.sql.catalog.Table;
import dev.quorate.sql.catalog.Trigger;
import dev.quorate.sql.catalog.ViewDefinition;
import dev.quorate.sql.ddl.StoredDefinitions.Definition;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.routine.SqlLanguage;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.type.EnumLabel;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a schema change after which a stored text that it has left unchanged would not bind, or
 * would denote other objects, columns, fields or labels. See journal/definition-meanings.md.
 */
final class MeaningCheck {
  private static final Pattern WORD_SEPARATOR = Pattern.compile("\\W+");

  private final DdlContext context;
  private final ExecutionContext before;
  private final ExecutionContext after;

  /** The types whose fields or labels have changed, and all that has or returns such a type. */
  private final Set<Integer> changedTypeUserOids = new HashSet<>();

  /** The objects that existed before the statement, and that it has altered or dropped. */
  private final Set<Integer> alteredOids = new HashSet<>();

  /** The names that may have another meaning, divided by whether they are single words. */
  private final Set<String> changedWords = new HashSet<>();

  private final Set<String> otherChangedNames = new HashSet<>();
  private boolean renamesSchema;

  private MeaningCheck(DdlContext context) {
    this.context = context;
    before = createBindingContext(context, context.editor.getOriginal());
    after = createBindingContext(context, context.getCatalog());
    findChanges();
  }

  /** Returns a context in which neither a privilege nor a user's code decides the binding. */
  static ExecutionContext createBindingContext(DdlContext context, Catalog catalog) {
    return context.createExecutionContext().withCatalog(catalog).forBindingOnly();
  }

  /** Throws 2BP01 if the statement of {@code context} has changed the meaning of a definition. */
  static void checkChanges(DdlContext context) {
    MeaningCheck check = new MeaningCheck(context);
    if (check.alteredOids.isEmpty()
        && check.changedWords.isEmpty()
        && check.otherChangedNames.isEmpty()) {
      return;
    }
    // An altered object that keeps its name and its fields can only invalidate a body.
    Class<? extends CatalogObject> kind =
        check.changedWords.isEmpty() && check.otherChangedNames.isEmpty()
            ? RoutineDefinition.class
            : CatalogObject.class;
    for (CatalogObject old : check.before.getCatalog().list(kind)) {
      check.checkObject(old);
    }
  }

  private void findChanges() {
    Catalog original = before.getCatalog();
    context.editor.listChangedNames().forEach(this::addChangedName);
    for (int oid : context.editor.getEditedOids()) {
      CatalogObject old = original.find(CatalogObject.class, oid);
      CatalogObject object = after.getCatalog().find(CatalogObject.class, oid);
      if (old == null) {
        if (object instanceof RoutineDefinition routine
            && !original.findRoutines(routine.schemaOid(), routine.name()).isEmpty()) {
          // An overload makes a regproc literal ambiguous.
          addChangedName(routine.name());
        } else if (object instanceof SchemaObject added && mayHideArrayType(added)) {
          addChangedName(added.name());
        }
        continue;
      }
      alteredOids.add(oid);
      renamesSchema |= object instanceof Schema && !object.name().equals(old.name());
      if (changesValues(old, object)) {
        addTypeUser(old);
        original.listTypeUsers(old).forEach(this::addTypeUser);
      }
    }
    if (!changedTypeUserOids.isEmpty()) {
      original.list(RoutineDefinition.class).stream()
          .filter(routine ->
              !Collections.disjoint(
                  RoutineDependencies.findUsedOids(routine, before), changedTypeUserOids))
          .toList()
          .forEach(this::addTypeUser);
    }
  }

  /**
   * A body can spell the array type of {@code x} as {@code _x}, until an object takes that name.
   */
  private boolean mayHideArrayType(SchemaObject added) {
    return added.name().startsWith("_")
        && before.getCatalog().findTypeDefinition(added.schemaOid(), added.name().substring(1))
            != null;
  }

  /** Returns whether text that has a value of the type {@code old} can get another meaning. */
  static boolean changesValues(CatalogObject old, @Nullable CatalogObject object) {
    return switch (old) {
      case EnumType type when object instanceof EnumType changed ->
          !new HashSet<>(listLabelNames(changed)).containsAll(listLabelNames(type));
      case Relation relation when relation.hasRowType() && object instanceof Relation changed ->
          RowTypeChanges.hasOtherFields(relation, changed);
      default -> false;
    };
  }

  private static List<String> listLabelNames(EnumType type) {
    return type.labels().stream().map(EnumLabel::name).toList();
  }

  private void addTypeUser(CatalogObject user) {
    changedTypeUserOids.add(user.oid());
    addChangedName(StoredExpressions.getStoredName(user));
  }

  private void addChangedName(String name) {
    (WORD_SEPARATOR.matcher(name).find() ? otherChangedNames : changedWords).add(name);
  }

  private void checkObject(CatalogObject old) {
    CatalogObject object = after.getCatalog().find(CatalogObject.class, old.oid());
    if (object == null) {
      return;
    }
    boolean usesChangedType = usesChangedType(old);
    List<Definition> affected =
        StoredDefinitions.list(old, before).stream()
            .filter(definition -> usesChangedType || mayNameChangedObject(old, definition))
            .toList();
    if (affected.isEmpty() || isRetyped(getRelationOid(old))) {
      return;
    }
    Map<List<String>, Definition> keptByPartAndText = new HashMap<>();
    StoredDefinitions.list(object, after)
        .forEach(kept -> keptByPartAndText.put(List.of(kept.part(), kept.text()), kept));
    for (Definition definition : affected) {
      // The statement has checked the text that it has written itself.
      Definition kept = keptByPartAndText.get(List.of(definition.part(), definition.text()));
      if (kept != null) {
        compareMeanings(object, definition, kept);
      }
    }
  }

  private boolean usesChangedType(CatalogObject object) {
    return changedTypeUserOids.contains(getRelationOid(object))
        || (object instanceof ViewDefinition view
            && view.references().stream()
                .anyMatch(used -> changedTypeUserOids.contains(used.oid())));
  }

  /** A body has its author's spelling, so only its OIDs tell what it names. */
  private boolean mayNameChangedObject(CatalogObject object, Definition definition) {
    if (object instanceof RoutineDefinition routine
        && definition.part().equals(StoredDefinitions.BODY)) {
      return renamesSchema
          || isRenamed(routine)
          || routine.body().usedOids().stream()
              .anyMatch(oid -> alteredOids.contains(oid) || changedTypeUserOids.contains(oid))
          || containsChangedName(definition.text());
    }
    return containsChangedName(definition.text());
  }

  /** A body can qualify a parameter with the name of its routine. */
  private boolean isRenamed(RoutineDefinition routine) {
    return !after
        .getCatalog()
        .get(RoutineDefinition.class, routine.oid())
        .name()
        .equals(routine.name());
  }

  private boolean containsChangedName(String text) {
    return WORD_SEPARATOR.splitAsStream(text).anyMatch(changedWords::contains)
        || otherChangedNames.stream().anyMatch(name -> StoredExpressions.mayName(text, name));
  }

  /** Returns the OID of the relation whose columns the definitions of {@code object} name. */
  private static int getRelationOid(CatalogObject object) {
    return switch (object) {
      case Trigger trigger -> trigger.relationOid();
      case PublicationMember member -> member.targetOid();
      default -> object.oid();
    };
  }

  /** ALTER COLUMN TYPE gives the expressions of its table the new type, as in PostgreSQL. */
  private boolean isRetyped(int relationOid) {
    Table old = before.getCatalog().find(Table.class, relationOid);
    Table table = after.getCatalog().find(Table.class, relationOid);
    return old != null
        && table != null
        && table.getLivePositions().stream()
            .anyMatch(position ->
                position < old.columns().size()
                    && old.columns().get(position).type().getDeclaredOid()
                        != table.columns().get(position).type().getDeclaredOid());
  }

  /** A definition that was invalid before the statement may stay so, or nothing could repair it. */
  private void compareMeanings(CatalogObject object, Definition old, Definition kept) {
    BindingTrace expected = new BindingTrace();
    if (findError(before, old.binding(), expected) != null) {
      return;
    }
    BindingTrace actual = new BindingTrace();
    SqlException error = findError(after, kept.binding(), actual);
    boolean isValid = error == null && actual.hasSameMeaning(expected);
    if (isValid && !actual.hasWiderStar(expected)) {
      return;
    }
    if (object instanceof RoutineDefinition routine && old.part().equals(StoredDefinitions.BODY)) {
      RoutineDefinition adapted = isValid ? null : adaptBody(routine);
      if (adapted == null && !isValid) {
        adapted = disambiguateBody(routine, expected);
      }
      if (adapted == null) {
        adapted = adaptBody(StandardBodies.expandChangedStars(routine, expected, actual));
      }
      if (adapted != null) {
        context.editor.put(adapted);
        return;
      }
    }
    // A star follows new columns if the routine's result type has gained them too.
    if (isValid) {
      return;
    }
    Dependencies dependencies = new Dependencies(after);
    throw new SqlException(
            SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
            "the change would invalidate the definition of "
                + dependencies.describe(dependencies.findOwner(Dependencies.Item.of(object))))
        .with(
            SqlException.Field.DETAIL,
            error == null
                ? "A name or a literal in it would get another meaning."
                : String.valueOf(error.getMessage()));
  }

  /** Is {@link #adaptBody} after {@link StandardBodies#disambiguateNames}. */
  private @Nullable RoutineDefinition disambiguateBody(
      RoutineDefinition routine, BindingTrace meaning) {
    RoutineDefinition rewritten =
        StandardBodies.disambiguateNames(
            routine,
            meaning,
            listNewColumnNames(),
            new NameTranslator(before.forStoredExpressions(), after.forStoredExpressions()));
    BindingTrace expected = new BindingTrace();
    if (rewritten.body().equals(routine.body()) || !bindsBody(before, rewritten, expected)) {
      return null;
    }
    BindingTrace actual = new BindingTrace();
    var _ = bindsBody(after, rewritten, actual);
    RoutineDefinition expanded =
        adaptBody(StandardBodies.expandChangedStars(rewritten, expected, actual));
    return expanded != null ? expanded : adaptBody(rewritten);
  }

  private Set<String> listNewColumnNames() {
    Set<String> names = new HashSet<>();
    for (int oid : alteredOids) {
      Relation old = before.getCatalog().find(Relation.class, oid);
      Relation relation = after.getCatalog().find(Relation.class, oid);
      if (old != null && relation != null) {
        relation.getLivePositions().stream()
            .map(position -> relation.columns().get(position).name())
            .filter(name -> old.findColumn(name) < 0)
            .forEach(names::add);
      }
    }
    return names;
  }

  /** Returns {@code routine} with a body that means what its text did before, or null. */
  private @Nullable RoutineDefinition adaptBody(RoutineDefinition routine) {
    BindingTrace expected = new BindingTrace();
    RoutineDefinition old = before.getCatalog().get(RoutineDefinition.class, routine.oid());
    if (!bindsBody(before, old.withCode(old.parameters(), routine.body()), expected)) {
      return null;
    }
    BindingTrace actual = new BindingTrace();
    var _ = bindsBody(after, routine, actual);
    RoutineDefinition adapted =
        isRenamed(old)
            ? StandardBodies.renameQualifiers(routine, old.name(), expected)
            : StandardBodies.qualifyCapturedParameters(routine, expected, actual);
    BindingTrace adaptedMeaning = new BindingTrace();
    return bindsBody(after, adapted, adaptedMeaning) && adaptedMeaning.hasSameMeaning(expected)
        ? adapted
        : null;
  }

  /** Returns whether the body of {@code routine} is valid, and records it in {@code meaning}. */
  static boolean bindsBody(
      ExecutionContext bindingContext, RoutineDefinition routine, BindingTrace meaning) {
    return findError(
            bindingContext,
            trace -> SqlLanguage.bindStandardBody(routine, bindingContext, trace, false),
            meaning)
        == null;
  }

  /**
   * Runs {@code binding}, which uses {@code bindingContext}, and returns why its text is invalid,
   * or null. No privilege decides that, and {@link ExecutionContext#forBindingOnly} lends none.
   */
  static @Nullable SqlException findError(
      ExecutionContext bindingContext, StoredDefinitions.Binding binding, BindingTrace trace) {
    try {
      return bindingContext
          .getSecurity()
          .<@Nullable SqlException>runAsRole(
              bindingContext.getCatalog().get(Role.class, Catalog.BOOTSTRAP_ROLE_OID),
              () -> {
                binding.bind(trace);
                return null;
              });
    } catch (SqlException e) {
      if (!e.getState().describesDefinition()) {
        throw e;
      }
      return e;
    }
  }
}
