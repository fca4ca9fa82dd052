package dev.quorate.sql.function;

import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.type.ArrayValue;
import dev.quorate.sql.type.DataType;
import dev.quorate.sql.type.TypeCategory;
import dev.quorate.sql.type.Types;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The conversions between types, and the choice of a common type for several expressions. */
public final class Casts {
  private Casts() {}

  /**
   * Returns the cast to {@code target} and its modifier, or null if {@code context} allows none.
   */
  public static @Nullable Cast find(DataType source, DataType target, CastContext context) {
    if (target.isDomain()) {
      return findDomainCast(source, target, context);
    }
    if (target.is(Types.BIT)
        && (source.is(Types.INT4) || source.is(Types.INT8))
        && context == CastContext.EXPLICIT) {
      // The length selects the low bits, whereas a modifier keeps the high ones.
      return new Cast(
          (_, value) -> BitFunctions.fromInteger((Long) value, Math.max(target.getTypmod(), 1)),
          Volatility.IMMUTABLE,
          false);
    }
    Cast conversion = findConversion(source, target.withoutTypmod(), context);
    if (conversion == null || target.getTypmod() < 0 || source.equals(target)) {
      return conversion;
    }
    boolean isExplicit = context == CastContext.EXPLICIT;
    Implementation.Unary convert =
        source.is(Types.UNKNOWN) && getInputType(target).getTypmod() >= 0
            ? createTextCast(source, target).function()
            : conversion.function();
    return new Cast(
        (functionContext, value) -> {
          Object converted = convert.call(functionContext, value);
          return converted == null ? null : target.applyTypmod(converted, isExplicit);
        },
        conversion.volatility(),
        false);
  }

  /** The caller checks a null value, which no {@link Cast} receives. */
  private static @Nullable Cast findDomainCast(
      DataType source, DataType domain, CastContext context) {
    if (source.equals(domain)) {
      return Cast.IDENTITY;
    }
    Cast base = find(source, domain.getBaseType(), context);
    return base == null
        ? null
        : new Cast(
            (functionContext, value) ->
                domain.checkDomain(base.function().call(functionContext, value), functionContext),
            base.volatility(),
            false);
  }

  /**
   * * Returns the type that parses a literal of type {@code target}. An interval's qualifier gives
   * the unit of a bare number, so it is needed while parsing; other modifiers apply afterwards.
   */
  public static DataType getInputType(DataType target) {
    return target.is(Types.INTERVAL) ? target : target.withoutTypmod();
  }

  /** As {@link #find}, but throws 42846 if there is no such cast. */
  public static Cast resolve(DataType source, DataType target, CastContext context) {
    Cast cast = find(source, target, context);
    if (cast == null) {
      throw new SqlException(
          SqlState.CANNOT_COERCE,
          "cannot cast type " + source.getDisplayName() + " to " + target.getDisplayName());
    }
    return cast;
  }

  /**
   * Returns the type to which the branches of a {@code construct} such as CASE or UNION are cast.
   * It keeps a modifier that all {@code types} share.
   */
  public static DataType selectCommonType(List<DataType> types, String construct) {
    DataType common = selectCandidate(types);
    for (DataType type : types) {
      if (!hasCategoryOf(type, common)) {
        throw new SqlException(
            SqlState.DATATYPE_MISMATCH,
            construct
                + " types "
                + common.getDisplayName()
                + " and "
                + type.getDisplayName()
                + " cannot be matched");
      }
      if (!isImplicit(type, common)) {
        throw new SqlException(
            SqlState.CANNOT_COERCE,
            construct
                + " could not convert type "
                + type.getDisplayName()
                + " to "
                + common.getDisplayName());
      }
    }
    return types.stream().allMatch(common::equals) ? common : common.getBaseType().withoutTypmod();
  }

  /** Returns the common type of {@code types} without a modifier, or null if there is none. */
  public static @Nullable DataType findCommonType(List<DataType> types) {
    DataType candidate = selectCandidate(types);
    DataType common =
        (types.stream().allMatch(candidate::equals) ? candidate : candidate.getBaseType())
            .withoutTypmod();
    return types.stream().allMatch(type -> hasCategoryOf(type, common) && isImplicit(type, common))
        ? common
        : null;
  }

