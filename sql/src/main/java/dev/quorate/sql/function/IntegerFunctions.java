package dev.quorate.sql.function;

import java.util.List;

/** The arithmetic and bitwise operators and functions of the integer types. */
final class IntegerFunctions {
  private IntegerFunctions() {}

  static void register(FunctionRegistry.Builder registry) {
    for (IntegerWidth width : IntegerWidth.values()) {
      for (IntegerWidth other : IntegerWidth.values()) {
        IntegerWidth result = width.selectWider(other);
        String signature = "(" + width.typeName + "," + other.typeName + ")" + result.typeName;
        registry
            .define("+" + signature)
            .asBinary((_, left, right) -> result.add((Long) left, (Long) right));
        registry
            .define("-" + signature)
            .asBinary((_, left, right) -> result.subtract((Long) left, (Long) right));
        registry
            .define("*" + signature)
            .asBinary((_, left, right) -> result.multiply((Long) left, (Long) right));
        registry
            .define("/" + signature)
            .asBinary((_, left, right) -> result.divide((Long) left, (Long) right));
      }
      registerSingleWidth(registry, width);
    }
    registry.define("to_hex(int4) text").as((Long value) -> Integer.toHexString(value.intValue()));
    registry.define("to_hex(int8) text").as((Long value) -> Long.toHexString(value));
  }

  private static void registerSingleWidth(FunctionRegistry.Builder registry, IntegerWidth width) {
    String unary = "(T) T".replace("T", width.typeName);
    String binary = "(T, T) T".replace("T", width.typeName);
    String shift = "(T, int4) T".replace("T", width.typeName);
    for (String name : List.of("%", "mod")) {
      registry
          .define(name + binary)
          .asBinary((_, left, right) -> (Long) left % IntegerWidth.checkDivisor((Long) right));
    }
    for (String name : List.of("@", "abs")) {
      registry.define(name + unary).as((Long value) -> width.computeAbsolute(value));
    }
    registry.define("+" + unary).asUnary((_, value) -> value);
    registry.define("-" + unary).asUnary((_, value) -> width.subtract(0, (Long) value));
    registry.define("~" + unary).as((Long value) -> ~value);
    registry.define("&" + binary).as((Long left, Long right) -> left & right);
    registry.define("|" + binary).as((Long left, Long right) -> left | right);
    registry.define("#" + binary).as((Long left, Long right) -> left ^ right);
    registry
        .define("<<" + shift)
        .as((Long value, Long distance) -> width.shiftLeft(value, distance));
    registry
        .define(">>" + shift)
        .as((Long value, Long distance) -> width.shiftRight(value, distance));
    if (width != IntegerWidth.INT2) {
      registry
          .define("gcd" + binary)
          .as((Long left, Long right) -> width.computeAbsolute(computeSignedGcd(left, right)));
      registry
          .define("lcm" + binary)
          .as((Long left, Long right) ->
              left == 0 || right == 0
                  ? 0
                  : width.computeAbsolute(
                      width.multiply(width.divide(left, computeSignedGcd(left, right)), right)));
    }
  }

  private static long computeSignedGcd(long left, long right) {
    return right == 0 ? left : computeSignedGcd(right, left % right);
  }
}
