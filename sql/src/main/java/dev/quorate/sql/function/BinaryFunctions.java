package dev.quorate.sql.function;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.type.ByteStrings;
import dev.quorate.sql.type.Encoding;
import dev.quorate.sql.type.Texts;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.Base64;
import java.util.BitSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;

/** The functions of bytea and uuid: digests, encodings and byte access. */
public final class BinaryFunctions {
  private BinaryFunctions() {}

  static void register(FunctionRegistry.Builder registry) {
    MessageDigest md5 = createDigest("MD5");
    registry
        .define("md5(text) text")
        .as((String text) -> HexFormat.of().formatHex(computeDigest(md5, text.getBytes(UTF_8))));
    registry
        .define("md5(bytea) text")
        .as((byte[] bytes) -> HexFormat.of().formatHex(computeDigest(md5, bytes)));
    for (int bitCount : new int[] {224, 256, 384, 512}) {
      MessageDigest sha = createDigest("SHA-" + bitCount);
      registry
          .define("sha" + bitCount + "(bytea) bytea")
          .as((byte[] bytes) -> computeDigest(sha, bytes));
    }
    // The second name is that of the uuid-ossp extension, which TypeORM uses in column defaults.
    for (String name : List.of("gen_random_uuid", "uuid_generate_v4")) {
      registry
          .define(name + "() uuid")
          .markValueGenerator()
          .asNary((context, _) -> generateUuid(context));
    }
    registry.define("encode(bytea, text) text").as(BinaryFunctions::encode);
    registry.define("decode(text, text) bytea").as(BinaryFunctions::decode);
    registry
        .define("convert_to(text, name) bytea")
        .markStable()
        .as((String text, String encoding) -> Encoding.parse(encoding).encode(text));
    registry
        .define("convert_from(bytea, name) text")
        .markStable()
        .as((byte[] bytes, String encoding) ->
            Encoding.parse(encoding).decode(ByteBuffer.wrap(bytes)));
    registerSendFunctions(registry);
    registerByteAccess(registry);
  }

  /** Registers the functions that return the binary wire format of their argument. */
  private static void registerSendFunctions(FunctionRegistry.Builder registry) {
    Map<String, String> typesByName =
        new TreeMap<>(
            Map.of(
                "array_send",
                "anyarray",
                "range_send",
                "anyrange",
                "multirange_send",
                "anymultirange",
                "record_send",
                "record"));
    for (String type :
        List.of(
            "bool", "bytea", "int2", "int4", "int8", "float4", "float8", "oid", "text", "varchar",
            "bpchar")) {
      typesByName.put(type + "send", type);
    }
    for (String type :
        List.of(
            "numeric",
            "uuid",
            "date",
            "time",
            "timetz",
            "timestamp",
            "timestamptz",
            "interval",
            "json",
            "jsonb",
            "inet",
            "cidr",
            "bit",
            "varbit")) {
      typesByName.put(type + "_send", type);
    }
    // As in PostgreSQL, those that can depend on an encoding or on the catalog are stable.
    typesByName.forEach((name, type) -> {
      boolean isStable = type.matches("any.*|record|text|varchar|bpchar");
      registry
          .define(name + "(" + type + ") bytea")
          .withVolatility(isStable ? Volatility.STABLE : Volatility.IMMUTABLE)
          .asTyped((context, types, arguments) ->
              isStable
                  ? types.getFirst().encodeValue(arguments[0], true, context)
                  : types.getFirst().formatBinary(arguments[0]));
    });
    // That of PostgreSQL's uncompressed value with a long header, but from the binary format.
    registry
        .define("pg_column_size(any) int4")
        .markStable()
        .asTyped((_, types, arguments) ->
            types.getFirst().getLength() > 0
                ? (long) types.getFirst().getLength()
                : (long) Integer.BYTES + types.getFirst().formatBinary(arguments[0]).length);
  }

