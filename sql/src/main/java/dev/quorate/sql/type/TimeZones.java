package dev.quorate.sql.type;

import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.zone.ZoneOffsetTransition;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Time zone names, and conversion between timestamptz and local time. */
public final class TimeZones {
  private static final Map<String, String> IDS_BY_LOWER_CASE =
      ZoneId.getAvailableZoneIds().stream()
          .collect(Collectors.toMap(id -> id.toLowerCase(Locale.ROOT), id -> id));

  /** The common abbreviations, with their offsets in minutes. */
  private static final Map<String, ZoneOffset> ABBREVIATIONS =
      Arrays.stream(
              """
              z=0 zulu=0 ut=0 utc=0 uct=0 gmt=0 wet=0 bst=60 cet=60 met=60 wat=60 cest=120 mest=120 eet=120
              sast=120 ist=120 eest=180 eat=180  pkt=300 ict=420 hkt=480  awst=480 jst=540
              kst=540 acst=570 aest=600 acdt=630 aedt=660 nzst=720 nzdt=780 ndt=-150 brt=-180 adt=-180
              nst=-210 ast=-240 edt=-240 est=-300 cdt=-300 cst=-360 mdt=-360 mst=-420 pdt=-420 pst=-480
              akdt=-480 akst=-540 hst=-600
              """
                  .split("\\s+"))
          .map(entry -> entry.split("="))
          .collect(
              Collectors.toMap(
                  entry -> entry[0],
                  entry -> ZoneOffset.ofTotalSeconds(60 * Integer.parseInt(entry[1]))));

  private static final ZoneId MOSCOW_TIME = MoscowTime.registerZone();

  /** The abbreviations whose offsets depend on the date. */
  private static final Map<String, ZoneId> CHANGING_ABBREVIATIONS =
      Map.of("msk", MOSCOW_TIME, "sgt", ZoneId.of("Asia/Singapore"));

  private static final Pattern POSIX_OFFSET =
      Pattern.compile("(?:[a-z]*|<[^>]*>)([+-]?)(\\d{1,2})(?::(\\d\\d?))?(?::(\\d\\d?))?");
  private static final Pattern POSIX_SUMMER_TIME =
      Pattern.compile("(?i)[a-z]{3,}+[+-]?[\\d:]++[a-z]{3}.*");
  private static final Pattern HOUR_COUNT = Pattern.compile("[+-]?\\d{1,2}(\\.\\d+)?");

  private TimeZones() {}

  /**
   * Returns the zone for an abbreviation, an IANA name in any case, or a POSIX offset such as
   * "UTC+3", in which positive is west. Throws 22023 for any other {@code name}.
   */
  public static ZoneId parse(String name) {
    return requireZone(name, find(name));
  }

