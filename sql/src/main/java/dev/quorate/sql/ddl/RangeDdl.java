package dev.quorate.sql.ddl;
import dev.quorate.sql.catalog.ClusterVersion;
import dev.quorate.sql.type.DataType;
import dev.quorate.sql.ast.DdlStatement;
import java.util.function.Function;
import java.util.List;
import dev.quorate.sql.catalog.NameResolver;
import java.util.Objects;
import dev.quorate.sql.ast.QualifiedName;
import dev.quorate.sql.type.RangeFamily;
import dev.quorate.sql.function.RangeFunctions;
import dev.quorate.sql.catalog.RangeType;
import dev.quorate.sql.catalog.Schema;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.type.Texts;
import dev.quorate.sql.type.TypeCategory;
import dev.quorate.sql.type.Types;
import dev.quorate.sql.function.Volatility;

/** Creates a range type, its multirange type and their constructors. */
final class RangeDdl {
private RangeDdl() {}

static void create(DdlContext context, DdlStatement.CreateRange statement) {
  context.getCatalog().requireClusterVersion(ClusterVersion.V4, "a range type");
  NameResolver resolver = context.createResolver();
  DataType subtype = resolver.resolveType(statement.subtype()).withoutTypmod();
  if (subtype.stripArray().getCategory() == TypeCategory.PSEUDO || subtype.is(Types.UNKNOWN)) {
    throw new SqlException(SqlState.DATATYPE_MISMATCH, "range subtype cannot be " + subtype);
  }
  IndexDdl.requireComparable(subtype);
  String name = statement.name().name();
  QualifiedName multirangeName = Objects.requireNonNullElse(statement.multirangeName(), QualifiedName.of(statement.name().schema(),
    Texts.truncateName(name.contains("range") ? name.replaceFirst("range", "multirange") : name + "_multirange")));
  RangeFamily family = new RangeFamily(subtype, false, createIdentity(context, name), createIdentity(context, multirangeName.name()));
  storeType(context, family.range(), resolver.resolveCreationSchema(statement.name()));
  storeType(context, family.multirange(), resolver.resolveCreationSchema(multirangeName));
}

private static RangeFamily.Identity createIdentity(DdlContext context, String name) { return new RangeFamily.Identity(context.editor.allocateId(), context.editor.allocateId(), name); }

private static void storeType(DdlContext context, DataType type, Schema schema) {
  context.checkTypeNameIsFree(schema.oid(), type.getName());
  RangeFamily family = type.getRangeFamily();
  Function<List<Integer>, RangeType> define = constructorOids -> new RangeType(type.getOid(), type.getArrayOid(), schema.oid(), type.getName(), context.getCurrentRole().oid(), family.subtype(), type.isMultirange(), type.isRange() ? family.multirangeIdentity() : family.rangeIdentity(), constructorOids);
  // A routine can be stored only after its result type.
  context.editor.put(define.apply(List.of()));
  context.editor.put(define.apply(RangeFunctions.listConstructors(family).stream().filter(signature -> signature.resultType().is(type))
    .map(signature -> RoutineCreation.storeNative(context, schema, signature, RangeType.LANGUAGE, Volatility.IMMUTABLE)).toList()));
}
}
