package dev.quorate.sql.plpgsql;

import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.type.DataType;
import dev.quorate.sql.type.RecordValue;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** The types of a running routine's row variables, after a change to the fields of a row type. */
final class VariableTypes {
  /** The program's own variants have the earlier fields. */
  final Map<SqlFragment, SqlFragment.Variant> variants = new HashMap<>();

  private final Map<Integer, DataType> typesBySlot = new HashMap<>();

  DataType getType(Variable variable) {
    return typesBySlot.getOrDefault(variable.slot(), variable.type());
  }

  /**
   * Gives {@code variables} and their {@code values} the fields in the catalog of {@code context}.
   * Returns whether any has changed.
   */
  boolean refresh(List<Variable> variables, Object[] values, ExecutionContext context) {
    boolean hasChanged = false;
    for (Variable variable : variables) {
      DataType oldType = getType(variable);
      DataType newType = refreshType(oldType, context.getCatalog());
      if (!newType.hasSameFields(oldType)) {
        typesBySlot.put(variable.slot(), newType);
        hasChanged = true;
      }
      Object value = values[variable.slot()];
      DataType source = value instanceof RecordValue row ? row.type() : oldType;
      DataType target = refreshType(source, context.getCatalog());
      if (value != null && !target.hasSameFields(source)) {
        values[variable.slot()] = new Conversion().convert(value, source, target, context);
        hasChanged = true;
      }
    }
    if (hasChanged) {
      variants.clear();
    }
    return hasChanged;
  }

  /** A type that has been dropped stays as it was. */
  private static DataType refreshType(DataType type, Catalog catalog) {
    if (!type.contains(DataType::isComposite)) {
      return type;
    }
    if (type.isRow() && !type.isComposite()) {
      return DataType.createRecord(
          type.getFields().stream()
              .map(field -> new DataType.Field(field.name(), refreshType(field.type(), catalog)))
              .toList());
    }
    return type.isSubarray()
        ? refreshType(type.getElementType(), catalog).getArrayType()
        : Objects.requireNonNullElse(catalog.findType(type.getDeclaredOid()), type);
  }
}
