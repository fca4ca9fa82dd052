package dev.quorate.sql.settings;

import org.jspecify.annotations.Nullable;

/** The base unit in which {@code pg_settings} reports a setting. */
public enum SettingUnit {
  NONE(null),
  MILLISECONDS("ms"),
  KIBIBYTES("kB");

  private final @Nullable String symbol;

  SettingUnit(@Nullable String symbol) {
    this.symbol = symbol;
  }

  public @Nullable String getSymbol() {
    return symbol;
  }

  /** Converts {@code value}, as SHOW gives it for the setting {@code name}, to this unit. */
  public @Nullable String convertValue(String name, @Nullable String value) {
    if (value == null) {
      return null;
    }
    return switch (this) {
      case NONE -> value;
      case MILLISECONDS -> Long.toString(SettingValues.parseThresholdMillis(name, value));
      case KIBIBYTES -> Long.toString(SettingValues.parseKibibytes(name, value));
    };
  }
}
