package dev.quorate.sql.ddl;

import dev.quorate.sql.ast.DdlStatement;
import dev.quorate.sql.ast.QualifiedName;
import dev.quorate.sql.catalog.ClusterVersion;
import dev.quorate.sql.catalog.NameResolver;
import dev.quorate.sql.catalog.RangeType;
import dev.quorate.sql.catalog.Schema;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.function.RangeFunctions;
import dev.quorate.sql.function.Volatility;
import dev.quorate.sql.type.DataType;
import dev.quorate.sql.type.RangeFamily;
import dev.quorate.sql.type.Texts;
import dev.quorate.sql.type.TypeCategory;
import dev.quorate.sql.type.Types;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;

/** Creates a range type, its multirange type and their constructors. */
final class RangeDdl {
  private static final Map<DataType, String> BUILT_IN_DIFFERENCES =
      Map.of(
          Types.FLOAT8,
          "float8mi",
          Types.INT4,
          "int4range_subdiff",
          Types.INT8,
          "int8range_subdiff",
          Types.NUMERIC,
          "numrange_subdiff",
          Types.DATE,
          "daterange_subdiff",
          Types.TIMESTAMP,
          "tsrange_subdiff",
          Types.TIMESTAMPTZ,
          "tstzrange_subdiff");

  private RangeDdl() {}

  static void create(DdlContext context, DdlStatement.CreateRange statement) {
    context.getCatalog().requireClusterVersion(ClusterVersion.V4, "a range type");
    NameResolver resolver = context.createResolver();
    DataType subtype = resolver.resolveType(statement.subtype()).withoutTypmod();
    if (subtype.stripArray().getCategory() == TypeCategory.PSEUDO || subtype.is(Types.UNKNOWN)) {
      throw new SqlException(SqlState.DATATYPE_MISMATCH, "range subtype cannot be " + subtype);
    }
    IndexDdl.requireComparable(subtype);
    if (statement.differenceFunction() != null) {
      requireDifferenceFunction(resolver, statement.differenceFunction(), subtype);
    }
    String name = statement.name().name();
    QualifiedName multirangeName =
        Objects.requireNonNullElse(
            statement.multirangeName(),
            QualifiedName.of(
                statement.name().schema(),
                Texts.truncateName(
                    name.contains("range")
                        ? name.replaceFirst("range", "multirange")
                        : name + "_multirange")));
    RangeFamily family =
        new RangeFamily(
            subtype,
            false,
            createIdentity(context, name),
            createIdentity(context, multirangeName.name()));
    storeType(context, family.range(), resolver.resolveCreationSchema(statement.name()));
    storeType(context, family.multirange(), resolver.resolveCreationSchema(multirangeName));
  }

  /** {@code subtype_diff} only tunes PostgreSQL's indexes, so it is checked but not stored. */
  private static void requireDifferenceFunction(
      NameResolver resolver, QualifiedName name, DataType subtype) {
    List<Integer> inputOids = List.of(subtype.getDeclaredOid(), subtype.getDeclaredOid());
    if (!name.name().equals(BUILT_IN_DIFFERENCES.get(subtype.getBaseType()))
        && resolver.findRoutines(name).stream()
            .noneMatch(routine -> routine.listInputTypeOids().equals(inputOids))) {
      throw new SqlException(
          SqlState.UNDEFINED_FUNCTION,
          "function %s(%s, %s) does not exist".formatted(name, subtype, subtype));
    }
  }

  private static RangeFamily.Identity createIdentity(DdlContext context, String name) {
    return new RangeFamily.Identity(context.editor.allocateId(), context.editor.allocateId(), name);
  }

  private static void storeType(DdlContext context, DataType type, Schema schema) {
    context.checkTypeNameIsFree(schema.oid(), type.getName());
    RangeFamily family = type.getRangeFamily();
    Function<List<Integer>, RangeType> define =
        constructorOids ->
            new RangeType(
                type.getOid(),
                type.getArrayOid(),
                schema.oid(),
                type.getName(),
                context.getCurrentRole().oid(),
                family.subtype(),
                type.isMultirange(),
                type.isRange() ? family.multirangeIdentity() : family.rangeIdentity(),
                constructorOids);
    // A routine can be stored only after its result type.
    context.editor.put(define.apply(List.of()));
    context.editor.put(
        define.apply(
            RangeFunctions.listConstructors(family).stream()
                .filter(signature -> signature.resultType().is(type))
                .map(signature ->
                    RoutineCreation.storeNative(
                        context, schema, signature, RangeType.LANGUAGE, Volatility.IMMUTABLE))
                .toList()));
  }
}
