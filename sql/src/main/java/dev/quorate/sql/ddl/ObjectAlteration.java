package dev.quorate.sql.ddl;

import dev.quorate.sql.ast.AlterAction;
import dev.quorate.sql.ast.DdlStatement;
import dev.quorate.sql.ast.QualifiedName;
import dev.quorate.sql.ast.Trees;
import dev.quorate.sql.binder.NameTranslator;
import dev.quorate.sql.catalog.Acl;
import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.catalog.CatalogObject;
import dev.quorate.sql.catalog.CompositeType;
import dev.quorate.sql.catalog.Constraint;
import dev.quorate.sql.catalog.DatabaseDefinition;
import dev.quorate.sql.catalog.DomainType;
import dev.quorate.sql.catalog.EnumType;
import dev.quorate.sql.catalog.Index;
import dev.quorate.sql.catalog.InstalledExtension;
import dev.quorate.sql.catalog.Policy;
import dev.quorate.sql.catalog.Publication;
import dev.quorate.sql.catalog.Relation;
import dev.quorate.sql.catalog.Role;
import dev.quorate.sql.catalog.Schema;
import dev.quorate.sql.catalog.Sequence;
import dev.quorate.sql.catalog.Subscription;
import dev.quorate.sql.catalog.Table;
import dev.quorate.sql.catalog.TemporaryObjects;
import dev.quorate.sql.catalog.Trigger;
import dev.quorate.sql.catalog.UserType;
import dev.quorate.sql.catalog.ViewDefinition;
import dev.quorate.sql.dml.TriggerConditions;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.parser.Parser;
import dev.quorate.sql.parser.SqlPrinter;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.transaction.TableLockMode;
import java.util.List;
import java.util.function.UnaryOperator;

/** ALTER of any kind of object: its name, schema and owner, and the dispatch of other actions. */
final class ObjectAlteration {
  private ObjectAlteration() {}

