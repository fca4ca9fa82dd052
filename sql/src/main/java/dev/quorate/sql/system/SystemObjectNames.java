package dev.quorate.sql.system;

import dev.quorate.sql.ast.QualifiedName;
import dev.quorate.sql.ast.Trees;
import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.catalog.CatalogObject;
import dev.quorate.sql.catalog.CatalogReads;
import dev.quorate.sql.catalog.NameResolver;
import dev.quorate.sql.catalog.Relation;
import dev.quorate.sql.catalog.Role;
import dev.quorate.sql.catalog.Schema;
import dev.quorate.sql.catalog.SchemaObject;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.parser.Identifiers;
import dev.quorate.sql.parser.Parser;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.runtime.ObjectNames;
import dev.quorate.sql.type.DataType;
import dev.quorate.sql.type.Types;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The text input and output of {@code regclass} and the other OID alias types. */
public final class SystemObjectNames implements ObjectNames {
  private static final Set<SqlState> NOT_FOUND_STATES =
      Set.of(
          SqlState.UNDEFINED_TABLE,
          SqlState.UNDEFINED_OBJECT,
          SqlState.UNDEFINED_FUNCTION,
          SqlState.AMBIGUOUS_FUNCTION,
          SqlState.INVALID_SCHEMA_NAME);

  @Override
  public long resolveName(ExecutionContext context, DataType aliasType, String name) {
    if (aliasType.getName().equals("regclass")) {
      return resolveRelation(context, name);
    }
    CatalogReads.recordWholeCatalog(context.getTransaction(), context.getCatalog());
    return switch (aliasType.getName()) {
      case "regtype" ->
          context
              .createResolver()
              .resolveType(
                  Trees.rewrite(Parser.parseTypeName(name), SystemObjectNames::dropPosition))
              .getDeclaredOid();
      case "regnamespace" ->
          context.createResolver().resolveSchema(parseUnqualifiedName(name)).oid();
      case "regrole" ->
          PrivilegeFunctions.resolveRole(context.getCatalog(), parseUnqualifiedName(name)).oid();
      case "regproc" -> Procedures.resolveName(context, name);
      case "regprocedure" -> Procedures.resolveSignature(context, name);
      default -> throw SqlException.unsupported(aliasType.getName() + " input by name");
    };
  }

  @Override
  public @Nullable String findName(ExecutionContext context, DataType aliasType, long oid) {
    CatalogObject object = context.getCatalog().find(CatalogObject.class, (int) oid);
    // Stored text has a fixed search path, so only the relation's own name and schema matter.
    if (context.isForStoredExpressions() && object instanceof Relation named) {
      CatalogReads.record(context.getTransaction(), named.oid());
    } else {
      CatalogReads.recordWholeCatalog(context.getTransaction(), context.getCatalog());
    }
    return switch (aliasType.getName()) {
      case "regclass" ->
          object instanceof Relation relation ? formatRelation(context, relation) : null;
      case "regtype" -> {
        DataType type = context.getCatalog().findType((int) oid);
        yield type == null ? null : formatType(context, type);
      }
      case "regnamespace" ->
          object instanceof Schema schema ? Identifiers.quote(schema.name()) : null;
      case "regrole" -> object instanceof Role role ? Identifiers.quote(role.name()) : null;
      case "regproc" -> Procedures.findName(context, (int) oid);
      case "regprocedure" -> Procedures.findNameWithArguments(context, (int) oid);
      default -> null;
    };
  }

  static void defineFunctions(CatalogFunctions functions) {
    for (DataType type :
        List.of(
            Types.REGCLASS,
            Types.REGTYPE,
            Types.REGNAMESPACE,
            Types.REGROLE,
            Types.REGPROC,
            Types.REGPROCEDURE)) {
      functions.define(
          "to_" + type.getName() + "(text) " + type.getName(),
          call -> {
            try {
              return call.context().resolveObjectName(type, call.getText(0));
            } catch (SqlException e) {
              if (NOT_FOUND_STATES.contains(e.getState())) {
                return null;
              }
              throw e;
            }
          });
    }
  }

  /**
   * Returns the quoted name of {@code relation}, with its schema if the search path does not find
   * it.
   */
  static String formatRelation(ExecutionContext context, Relation relation) {
    return context.createResolver().isVisible(relation)
        ? Identifiers.quote(relation.name())
        : formatQualifiedRelation(context.getCatalog(), relation);
  }

  static String formatQualifiedRelation(Catalog catalog, Relation relation) {
    return formatQualified(catalog, relation.schemaOid(), relation.name());
  }

  /** Returns the SQL name of {@code type}, with its schema if the search path does not find it. */
  static String formatType(ExecutionContext context, DataType type) {
    SchemaObject definition = context.getCatalog().findTypeDefinition(type);
    if (definition == null) {
      return type.toString();
    }
    return isVisible(context, type)
        ? Identifiers.quote(definition.name()) + (type.isSubarray() ? "[]" : "")
        : formatQualifiedType(context.getCatalog(), type);
  }

  /** Returns a name that denotes {@code type} without its modifier under any search path. */
  static String formatQualifiedType(Catalog catalog, DataType type) {
    SchemaObject definition = catalog.findTypeDefinition(type);
    String suffix = type.isSubarray() ? "[]" : "";
    if (definition != null) {
      return formatQualified(catalog, definition.schemaOid(), definition.name()) + suffix;
    }
    if (type.stripArray().is(Types.BIT)) {
      return "\"bit\"" + suffix;
    }
    // The SQL name, character, would imply a length of 1.
    return (type.isArray() ? type.getElementType() : type).is(Types.BPCHAR)
        ? "bpchar" + suffix
        : type.getDisplayName();
  }

  static boolean isVisible(ExecutionContext context, DataType type) {
    SchemaObject definition = context.getCatalog().findTypeDefinition(type);
    if (definition == null) {
      return true;
    }
    SchemaObject visible =
        context.createResolver().findTypeDefinition(QualifiedName.of(definition.name()));
    return visible != null
        && visible.oid() == definition.oid()
        && !Types.hasBuiltInName(definition.name());
  }

  private static String formatQualified(Catalog catalog, int schemaOid, String name) {
    return Identifiers.quote(QualifiedName.of(catalog.get(Schema.class, schemaOid).name(), name));
  }

  /** A position in the name is not a position in the client's statement. */
  private static Object dropPosition(Object node) {
    return node instanceof QualifiedName name ? QualifiedName.of(name.schema(), name.name()) : node;
  }

  private static String parseUnqualifiedName(String text) {
    QualifiedName name = Identifiers.parseQualifiedName(text);
    if (name.schema() != null) {
      throw new SqlException(SqlState.INVALID_NAME, "invalid name syntax");
    }
    return name.name();
  }

  /** Records only this name, or every schema change would conflict with every {@code nextval}. */
  private static long resolveRelation(ExecutionContext context, String name) {
    NameResolver resolver = context.createResolver();
    try {
      return resolver.resolveRelation(Identifiers.parseQualifiedName(name)).oid();
    } finally {
      CatalogReads.record(context.getTransaction(), resolver.getReadIds());
    }
  }
}
