package dev.quorate.sql.ddl;

import dev.quorate.sql.binder.NameTranslator;
import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.catalog.CatalogObject;
import dev.quorate.sql.catalog.DomainType;
import dev.quorate.sql.catalog.EnumType;
import dev.quorate.sql.catalog.Index;
import dev.quorate.sql.catalog.Relation;
import dev.quorate.sql.catalog.SchemaObject;
import dev.quorate.sql.catalog.Table;
import dev.quorate.sql.catalog.TemporaryStorage;
import dev.quorate.sql.catalog.TemporaryStorage.Use;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.parser.Parser;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.type.DataType;
import dev.quorate.sql.type.EnumLabel;
import dev.quorate.sql.type.Types;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * The permanent objects that temporary tables use. No other session can see or rewrite those
 * tables, so their session claims the objects in {@link TemporaryStorage}.
 */
final class TemporaryDependencies {
  private TemporaryDependencies() {}

  /** Claims what the session's temporary tables use, and nothing else. */
  static void updateClaims(ExecutionContext execution) {
    Catalog catalog = execution.getCatalog();
    Map<Integer, Use> usesByOid = new TreeMap<>();
    for (Relation relation : catalog.listTemporaryRelations()) {
      List<String> texts = StoredExpressions.listTexts(relation);
      Catalog.listUserTypes(relation).forEach(type -> claimType(relation, type, usesByOid));
      if (relation instanceof Table table) {
        for (Index index : table.indexes()) {
          RoutineIndexes.listUsedOids(catalog, table, index)
              .forEach(oid -> usesByOid.put(toStoredUseId(oid), Use.COLUMN_TYPE));
        }
      }
      for (String text : texts) {
        for (int oid :
            NameTranslator.findNamedOids(
                Parser.parseExpression(text), execution.forStoredExpressions())) {
          CatalogObject object = catalog.find(CatalogObject.class, oid);
          if (object != null && !(object instanceof Relation used && used.isTemporary())) {
            usesByOid.put(oid, Use.EXPRESSION);
            usesByOid.put(getSchemaOid(object), Use.EXPRESSION);
          }
        }
      }
    }
    TemporaryStorage.updateUses(
        execution.getTransaction(), execution.getSession().getProcessId(), usesByOid);
  }

  private static void claimType(Relation relation, DataType type, Map<Integer, Use> usesByOid) {
    if (Types.isBuiltIn(type)) {
      return;
    }
    if (!type.isSubarray()) {
      usesByOid.putIfAbsent(type.getDeclaredOid(), Use.COLUMN_TYPE);
      if (type.isComposite()) {
        // This tells a stored row type from a relation that an expression names.
        usesByOid.put(type.getArrayOid(), Use.COLUMN_TYPE);
      }
      if (StoredExpressions.mayNameAny(
          relation, type.getEnumLabels().stream().map(EnumLabel::name).toList())) {
        usesByOid.put(type.getOid(), Use.EXPRESSION);
      }
    }
    type.listComponents().forEach(component -> claimType(relation, component, usesByOid));
  }

  /** Refuses to change the fields of a row type that another session's temporary table stores. */
  static void checkFieldChange(DdlContext context, Relation relation) {
    checkUses(
        context,
        relation,
        relation.getRowType().getArrayOid(),
        EnumSet.allOf(Use.class),
        SqlState.OBJECT_IN_USE,
        "alter");
  }

  /** Refuses to validate {@code domain} while another session has values that it cannot read. */
  static void checkValidation(DdlContext context, DomainType domain) {
    checkUses(
        context, domain, domain.oid(), EnumSet.allOf(Use.class), SqlState.OBJECT_IN_USE, "alter");
  }

  /** Refuses a change of the routine or type {@code oid} that another session's index relies on. */
  static void checkIndexUses(DdlContext context, int oid) {
    CatalogObject old = context.editor.getOriginal().getPermanent().find(CatalogObject.class, oid);
    if (old != null) {
      checkUses(
          context,
          old,
          toStoredUseId(oid),
          EnumSet.allOf(Use.class),
          SqlState.OBJECT_IN_USE,
          "alter");
    }
  }

  /** Returns the ID that claims stored results of {@code oid}. A row type's is its array's OID. */
  private static int toStoredUseId(int oid) {
    return oid ^ Relation.ARRAY_OID_BIT;
  }

  private static int getSchemaOid(CatalogObject object) {
    return object instanceof SchemaObject member ? member.schemaOid() : object.oid();
  }

  /** Refuses to drop {@code object} while a temporary table of another session uses it. */
  static void checkDrop(DdlContext context, CatalogObject object) {
    checkUses(
        context,
        object,
        object.oid(),
        EnumSet.allOf(Use.class),
        SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
        "drop");
  }

  /** Refuses the renames that would change the meaning of another session's expressions. */
  static void checkRenames(DdlContext context) {
    for (int oid : context.editor.getEditedOids()) {
      CatalogObject old =
          context.editor.getOriginal().getPermanent().find(CatalogObject.class, oid);
      CatalogObject object = context.getCatalog().find(CatalogObject.class, oid);
      if (old != null
          && object != null
          && (!old.name().equals(object.name())
              || getSchemaOid(old) != getSchemaOid(object)
              || (old instanceof EnumType type
                  && !new HashSet<>(((EnumType) object).labels()).containsAll(type.labels())))) {
        checkUses(context, old, oid, EnumSet.of(Use.EXPRESSION), SqlState.OBJECT_IN_USE, "alter");
      }
    }
  }

  private static void checkUses(
      DdlContext context,
      CatalogObject object,
      int claimedOid,
      Set<Use> uses,
      SqlState state,
      String verb) {
    int ownProcessId = context.createExecutionContext().getSession().getProcessId();
    for (int processId : TemporaryStorage.lockAndListUsers(context.transaction, claimedOid, uses)) {
      if (processId != ownProcessId) {
        throw new SqlException(
            state,
            "cannot %s \"%s\" because a temporary table of process %d depends on it"
                .formatted(verb, object.name(), processId));
      }
    }
  }
}
