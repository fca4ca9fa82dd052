package dev.quorate.sql.function;

import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.type.DataType;
import dev.quorate.sql.type.RangeFamily;
import dev.quorate.sql.type.TypeCategory;
import dev.quorate.sql.type.Types;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The types that one call binds to the two polymorphic families.
 *
 * @param elementType the type of anyelement, anynonarray and anyenum, or unknown
 * @param compatibleType the type of anycompatible
 * @param rangeFamily the types of anyrange and anymultirange
 */
public record PolymorphicTypes(
    DataType elementType, DataType compatibleType, @Nullable RangeFamily rangeFamily) {
  /** Returns the bindings, or null if {@code parameters} do not accept {@code arguments}. */
  public static @Nullable PolymorphicTypes match(
      List<DataType> parameters, List<DataType> arguments) {
    DataType elementType = Types.UNKNOWN;
    RangeFamily rangeFamily = null;
    List<DataType> compatibleTypes = new ArrayList<>();
    for (int index = 0; index < parameters.size(); index++) {
      DataType parameter = parameters.get(index);
      DataType argument = arguments.get(index);
      if (argument.is(Types.UNKNOWN) || parameter.is(Types.ANY)) {
        continue;
      }
      boolean needsArray = parameter.is(Types.ANYARRAY) || parameter.is(Types.ANYCOMPATIBLEARRAY);
      if (needsArray
          ? !argument.isArray()
          : (parameter.is(Types.ANYNONARRAY) || parameter.is(Types.ANYCOMPATIBLENONARRAY))
              && argument.isArray()) {
        return null;
      }
      boolean needsRange = isRangeFamily(parameter);
      if (needsRange
          && !(parameter.is(Types.ANYRANGE) ? argument.isRange() : argument.isMultirange())) {
        return null;
      }
      if (needsRange) {
        if (rangeFamily != null
            && rangeFamily.rangeIdentity().oid()
                != argument.getRangeFamily().rangeIdentity().oid()) {
          return null;
        }
        rangeFamily = argument.getRangeFamily();
      }
      DataType bound =
          needsArray ? argument.getElementType() : needsRange ? argument.getSubtype() : argument;
      if (isCompatibleFamily(parameter)) {
        compatibleTypes.add(bound);
      } else if (needsArray || needsRange || isElementFamily(parameter)) {
        if (!elementType.is(Types.UNKNOWN) && !elementType.is(bound)) {
          return null;
        }
        boolean keepsDomain =
            !parameter.is(Types.ANYENUM)
                && (elementType.is(Types.UNKNOWN) || elementType.equals(bound));
        elementType = (keepsDomain ? bound : bound.getBaseType()).withoutTypmod();
      } else if (!Casts.isImplicit(argument, parameter)) {
        return null;
      }
    }
    if (parameters.contains(Types.ANYENUM) && elementType.getCategory() != TypeCategory.ENUM) {
      return null;
    }
    DataType compatibleType =
        compatibleTypes.isEmpty() ? Types.TEXT : Casts.findCommonType(compatibleTypes);
    return compatibleType == null
        ? null
        : new PolymorphicTypes(elementType, compatibleType, rangeFamily);
  }

  /** Returns the type to which {@code argument} is cast for the declared {@code parameter}. */
  public DataType resolveParameter(DataType parameter, DataType argument) {
    if (parameter.is(Types.ANY)) {
      return argument.is(Types.UNKNOWN) ? Types.TEXT : argument;
    }
    return parameter.is(Types.RECORD) && argument.isRow() ? argument : resolveResult(parameter);
  }

  /** Returns {@code declared} with every polymorphic type replaced. */
  public DataType resolveResult(DataType declared) {
    if (declared.is(Types.ANYCOMPATIBLE) || declared.is(Types.ANYCOMPATIBLENONARRAY)) {
      return compatibleType;
    }
    if (declared.is(Types.ANYCOMPATIBLEARRAY)) {
      return compatibleType.getArrayType();
    }
    if (isRangeFamily(declared)) {
      if (rangeFamily == null) {
        throw new SqlException(
            SqlState.DATATYPE_MISMATCH,
            "could not determine polymorphic type " + declared + " because input has type unknown");
      }
      return declared.is(Types.ANYRANGE) ? rangeFamily.range() : rangeFamily.multirange();
    }
    if (declared.is(Types.ANYARRAY) || isElementFamily(declared)) {
      if (elementType.is(Types.UNKNOWN)) {
        throw new SqlException(
            SqlState.DATATYPE_MISMATCH,
            "could not determine polymorphic type because input has type unknown");
      }
      return declared.is(Types.ANYARRAY) ? elementType.getArrayType() : elementType;
    }
    if (declared.is(Types.RECORD) && !declared.getFields().isEmpty()) {
      return DataType.createRecord(
          declared.getFields().stream()
              .map(field -> new DataType.Field(field.name(), resolveResult(field.type())))
              .toList());
    }
    return declared;
  }

  /** Returns whether a call determines the type that {@code declared} stands for. */
  public static boolean isPolymorphic(DataType declared) {
    return isElementFamily(declared)
        || declared.is(Types.ANYARRAY)
        || isRangeFamily(declared)
        || isCompatibleFamily(declared);
  }

  public static boolean isCompatibleFamily(DataType type) {
    return type.is(Types.ANYCOMPATIBLE)
        || type.is(Types.ANYCOMPATIBLENONARRAY)
        || type.is(Types.ANYCOMPATIBLEARRAY);
  }

  private static boolean isElementFamily(DataType type) {
    return type.is(Types.ANYELEMENT) || type.is(Types.ANYNONARRAY) || type.is(Types.ANYENUM);
  }

  public static boolean isRangeFamily(DataType type) {
    return type.is(Types.ANYRANGE) || type.is(Types.ANYMULTIRANGE);
  }

  /** Returns a type that {@code declared} accepts, with which to check a definition. */
  public static DataType instantiateSample(DataType declared) {
    if (declared.is(Types.ANYARRAY) || declared.is(Types.ANYCOMPATIBLEARRAY)) {
      return Types.INT4.getArrayType();
    }
    if (isRangeFamily(declared)) {
      return Objects.requireNonNull(
          Types.findByName(
              declared.getName().endsWith("multirange") ? "int4multirange" : "int4range"));
    }
    return isPolymorphic(declared) ? Types.INT4 : declared;
  }
}
