package dev.quorate.sql.ddl;

import dev.quorate.sql.ast.DdlStatement;
import dev.quorate.sql.ast.TableConstraint;
import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.catalog.ClusterVersion;
import dev.quorate.sql.catalog.Constraint;
import dev.quorate.sql.catalog.Index;
import dev.quorate.sql.catalog.IndexMethod;
import dev.quorate.sql.catalog.Table;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.type.DataType;
import dev.quorate.sql.type.TypeCategory;
import dev.quorate.sql.type.Types;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The rules of the index access methods, and exclusion constraints. */
final class IndexMethods {
  private static final String EXTENSION_PREFIX = "btree_";

  private IndexMethods() {}

  /** Checks {@code statement} against its access method, and returns null for a B-tree. */
  static @Nullable IndexMethod defineMethod(
      DdlContext context, DdlStatement.CreateIndex statement, List<Index.Key> keys) {
    String name = statement.method();
    // A hash index serves equality alone, so an ordered one does all that it does.
    if (name.equals(IndexMethod.BTREE) || name.equals("hash")) {
      checkUniqueClasses(statement, keys);
      return null;
    }
    if (!IndexMethod.OIDS.containsKey(name)) {
      throw SqlException.unsupported("index access method \"" + name + "\"");
    }
    context.getCatalog().requireClusterVersion(ClusterVersion.V4, "index access method " + name);
    if (statement.unique()
        || keys.stream().anyMatch(key -> key.descending() || key.nullsFirst())
        || (!statement.includedColumns().isEmpty() && !name.equals(IndexMethod.GIST))) {
      throw SqlException.unsupported(
          "UNIQUE, INCLUDE or a sort order with access method \"" + name + "\"");
    }
    for (int index = 0; index < keys.size(); index++) {
      DataType type = keys.get(index).type();
      String operatorClass = statement.operatorClasses().get(index);
      if (operatorClass.startsWith("jsonb")
          ? !type.is(Types.JSONB)
          : operatorClass.equals("array_ops") && !type.isArray()) {
        throw new SqlException(
            SqlState.DATATYPE_MISMATCH,
            "operator class \"%s\" does not accept data type %s"
                .formatted(operatorClass, type.getDisplayName()));
      }
      if (!hasOperatorClass(context.getCatalog(), name, type)) {
        throw new SqlException(
            SqlState.UNDEFINED_OBJECT,
            "data type %s has no default operator class for access method \"%s\""
                .formatted(type.getDisplayName(), name));
      }
    }
    return new IndexMethod(
        name,
        statement.operatorClasses(),
        List.of(),
        IntStream.range(0, keys.size()).boxed().toList());
  }

  /** A B-tree records no operator class, so a unique one needs the equality of its key's type. */
  private static void checkUniqueClasses(DdlStatement.CreateIndex statement, List<Index.Key> keys) {
    List<String> classes = statement.operatorClasses();
    for (int index = 0; statement.unique() && index < classes.size(); index++) {
      DataType type = keys.get(index).type();
      if (classes.get(index).startsWith("bpchar") && !type.is(Types.BPCHAR)) {
        throw SqlException.unsupported(
            "operator class %s for a unique key of type %s"
                .formatted(classes.get(index), type.getDisplayName()));
      }
    }
  }

  private static boolean hasOperatorClass(Catalog catalog, String method, DataType type) {
    if (type.isArray() || type.is(Types.JSONB)) {
      return method.equals(IndexMethod.GIN);
    }
    if (type.getCategory() == TypeCategory.RANGE) {
      return !method.equals(IndexMethod.GIN);
    }
    return !type.isRow()
        && (!needsExtension(method, type)
            || catalog.findExtension(EXTENSION_PREFIX + method) != null);
  }

  /** Returns whether the extension {@code extensionName} has an operator class of {@code index}. */
  static boolean needsExtension(Index index, String extensionName) {
    return extensionName.equals(EXTENSION_PREFIX + index.getMethodName())
        && index.keys().stream().anyMatch(key -> needsExtension(index.getMethodName(), key.type()));
  }

  private static boolean needsExtension(String method, DataType type) {
    return !method.equals(IndexMethod.BRIN)
        && type.getCategory() != TypeCategory.RANGE
        && !type.isArray()
        && !type.is(Types.JSONB)
        && !(method.equals(IndexMethod.GIST) && type.getCategory() == TypeCategory.NETWORK);
  }

  static void addExclusion(DdlContext context, Table table, TableConstraint.Exclusion definition) {
    context.getCatalog().requireClusterVersion(ClusterVersion.V4, "an exclusion constraint");
    String methodName = definition.index().method();
    if (table.isPartitioned()
        || methodName.equals(IndexMethod.GIN)
        || methodName.equals(IndexMethod.BRIN)) {
      throw SqlException.unsupported(
          "an exclusion constraint on a partitioned table, or with access method gin or brin");
    }
    Index index =
        Objects.requireNonNull(IndexDdl.define(context, table, definition.index(), "excl"));
    List<String> operators = definition.operators();
    for (int number = 0; number < operators.size(); number++) {
      String symbol = operators.get(number);
      DataType type = index.keys().get(number).type();
      context
          .createExecutionContext()
          .getEnvironment()
          .functions()
          .resolveOperator(symbol, type, type);
      if (!symbol.equals("=")
          && !(methodName.equals(IndexMethod.GIST) && Set.of("<>", "&&", "-|-").contains(symbol))) {
        throw new SqlException(
            SqlState.WRONG_OBJECT_TYPE,
            "operator %s is not a commutative operator of access method \"%s\""
                .formatted(symbol, methodName));
      }
    }
    List<Integer> order =
        IntStream.range(0, operators.size())
            .boxed()
            .sorted(Comparator.comparing(number -> !operators.get(number).equals("=")))
            .toList();
    // ExclusionCheck scans down from the end of a range.
    List<Index.Key> keys =
        order.stream()
            .map(number -> {
              Index.Key key = index.keys().get(number);
              return new Index.Key(
                  key.position(),
                  key.expression(),
                  key.name(),
                  key.type(),
                  operators.get(number).equals("&&"),
                  false);
            })
            .toList();
    IndexMethod method =
        new IndexMethod(
            methodName,
            order.stream().map(definition.index().operatorClasses()::get).toList(),
            order.stream().map(operators::get).toList(),
            IntStream.range(0, order.size()).mapToObj(order::indexOf).toList());
    Constraint.Timing timing = Constraint.Timing.valueOf(definition.deferral().name());
    ConstraintDdl.buildKey(
        context,
        table,
        index
            .withDefinition(keys, index.predicate())
            .withMethod(method)
            .withDeferral(timing == Constraint.Timing.NOT_DEFERRABLE ? null : timing));
  }
}
