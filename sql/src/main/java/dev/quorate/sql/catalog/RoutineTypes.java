package dev.quorate.sql.catalog;

import dev.quorate.sql.type.DataType;
import dev.quorate.sql.type.Types;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** The declared types of a {@link RoutineDefinition} in one catalog. */
public final class RoutineTypes {
  private RoutineTypes() {}

  /** Returns a type that a routine uses, which cannot have been dropped. */
  public static DataType getType(Catalog catalog, int oid) {
    return Objects.requireNonNull(catalog.findType(oid), () -> "no type has OID " + oid);
  }

  public static List<DataType> listParameterTypes(Catalog catalog, RoutineDefinition routine) {
    return routine.parameters().stream()
        .map(parameter -> getType(catalog, parameter.typeOid()))
        .toList();
  }

  /** Returns the type of the result, whose fields are the output parameters if it is a record. */
  public static DataType getResultType(Catalog catalog, RoutineDefinition routine) {
    List<RoutineDefinition.Parameter> outputs = routine.listOutputs();
    if (outputs.size() < (routine.isProcedure() ? 1 : 2)) {
      return getType(catalog, routine.resultTypeOid());
    }
    List<DataType.Field> fields = new ArrayList<>();
    for (RoutineDefinition.Parameter output : outputs) {
      fields.add(
          new DataType.Field(
              output.name().isEmpty() ? "column" + (fields.size() + 1) : output.name(),
              getType(catalog, output.typeOid())));
    }
    return DataType.createRecord(fields);
  }

  /** Returns the type of each argument of a variadic parameter of {@code arrayType}. */
  public static DataType getVariadicElementType(DataType arrayType) {
    if (arrayType.is(Types.ANYARRAY)) {
      return Types.ANYELEMENT;
    }
    return arrayType.is(Types.ANYCOMPATIBLEARRAY)
        ? Types.ANYCOMPATIBLE
        : arrayType.getElementType();
  }
}
