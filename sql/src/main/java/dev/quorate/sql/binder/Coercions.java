package dev.quorate.sql.binder;

import dev.quorate.sql.catalog.ClusterVersion;
import dev.quorate.sql.catalog.Column;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.expression.Call;
import dev.quorate.sql.expression.Constant;
import dev.quorate.sql.expression.Constructs;
import dev.quorate.sql.expression.Parameter;
import dev.quorate.sql.expression.Relabel;
import dev.quorate.sql.expression.Routine;
import dev.quorate.sql.expression.Scalar;
import dev.quorate.sql.expression.Scalars;
import dev.quorate.sql.function.Cast;
import dev.quorate.sql.function.CastContext;
import dev.quorate.sql.function.Casts;
import dev.quorate.sql.function.ResolvedFunction;
import dev.quorate.sql.function.RowCasts;
import dev.quorate.sql.type.DataType;
import dev.quorate.sql.type.Types;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Inserts casts, and gives literals and parameters of unknown type the type of their context. */
final class Coercions {
  private final StatementState statement;

  /** The fields of each row constructor, before those of unknown type became text. */
  private final IdentityHashMap<Scalar, List<Scalar>> untypedFieldsByRow = new IdentityHashMap<>(1);

  Coercions(StatementState statement) {
    this.statement = statement;
  }

  /** Returns {@code value} as a {@code target}, or null if {@code context} allows no such cast. */
  @Nullable Scalar tryCoerce(Scalar value, DataType target, CastContext context) {
    DataType source = value.type();
    if (source.equals(target) && !(target.isDomain() && needsDomainCheck(value, context))) {
      return value;
    }
    if (target.isDomain()) {
      Scalar base = tryCoerce(inferDomain(value, target, context), target.getBaseType(), context);
      return base == null
          ? null
          : DomainRoutines.markChecks(Constructs.createDomainCheck(base, target), statement);
    }
    if (statement.implicitCasts != null) {
      statement.implicitCasts.recordCast(value, target, context);
    }
    if (source.is(Types.UNKNOWN) && value instanceof Parameter parameter) {
      return tryCoerce(statement.inferParameter(parameter.index(), target), target, context);
    }
    if (value instanceof Constant constant
        && constant.value() == null
        && source.is(Types.UNKNOWN)) {
      return new Constant(target, null);
    }
    if (source.isRow() && target.is(Types.RECORD)) {
      return value;
    }
    if (source.is(Types.RECORD) && target.isComposite()) {
      if (Constructs.isRowConstructor(value)) {
        return coerceFields(
            untypedFieldsByRow.getOrDefault(value, value.getChildren()), target, context);
      }
      if (!source.getFields().isEmpty()) {
        RowCasts.checkFieldCount(source.getFields().size(), target);
      }
    }
    Cast cast = Casts.find(source, target, context);
    if (cast == null) {
      return null;
    }
    if (source.is(Types.UNKNOWN) && value instanceof Constant(_, String text)) {
      return statement.literals.bindLiteral(text, target, cast, context);
    }
    return cast.isIdentity()
        ? new Relabel(target, value)
        : DomainRoutines.markChecks(
            Call.create(Routine.ofCast(cast, source, target, context), List.of(value)), statement);
  }

  /**
   * Gives a parameter of unknown type the type {@code domain}, whose input applies its modifier
   * without truncation. The sessions of earlier cluster versions expect the base type.
   */
  private Scalar inferDomain(Scalar value, DataType domain, CastContext context) {
    DomainParameters parameters = statement.domainParameters;
    if (!(value instanceof Parameter parameter)
        || parameters.excludedIndexes.get(parameter.index())
        || !statement.resolver.getCatalog().getClusterVersion().isAtLeast(ClusterVersion.V5)) {
      return value;
    }
    int index = parameter.index();
    if (parameter.type().is(Types.UNKNOWN)) {
      DataType baseType = domain.getBaseType();
      if (context == CastContext.ASSIGNMENT
          && statement.referenceParameter(index).type().is(Types.UNKNOWN)
          && !baseType.equals(baseType.withoutTypmod())) {
        parameters.recordAssignment(index);
      }
      parameter = statement.inferParameter(index, domain);
    }
    if (parameter.type().getDeclaredOid() == domain.getDeclaredOid()) {
      parameters.recordCastToOwnDomain(index);
    }
    return parameter;
  }

  /** Returns whether a cast of {@code value} to its own domain has to check it. */
  private boolean needsDomainCheck(Scalar value, CastContext context) {
    // A routine's parameter can be an unchecked null, and routing must see the routines of a check.
    return value instanceof Parameter
        || (statement.hasDomainNullIf && context == CastContext.ASSIGNMENT);
  }

