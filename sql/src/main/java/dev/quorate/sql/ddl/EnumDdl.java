package dev.quorate.sql.ddl;

import dev.quorate.sql.ast.AlterAction;
import dev.quorate.sql.ast.DdlStatement;
import dev.quorate.sql.ast.Expr;
import dev.quorate.sql.ast.Trees;
import dev.quorate.sql.catalog.Column;
import dev.quorate.sql.catalog.EnumType;
import dev.quorate.sql.catalog.Schema;
import dev.quorate.sql.catalog.Table;
import dev.quorate.sql.dml.TableExpressions;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.parser.Parser;
import dev.quorate.sql.parser.SqlPrinter;
import dev.quorate.sql.type.EnumLabel;
import dev.quorate.sql.type.Texts;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;

/** Creates and alters enum types. */
final class EnumDdl {
  private EnumDdl() {}

  static void create(DdlContext context, DdlStatement.CreateEnum statement) {
    Schema schema = context.createResolver().resolveCreationSchema(statement.name());
    context.checkTypeNameIsFree(schema.oid(), statement.name().name());
    int oid = context.editor.allocateId();
    int arrayOid = context.editor.allocateId();
    List<EnumLabel> labels = new ArrayList<>();
    Set<String> names = new HashSet<>();
    for (String name : statement.labels()) {
      context.checkInterrupt();
      if (!names.add(name)) {
        throw new SqlException(
            SqlState.UNIQUE_VIOLATION, "enum label \"" + name + "\" is specified more than once");
      }
      labels.add(new EnumLabel(context.editor.allocateId(), labels.size() + 1, checkLength(name)));
    }
    context.editor.put(
        new EnumType(
            oid,
            arrayOid,
            schema.oid(),
            statement.name().name(),
            context.getCurrentRole().oid(),
            List.copyOf(labels)));
  }

  /** Index keys hold sort orders, so a new label takes one between its neighbors'. */
  static void addLabel(DdlContext context, EnumType type, AlterAction.AddEnumValue action) {
    List<EnumLabel> labels = new ArrayList<>(type.labels());
    if (findLabel(labels, action.label()) >= 0) {
      context.skipOrThrow(action.ifNotExists(), createDuplicateError(action.label()));
      return;
    }
    int index =
        action.neighbor() == null
            ? labels.size()
            : resolveLabel(labels, action.neighbor()) + (action.before() ? 0 : 1);
    double sortOrder;
    if (index == labels.size()) {
      sortOrder = labels.isEmpty() ? 1 : labels.getLast().sortOrder() + 1;
    } else if (index == 0) {
      sortOrder = labels.getFirst().sortOrder() - 1;
    } else {
      sortOrder = (labels.get(index - 1).sortOrder() + labels.get(index).sortOrder()) / 2;
      if (sortOrder <= labels.get(index - 1).sortOrder()
          || sortOrder >= labels.get(index).sortOrder()) {
        throw new SqlException(
            SqlState.PROGRAM_LIMIT_EXCEEDED,
            "too many labels have been added next to \"" + action.neighbor() + "\"");
      }
    }
    int oid = context.editor.allocateId();
    context.transaction.markUncommitted(oid);
    labels.add(index, new EnumLabel(oid, sortOrder, checkLength(action.label())));
    context.editor.put(type.withLabels(labels));
  }

  static void renameLabel(DdlContext context, EnumType type, AlterAction.RenameEnumValue action) {
    List<EnumLabel> labels = new ArrayList<>(type.labels());
    int index = resolveLabel(labels, action.label());
    if (findLabel(labels, action.newLabel()) >= 0) {
      throw createDuplicateError(action.newLabel());
    }
    labels.set(
        index,
        new EnumLabel(
            labels.get(index).oid(),
            labels.get(index).sortOrder(),
            checkLength(action.newLabel())));
    // The defaults are bound for the types of their literals, which needs the old label.
    for (Table table : context.getCatalog().list(Table.class)) {
      renameInDefaults(context, table, type, action);
    }
    context.editor.put(type.withLabels(labels));
    try {
      MeaningCheck.checkChanges(context);
    } catch (SqlException e) {
      throw e.getState() == SqlState.DEPENDENT_OBJECTS_STILL_EXIST
          ? SqlException.unsupported("renaming an enum label that a definition contains")
              .with(SqlException.Field.DETAIL, String.valueOf(e.getMessage()))
          : e;
    }
  }

  private static void renameInDefaults(
      DdlContext context, Table table, EnumType type, AlterAction.RenameEnumValue action) {
    for (int position : table.getLivePositions()) {
      Column column = table.columns().get(position);
      if (column.type().getOid() == type.oid()
          && column.generation() == Column.Generation.NONE
          && column.expression() != null
          && mayContain(column.expression(), action.label())) {
        Expr value = Parser.parseExpression(column.expression());
        TableExpressions expressions = context.createExpressions(table);
        var _ = expressions.compileDefault(value, column);
        // Identity tells a label from equal text of another type.
        Set<String> labelTexts = Collections.newSetFromMap(new IdentityHashMap<>());
        expressions
            .findLiterals(value, type.oid())
            .forEach(typed -> labelTexts.add(typed.literal().text()));
        Expr renamed =
            Trees.rewrite(
                value,
                node ->
                    node instanceof Expr.Literal literal
                            && labelTexts.contains(literal.text())
                            && literal.text().equals(action.label())
                        ? new Expr.Literal(literal.kind(), action.newLabel(), literal.position())
                        : node);
        context.editor.put(
            context
                .getTable(table.oid())
                .withColumn(
                    position,
                    column.withGeneration(column.generation(), SqlPrinter.print(renamed))));
      }
    }
  }

  private static boolean mayContain(String text, String label) {
    return Trees.findAll(Parser.parseExpression(text), Expr.Literal.class).stream()
        .anyMatch(literal -> StoredExpressions.mayName(literal.text(), label));
  }

  private static int findLabel(List<EnumLabel> labels, String name) {
    return labels.stream().map(EnumLabel::name).toList().indexOf(name);
  }

  private static int resolveLabel(List<EnumLabel> labels, String name) {
    int index = findLabel(labels, name);
    if (index < 0) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE, "\"" + name + "\" is not an existing enum label");
    }
    return index;
  }

  private static String checkLength(String name) {
    if (!Texts.truncateName(name).equals(name)) {
      throw new SqlException(SqlState.INVALID_NAME, "invalid enum label \"" + name + "\"")
          .with(
              SqlException.Field.DETAIL,
              "Labels must be " + Texts.MAX_NAME_BYTES + " bytes or less.");
    }
    return name;
  }

  private static SqlException createDuplicateError(String name) {
    return new SqlException(
        SqlState.DUPLICATE_OBJECT, "enum label \"" + name + "\" already exists");
  }
}
