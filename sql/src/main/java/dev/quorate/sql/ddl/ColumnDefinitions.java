package dev.quorate.sql.ddl;

import dev.quorate.sql.ast.ColumnDefinition;
import dev.quorate.sql.ast.Expr;
import dev.quorate.sql.ast.QualifiedName;
import dev.quorate.sql.ast.Trees;
import dev.quorate.sql.binder.Clause;
import dev.quorate.sql.catalog.Column;
import dev.quorate.sql.catalog.Column.Generation;
import dev.quorate.sql.catalog.CompositeType;
import dev.quorate.sql.catalog.Relation;
import dev.quorate.sql.catalog.Sequence;
import dev.quorate.sql.catalog.Table;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.expression.Scalar;
import dev.quorate.sql.expression.Scalars;
import dev.quorate.sql.parser.Parser;
import dev.quorate.sql.parser.SqlPrinter;
import dev.quorate.sql.runtime.ResultColumn;
import dev.quorate.sql.type.Collation;
import dev.quorate.sql.type.DataType;
import dev.quorate.sql.type.TypeCategory;
import dev.quorate.sql.type.Types;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Turns column definitions into columns, for CREATE TABLE and ADD COLUMN. */
final class ColumnDefinitions {
  static final int MAX_COLUMN_COUNT = 1600;
  private static final Set<String> SYSTEM_COLUMNS =
      Set.of("tableoid", "ctid", "xmin", "xmax", "cmin", "cmax");

  private static final Map<String, DataType> SERIAL_TYPES =
      Map.of(
          "smallserial",
          Types.INT2,
          "serial2",
          Types.INT2,
          "serial",
          Types.INT4,
          "serial4",
          Types.INT4,
          "bigserial",
          Types.INT8,
          "serial8",
          Types.INT8);

  private ColumnDefinitions() {}

  /** Returns {@code table} with a column that has {@code definition}'s name, type and NOT NULL. */
  static Table append(DdlContext context, Table table, ColumnDefinition definition) {
    DataType serialType = findSerialType(definition);

    DataType type =
        serialType != null ? serialType : context.createResolver().resolveType(definition.type());
    return append(
        table,
        Column.of(definition.name(), applyCollation(type, definition.collation()))
            .withNotNull(
                definition.notNull() || serialType != null || definition.identity() != null));
  }

  static Table append(Table table, Column column) {
    checkNewName(table, column.name());
    checkType(table, column);
    if (table.columns().size() == MAX_COLUMN_COUNT) {
      throw new SqlException(
          SqlState.TOO_MANY_COLUMNS, "tables can have at most " + MAX_COLUMN_COUNT + " columns");
    }
    List<Column> columns = new ArrayList<>(table.columns());
    columns.add(column);
    return table.withColumns(columns);
  }

  static DataType applyCollation(DataType type, @Nullable QualifiedName collation) {
    if (collation == null) {
      return type;
    }
    if (!type.isCollatable()) {
      throw new SqlException(
          SqlState.DATATYPE_MISMATCH,
          "collations are not supported by type " + type.getDisplayName());
    }
    return toColumnType(type.withCollation(Collation.resolve(collation.name())));
  }

  /**
   * A column's collation yields to C in an expression, so it is {@link Collation#UNICODE} only for
   * the type {@code name}, whose default is C.
   */
  private static DataType toColumnType(DataType type) {
    DataType plain = type.withCollation(Collation.DEFAULT);
    return type.getCollation() == Collation.UNICODE && plain.getCollation() == Collation.DEFAULT
        ? plain
        : type;
  }

  static void checkNewName(Relation relation, String name) {
    if (SYSTEM_COLUMNS.contains(name) && !(relation instanceof CompositeType)) {
      throw new SqlException(
          SqlState.DUPLICATE_COLUMN,
          "column name \"" + name + "\" conflicts with a system column name");
    }
    if (relation.findColumn(name) >= 0) {
      throw createDuplicateError(name);
    }
  }

  /** Returns the columns of a view or table over a query; {@code names} renames the first ones. */
  static List<Column> fromResult(List<ResultColumn> resultColumns, List<String> names) {
    if (names.size() > resultColumns.size()) {
      throw new SqlException(SqlState.SYNTAX_ERROR, "too many column names were specified");
    }
    List<Column> columns = new ArrayList<>();
    Set<String> usedNames = new HashSet<>();
    for (ResultColumn result : resultColumns) {
      Column column =
          Column.of(
              columns.size() < names.size() ? names.get(columns.size()) : result.name(),
              toColumnType(result.type()));
      checkType(column);
      if (!usedNames.add(column.name())) {
        throw createDuplicateError(column.name());
      }
      columns.add(column);
    }
    return List.copyOf(columns);
  }

  static void checkType(Relation relation, Column column) {
    checkType(column);
    if (column.type().contains(part -> part.isComposite() && part.getOid() == relation.oid())) {
      throw new SqlException(
          SqlState.INVALID_TABLE_DEFINITION,
          "composite type " + relation.name() + " cannot be made a member of itself");
    }
  }

