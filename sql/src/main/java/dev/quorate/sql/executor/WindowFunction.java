package dev.quorate.sql.executor;

import dev.quorate.sql.function.FunctionDefinition;
import dev.quorate.sql.function.FunctionRegistry;
import dev.quorate.sql.function.Implementation;

/** The functions that are valid only with OVER. {@link WindowAggregate} computes them. */
public enum WindowFunction implements Implementation.Window {
  ROW_NUMBER("row_number() int8"),
  RANK("rank() int8"),
  DENSE_RANK("dense_rank() int8"),
  PERCENT_RANK("percent_rank() float8"),
  CUME_DIST("cume_dist() float8"),
  NTILE("ntile(int4) int4"),
  LAG(
      "lag(anyelement) anyelement; lag(anyelement, int4) anyelement;"
          + " lag(anycompatible, int4, anycompatible) anycompatible"),
  LEAD(
      "lead(anyelement) anyelement; lead(anyelement, int4) anyelement;"
          + " lead(anycompatible, int4, anycompatible) anycompatible"),
  FIRST_VALUE("first_value(anyelement) anyelement"),
  LAST_VALUE("last_value(anyelement) anyelement"),
  NTH_VALUE("nth_value(anyelement, int4) anyelement");

  private final String declarations;

  WindowFunction(String declarations) {
    this.declarations = declarations;
  }

  public static void register(FunctionRegistry.Builder builder) {
    for (WindowFunction function : values()) {
      for (String declaration : function.declarations.split("; ")) {
        builder.define(declaration).asPolymorphic(FunctionDefinition.Kind.WINDOW, _ -> function);
      }
    }
  }
}
