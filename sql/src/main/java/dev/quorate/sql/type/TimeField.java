package dev.quorate.sql.type;

import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The units of time that interval literals, {@code extract} and {@code date_trunc} name. */
public enum TimeField {
  MICROSECOND("microsecond microseconds microsecon us usec usecs usecond useconds"),
  MILLISECOND("millisecond milliseconds millisecon ms msec msecs msecond mseconds"),
  SECOND("second seconds s sec secs"),
  MINUTE("minute minutes m min mins"),
  HOUR("hour hours h hr hrs"),
  DAY("day days d"),
  WEEK("week weeks w"),
  MONTH("month months mon mons"),
  QUARTER("quarter qtr"),
  YEAR("year years y yr yrs"),
  DECADE("decade decades dec decs"),
  CENTURY("century centuries c cent"),
  MILLENNIUM("millennium millenniums millennia mil mils"),
  EPOCH("epoch"),
  DAY_OF_WEEK("dow"),
  ISO_DAY_OF_WEEK("isodow"),
  DAY_OF_YEAR("doy"),
  ISO_YEAR("isoyear"),
  JULIAN_DAY("julian j jd"),
  TIMEZONE("timezone"),
  TIMEZONE_HOUR("timezone_hour timezone_h"),
  TIMEZONE_MINUTE("timezone_minute timezone_m");

  private static final Map<String, TimeField> BY_NAME = new HashMap<>();

  static {
    for (TimeField field : values()) {
      for (String name : field.names.split(" ")) {
        BY_NAME.put(name, field);
      }
    }
  }

  private final String names;

  TimeField(String names) {
    this.names = names;
  }

  public static @Nullable TimeField find(String name) {
    return BY_NAME.get(name.toLowerCase(Locale.ROOT));
  }

  /** Returns the length of a unit from microsecond to week, and 0 for any other. */
  public long getMicroseconds() {
    return switch (this) {
      case MICROSECOND -> 1;
      case MILLISECOND -> 1000;
      case SECOND -> DateTimes.MICROSECONDS_PER_SECOND;
      case MINUTE -> DateTimes.MICROSECONDS_PER_MINUTE;
      case HOUR -> DateTimes.MICROSECONDS_PER_HOUR;
      case DAY -> DateTimes.MICROSECONDS_PER_DAY;
      case WEEK -> 7 * DateTimes.MICROSECONDS_PER_DAY;
      default -> 0;
    };
  }

  /** Returns the length of a unit from month to millennium, and 0 for any other. */
  public int getMonths() {
    return switch (this) {
      case MONTH -> 1;
      case QUARTER -> 3;
      case YEAR -> 12;
      case DECADE -> 120;
      case CENTURY -> 1200;
      case MILLENNIUM -> 12_000;
      default -> 0;
    };
  }
}
