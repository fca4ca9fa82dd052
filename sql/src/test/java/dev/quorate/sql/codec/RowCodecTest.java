package dev.quorate.sql.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.quorate.sql.type.DataType;
import dev.quorate.sql.type.JsonText;
import dev.quorate.sql.type.Jsonb;
import dev.quorate.sql.type.TypeContext;
import dev.quorate.sql.type.Types;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

final class RowCodecTest {
  private static final RowCodec CODEC = new RowCodec(List.of(Types.INT8, Types.TEXT, Types.BOOL));
  private static final byte[] ROW = CODEC.encode(new Object[] {300L, "ab", null});

  @ParameterizedTest
  @MethodSource("dev.quorate.sql.codec.SampleValues#listAll")
  void valuesAreKeptExactly(SampleValues samples) {
    DataType type = samples.type();
    RowCodec codec = new RowCodec(List.of(type, Types.INT4));
    for (Object value : samples.parseValues()) {
      byte[] row = codec.encode(new Object[] {value, 7L});
      assertThat(type.formatText(codec.decode(row)[0], TypeContext.DEFAULT))
          .isEqualTo(type.formatText(value, TypeContext.DEFAULT));
      assertThat(codec.decode(row)[1]).isEqualTo(7L);
      assertThat(codec.decodeColumn(row, 1)).isEqualTo(7L);
    }
  }

  @Test
  void diskFormatIsUnchanged() {
    assertThat(ROW).asHexString().isEqualTo("0103" + "03012C" + "036162" + "00");
  }

  @Test
  void storedJsonbMembersAreFoundByKey() {
    Jsonb.ObjectNode original =
        (Jsonb.ObjectNode)
            JsonText.parse(
                "{\"b\": [1, {\"x\": {}}, 2], \"é\": 1.50, \"aa\": null, \"\": true, \"abc\": \"s\"}");
    RowCodec codec = new RowCodec(List.of(Types.JSONB));
    Jsonb.ObjectNode stored =
        (Jsonb.ObjectNode) codec.decodeColumn(codec.encode(new Object[] {original}), 0);
    for (String key : List.of("", "a", "b", "c", "aa", "ab", "é", "abc", "abcd")) {
      assertThat(stored.members().get(key)).as(key).isEqualTo(original.members().get(key));
    }
    assertThat(stored.hash()).isEqualTo(original.hash());
  }

  @Test
  void unknownVersionIsRefused() {
    assertThatThrownBy(() -> CODEC.decode(new byte[] {2, 0})).hasMessageContaining("version 2");
  }

  @Test
  void onlyRequestedColumnsAreDecoded() {
    Object[] target = new Object[5];
    CODEC.decodeColumns(ROW, new int[] {1}, target, 2);
    assertThat(target).containsExactly(null, null, null, "ab", null);
  }

  @Test
  void replacementEqualsEncodingTheNewRow() {
    assertThat(CODEC.replaceColumns(ROW, new int[] {0, 2}, new Object[] {1L << 40, null, true}))
        .isEqualTo(CODEC.encode(new Object[] {1L << 40, "ab", true}));
  }

  @Test
  void oldRowsFollowAddedAndDroppedColumns() {
    RowCodec altered =
        new RowCodec(
            new DataType[] {Types.INT8, null, Types.BOOL, Types.TEXT},
            new Object[] {null, null, null, "default"});
    assertThat(altered.decode(ROW)).containsExactly(300L, null, null, "default");
    assertThat(altered.decode(altered.replaceColumns(ROW, new int[] {0}, new Object[] {1L})))
        .containsExactly(1L, null, null, "default");
    assertThat(altered.decodeColumn(altered.replaceColumns(ROW, new int[] {3}, new Object[4]), 3))
        .isNull();
  }
}