  private static boolean hasCategoryOf(DataType type, DataType common) {
    return type.is(Types.UNKNOWN)
        || type.getCategory() == common.getCategory()
        || (type.isRow() && common.isRow());
  }

  static boolean isImplicit(DataType source, DataType target) {
    return source.is(Types.UNKNOWN) || findConversion(source, target, CastContext.IMPLICIT) != null;
  }

  private static DataType selectCandidate(List<DataType> types) {
    DataType candidate = Types.UNKNOWN;
    for (DataType type : types) {
      if (candidate.is(Types.UNKNOWN)
          || (type.getCategory() == candidate.getCategory()
              && !candidate.isPreferred()
              && isImplicit(candidate, type)
              && !isImplicit(type, candidate))) {
        candidate = type;
      }
    }
    for (DataType type : types) {
      if (type.isRow()
          && candidate.isRow()
          && !type.getBaseType().equals(candidate.getBaseType())) {
        // Each value keeps its own fields, so the result must not declare those of one branch.
        return Types.RECORD;
      }
      if (type.isArray()
          && type.getElementType().is(Types.RECORD)
          && type.is(candidate)
          && !type.equals(candidate)) {
        return Types.RECORD.getArrayType();
      }
    }
    return candidate.is(Types.UNKNOWN) ? Types.TEXT : candidate;
  }

  private static @Nullable Cast findConversion(
      DataType source, DataType target, CastContext context) {
    if (source.is(target) || (source.isRow() && target.is(Types.RECORD))) {
      return Cast.IDENTITY;
    }
    if (source.isRange()
        && context == CastContext.EXPLICIT
        && target.getOid() == source.getRangeFamily().multirangeIdentity().oid()) {
      return Cast.IDENTITY;
    }
    if (source.is(Types.RECORD) && target.isComposite()) {
      return RowCasts.createCast(source, target.getBaseType(), context);
    }
    if (source.is(Types.UNKNOWN)) {
      return target.is(Types.TEXT) || target.is(Types.VARCHAR)
          ? Cast.IDENTITY
          : createTextCast(source, target);
    }
    CastTable.Entry entry = CastTable.findEntry(source, target);
    if (entry != null) {
      return context.compareTo(entry.context()) >= 0 ? entry.cast() : null;
    }
    if (source.isArray()
        && target.isArray()
        && !target.is(Types.INT2VECTOR)
        && !target.is(Types.OIDVECTOR)) {
      DataType elementType = target.getElementType();
      Cast element =
          elementType.isDomain()
              ? find(source.getElementType(), elementType, context)
              : findConversion(source.getElementType(), elementType, context);
      if (element == null || element.isIdentity()) {
        return element;
      }
      return new Cast(
          (functionContext, value) ->
              ((ArrayValue) value)
                  .mapElements(item -> element.function().call(functionContext, item))
                  .checkNullElements(elementType, functionContext),
          element.volatility(),
          false);
    }
    boolean isThroughText =
        (target.getCategory() == TypeCategory.STRING && context != CastContext.IMPLICIT)
            || (source.getCategory() == TypeCategory.STRING && context == CastContext.EXPLICIT);
    return isThroughText ? createTextCast(source, target) : null;
  }

  /** An index on a cast between text and an enum would be wrong after a label is renamed. */
  private static boolean hasRenamableLabels(DataType type) {
    return type.contains(part -> part.getCategory() == TypeCategory.ENUM);
  }

  private static Cast createTextCast(DataType source, DataType target) {
    Volatility volatility =
        hasSessionFormat(source)
                || hasSessionFormat(target)
                || hasRenamableLabels(source)
                || hasRenamableLabels(target)
            ? Volatility.STABLE
            : Volatility.IMMUTABLE;
    return new Cast(
        (context, value) -> {
          String text = source.formatText(value, context);
          WorkAccounting.chargeResult(context, text);
          return target.parseText(text, context);
        },
        volatility,
        false);
  }

  /**
   * Returns whether the text form of {@code type} depends on settings, the clock or the catalog.
   */
  private static boolean hasSessionFormat(DataType type) {
    return type.contains(part ->
        part.getCategory() == TypeCategory.DATETIME
            || part.is(Types.INTERVAL)
            || part.isRow()
            || Types.isOidAlias(part));
  }
}