  static void alter(DdlContext context, DdlStatement.Alter statement) {
    CatalogObject target =
        ObjectLookup.findOwned(
            context,
            ObjectLookup.getActualKind(context, statement.kind(), statement.name()),
            statement.name(),
            statement.ifExists());
    if (target == null) {
      return;
    }
    statement.actions().forEach(action -> checkPrivileges(context, target, action));
    List<AlterAction.SetColumnType> typeChanges =
        Trees.findAll(statement.actions(), AlterAction.SetColumnType.class);
    boolean hasChangedTypes = false;
    for (AlterAction action : TableAlteration.sortActions(statement.actions())) {
      CatalogObject object = context.getCatalog().get(CatalogObject.class, target.oid());
      if (object instanceof Table table) {
        PartitionAlteration.checkAction(context, table, action, statement.name().isOnly());
      }
      MaterializedViewDdl.checkAction(object, action);
      // The options of a view decide which rows its users read and write.
      lockObject(
          context,
          object,
          object instanceof ViewDefinition && action instanceof AlterAction.SetStorageOptions
              ? TableLockMode.EXCLUSIVE
              : TableAlteration.chooseLockMode(action));
      switch (action) {
        case AlterAction.AddColumn _,
            AlterAction.DropColumn _,
            AlterAction.RenameColumn _,
            AlterAction.SetColumnType _
            when object instanceof CompositeType type ->
            CompositeDdl.alter(context, type, action);
        case AlterAction.AttachIndex attach when object instanceof Index index ->
            PartitionInheritance.attachIndex(context, index, attach);
        case AlterAction.SetColumnType _ when target instanceof Table original -> {
          if (!hasChangedTypes) {
            typeChanges.forEach(change ->
                PartitionAlteration.checkAction(
                    context, original, change, statement.name().isOnly()));
            PartitionAlteration.changeColumnTypes(context, original, typeChanges);
            hasChangedTypes = true;
          }
        }
        case AlterAction.RenameTo rename when object instanceof DatabaseDefinition database ->
            DatabaseDdl.rename(context, database, rename.newName());
        case AlterAction.SetOwner owner when object instanceof DatabaseDefinition database ->
            DatabaseDdl.setOwner(context, database, context.resolveOwnerOrGrantee(owner.role()));
        case AlterAction.RenameTo rename ->
            changeName(context, object, () -> rename(context, object, rename.newName()));
        case AlterAction.SetSchema move ->
            changeName(context, object, () -> move(context, object, move.schema()));
        case AlterAction.SetOwner owner ->
            setOwner(context, object, context.resolveOwnerOrGrantee(owner.role()));
        case AlterAction.EnableRowSecurity(boolean enabled) when object instanceof Table ->
            changeAcl(
                context, object, acl -> acl.withRowSecurity(Acl.RowSecurity.ENABLED, enabled));
        case AlterAction.ForceRowSecurity(boolean forced) when object instanceof Table ->
            changeAcl(context, object, acl -> acl.withRowSecurity(Acl.RowSecurity.FORCED, forced));
        case AlterAction.SetUnlogged(boolean isUnlogged) when object instanceof Table table ->
            UnloggedTables.setUnlogged(context, table, isUnlogged);
        case AlterAction.SetReplicaIdentity set when object instanceof Table table ->
            PublicationDdl.setReplicaIdentity(context, table, set);
        case AlterAction.EnableTrigger enable when object instanceof Table table ->
            TriggerDdl.setEnablement(context, table, enable, statement.name().isOnly());
        case AlterAction.SetStorageOptions _
            when object instanceof Table || object instanceof Index -> {}
        case AlterAction.SetStorageOptions set when object instanceof ViewDefinition view ->
            ViewDdl.storeWithOptions(context, view, set.options(), set.reset());
        case AlterAction.Tune(String column, _) when object instanceof Table table -> {
          if (column != null) {
            table.resolveColumn(column);
          }
        }
        case AlterAction.SetSequenceOptions set when object instanceof Sequence sequence ->
            SequenceDdl.alter(context, sequence, set.options());
        case AlterAction.AddEnumValue add when object instanceof EnumType type ->
            EnumDdl.addLabel(context, type, add);
        case AlterAction.RenameEnumValue rename when object instanceof EnumType type ->
            EnumDdl.renameLabel(context, type, rename);
        case AlterAction.SetDefault set when object instanceof ViewDefinition view ->
            ViewDdl.setDefault(context, view, set);
        case AlterAction.RenameColumn rename when object instanceof ViewDefinition view ->
            ViewDdl.renameColumn(context, view, rename);
        default -> {
          if (object instanceof DomainType domain) {
            DomainDdl.alter(context, domain, action);
            continue;
          }
          if (!(object instanceof Table table)) {
            throw createWrongKindError(object);
          }
          TableAlteration.apply(context, table, action);
          if (table.isPartitioned()) {
            PartitionAlteration.propagateAction(context, table, action, statement.name().isOnly());
          }
        }
      }
    }
  }

  /** Checks, before any lock, that the object could be created with its new name or owner. */
  static void checkPrivileges(DdlContext context, CatalogObject object, AlterAction action) {
    if (context.getCurrentRole().superuser()) {
      return;
    }
    if (action instanceof AlterAction.RenameTo && object instanceof Relation) {
      context.requireCreateOnSchemaOf(object, context.getCurrentRole());
    } else if (action instanceof AlterAction.SetOwner(String name) && !(object instanceof Index)) {
      Role owner = context.resolveOwnerOrGrantee(name);
      Acl acl = Acl.findFor(object);
      if (acl != null && acl.ownerOid() != owner.oid()) {
        context.requireMember(owner);
        context.requireCreateOnSchemaOf(object, owner);
        if (object instanceof Schema) {
          SchemaDdl.requireCreateOnDatabase(context);
        }
      }
    }
  }

