package dev.quorate.sql.type;

import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneRules;
import java.time.zone.ZoneRulesProvider;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/** The abbreviation MSK, whose offset changed twice, and which never has summer time. */
final class MoscowTime extends ZoneRulesProvider {
  private static final String ID = "MSK";
  private static final ZoneOffset USUAL_OFFSET = ZoneOffset.ofHours(3);
  private static final ZoneOffset RAISED_OFFSET = ZoneOffset.ofHours(4);

  private final ZoneRules rules;

  private MoscowTime() {
    List<ZoneOffsetTransition> transitions =
        List.of(
            ZoneOffsetTransition.of(
                LocalDateTime.of(2011, 3, 27, 2, 0), USUAL_OFFSET, RAISED_OFFSET),
            ZoneOffsetTransition.of(
                LocalDateTime.of(2014, 10, 26, 2, 0), RAISED_OFFSET, USUAL_OFFSET));
    rules = ZoneRules.of(USUAL_OFFSET, USUAL_OFFSET, transitions, transitions, List.of());
  }

  /** Adds the zone to the JDK's, which can be done only once. */
  @SuppressWarnings("InvalidZoneId") // The provider makes the ID valid.
  static ZoneId registerZone() {
    registerProvider(new MoscowTime());
    return ZoneId.of(ID);
  }

  @Override
  protected Set<String> provideZoneIds() {
    return Set.of(ID);
  }

  @Override
  protected ZoneRules provideRules(String zoneId, boolean forCaching) {
    return rules;
  }

  @Override
  protected NavigableMap<String, ZoneRules> provideVersions(String zoneId) {
    return new TreeMap<>(Map.of("1", rules));
  }
}
