package dev.quorate.sql.ddl;

import dev.quorate.sql.ast.DdlStatement.Like;
import dev.quorate.sql.ast.DdlStatement.LikeOption;
import dev.quorate.sql.catalog.CatalogReads;
import dev.quorate.sql.catalog.Column;
import dev.quorate.sql.catalog.Column.Generation;
import dev.quorate.sql.catalog.Comment;
import dev.quorate.sql.catalog.CompositeType;
import dev.quorate.sql.catalog.Constraint;
import dev.quorate.sql.catalog.Index;
import dev.quorate.sql.catalog.NameResolver;
import dev.quorate.sql.catalog.Privilege;
import dev.quorate.sql.catalog.Relation;
import dev.quorate.sql.catalog.Sequence;
import dev.quorate.sql.catalog.Table;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.parser.Parser;
import java.util.List;
import java.util.Objects;

/** One LIKE clause of CREATE TABLE. Stored expressions name columns, so they are copied as text. */
final class TableCopy {
  private final DdlContext context;
  private final Like clause;
  private final Relation source;

  TableCopy(DdlContext context, Like clause) {
    this.context = context;
    this.clause = clause;
    NameResolver resolver = context.createResolver();
    if (resolver.findRelation(clause.source()) instanceof CompositeType type) {
      source = type;
    } else {
      source = resolver.resolveReadableRelation(clause.source());
      resolver.requirePrivilege(source, Privilege.SELECT);
    }
    CatalogReads.record(context.transaction, resolver.getReadIds());
    if (source instanceof Sequence) {
      throw new SqlException(
          SqlState.WRONG_OBJECT_TYPE,
          "relation \"" + source.name() + "\" is invalid in LIKE clause");
    }
  }

  /** Returns {@code table} with the source's columns, which have no identity yet. */
  Table appendColumns(Table table) {
    Table changed = table;
    for (Column column : source.columns()) {
      if (!column.dropped()) {
        boolean keepsExpression =
            !column.isIdentity()
                && includes(
                    column.generation() == Generation.STORED
                        ? LikeOption.GENERATED
                        : LikeOption.DEFAULTS);
        Column copy = Column.of(column.name(), column.type()).withNotNull(column.notNull());
        changed =
            ColumnDefinitions.append(
                changed,
                keepsExpression
                    ? copy.withGeneration(column.generation(), column.expression())
                    : copy);
      }
    }
    return changed;
  }

  /** Adds what the clause includes besides columns to the stored, empty table {@code oid}. */
  void copyProperties(int oid) {
    for (int position = 0; position < source.columns().size(); position++) {
      if (!source.columns().get(position).dropped()) {
        copyColumnProperties(context.getTable(oid), position);
      }
    }
    if (source instanceof Table table) {
      if (includes(LikeOption.CONSTRAINTS)) {
        table
            .getConstraints(Constraint.Check.class)
            .forEach(check -> copyCheck(context.getTable(oid), check));
      }
      if (includes(LikeOption.INDEXES)) {
        table.indexes().forEach(index -> copyIndex(context.getTable(oid), table, index));
      }
    }
  }

  private void copyColumnProperties(Table table, int sourcePosition) {
    Column column = source.columns().get(sourcePosition);
    int position = mapPosition(table, sourcePosition);
    if (column.isIdentity() && includes(LikeOption.IDENTITY)) {
      Sequence original =
          Objects.requireNonNull(
              context.getCatalog().findOwnedSequence(source.oid(), sourcePosition));
      context.editor.put(
          SequenceDdl.createOwned(context, table, position, true, List.of())
              .withParametersOf(original));
      context.editor.put(
          table.withColumn(
              position, table.columns().get(position).withGeneration(column.generation(), null)));
    }
    copyComment(source.oid(), sourcePosition + 1, table.oid(), position + 1);
  }

  private void copyCheck(Table table, Constraint.Check check) {
    requireNoWholeRow((Table) source, check.expression());
    ConstraintDdl.checkInheritance(table, check.noInherit());
    ConstraintDdl.checkNewName(table, check.name());
    int oid = context.editor.allocateId();
    context.editor.put(
        table.withConstraint(
            new Constraint.Check(
                oid,
                check.name(),
                mapPositions(table, check.columns()),
                check.expression(),
                true,
                check.noInherit())));
    copyComment(check.oid(), 0, oid, 0);
  }

  static void requireNoWholeRow(Table source, String text) {
    if (RowReferences.usesWholeRow(source, Parser.parseExpression(text))) {
      throw SqlException.unsupported("copying an expression with a whole-row reference");
    }
  }

  private void copyIndex(Table table, Table sourceTable, Index original) {
    Index index = IndexDdl.defineCopy(context, sourceTable, original, table);
    Constraint constraint = sourceTable.findConstraintOf(original);
    PartitionInheritance.checkUniqueIndex(table, index);
    Table changed = table.withIndex(index);
    context.editor.put(
        constraint == null ? changed : ConstraintDdl.addUnique(context, changed, index));
    copyComment(original.oid(), 0, index.oid(), 0);
  }

  private void copyComment(int sourceOid, int sourceNumber, int oid, int number) {
    if (includes(LikeOption.COMMENTS)) {
      for (Comment comment : context.getCatalog().getComments(sourceOid)) {
        if (comment.columnNumber() == sourceNumber) {
          context.editor.setComment(oid, number, comment.text());
        }
      }
    }
  }

  private List<Integer> mapPositions(Table table, List<Integer> sourcePositions) {
    return sourcePositions.stream().map(position -> mapPosition(table, position)).toList();
  }

  private int mapPosition(Table table, int sourcePosition) {
    return table.resolveColumn(getColumnName(sourcePosition));
  }

  private String getColumnName(int sourcePosition) {
    return source.columns().get(sourcePosition).name();
  }

  private boolean includes(LikeOption option) {
    return clause.options().contains(option);
  }
}
