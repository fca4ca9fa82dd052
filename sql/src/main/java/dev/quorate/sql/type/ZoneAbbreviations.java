package dev.quorate.sql.type;

import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The abbreviations that the IANA database gives to the offsets of each zone, which the JDK's copy
 * omits. A line of the resource is {@code NAME=OFFSET_MINUTES@FIRST_YEAR...:ZONE...}.
 */
public final class ZoneAbbreviations {
  private record Name(String text, int firstYear) {}

  /** No place had standard time before this year. */
  private static final int FIRST_STANDARD_YEAR = 1847;

  private static final Map<String, Map<Integer, Name>> NAMES_BY_ZONE = readNames();

  private ZoneAbbreviations() {}

  /** Returns a name such as CEST or +0545, or null if it is not known. */
  public static @Nullable String findAbbreviation(ZonedDateTime value) {
    return findAbbreviation(value.getZone(), value.getYear(), value.getOffset().getTotalSeconds());
  }

  static @Nullable String findAbbreviation(ZoneId zone, int year, int offsetSeconds) {
    if (zone.equals(ZoneOffset.UTC)) {
      return "UTC";
    }
    if (year < FIRST_STANDARD_YEAR
        && offsetSeconds % 900 != 0
        && NAMES_BY_ZONE.containsKey(zone.getId())) {
      return "LMT";
    }
    Name name = NAMES_BY_ZONE.getOrDefault(zone.getId(), Map.of()).get(offsetSeconds);
    return name == null || year < name.firstYear() ? null : name.text();
  }

  private static Map<String, Map<Integer, Name>> readNames() {
    Map<String, Map<Integer, Name>> namesByZone = new HashMap<>();
    for (String line :
        Resources.readText(ZoneAbbreviations.class, "zone-abbreviations.txt").lines().toList()) {
      int colon = line.indexOf(':');
      Map<Integer, Name> names = new HashMap<>();
      for (String word : line.substring(0, colon).split(" ", -1)) {
        String[] parts = word.split("[=@]", -1);
        names.put(60 * Integer.parseInt(parts[1]), new Name(parts[0], Integer.parseInt(parts[2])));
      }
      Stream.of(line.substring(colon + 1).split(" ")).forEach(zone -> namesByZone.put(zone, names));
    }
    return namesByZone;
  }
}
