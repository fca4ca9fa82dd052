package dev.quorate.sql.ddl;

import dev.quorate.sql.binder.NameTranslator;
import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.catalog.CatalogObject;
import dev.quorate.sql.catalog.EnumType;
import dev.quorate.sql.catalog.Relation;
import dev.quorate.sql.catalog.TemporaryStorage;
import dev.quorate.sql.catalog.TemporaryStorage.Use;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.parser.Parser;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.type.DataType;
import dev.quorate.sql.type.EnumLabel;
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
      for (DataType type : Catalog.listEnumTypes(relation)) {
        usesByOid.putIfAbsent(type.getOid(), Use.COLUMN_TYPE);
        List<String> labels =
            catalog.get(EnumType.class, type.getOid()).labels().stream()
                .map(EnumLabel::name)
                .toList();
        if (StoredExpressions.mayNameAny(relation, labels)) {
          usesByOid.put(type.getOid(), Use.EXPRESSION);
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

  private static int getSchemaOid(CatalogObject object) {
    return switch (object) {
      case Relation relation -> relation.schemaOid();
      case EnumType type -> type.schemaOid();
      default -> object.oid();
    };
  }

  /** Refuses to drop {@code object} while a temporary table of another session uses it. */
  static void checkDrop(DdlContext context, CatalogObject object) {
    checkUses(
        context, object, EnumSet.allOf(Use.class), SqlState.DEPENDENT_OBJECTS_STILL_EXIST, "drop");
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
        checkUses(context, old, EnumSet.of(Use.EXPRESSION), SqlState.OBJECT_IN_USE, "alter");
      }
    }
  }

  private static void checkUses(
      DdlContext context, CatalogObject object, Set<Use> uses, SqlState state, String verb) {
    int ownProcessId = context.createExecutionContext().getSession().getProcessId();
    for (int processId :
        TemporaryStorage.lockAndListUsers(context.transaction, object.oid(), uses)) {
      if (processId != ownProcessId) {
        throw new SqlException(
            state,
            "cannot %s \"%s\" because a temporary table of process %d depends on it"
                .formatted(verb, object.name(), processId));
      }
    }
  }
}