  /**
   * Locks a table or view in {@code mode}, or keeps out the transactions that draw from a sequence.
   */
  static void lockObject(DdlContext context, CatalogObject object, TableLockMode mode) {
    if (object instanceof Table || object instanceof ViewDefinition) {
      context.lockTable(object.oid(), mode);
    } else if (object instanceof Policy policy) {
      context.lockTable(policy.tableOid(), mode);
    } else if (object instanceof Trigger trigger) {
      context.lockTable(trigger.relationOid(), mode);
    } else if (object instanceof Sequence sequence) {
      SequenceDdl.lock(context, sequence);
    }
  }

  /** Stores {@code object} with the ACL that {@code change} derives from its own. */
  static void changeAcl(DdlContext context, CatalogObject object, UnaryOperator<Acl> change) {
    Acl acl = Acl.findFor(object);
    CatalogObject changed = acl == null ? null : change.apply(acl).tryAttachTo(object);
    if (changed == null) {
      throw createWrongKindError(object);
    }
    context.editor.put(changed);
  }

  static SqlException createWrongKindError(CatalogObject object) {
    return new SqlException(
        SqlState.WRONG_OBJECT_TYPE, "this action cannot be performed on \"" + object.name() + "\"");
  }

  /** Runs {@code change}, and then updates the stored text that uses the old names. */
  static void changeName(DdlContext context, CatalogObject object, Runnable change) {
    ExecutionContext before = context.createExecutionContext().forStoredExpressions();
    change.run();
    // A new name can also hide one that stored text uses.
    translateNames(
        context,
        before,
        context.editor.listChangedNames(),
        object instanceof Relation relation && relation.isTemporary());
  }

  /**
   * Rewrites the stored text that has {@code changedNames}, whose meaning is that of {@code
   * before}.
   */
  static void translateNames(
      DdlContext context, ExecutionContext before, List<String> changedNames, boolean isTemporary) {
    NameTranslator names =
        new NameTranslator(before, context.createExecutionContext().forStoredExpressions());
    Catalog catalog = context.getCatalog();
    for (Table table : catalog.list(Table.class)) {
      if ((isTemporary && !table.isTemporary())
          || !StoredExpressions.mayNameAny(table, changedNames)) {
        continue;
      }
      Table old = before.getCatalog().get(Table.class, table.oid());
      Table translated =
          StoredExpressions.rewriteAll(
              table,
              expression ->
                  names.translate(RowReferences.renameTable(old, expression, table.name())));
      if (!translated.equals(table)) {
        context.editor.put(translated);
      }
    }
    if (!isTemporary) {
      RoutineDependencies.translateDefaults(context, names, changedNames);
      TriggerDdl.translateConditions(context, names);
    }
    for (DomainType domain : catalog.list(DomainType.class)) {
      if (!isTemporary && StoredExpressions.mayNameAny(domain.toTable(), changedNames)) {
        context.editor.put(
            domain.withRules(StoredExpressions.rewriteAll(domain.toTable(), names::translate)));
      }
    }
    for (ViewDefinition view : catalog.list(ViewDefinition.class)) {

      if (isTemporary || !StoredExpressions.mayNameAny(view, changedNames)) {
        continue;
      }
      String query = SqlPrinter.print(names.translate(Parser.parseQuery(view.query())));
      ViewDefinition translated =
          view.withQuery(query)
              .withColumns(
                  StoredExpressions.rewriteAll(TriggerConditions.toTable(view), names::translate)
                      .columns());
      if (!translated.equals(view)) {
        context.editor.put(translated);
      }
    }
  }

  private static void rename(DdlContext context, CatalogObject object, String name) {
    switch (object) {
      case Index index -> renameIndex(context, index, name);
      case Relation relation -> setRelationName(context, relation, relation.schemaOid(), name);
      case UserType type -> setTypeName(context, type, type.schemaOid(), name);
      case Schema schema -> SchemaDdl.rename(context, schema, name);
      case Role role -> RoleDdl.rename(context, role, name);
      default -> throw createWrongKindError(object);
    }
  }

