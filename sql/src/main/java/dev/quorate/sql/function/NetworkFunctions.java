package dev.quorate.sql.function;

import static dev.quorate.sql.type.NetworkAddress.decode;

import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.type.NetworkAddress;
import dev.quorate.sql.type.Numerics;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.function.BiPredicate;
import java.util.function.Function;

/** The functions and operators of inet and cidr. */
final class NetworkFunctions {
  private NetworkFunctions() {}

  static void register(FunctionRegistry.Builder registry) {
    define(registry, "host(inet) text", NetworkAddress::formatHost);
    define(registry, "masklen(inet) int4", network -> (long) network.getPrefixLength());
    define(registry, "family(inet) int4", network -> network.isIpv4() ? 4L : 6L);
    define(registry, "network(inet) cidr", network -> network.getNetwork().encode());
    define(registry, "broadcast(inet) inet", network -> network.getBroadcast().encode());
    define(registry, "netmask(inet) inet", network -> network.getNetmask().encode());
    registry
        .define("set_masklen(inet, int4) inet")
        .as((byte[] value, Long length) -> setPrefixLength(value, length).encode());
    registry
        .define("set_masklen(cidr, int4) cidr")
        .as((byte[] value, Long length) -> setPrefixLength(value, length).getNetwork().encode());
    registry
        .define("+(inet, int8) inet")
        .as((byte[] value, Long offset) -> addOffset(value, BigInteger.valueOf(offset)));
    registry
        .define("+(int8, inet) inet")
        .as((Long offset, byte[] value) -> addOffset(value, BigInteger.valueOf(offset)));
    registry
        .define("-(inet, int8) inet")
        .as((byte[] value, Long offset) -> addOffset(value, BigInteger.valueOf(offset).negate()));
    registry
        .define("-(inet, inet) int8")
        .as((byte[] left, byte[] right) ->
            subtractAddresses(NetworkAddress.decode(left), NetworkAddress.decode(right)));
    defineOperator(registry, ">>=", NetworkAddress::contains);
    defineOperator(registry, "<<=", (left, right) -> right.contains(left));
    defineOperator(registry, ">>", (left, right) -> left.contains(right) && !right.contains(left));
    defineOperator(registry, "<<", (left, right) -> right.contains(left) && !left.contains(right));
    defineOperator(registry, "&&", (left, right) -> left.contains(right) || right.contains(left));
  }

  private static void define(
      FunctionRegistry.Builder registry,
      String declaration,
      Function<NetworkAddress, Object> function) {
    registry.define(declaration).as((byte[] value) -> function.apply(decode(value)));
  }

  private static byte[] addOffset(byte[] value, BigInteger offset) {
    return NetworkAddress.decode(value).addOffset(offset).encode();
  }

  private static long subtractAddresses(NetworkAddress left, NetworkAddress right) {
    if (left.isIpv4() != right.isIpv4()) {
      throw FunctionErrors.createInvalidParameter("cannot subtract inet values of different sizes");
    }
    return Numerics.toLong(new BigDecimal(left.toNumber().subtract(right.toNumber())), "bigint");
  }

  private static void defineOperator(
      FunctionRegistry.Builder registry,
      String symbol,
      BiPredicate<NetworkAddress, NetworkAddress> test) {
    registry
        .define(symbol + "(inet, inet) bool")
        .as((byte[] left, byte[] right) -> test.test(decode(left), decode(right)));
  }

  /** A {@code length} of -1 means the whole address. */
  private static NetworkAddress setPrefixLength(byte[] value, long length) {
    NetworkAddress network = decode(value);
    if (length < -1 || length > network.getBitCount()) {
      throw new SqlException(SqlState.INVALID_PARAMETER_VALUE, "invalid mask length: " + length);
    }
    return network.withPrefixLength(length < 0 ? network.getBitCount() : (int) length);
  }
}
