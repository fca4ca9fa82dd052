package dev.quorate.sql.plpgsql;

import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.type.DataType;
import dev.quorate.sql.type.RecordValue;
import dev.quorate.sql.type.Types;
import java.util.ArrayList;
import java.util.List;

/** The destination of INTO or of a loop: one row variable, or a target for each column. */
record RowTarget(List<Target> targets) {
  RowTarget(Compiler compiler, List<List<String>> names) {
    this(names.stream().map(name -> Target.resolve(compiler, name, List.of())).toList());
    if (targets.size() > 1 && isRowVariable(targets.getFirst())) {
      throw compiler.scanner.createError(
          SqlState.SYNTAX_ERROR, "record variable cannot be part of multiple-item INTO list");
    }
  }

  static List<List<String>> readNames(BodyScanner scanner) {
    List<List<String>> names = new ArrayList<>();
    do {
      names.add(scanner.readDottedNames());
    } while (scanner.accept(","));
    return names;
  }

  private static boolean isRowVariable(Target target) {
    return target.isWholeVariable() && target.variable.type().isRow();
  }

  boolean isArrayVariable() {
    Target first = targets.getFirst();
    return targets.size() == 1 && first.isWholeVariable() && first.variable.type().isArray();
  }

  /** Keeps {@code values}. Missing columns are null, and extra ones are dropped. */
  void assignRow(Activation activation, DataType rowType, Object[] values) {
    DataType firstType = activation.getType(targets.getFirst().variable);
    int targetCount =
        isRowVariable(targets.getFirst()) ? firstType.getFields().size() : targets.size();
    if (targetCount != values.length && targetCount > 0) {
      ExtraCheck.STRICT_MULTI_ASSIGNMENT.reportViolation(
          activation.call.context(),
          "number of source and target fields in assignment does not match");
    }
    if (isRowVariable(targets.getFirst())) {
      targets
          .getFirst()
          .assign(activation, new TypedValue(new RecordValue(rowType, values), rowType));
      return;
    }
    for (int index = 0; index < targets.size(); index++) {
      targets
          .get(index)
          .assign(
              activation,
              index < values.length
                  ? new TypedValue(values[index], rowType.getFields().get(index).type())
                  : new TypedValue(null, Types.UNKNOWN));
    }
  }

  /** Assigns an element of an array, whose fields go to the targets if there are several. */
  void assignValue(Activation activation, TypedValue value) {
    if (targets.size() == 1) {
      targets.getFirst().assign(activation, value);
    } else if (value.value() instanceof RecordValue row) {
      assignRow(activation, row.type(), row.values());
    } else if (value.value() == null) {
      assignRow(activation, Types.RECORD, new Object[0]);
    } else {
      throw new SqlException(
          SqlState.DATATYPE_MISMATCH, "cannot assign non-composite value to a row variable");
    }
  }
}