  private static void registerByteAccess(FunctionRegistry.Builder registry) {
    registry
        .define("||(bytea, bytea) bytea")
        .as((byte[] left, byte[] right) ->
            ByteBuffer.allocate(Texts.checkLength((long) left.length + right.length))
                .put(left)
                .put(right)
                .array());
    for (String name : List.of("length", "octet_length")) {
      registry.define(name + "(bytea) int4").as((byte[] bytes) -> (long) bytes.length);
    }
    registry.define("bit_length(bytea) int4").as((byte[] bytes) -> 8L * bytes.length);
    for (String name : List.of("substr", "substring")) {
      registry
          .define(name + "(bytea, int4) bytea")
          .as((byte[] bytes, Long start) -> getRange(bytes, start - 1, bytes.length));
      registry
          .define(name + "(bytea, int4, int4) bytea")
          .as((byte[] bytes, Long start, Long length) ->
              getRange(bytes, start - 1, start - 1 + TextFunctions.checkSubstringLength(length)));
    }
    registry
        .define("position(bytea, bytea) int4")
        .as((byte[] bytes, byte[] target) ->
            Texts.findIndex(
                    new String(bytes, StandardCharsets.ISO_8859_1),
                    new String(target, StandardCharsets.ISO_8859_1),
                    0)
                + 1L);
    registry
        .define("get_byte(bytea, int4) int4")
        .as((byte[] bytes, Long index) -> bytes[checkIndex(index, bytes.length)] & 0xffL);
    registry
        .define("get_bit(bytea, int8) int4")
        .as((byte[] bytes, Long index) ->
            bytes[checkIndex(index, 8L * bytes.length) / 8] >> (index % 8) & 1L);
    registry
        .define("set_bit(bytea, int8, int4) bytea")
        .as((byte[] bytes, Long index, Long bit) -> {
          byte[] copy = bytes.clone();
          int offset = checkIndex(index, 8L * bytes.length) / 8;
          copy[offset] =
              (byte) ((copy[offset] & ~(1 << (index % 8))) | (checkBit(bit) << (index % 8)));
          return copy;
        });
    registry
        .define("bit_count(bytea) int8")
        .as((byte[] bytes) -> (long) BitSet.valueOf(bytes).cardinality());
    registry
        .define("set_byte(bytea, int4, int4) bytea")
        .as((byte[] bytes, Long index, Long value) -> {
          byte[] copy = bytes.clone();
          copy[checkIndex(index, bytes.length)] = value.byteValue();
          return copy;
        });
  }

  private static String encode(byte[] bytes, String format) {
    String text =
        switch (format.toLowerCase(Locale.ROOT)) {
          case "hex" -> HexFormat.of().formatHex(bytes);
          // PostgreSQL ends every full line, the last included, with a newline.
          case "base64" ->
              Base64.getMimeEncoder(76, new byte[] {'\n'}).encodeToString(bytes)
                  + (bytes.length > 0 && bytes.length % 57 == 0 ? "\n" : "");
          case "escape" -> ByteStrings.formatEscaped(bytes);
          default -> throw createEncodingError(format);
        };
    Texts.checkLength(text.length());
    return text;
  }

  private static byte[] decode(String text, String format) {
    return switch (format.toLowerCase(Locale.ROOT)) {
      case "hex" -> ByteStrings.parseHex(text);
      case "base64" -> decodeBase64(text.replaceAll("\\s", ""));
      case "escape" -> ByteStrings.parseEscaped(text);
      default -> throw createEncodingError(format);
    };
  }

  private static byte[] decodeBase64(String text) {
    if (text.length() % 4 != 0) {
      throw FunctionErrors.createInvalidParameter("invalid base64 end sequence");
    }
    try {
      return Base64.getDecoder().decode(text);
    } catch (IllegalArgumentException e) {
      throw FunctionErrors.createInvalidParameter(
          "invalid symbol found while decoding base64 sequence");
    }
  }

  private static byte[] getRange(byte[] bytes, long start, long end) {
    return Arrays.copyOfRange(
        bytes, Math.clamp(start, 0, bytes.length), Math.clamp(end, 0, bytes.length));
  }

  static long checkBit(long bit) {
    if (bit != 0 && bit != 1) {
      throw FunctionErrors.createInvalidParameter("new bit must be 0 or 1, not " + bit);
    }
    return bit;
  }

  static int checkIndex(long index, long length) {
    if (index < 0 || index >= length) {
      throw new SqlException(
          SqlState.ARRAY_SUBSCRIPT_ERROR,
          "index " + index + " out of valid range, 0.." + (length - 1));
    }
    return (int) index;
  }

  private static SqlException createEncodingError(String format) {
    return FunctionErrors.createInvalidParameter("unrecognized encoding: \"" + format + "\"");
  }

  /** Clones {@code prototype}, which avoids a provider lookup and works on virtual threads too. */
  static byte[] computeDigest(MessageDigest prototype, byte[] bytes) {
    try {
      return ((MessageDigest) prototype.clone()).digest(bytes);
    } catch (CloneNotSupportedException e) {
      throw new IllegalStateException(e);
    }
  }

  public static MessageDigest createDigest(String algorithm) {
    try {
      return MessageDigest.getInstance(algorithm);
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }

  static UUID generateUuid(FunctionContext context) {
    UUID generated = UUID.randomUUID();
    return new UUID(
        context.getVolatileValue(VolatileSource.UUID, generated::getMostSignificantBits),
        context.getVolatileValue(VolatileSource.UUID, generated::getLeastSignificantBits));
  }
}
