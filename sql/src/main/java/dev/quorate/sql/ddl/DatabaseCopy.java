package dev.quorate.sql.ddl;

import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.catalog.CatalogObject;
import dev.quorate.sql.catalog.Column;
import dev.quorate.sql.catalog.Comment;
import dev.quorate.sql.catalog.DatabaseDefinition;
import dev.quorate.sql.catalog.IdTranslator;
import dev.quorate.sql.catalog.IndexState;
import dev.quorate.sql.catalog.Relation;
import dev.quorate.sql.catalog.RoutineDefinition;
import dev.quorate.sql.catalog.Schema;
import dev.quorate.sql.catalog.Sequence;
import dev.quorate.sql.catalog.Subscription;
import dev.quorate.sql.catalog.Table;
import dev.quorate.sql.catalog.ViewDefinition;
import dev.quorate.sql.codec.KeySpace;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.type.DataType;
import dev.quorate.sql.type.Types;
import dev.quorate.transaction.ColumnMasks;
import dev.quorate.transaction.KeyCursor;
import dev.quorate.transaction.SequenceState;
import dev.quorate.transaction.TableLockMode;
import dev.quorate.transaction.Transaction;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Fills a new database with the objects, rows and sequence positions of its template. */
final class DatabaseCopy {
  private final DdlContext context;
  private final Transaction transaction;
  private final IdTranslator ids;

  private DatabaseCopy(DdlContext context, List<CatalogObject> objects) {
    this.context = context;
    transaction = context.transaction;
    ids = new IdTranslator(objects, context.editor::allocateId);
  }

  /** {@code context} is that of the new database. */
  static void run(DdlContext context, DatabaseDefinition template) {
    Catalog source = context.getCatalog().inDatabase(template.oid());
    // A routine's types must exist when it is stored. As in PostgreSQL, subscriptions stay behind.
    List<CatalogObject> objects =
        source.listOwnObjects().stream()
            .filter(object -> !(object instanceof Subscription))
            .sorted(Comparator.comparing(RoutineDefinition.class::isInstance))
            .toList();
    for (CatalogObject object : objects) {
      if (object instanceof Table) {
        context.transaction.lockTable(object.oid(), TableLockMode.SHARE);
      }
      requireCopyable(context.transaction, source, object);
    }
    DatabaseCopy copy = new DatabaseCopy(context, objects);
    objects.forEach(
        object -> context.editor.put(copy.ids.translateObject(object, context.getCatalog())));
    for (Schema schema : source.list(Schema.class)) {
      if (schema.isSystem() && !schema.equals(context.getCatalog().findSchema(schema.name()))) {
        context.editor.put(schema);
      }
    }
    copy.copyComments(source);
    context.editor.lockChanges();
    objects.forEach(copy::copyData);
  }

  private static void requireCopyable(
      Transaction transaction, Catalog source, CatalogObject object) {
    if (storesOids(transaction, source, object)) {
      // The stored values would be the template's OIDs.
      throw SqlException.unsupported(
              "a template in which \"" + object.name() + "\" stores a type such as oid or regclass")
          .with(SqlException.Field.HINT, "Copy the database with pg_dump.");
    }
    if (object instanceof Table table
        && (source.getUpgradeState().needsRepair(table.oid())
            || table.indexes().stream()
                .anyMatch(index ->
                    source.getUpgradeState().getIndexState(index) != IndexState.TRUSTED))) {
      throw new SqlException(
              SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
              "table \""
                  + table.name()
                  + "\" of the template awaits migration, or has a defective index")
          .with(SqlException.Field.HINT, "See quorate status.");
    }
  }

  /** A definition can hold a value of an OID alias, as in a partition bound; rows hold any. */
  private static boolean storesOids(Transaction transaction, Catalog source, CatalogObject object) {
    if (object instanceof ViewDefinition || object instanceof RoutineDefinition) {
      return false;
    }
    List<DataType> types = new ArrayList<>(object.listUsedTypes());
    if (object instanceof Relation relation) {
      relation.columns().stream().filter(Column::dropped).map(Column::type).forEach(types::remove);
    }
    Set<Integer> visitedOids = new HashSet<>();
    for (int index = 0; index < types.size(); index++) {
      CatalogObject definition = source.findTypeDefinition(types.get(index));
      if (definition != null && visitedOids.add(definition.oid())) {
        types.addAll(definition.listUsedTypes());
      }
    }
    types.replaceAll(DataType::stripArray);
    return types.stream().anyMatch(Types::isOidAlias)
        || (types.stream().anyMatch(type -> type.getOid() == Types.OID.getOid())
            && object instanceof Table table
            && !table.isPartitioned()
            && !BulkLoad.isTableEmpty(transaction, table));
  }

  private void copyComments(Catalog source) {
    for (Comment comment : source.listComments()) {
      int oid = ids.translateId(comment.objectOid());
      if (oid != comment.objectOid()) {
        context.editor.setComment(oid, comment.columnNumber(), comment.text());
      }
    }
  }

  private void copyData(CatalogObject object) {
    if (object instanceof Table table) {
      table.getStorageIds().forEach(this::copyKeys);
      // That of the row IDs.
      copySequenceState(table.oid());
    } else if (object instanceof Sequence sequence) {
      copySequenceState(sequence.storageId());
    }
  }

  private void copySequenceState(int sequenceId) {
    SequenceState state = transaction.getSequenceState(sequenceId);
    if (state != null) {
      transaction.setSequenceState(ids.translateId(sequenceId), state);
    }
  }

  private void copyKeys(int storageId) {
    byte[] prefix = KeySpace.DATA.getPrefix(ids.translateId(storageId));
    try (KeyCursor cursor =
        transaction.scanWithoutValidation(
            KeySpace.DATA.getPrefix(storageId), KeySpace.DATA.getPrefix(storageId + 1), false)) {
      while (cursor.next()) {
        context.checkInterrupt();
        byte[] key = cursor.getKey().clone();
        System.arraycopy(prefix, 0, key, 0, prefix.length);
        transaction.put(key, cursor.getValue(), ColumnMasks.ALL);
      }
    }
  }
}
