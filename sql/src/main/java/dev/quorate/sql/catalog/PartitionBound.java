package dev.quorate.sql.catalog;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.quorate.sql.codec.RowCodec;
import dev.quorate.sql.type.DataType;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The keys of the rows of one partition. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
@JsonSubTypes({
  @JsonSubTypes.Type(PartitionBound.Default.class),
  @JsonSubTypes.Type(PartitionBound.Range.class),
  @JsonSubTypes.Type(PartitionBound.Values.class),
  @JsonSubTypes.Type(PartitionBound.Hash.class)
})
public sealed interface PartitionBound {
  /** The keys that no other partition has. */
  record Default() implements PartitionBound {}

  /** The keys in [{@code from}, {@code to}) that have no null. */
  record Range(List<Datum> from, List<Datum> to) implements PartitionBound {}

  record Values(List<Datum> values) implements PartitionBound {}

  record Hash(int modulus, int remainder) implements PartitionBound {}

  /**
   * One column of a bound.
   *
   * @param encoded for {@link Kind#VALUE}, a row with only that value, in hexadecimal. Unlike text,
   *     it survives the renaming of an enum label
   */
  record Datum(Kind kind, String encoded) {
    public enum Kind {
      VALUE,
      MINVALUE,
      MAXVALUE
    }

    public static Datum encode(DataType type, @Nullable Object value) {
      return new Datum(
          Kind.VALUE,
          HexFormat.of().formatHex(new RowCodec(List.of(type)).encode(new Object[] {value})));
    }

    /** Returns null for NULL, MINVALUE and MAXVALUE. */
    public @Nullable Object decode(DataType type) {
      return kind == Kind.VALUE
          ? new RowCodec(List.of(type)).decodeColumn(HexFormat.of().parseHex(encoded), 0)
          : null;
    }
  }
}
