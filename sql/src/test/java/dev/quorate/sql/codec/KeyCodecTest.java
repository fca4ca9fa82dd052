package dev.quorate.sql.codec;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.sql.type.DataType;
import dev.quorate.sql.type.Types;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

final class KeyCodecTest {
  private static final byte[] PREFIX = {9, 0};
  private static final KeyColumn INTEGER_COLUMN = KeyColumn.createAscending(Types.INT4);

  @ParameterizedTest
  @MethodSource("dev.quorate.sql.codec.SampleValues#listAll")
  void byteOrderIsSqlOrder(SampleValues samples) {
    DataType type = samples.type();
    List<Object> values = samples.parseValues();
    assertThat(values).isSortedAccordingTo(type::compare);
    for (int direction : new int[] {1, -1}) {
      KeyCodec codec =
          new KeyCodec(PREFIX, List.of(new KeyColumn(type, direction < 0, false), INTEGER_COLUMN));
      for (Object left : values) {
        for (Object right : values) {
          int order = direction * Integer.signum(type.compare(left, right));
          // The second column decides only between equal values.
          assertThat(
                  Integer.signum(
                      Arrays.compareUnsigned(
                          codec.encode(new Object[] {left, null}),
                          codec.encode(new Object[] {right, -1L}))))
              .as("%s, %s", left, right)
              .isEqualTo(order == 0 ? 1 : order);
          if (order == 0) {
            assertThat(type.hash(left)).isEqualTo(type.hash(right));
          }
        }
      }
    }
  }

  @ParameterizedTest
  @MethodSource("dev.quorate.sql.codec.SampleValues#listAll")
  void columnsAreDecodedOrSkippedAndNullsAreOutermost(SampleValues samples) {
    for (int options = 0; options < 4; options++) {
      KeyColumn column = new KeyColumn(samples.type(), options % 2 == 0, options < 2);
      KeyCodec codec = new KeyCodec(PREFIX, List.of(column, INTEGER_COLUMN));
      byte[] boundary = codec.encodeNullBoundary(new Object[0], 0);
      assertThat(Arrays.compareUnsigned(codec.encode(new Object[2]), boundary) < 0)
          .isEqualTo(column.isNullsFirst());
      for (Object value : samples.parseValues()) {
        Object[] values = {value, 7L};
        byte[] key = codec.encode(values);
        assertThat(codec.decode(key))
            .isEqualTo(new Object[] {KeyCodec.isDecodable(samples.type()) ? value : null, 7L});
        assertThat(key).startsWith(codec.encode(values, 1));
        assertThat(Arrays.compareUnsigned(key, KeyCodec.getSuccessor(codec.encode(values, 1))))
            .isNegative();
        assertThat(Arrays.compareUnsigned(key, boundary) >= 0).isEqualTo(column.isNullsFirst());
      }
    }
  }

  @Test
  void diskFormatIsUnchanged() {
    KeyCodec codec =
        new KeyCodec(
            PREFIX, List.of(INTEGER_COLUMN, new KeyColumn(Types.TEXT, true, true), INTEGER_COLUMN));
    assertThat(codec.encodeRow(new Object[] {"a", null, 300L}, new int[] {2, 0, 1}))
        .asHexString()
        .isEqualTo("0900" + "82012C" + "FE9EFFFE" + "FF");
  }
}