  /** Renames {@code index} and the constraint that it enforces. */
  static void renameIndex(DdlContext context, Index index, String name) {
    context.checkRelationNameIsFree(index.schemaOid(), name, false);
    Table table = context.getTable(index.tableOid());
    Constraint constraint = table.findConstraintOf(index);
    if (constraint != null) {
      ConstraintDdl.checkNewName(table, name);
      table = table.withConstraint(constraint.withName(name));
    }
    context.editor.put(table.withIndex(index.withName(index.schemaOid(), name)));
  }

  private static void move(DdlContext context, CatalogObject object, String schemaName) {
    if ((object instanceof Relation relation && relation.isTemporary())
        || TemporaryObjects.isSchemaName(schemaName)) {
      throw SqlException.unsupported("moving an object into or out of the temporary schema");
    }
    int schemaOid =
        context
            .createResolver()
            .resolveCreationSchema(QualifiedName.of(schemaName, object.name()))
            .oid();
    switch (object) {
      case Sequence sequence when sequence.owner() != null ->
          throw SqlException.unsupported("moving an owned sequence into another schema");
      case Relation relation when relation.schemaOid() == schemaOid -> {}
      case UserType type when type.schemaOid() == schemaOid -> {}
      case UserType type -> setTypeName(context, type, schemaOid, type.name());
      case Table table -> {
        table
            .indexes()
            .forEach(index -> context.checkRelationNameIsFree(schemaOid, index.name(), false));
        setRelationName(
            context,
            table.withIndexes(
                table.indexes().stream()
                    .map(index -> index.withName(schemaOid, index.name()))
                    .toList()),
            schemaOid,
            table.name());
        context
            .getCatalog()
            .getOwnedSequences(table.oid())
            .forEach(sequence -> setRelationName(context, sequence, schemaOid, sequence.name()));
      }
      case Relation relation -> setRelationName(context, relation, schemaOid, relation.name());
      default -> throw createWrongKindError(object);
    }
  }

  private static void setTypeName(DdlContext context, UserType type, int schemaOid, String name) {
    context.checkTypeNameIsFree(schemaOid, name);
    context.editor.put(type.withIdentity(schemaOid, name, type.ownerOid()));
  }

  private static void setRelationName(
      DdlContext context, Relation relation, int schemaOid, String name) {
    context.checkRelationNameIsFree(schemaOid, name, false);
    if (relation.hasRowType()) {
      context.checkTypeNameIsFree(schemaOid, name);
    }
    context.editor.put(
        switch (relation) {
          case Table table -> table.withName(schemaOid, name);
          case ViewDefinition view -> view.withName(schemaOid, name);
          case CompositeType type -> type.withName(schemaOid, name);
          case Sequence sequence -> sequence.withName(schemaOid, name);
          default -> throw createWrongKindError(relation);
        });
  }

  static void setOwner(DdlContext context, CatalogObject object, Role owner) {
    context.requireMember(owner);
    switch (object) {
      case Index _ -> {}
      case Publication publication -> PublicationDdl.setOwner(context, publication, owner);
      case UserType type ->
          context.editor.put(type.withIdentity(type.schemaOid(), type.name(), owner.oid()));
      case InstalledExtension extension ->
          context.editor.put(
              new InstalledExtension(
                  extension.oid(),
                  extension.schemaOid(),
                  extension.name(),
                  owner.oid(),
                  extension.memberOids()));
      case Subscription subscription -> SubscriptionDdl.setOwner(context, subscription, owner);
      default -> changeAcl(context, object, acl -> acl.withOwner(owner.oid()));
    }
    context
        .getCatalog()
        .getOwnedSequences(object.oid())
        .forEach(sequence -> changeAcl(context, sequence, acl -> acl.withOwner(owner.oid())));
  }
}