  static void checkType(Column column) {
    DataType type = column.type().isArray() ? column.type().getElementType() : column.type();
    if (type.getCategory() == TypeCategory.PSEUDO || type.is(Types.UNKNOWN)) {
      throw new SqlException(
          SqlState.INVALID_TABLE_DEFINITION,
          "column \"" + column.name() + "\" has pseudo-type " + column.type().getDisplayName());
    }
  }

  /** Returns {@code table} with the default, identity or generation of {@code definition}. */
  static Table addValueSource(
      DdlContext context, Table table, int position, ColumnDefinition definition) {
    Column column = table.columns().get(position);
    boolean isSerial = findSerialType(definition) != null;
    long sourceCount =
        Stream.of(
                isSerial,
                definition.defaultValue() != null,
                definition.identity() != null,
                definition.generatedAs() != null)
            .filter(Boolean::booleanValue)
            .count();
    if (sourceCount > 1) {
      throw definition
          .position()
          .attachTo(
              new SqlException(
                  SqlState.SYNTAX_ERROR,
                  "multiple default values specified for column \""
                      + column.name()
                      + "\" of table \""
                      + table.name()
                      + "\""));
    }
    if (isSerial) {
      Sequence sequence = SequenceDdl.createOwned(context, table, position, false, List.of());
      return table.withColumn(
          position,
          column.withGeneration(
              Generation.NONE, StoredExpressions.createNextValueText(context, sequence)));
    }
    if (definition.identity() != null) {
      return addIdentity(context, table, position, definition.identity());
    }
    if (definition.generatedAs() != null) {
      Expr expression =
          StoredExpressions.normalize(
              context,
              table,
              definition.generatedAs(),
              (expressions, value) ->
                  expressions.compileDerivedValue(value, column, Clause.GENERATED));
      return table.withColumn(
          position, column.withGeneration(Generation.STORED, SqlPrinter.print(expression)));
    }
    return definition.defaultValue() == null
        ? table
        : setDefault(context, table, position, definition.defaultValue());
  }

  static Table addIdentity(
      DdlContext context, Table table, int position, ColumnDefinition.Identity identity) {
    if (table.columns().get(position).type().isDomain()) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE,
          "identity column type must be smallint, integer, or bigint");
    }
    SequenceDdl.createOwned(context, table, position, true, identity.options());
    return table.withColumn(
        position,
        table.columns().get(position).withGeneration(toGeneration(identity.always()), null));
  }

  static Generation toGeneration(boolean isAlways) {
    return isAlways ? Generation.IDENTITY_ALWAYS : Generation.IDENTITY_BY_DEFAULT;
  }

  static Table setDefault(DdlContext context, Table table, int position, @Nullable Expr value) {
    if (value != null && Trees.anyMatch(value, Expr.ColumnRef.class::isInstance)) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED, "cannot use column reference in DEFAULT expression");
    }
    Column column = table.columns().get(position);
    String text =
        value == null
                || (value instanceof Expr.Literal literal
                    && literal.kind() == Expr.LiteralKind.NULL
                    && !column.type().isDomain())
            ? null
            : SqlPrinter.print(
                StoredExpressions.normalize(
                    context,
                    table,
                    value,
                    (expressions, written) -> expressions.compileDefault(written, column)));
    return table.withColumn(position, column.withGeneration(Generation.NONE, text));
  }

  /** Compiles and checks the expression of the generated column at {@code position}. */
  static Scalar compileGenerated(DdlContext context, Table table, int position) {
    Column column = table.columns().get(position);
    String text = Objects.requireNonNull(column.expression());
    if (RowReferences.usesWholeRow(table, Parser.parseExpression(text))) {
      throw new SqlException(
          SqlState.INVALID_OBJECT_DEFINITION,
          "cannot use whole-row variable in column generation expression");
    }
    for (int used : StoredExpressions.findColumns(table, text)) {
      if (table.columns().get(used).generation() == Generation.STORED) {
        throw new SqlException(
            SqlState.INVALID_OBJECT_DEFINITION,
            "cannot use generated column \""
                + table.columns().get(used).name()
                + "\" in column generation expression");
      }
    }
    Scalar value =
        context
            .createExpressions(table)
            .compileDerivedValue(Parser.parseExpression(text), column, Clause.GENERATED);
    if (!Scalars.isDeclaredImmutable(value)) {
      throw new SqlException(
          SqlState.INVALID_OBJECT_DEFINITION, "generation expression is not immutable");
    }
    return value;
  }

  private static @Nullable DataType findSerialType(ColumnDefinition definition) {
    QualifiedName name = definition.type().name();
    DataType type = name.schema() == null ? SERIAL_TYPES.get(name.name()) : null;
    if (type != null && definition.type().isArray()) {
      throw SqlException.unsupported("array of serial");
    }
    return type;
  }

  static SqlException createDuplicateError(String name) {
    return new SqlException(
        SqlState.DUPLICATE_COLUMN, "column \"" + name + "\" specified more than once");
  }
}
