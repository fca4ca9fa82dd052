package dev.quorate.sql.function;

import dev.quorate.sql.type.Collation;

/** The functions that need no catalog or session, grouped by subject. */
final class BuiltinFunctions {
  private BuiltinFunctions() {}

  static void register(FunctionRegistry.Builder registry) {
    ComparisonOperators.register(registry);
    IntegerFunctions.register(registry);
    FloatFunctions.register(registry);
    NumericFunctions.register(registry);
    TextFunctions.register(registry);
    TextFormatFunctions.register(registry);
    LikeFunctions.register(registry);
    BinaryFunctions.register(registry);
    NetworkFunctions.register(registry);
    LsnFunctions.register(registry);
    BitFunctions.register(registry);
    RangeFunctions.register(registry);
    DateTimeFunctions.register(registry);
    TimeFieldFunctions.register(registry);
    ArrayFunctions.register(registry);
    SeriesFunctions.register(registry);
    GeneralAggregates.register(registry);
    NumericAggregates.register(registry);
    StatisticalAggregates.register(registry);
    registerCollated(registry, Collation.DEFAULT);
    TemplateFunctions.register(registry);
    EnumFunctions.register(registry);
    JsonFunctions.register(registry);
    JsonbFunctions.register(registry);
    JsonBuilders.register(registry);
    JsonRows.register(registry);
  }

  /** Registers the functions whose results depend on the collation of their arguments. */
  static void registerCollated(FunctionRegistry.Builder registry, Collation collation) {
    CaseFunctions.register(registry, collation);
    LikeFunctions.registerIgnoringCase(registry, collation);
    new RegexFunctions(collation).register(registry);
  }
}
