package dev.quorate.sql.type;

import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The abbreviations that the IANA database gives to the offsets of each zone, which the JDK's copy
 * omits. A line of the resource is {@code FIRST_YEAR NAME=OFFSET_MINUTES...:ZONE...}.
 */
public final class ZoneAbbreviations {
  private record Names(int firstYear, Map<Integer, String> byOffsetSeconds) {}

  private static final Map<String, Names> NAMES_BY_ZONE = readNames();

  private ZoneAbbreviations() {}

  /** Returns a name such as CEST or +0545, or null if it is not known. */
  public static @Nullable String findAbbreviation(ZonedDateTime value) {
    return findAbbreviation(value.getZone(), value.getYear(), value.getOffset().getTotalSeconds());
  }

  static @Nullable String findAbbreviation(ZoneId zone, int year, int offsetSeconds) {
    if (zone.equals(ZoneOffset.UTC)) {
      return "UTC";
    }
    Names names = NAMES_BY_ZONE.get(zone.getId());
    return names == null || year < names.firstYear()
        ? null
        : names.byOffsetSeconds().get(offsetSeconds);
  }

  private static Map<String, Names> readNames() {
    Map<String, Names> namesByZone = new HashMap<>();
    for (String line :
        Resources.readText(ZoneAbbreviations.class, "zone-abbreviations.txt").lines().toList()) {
      int colon = line.indexOf(':');
      List<String> words = List.of(line.substring(0, colon).split(" "));
      Map<Integer, String> byOffset = new HashMap<>();
      for (String word : words.subList(1, words.size())) {
        int equalsSign = word.indexOf('=');
        byOffset.put(
            60 * Integer.parseInt(word.substring(equalsSign + 1)), word.substring(0, equalsSign));
      }
      Names names = new Names(Integer.parseInt(words.getFirst()), byOffset);
      Stream.of(line.substring(colon + 1).split(" ")).forEach(zone -> namesByZone.put(zone, names));
    }
    return namesByZone;
  }
}