  /** Returns {@code ROW(fields)}, which a later cast can still give other field types. */
  Scalar createRow(List<Scalar> fields) {
    List<String> names = new ArrayList<>();
    fields.forEach(_ -> names.add("f" + (names.size() + 1)));
    Scalar row = Constructs.createRow(names, Scalars.mapAll(fields, this::resolveUnknown));
    untypedFieldsByRow.put(row, fields);
    return row;
  }

  /** Returns the row of the composite type {@code target} that has {@code fields}. */
  Scalar coerceFields(List<Scalar> fields, DataType target, CastContext context) {
    RowCasts.checkFieldCount(fields.size(), target);
    BindingTrace trace = statement.findTrace();
    if (trace != null) {
      trace.recordFields(target, statement.resolver.getCatalog());
    }
    List<Scalar> coerced = new ArrayList<>();
    for (Scalar field : fields) {
      Scalar value = tryCoerce(field, target.getFields().get(coerced.size()).type(), context);
      if (value == null) {
        throw RowCasts.createFieldError(field.type(), target, coerced.size());
      }
      coerced.add(value);
    }
    return Constructs.createRow(target.getBaseType(), coerced);
  }

  Scalar coerce(Scalar value, DataType target, CastContext context) {
    Scalar coerced = tryCoerce(value, target, context);
    if (coerced == null) {
      throw new SqlException(
          SqlState.CANNOT_COERCE,
          "cannot cast type " + value.type().getDisplayName() + " to " + target.getDisplayName());
    }
    return coerced;
  }

  /** Casts an argument implicitly, and leaves it alone if only the type modifier would change. */
  Scalar coerceArgument(Scalar value, DataType parameterType) {
    if (parameterType.is(Types.ANY) || parameterType.is(Types.UNKNOWN)) {

      return resolveUnknown(value);
    }
    return value.type().is(parameterType) && !parameterType.isDomain()
        ? value
        : coerce(value, parameterType.withoutTypmod(), CastContext.IMPLICIT);
  }

  List<Scalar> coerceArguments(List<Scalar> arguments, ResolvedFunction function) {
    List<Scalar> coerced = new ArrayList<>(arguments.size());
    for (int i = 0; i < arguments.size(); i++) {
      coerced.add(coerceArgument(arguments.get(i), function.parameterTypes().get(i)));
    }
    return coerced;
  }

  /** Casts the argument of a {@code construct} such as WHERE or LIMIT to the type that it needs. */
  Scalar coerceOperand(Scalar value, DataType target, String construct) {
    Scalar coerced = tryCoerce(value, target, CastContext.ASSIGNMENT);
    if (coerced == null) {
      throw new SqlException(
          SqlState.DATATYPE_MISMATCH,
          "argument of %s must be type %s, not type %s"
              .formatted(construct, target.getDisplayName(), value.type().getDisplayName()));
    }
    return coerced;
  }

  Scalar coerceAssignment(Scalar value, Column target, String valueDescription) {
    Scalar coerced = tryCoerce(value, target.type(), CastContext.ASSIGNMENT);
    if (coerced == null) {
      throw new SqlException(
              SqlState.DATATYPE_MISMATCH,
              "column \"%s\" is of type %s but %s is of type %s"
                  .formatted(
                      target.name(),
                      target.type().getDisplayName(),
                      valueDescription,
                      value.type().getDisplayName()))
          .with(SqlException.Field.HINT, "You will need to rewrite or cast the expression.");
    }
    return coerced;
  }

  /** Casts {@code values} to their common type. */
  List<Scalar> unify(List<Scalar> values, String construct) {
    DataType type = Casts.selectCommonType(Scalars.getTypes(values), construct);
    return Scalars.mapAll(values, value -> coerce(value, type, CastContext.IMPLICIT));
  }

  /** Makes a value whose context gave it no type text. */
  Scalar resolveUnknown(Scalar value) {
    if (!value.type().is(Types.UNKNOWN)) {
      return value;
    }
    return value instanceof Parameter parameter
        ? statement.inferParameter(parameter.index(), Types.TEXT)
        : coerce(value, Types.TEXT, CastContext.IMPLICIT);
  }

  /** Resolves a key of a sort or of a grouping, and checks that its values can be compared. */
  Scalar resolveKey(Scalar value, String operatorKind) {
    Scalar key = resolveUnknown(value);
    if (!key.type().isComparable()) {
      throw new SqlException(
          SqlState.UNDEFINED_FUNCTION,
          "could not identify an %s operator for type %s"
              .formatted(operatorKind, key.type().getDisplayName()));
    }
    return key;
  }
}
