package dev.quorate.sql.type;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;

final class DataTypeTest {
  private static final TypeContext CONTEXT = TypeContext.DEFAULT;

  @ParameterizedTest
  @CsvFileSource(
      resources = "formats.txt",
      delimiter = '|',
      quoteCharacter = '`',
      ignoreLeadingAndTrailingWhitespace = false)
  void formatsMatchPostgres(
      String typeName, String input, String expectedText, String expectedHex) {
    DataType type = Types.findByName(typeName);
    Object value = type.parseText(input, CONTEXT);
    assertThat(type.formatText(value, CONTEXT)).isEqualTo(expectedText);
    assertThat(HexFormat.of().formatHex(type.formatBinary(value))).isEqualTo(expectedHex);
    Object parsed =
        type.parseBinary(ByteBuffer.wrap(HexFormat.of().parseHex(expectedHex)), CONTEXT);
    assertThat(type.formatText(parsed, CONTEXT)).isEqualTo(expectedText);
  }

  /** Mutated input either gets an SQL error, or gives a value that survives both formats. */
  @ParameterizedTest
  @CsvFileSource(
      resources = "formats.txt",
      delimiter = '|',
      quoteCharacter = '`',
      ignoreLeadingAndTrailingWhitespace = false)
  void mutatedInputIsRejectedOrRoundTrips(String typeName, String input, String text, String hex) {
    DataType type = Types.findByName(typeName);
    SplittableRandom random = new SplittableRandom(input.hashCode());
    for (int index = 0; index < 1000; index++) {
      String mutatedText =
          new String(
              mutate(
                  (index % 2 == 0 ? input : text).getBytes(UTF_8),
                  "0199-+.:,eT{}[]\"\\ ".getBytes(UTF_8),
                  random),
              UTF_8);
      assertRejectedOrRoundTrips(type, mutatedText, () -> type.parseText(mutatedText, CONTEXT));
      byte[] bytes =
          mutate(HexFormat.of().parseHex(hex), new byte[] {0, 1, 2, 0x7f, -0x80, -1}, random);
      assertRejectedOrRoundTrips(
          type,
          HexFormat.of().formatHex(bytes),
          () -> type.parseBinary(ByteBuffer.wrap(bytes), CONTEXT));
    }
  }

  @Test
  void binaryXid8HasTheRangeOfItsText() {
    ByteBuffer maximum = ByteBuffer.allocate(Long.BYTES).putLong(0, Long.MAX_VALUE);
    ByteBuffer excessive = ByteBuffer.allocate(Long.BYTES).putLong(0, Long.MIN_VALUE);

    assertThat(Types.XID8.parseBinary(maximum, CONTEXT)).isEqualTo(Long.MAX_VALUE);
    assertThatThrownBy(() -> Types.XID8.parseBinary(excessive, CONTEXT))
        .isInstanceOf(SqlException.class)
        .hasMessage("value \"9223372036854775808\" is out of range for type xid8");
  }

  @Test
  void modifiersAreEncodedAndPrintedAsInPostgres() {
    assertThat(
            Stream.of(
                    Types.NUMERIC.withModifiers(List.of(10, 2)),
                    Types.NUMERIC.withModifiers(List.of(3, -2)),
                    Types.VARCHAR.getArrayType().withModifiers(List.of(5)),
                    Types.TIMESTAMPTZ.withModifiers(List.of(3)),
                    Types.INTERVAL.withModifiers(List.of(7176, 2)))
                .map(type -> type + " " + type.getTypmod()))
        .containsExactly(
            "numeric(10,2) 655366",
            "numeric(3,-2) 198658",
            "character varying(5)[] 9",
            "timestamp(3) with time zone 3",
            "interval day to second(2) 470286338");
  }

  @Test
  void longNumbersAreParsedExactly() {
    String text = "-" + "1234567890".repeat(300) + "." + "0987654321".repeat(200);
    assertThat(Numerics.parse(text)).isEqualTo(new BigDecimal(text));
  }

  @Test
  void oversizedInputIsRefused() {
    assertState(
        () -> Types.JSONB.parseText("[".repeat(1_000_000), CONTEXT),
        SqlState.STATEMENT_TOO_COMPLEX);
    assertState(
        () -> Types.TEXT.getArrayType().parseText("{".repeat(1_000_000), CONTEXT),
        SqlState.PROGRAM_LIMIT_EXCEEDED);
    assertState(
        () -> Types.NUMERIC.parseText("9".repeat(10_000_000), CONTEXT),
        SqlState.NUMERIC_VALUE_OUT_OF_RANGE);
    assertState(
        () -> Types.JSONB.parseText("1e999999999", CONTEXT), SqlState.NUMERIC_VALUE_OUT_OF_RANGE);
  }

  @Test
  void jsonbThatCouldNotBeReadBackIsNotWritten() {
    Jsonb deepest = JsonText.parse("[".repeat(JsonText.MAX_DEPTH) + "]".repeat(JsonText.MAX_DEPTH));
    assertThat(JsonText.format(deepest)).hasSize(2 * JsonText.MAX_DEPTH);
    assertState(
        () -> Types.JSONB.formatBinary(new Jsonb.ArrayNode(List.of(deepest))),
        SqlState.STATEMENT_TOO_COMPLEX);
  }

  private static void assertState(Supplier<Object> action, SqlState expected) {
    assertThatThrownBy(action::get)
        .isInstanceOfSatisfying(
            SqlException.class, error -> assertThat(error.getState()).isEqualTo(expected));
  }

  private static void assertRejectedOrRoundTrips(
      DataType type, String input, Supplier<Object> parser) {
    Object value;
    try {
      value = parser.get();
    } catch (SqlException e) {
      return;
    }
    String text = type.formatText(value, CONTEXT);
    assertThat(type.formatText(type.parseText(text, CONTEXT), CONTEXT)).as(input).isEqualTo(text);
    assertThat(
            type.formatText(
                type.parseBinary(ByteBuffer.wrap(type.formatBinary(value)), CONTEXT), CONTEXT))
        .as(input)
        .isEqualTo(text);
  }

  private static byte[] mutate(byte[] original, byte[] alphabet, SplittableRandom random) {
    byte[] bytes = Arrays.copyOf(original, original.length + (random.nextInt(4) == 0 ? 1 : 0));
    Arrays.fill(bytes, original.length, bytes.length, alphabet[0]);
    for (int count = random.nextInt(1, 4); count > 0; count--) {
      bytes[random.nextInt(bytes.length)] = alphabet[random.nextInt(alphabet.length)];
    }
    return random.nextInt(4) == 0 ? Arrays.copyOf(bytes, random.nextInt(bytes.length)) : bytes;
  }
}
