package dev.quorate.sql.function;

import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/** The hashes and random bytes of the extension pgcrypto. */
final class CryptoFunctions {
  private static final int MAX_RANDOM_BYTES = 1024;
  private static final SecureRandom RANDOM = new SecureRandom();

  /** The JDK's name of each algorithm. */
  private static final Map<String, String> ALGORITHMS =
      Map.of(
          "md5",
          "MD5",
          "sha1",
          "SHA-1",
          "sha224",
          "SHA-224",
          "sha256",
          "SHA-256",
          "sha384",
          "SHA-384",
          "sha512",
          "SHA-512",
          "sha3-224",
          "SHA3-224",
          "sha3-256",
          "SHA3-256",
          "sha3-384",
          "SHA3-384",
          "sha3-512",
          "SHA3-512");

  private CryptoFunctions() {}

  static void register(FunctionRegistry.Builder registry) {
    for (String type : List.of("text", "bytea")) {
      registry
          .define("digest(" + type + ", text) bytea")
          .as((Object data, String algorithm) ->
              BinaryFunctions.createDigest(resolveAlgorithm(algorithm)).digest(toBytes(data)));
      registry
          .define("hmac(" + type + ", " + type + ", text) bytea")
          .as((Object data, Object key, String algorithm) ->
              computeHmac(toBytes(data), toBytes(key), resolveAlgorithm(algorithm)));
    }
    registry
        .define("gen_random_bytes(int4) bytea")
        .markValueGenerator()
        .asUnary((context, count) -> generateBytes(context, (Long) count));
    registry
        .define("gen_random_uuid() uuid")
        .markValueGenerator()
        .asNary((context, _) -> BinaryFunctions.generateUuid(context));
  }

  private static byte[] toBytes(Object value) {
    return value instanceof String text ? text.getBytes(StandardCharsets.UTF_8) : (byte[]) value;
  }

  private static String resolveAlgorithm(String name) {
    String algorithm = ALGORITHMS.get(name.toLowerCase(Locale.ROOT));
    if (algorithm == null) {
      throw FunctionErrors.createInvalidParameter(
          "Cannot use \"" + name + "\": No such hash algorithm");
    }
    return algorithm;
  }

  private static byte[] computeHmac(byte[] data, byte[] key, String digestName) {
    String algorithm = "Hmac" + digestName.replace("SHA-", "SHA");
    try {
      Mac mac = Mac.getInstance(algorithm);
      // The JDK refuses an empty key, which HMAC pads with zeros.
      mac.init(new SecretKeySpec(key.length == 0 ? new byte[1] : key, algorithm));
      return mac.doFinal(data);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  private static byte[] generateBytes(FunctionContext context, long count) {
    if (count < 1 || count > MAX_RANDOM_BYTES) {
      throw new SqlException(
          SqlState.EXTERNAL_ROUTINE_INVOCATION_EXCEPTION,
          "length %d is not between 1 and %d".formatted(count, MAX_RANDOM_BYTES));
    }
    ByteBuffer bytes = ByteBuffer.allocate((int) count + Long.BYTES);
    while (bytes.position() < count) {
      bytes.putLong(context.getVolatileValue(VolatileSource.UUID, RANDOM::nextLong));
    }
    return Arrays.copyOf(bytes.array(), (int) count);
  }
}
