package dev.quorate.sql.function;

/** The functions that need no catalog or session, grouped by subject. */
final class BuiltinFunctions {
  private BuiltinFunctions() {}

  static void register(FunctionRegistry.Builder registry) {
    ComparisonOperators.register(registry);
    IntegerFunctions.register(registry);
  }
}