  private static ZoneId requireZone(String name, @Nullable ZoneId zone) {
    if (zone == null) {
      refusePosixSummerTime(name);
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE, "time zone \"" + name + "\" not recognized");
    }
    return zone;
  }

  static void refusePosixSummerTime(String name) {
    if (POSIX_SUMMER_TIME.matcher(name).matches()) {
      throw SqlException.unsupported("a POSIX time zone with daylight saving time");
    }
  }

  /**
   * Returns the zone in which to read {@code local}. A time that MSK skipped has the later offset,
   * unlike one that a region skipped.
   */
  public static ZoneId resolveAbbreviation(long local, ZoneId zone, TypeContext context) {
    return zone.equals(MOSCOW_TIME) && DateTimes.isFinite(local) && !context.usesVersion3Results()
        ? ZoneOffset.ofTotalSeconds(getOffsetSeconds(fromLocal(local, zone), zone))
        : zone;
  }

  /** Is {@link #parse}, but MSK stands for its region, which had summer time. */
  public static ZoneId parseRegion(String name, TypeContext context) {
    ZoneId zone = parse(name);
    return zone.equals(MOSCOW_TIME) && !context.usesVersion3Results()
        ? ZoneId.of("Europe/Moscow")
        : zone;
  }

  /** Parses the TimeZone setting, where IANA names come first and a bare number is hours east. */
  public static ZoneId parseSetting(String name) {
    return requireZone(name, findSetting(name));
  }

  /** Is {@link #parseSetting}, but returns null for an unknown {@code name}. */
  public static @Nullable ZoneId findSetting(String name) {
    if (HOUR_COUNT.matcher(name).matches() && Math.abs(Double.parseDouble(name)) <= 18) {
      return ZoneOffset.ofTotalSeconds((int) (Double.parseDouble(name) * 3600));
    }
    String id = IDS_BY_LOWER_CASE.get(name.toLowerCase(Locale.ROOT));
    return id != null ? ZoneId.of(id) : find(name);
  }

  /** Returns the seconds east of UTC that {@code zone} has at the finite {@code timestamp}. */
  public static int getOffsetSeconds(long timestamp, ZoneId zone) {
    return zone.getRules().getOffset(DateTimes.toInstant(timestamp)).getTotalSeconds();
  }

  /** Returns the local timestamp of a timestamptz. */
  public static long toLocal(long timestamp, ZoneId zone) {
    return DateTimes.isFinite(timestamp)
        ? DateTimes.addMicroseconds(
            timestamp, getOffsetSeconds(timestamp, zone) * DateTimes.MICROSECONDS_PER_SECOND)
        : timestamp;
  }

  /** Returns the timestamptz of a {@code local} timestamp: the later one, if there is a choice. */
  public static long fromLocal(long local, ZoneId zone) {
    if (!DateTimes.isFinite(local)) {
      return local;
    }
    return DateTimes.addMicroseconds(
        local, -getLocalOffsetSeconds(local, zone) * DateTimes.MICROSECONDS_PER_SECOND);
  }

  /** Returns the offset with which {@link #fromLocal} reads the finite time {@code local}. */
  static int getLocalOffsetSeconds(long local, ZoneId zone) {
    LocalDateTime dateTime = LocalDateTime.ofInstant(DateTimes.toInstant(local), ZoneOffset.UTC);
    ZoneOffsetTransition transition = zone.getRules().getTransition(dateTime);
    ZoneOffset offset =
        transition != null && transition.isOverlap()
            ? transition.getOffsetAfter()
            : zone.getRules().getOffset(dateTime);
    return offset.getTotalSeconds();
  }

  /** Appends a sign and hours, then minutes and seconds as needed or as {@code hasMinutes} asks. */
  public static StringBuilder appendOffset(
      StringBuilder output, int offsetSeconds, boolean hasMinutes) {
    int seconds = Math.abs(offsetSeconds);
    Texts.appendPadded(output.append(offsetSeconds < 0 ? '-' : '+'), seconds / 3600, 2);
    if (hasMinutes || seconds % 3600 != 0) {
      Texts.appendPadded(output.append(':'), seconds / 60 % 60, 2);
    }
    return seconds % 60 == 0 ? output : Texts.appendPadded(output.append(':'), seconds % 60, 2);
  }

  /** Returns the names of the IANA database's zones, in order. */
  public static List<String> listNames() {
    return IDS_BY_LOWER_CASE.values().stream().sorted().toList();
  }

  static boolean isChangingAbbreviation(String name) {
    return CHANGING_ABBREVIATIONS.containsKey(name);
  }

  /** Is {@link #parse}, but returns null for an unknown {@code name}. */
  public static @Nullable ZoneId find(String name) {
    String key = name.toLowerCase(Locale.ROOT);
    if (ABBREVIATIONS.containsKey(key)) {
      return ABBREVIATIONS.get(key);
    }
    if (isChangingAbbreviation(key)) {
      return CHANGING_ABBREVIATIONS.get(key);
    }
    if (IDS_BY_LOWER_CASE.containsKey(key)) {
      return ZoneId.of(IDS_BY_LOWER_CASE.get(key));
    }
    Matcher matcher = POSIX_OFFSET.matcher(key);
    if (!matcher.matches()) {
      return null;
    }
    int seconds = 0;
    for (int group = 2; group <= 4; group++) {
      seconds =
          60 * seconds
              + (matcher.group(group) == null ? 0 : Integer.parseInt(matcher.group(group)));
    }
    return seconds > ZoneOffset.MAX.getTotalSeconds()
        ? null
        : ZoneOffset.ofTotalSeconds(matcher.group(1).equals("-") ? seconds : -seconds);
  }
}
