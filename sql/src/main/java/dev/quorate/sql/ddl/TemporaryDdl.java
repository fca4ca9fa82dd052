package dev.quorate.sql.ddl;

import dev.quorate.sql.ast.DdlStatement;
import dev.quorate.sql.ast.DdlStatement.ObjectKind;
import dev.quorate.sql.ast.DdlStatement.OnCommit;
import dev.quorate.sql.ast.DdlStatement.Persistence;
import dev.quorate.sql.ast.QualifiedName;
import dev.quorate.sql.binder.NameTranslator;
import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.catalog.CatalogReads;
import dev.quorate.sql.catalog.CatalogStore;
import dev.quorate.sql.catalog.NameResolver;
import dev.quorate.sql.catalog.Privilege;
import dev.quorate.sql.catalog.Relation;
import dev.quorate.sql.catalog.Schema;
import dev.quorate.sql.catalog.Table;
import dev.quorate.sql.catalog.TemporaryObjects;
import dev.quorate.sql.catalog.TemporaryStorage;
import dev.quorate.sql.catalog.ViewDefinition;
import dev.quorate.sql.codec.KeySpace;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.parser.Parser;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.runtime.SessionState;
import dev.quorate.transaction.KeyCursor;
import dev.quorate.transaction.Transaction;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The rules of temporary tables and sequences, and their ON COMMIT actions. */
public final class TemporaryDdl {
  private static final Set<ObjectKind> RELATION_KINDS =
      EnumSet.of(
          ObjectKind.TABLE,
          ObjectKind.INDEX,
          ObjectKind.SEQUENCE,
          ObjectKind.COLUMN,
          ObjectKind.CONSTRAINT);

  private TemporaryDdl() {}

  /** Empties the tables with ON COMMIT DELETE ROWS, and frees those with ON COMMIT DROP. */
  public static void runCommitActions(ExecutionContext context, CatalogStore store) {
    SessionState session = context.getSession();
    Transaction transaction = context.getTransaction();
    Map<Integer, OnCommit> actions =
        session.getSessionSettings().temporaryObjects().getCommitActions();
    for (Relation relation : context.getCatalog().listTemporaryRelations()) {
      if (actions.get(relation.oid()) == OnCommit.DELETE_ROWS) {
        ((Table) relation).getStorageIds().forEach(id -> deleteKeys(transaction, id));
      }
    }
    if (actions.containsValue(OnCommit.DROP)) {
      Catalog afterCommit =
          store.getCatalog(
              transaction,
              session.getDatabaseOid(),
              session.getSessionSettings().dropLocalValues().temporaryObjects());
      updateClaims(context.withTransaction(transaction, afterCommit));
    }
  }

  /** Frees the session's claims that the catalog of {@code context} no longer needs. */
  public static void updateClaims(ExecutionContext context) {
    TemporaryStorage.updateClaims(
        context.getTransaction(), context.getSession().getProcessId(), context.getCatalog());
    TemporaryDependencies.updateClaims(context);
  }

  /** Returns whether {@code statement} changes no permanent object, so needs no schema lock. */
  static boolean isTemporaryOnly(ExecutionContext context, DdlStatement statement) {
    return switch (statement) {
      case DdlStatement.CreateTable create ->
          createsTemporary(context, create.name(), create.persistence());
      case DdlStatement.CreateTableAs create ->
          createsTemporary(context, create.name(), create.persistence());
      case DdlStatement.CreateSequence create ->
          createsTemporary(context, create.name(), create.persistence());
      case DdlStatement.CreateIndex create -> areTemporary(context, List.of(create.table()));
      case DdlStatement.Truncate truncate ->
          !context.getSecurity().isReplicatedStatement()
              && areTemporary(context, truncate.tables());
      case DdlStatement.Alter alter when RELATION_KINDS.contains(alter.kind()) ->
          areTemporary(context, List.of(alter.name()));
      case DdlStatement.Comment comment when RELATION_KINDS.contains(comment.kind()) ->
          areTemporary(context, List.of(comment.name()));
      case DdlStatement.Drop drop when RELATION_KINDS.contains(drop.kind()) -> {
        if (areTemporary(context, drop.names())) {
          yield true;
        }
        // DROP IF EXISTS of a missing table commonly precedes the creation of a temporary one.
        // As taking the lock would, this reruns the statement if the schema has changed.
        context.getTransaction().refreshSnapshot();
        NameResolver resolver = context.createResolver();
        boolean isTemporaryOnly =
            drop.names().stream()
                .map(resolver::findRelation)
                .allMatch(relation -> relation == null ? drop.ifExists() : relation.isTemporary());
        CatalogReads.record(context.getTransaction(), resolver.getReadIds());
        yield isTemporaryOnly;
      }
      default -> false;
    };
  }

