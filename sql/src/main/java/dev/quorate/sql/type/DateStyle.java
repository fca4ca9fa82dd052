package dev.quorate.sql.type;

/** A value of the setting {@code DateStyle}. ISO output is valid input with every field order. */
public record DateStyle(Output output, FieldOrder order) {
  public static final DateStyle DEFAULT = new DateStyle(Output.ISO, FieldOrder.MDY);

  /** All but ISO abbreviate time zones, so their text does not identify an instant. */
  public enum Output {
    ISO,
    SQL,
    POSTGRES,
    GERMAN
  }

  public enum FieldOrder {
    MDY,
    DMY,
    YMD
  }

  public boolean isIso() {
    return output == Output.ISO;
  }

  /** Returns the text that SHOW prints. */
  @Override
  public String toString() {
    return switch (output) {
          case ISO, SQL -> output.name();
          case POSTGRES -> "Postgres";
          case GERMAN -> "German";
        }
        + ", "
        + order;
  }
}
