package dev.quorate.sql.function;

import dev.quorate.sql.type.DateTimes;
import dev.quorate.sql.type.Types;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.util.List;
import java.util.UUID;

/** The functions of the extension uuid-ossp, but for the built-in {@code uuid_generate_v4}. */
final class UuidFunctions {
  /** From 1582-10-15, the epoch of version 1, to 2000-01-01. */
  private static final long EPOCH_OFFSET_MICROSECONDS = 152_384 * DateTimes.MICROSECONDS_PER_DAY;

  private static final long MULTICAST_BIT = 1L << 40;

  private UuidFunctions() {}

  static void register(FunctionRegistry.Builder registry) {
    defineConstant(registry, "uuid_nil", "00000000-0000-0000-0000-000000000000");
    defineConstant(registry, "uuid_ns_dns", "6ba7b810-9dad-11d1-80b4-00c04fd430c8");
    defineConstant(registry, "uuid_ns_url", "6ba7b811-9dad-11d1-80b4-00c04fd430c8");
    defineConstant(registry, "uuid_ns_oid", "6ba7b812-9dad-11d1-80b4-00c04fd430c8");
    defineConstant(registry, "uuid_ns_x500", "6ba7b814-9dad-11d1-80b4-00c04fd430c8");
    for (String name : List.of("uuid_generate_v1", "uuid_generate_v1mc")) {
      registry
          .define(name + "() uuid")
          .markValueGenerator()
          .asNary((context, _) -> generateFromClock(context));
    }
    defineHashed(registry, 3, "MD5");
    defineHashed(registry, 5, "SHA-1");
  }

  private static void defineConstant(FunctionRegistry.Builder registry, String name, String text) {
    UUID value = UUID.fromString(text);
    registry.define(name + "() uuid").asNary((_, _) -> value);
  }

  private static void defineHashed(
      FunctionRegistry.Builder registry, int version, String algorithm) {
    registry
        .define("uuid_generate_v" + version + "(namespace uuid, name text) uuid")
        .as((UUID namespace, String name) -> {
          MessageDigest digest = BinaryFunctions.createDigest(algorithm);
          digest.update(Types.UUID.formatBinary(namespace));
          ByteBuffer hash = ByteBuffer.wrap(digest.digest(name.getBytes(StandardCharsets.UTF_8)));
          return createUuid(version, hash.getLong(), hash.getLong());
        });
  }

  /** The clock sequence and the node are random, so values of one microsecond differ. */
  private static UUID generateFromClock(FunctionContext context) {
    long ticks =
        10
            * (context.getVolatileValue(VolatileSource.CLOCK, DateTimes::readClock)
                + EPOCH_OFFSET_MICROSECONDS);
    return createUuid(
        1,
        (ticks << 32) | ((ticks >>> 16) & 0xffff_0000L) | (ticks >>> 48),
        BinaryFunctions.generateUuid(context).getLeastSignificantBits() | MULTICAST_BIT);
  }

  private static UUID createUuid(int version, long high, long low) {
    return new UUID(
        (high & ~0xf000L) | ((long) version << 12), (low & (-1L >>> 2)) | Long.MIN_VALUE);
  }
}
