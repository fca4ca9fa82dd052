package dev.quorate.sql.routine;

import dev.quorate.sql.catalog.NameResolver;
import dev.quorate.sql.catalog.RoutineDefinition;
import dev.quorate.sql.runtime.ResolvedRoutine;
import dev.quorate.sql.runtime.VariableResolver;
import dev.quorate.sql.type.DataType;
import dev.quorate.sql.type.RecordValue;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The parameters of the statements in an SQL body: the routine's inputs, and after them the fields
 * of those that are rows.
 */
public final class SqlParameters implements VariableResolver {
  private record FieldSource(int inputIndex, int fieldIndex) {}

  private final int[] inputPositions;
  private final List<DataType> types = new ArrayList<>();
  private final List<FieldSource> fieldSources = new ArrayList<>();
  private final Map<List<String>, Integer> indexesByName = new HashMap<>();
  private final String routineName;
  private final boolean keepsOperandDomain;
  private final RoutineDefinition.Body body;

  public SqlParameters(ResolvedRoutine routine) {
    routineName = routine.definition().name();
    keepsOperandDomain = routine.definition().keepsOperandDomain();
    body = routine.definition().body();
    List<RoutineDefinition.Parameter> declared = routine.definition().parameters();
    inputPositions =
        IntStream.range(0, declared.size())
            .filter(position -> declared.get(position).mode().isInput())
            .toArray();
    Arrays.stream(inputPositions)
        .forEach(position -> types.add(routine.parameterTypes().get(position)));
    for (int index = 0; index < inputPositions.length; index++) {
      String name = declared.get(inputPositions[index]).name();
      indexesByName.put(List.of(name), index);
      List<DataType.Field> fields = name.isEmpty() ? List.of() : types.get(index).getFields();
      for (int fieldIndex = 0; fieldIndex < fields.size(); fieldIndex++) {
        indexesByName.put(List.of(name, fields.get(fieldIndex).name()), types.size());
        types.add(fields.get(fieldIndex).type());
        fieldSources.add(new FieldSource(index, fieldIndex));
      }
    }
  }

  @Override
  public boolean keepsOperandDomain() {
    return keepsOperandDomain;
  }

  public List<DataType> getTypes() {
    return types;
  }

  int getInputCount() {
    return inputPositions.length;
  }

  /** Returns the values of the parameters for the {@link RoutineCall#arguments}. */
  Object[] computeValues(Object[] arguments) {
    if (arguments.length == inputPositions.length && fieldSources.isEmpty()) {
      return arguments;
    }
    Object[] values = new Object[types.size()];
    int count = 0;
    for (int position : inputPositions) {
      values[count++] = arguments[position];
    }
    for (FieldSource source : fieldSources) {
      values[count++] =
          values[source.inputIndex()] instanceof RecordValue row
              ? row.values()[source.fieldIndex()]
              : null;
    }
    return values;
  }

  @Override
  public ConflictRule getConflictRule() {
    return ConflictRule.USE_COLUMN;
  }

  @Override
  public NameResolver adaptResolver(NameResolver resolver) {
    return body.isStandard()
        ? resolver.forStandardBody(routine -> body.usedOids().contains(routine.oid()))
        : resolver;
  }

  @Override
  public boolean isVariable(List<String> names, boolean isStar) {
    Integer index = findIndex(names);
    return index != null && (!isStar || !types.get(index).getFields().isEmpty());
  }

  @Override
  public int resolveParameterIndex(List<String> names, boolean isStar) {
    return Objects.requireNonNull(findIndex(names));
  }

  private @Nullable Integer findIndex(List<String> names) {
    Integer index =
        names.size() > 1 && names.getFirst().equals(routineName)
            ? indexesByName.get(names.subList(1, names.size()))
            : null;
    return index != null ? index : indexesByName.get(names);
  }
}
