package dev.quorate.sql.plpgsql;

import dev.quorate.sql.runtime.TriggerData;
import dev.quorate.sql.type.ArrayValue;
import dev.quorate.sql.type.DataType;
import dev.quorate.sql.type.Types;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** NEW, OLD and the TG_ variables, which occupy consecutive slots. */
final class TriggerVariables {
  private record Definition(
      String name, @Nullable DataType type, Function<TriggerData, @Nullable Object> reader) {}

  private static final List<Definition> DEFINITIONS =
      List.of(
          new Definition("new", null, TriggerData::newRow),
          new Definition("old", null, TriggerData::oldRow),
          new Definition("tg_name", Types.NAME, TriggerData::triggerName),
          new Definition("tg_when", Types.TEXT, TriggerData::timing),
          new Definition(
              "tg_level", Types.TEXT, event -> event.isForEachRow() ? "ROW" : "STATEMENT"),
          new Definition("tg_op", Types.TEXT, TriggerData::operation),
          new Definition("tg_relid", Types.OID, event -> (long) event.relation().oid()),
          new Definition("tg_relname", Types.NAME, event -> event.relation().name()),
          new Definition("tg_table_name", Types.NAME, event -> event.relation().name()),
          new Definition("tg_table_schema", Types.NAME, TriggerData::schemaName),
          new Definition("tg_nargs", Types.INT4, event -> (long) event.arguments().size()),
          new Definition(
              "tg_argv",
              Types.TEXT.getArrayType(),
              event ->
                  event.arguments().isEmpty()
                      ? null
                      : ArrayValue.of(event.arguments().toArray(), 0)));

  private final int firstSlot;

  TriggerVariables(Compiler compiler, DataType rowType) {
    firstSlot =
        DEFINITIONS.stream()
            .map(item ->
                compiler.declare(item.name(), Objects.requireNonNullElse(item.type(), rowType)))
            .toList()
            .getFirst()
            .slot();
  }

  void initialize(Object[] values, TriggerData event) {
    for (int index = 0; index < DEFINITIONS.size(); index++) {
      values[firstSlot + index] = DEFINITIONS.get(index).reader().apply(event);
    }
  }
}