  static boolean areTemporary(ExecutionContext context, List<QualifiedName> names) {
    NameResolver resolver = context.createResolver();
    return !names.isEmpty()
        && names.stream()
            .map(resolver::findRelation)
            .allMatch(relation -> relation != null && relation.isTemporary());
  }

  /** Returns the schema of a new table or sequence. */
  static Schema resolveCreationSchema(
      DdlContext context, QualifiedName name, Persistence persistence) {
    if (!createsTemporary(context.createExecutionContext(), name, persistence)) {
      return context.createResolver().resolveCreationSchema(name);
    }
    if (name.schema() != null && !TemporaryObjects.isSchemaName(name.schema())) {
      context.createResolver().resolveSchema(name.schema());
      throw new SqlException(
          SqlState.INVALID_TABLE_DEFINITION,
          "cannot create temporary relation in non-temporary schema");
    }
    context.getCatalog().requireDatabasePrivilege(context.getCurrentRole(), Privilege.TEMPORARY);
    return context.editor.openTemporarySchema();
  }

  /**
   * Throws 0A000 if the statement made a permanent definition name a temporary relation. Each
   * session would resolve that name in its own temporary schema.
   */
  static void checkPermanentDefinitions(DdlContext context) {
    Catalog catalog = context.getCatalog();
    for (int oid : context.editor.getEditedOids()) {
      Relation relation = StoredExpressions.findRelationOrDomain(catalog, oid);
      if (relation == null || relation.isTemporary()) {
        continue;
      }
      Relation old = context.editor.getOriginal().find(Relation.class, oid);
      for (String text : StoredExpressions.findAddedTexts(relation, old)) {
        if (!StoredExpressions.mayName(text, "pg_temp")) {
          continue;
        }
        Object tree =
            relation instanceof ViewDefinition
                ? Parser.parseQuery(text)
                : Parser.parseExpression(text);
        ExecutionContext stored = context.createExecutionContext().forStoredExpressions();
        for (int namedOid : NameTranslator.findNamedOids(tree, stored)) {
          Relation named = catalog.find(Relation.class, namedOid);
          if (named != null && named.isTemporary()) {
            throw SqlException.unsupported(
                "a reference to temporary relation \"%s\" in permanent relation \"%s\""
                    .formatted(named.name(), relation.name()));
          }
        }
      }
    }
  }

  static void checkForeignKey(DdlContext context, Table table, Table parent) {
    if (table.isTemporary() != parent.isTemporary()) {
      String kind = table.isTemporary() ? "temporary" : "permanent";
      throw new SqlException(
          SqlState.INVALID_TABLE_DEFINITION,
          "constraints on " + kind + " tables may reference only " + kind + " tables");
    }
    OnCommit parentAction = context.editor.getOnCommit(parent.oid());
    OnCommit action = context.editor.getOnCommit(table.oid());
    if (parentAction != OnCommit.PRESERVE_ROWS
        && action != parentAction
        && action != OnCommit.DROP) {
      throw SqlException.unsupported("this combination of ON COMMIT and a foreign key");
    }
  }

  private static boolean createsTemporary(
      ExecutionContext context, QualifiedName name, Persistence persistence) {
    List<String> searchPath = context.getSession().getSettings().getEnvironment().searchPath();
    String schema =
        name.schema() != null ? name.schema() : searchPath.isEmpty() ? "" : searchPath.getFirst();
    return persistence == Persistence.TEMPORARY || TemporaryObjects.isSchemaName(schema);
  }

  private static void deleteKeys(Transaction transaction, int storageId) {
    try (KeyCursor cursor =
        transaction.scanWithoutValidation(
            KeySpace.DATA.getPrefix(storageId), KeySpace.DATA.getPrefix(storageId + 1), false)) {
      while (cursor.next()) {
        transaction.delete(cursor.getKey());
      }
    }
  }
}
