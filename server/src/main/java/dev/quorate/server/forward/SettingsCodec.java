package dev.quorate.server.forward;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import dev.quorate.sql.ast.DdlStatement.OnCommit;
import dev.quorate.sql.catalog.TemporaryObjects;
import dev.quorate.sql.settings.ConstraintModes;
import dev.quorate.sql.settings.RoleOids;
import dev.quorate.sql.settings.RoleReference;
import dev.quorate.sql.settings.SessionSettings;
import dev.quorate.sql.settings.Settings;
import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The form of {@link SessionSettings} between nodes: the initial, the lasting and the current
 * settings as three maps of text. State that is no setting has a name with a capital, which no
 * statement can name, and which a node of an older release returns unchanged if it does not know
 * it.
 */
final class SettingsCodec {
  /** {@code OID:ACTION,...;RECORD,...}, with the records in Base64. */
  static final String TEMPORARY_OBJECTS = "Temporary objects";

  /** An optional sign for ALL, and then {@code <OID>} and a sign for each named constraint. */
  static final String CONSTRAINT_MODES = "Constraint modes";

  /** The channels of LISTEN, each in Base64, with commas between them. */
  static final String CHANNELS = "Channels";

  // NAME=OID. An older release changes the role's name and leaves this, which then does not apply.
  static final String AUTHENTICATED_USER_OID = "Authenticated user OID";
  static final String SESSION_USER_OID = "Session user OID";
  static final String CURRENT_USER_OID = "Current user OID";

  private static final Set<String> STATE_NAMES =
      Set.of(
          TEMPORARY_OBJECTS,
          CONSTRAINT_MODES,
          CHANNELS,
          AUTHENTICATED_USER_OID,
          SESSION_USER_OID,
          CURRENT_USER_OID);
  private static final String DEFERRED = "+";
  private static final String IMMEDIATE = "-";
  private static final Pattern CONSTRAINT_MODE = Pattern.compile("<(\\d+)>([+-])");

  private static final int SETTINGS_MAP_COUNT = 3;
  private static final int MAX_CACHED_LENGTH = 1 << 18;

  /**
   * Most sessions have equal settings, and after a failover they all send them to the successor at
   * once. See journal/reconnect-storm.md.
   */
  private static final LoadingCache<EncodedSettings, SessionSettings> DECODED =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .maximumWeight(MAX_CACHED_LENGTH)
          .weigher((EncodedSettings encoded, SessionSettings _) -> encoded.toString().length())
          .build(encoded -> decode(encoded.user(), encoded.maps()));

  private record EncodedSettings(String user, List<Map<String, String>> maps) {}

  private SettingsCodec() {}

  static List<Map<String, String>> toMaps(SessionSettings settings) {
    Map<String, String> current =
        toMap(settings.current(), settings.temporaryObjects(), settings.constraintModes());
    if (!settings.channels().isEmpty()) {
      current.put(
          CHANNELS,
          settings.channels().stream()
              .map(channel ->
                  Base64.getEncoder().encodeToString(channel.getBytes(StandardCharsets.UTF_8)))
              .collect(Collectors.joining(",")));
    }
    return List.of(
        toMap(settings.initial(), TemporaryObjects.NONE, ConstraintModes.DEFAULT),
        toMap(
            settings.session(), settings.sessionScopedTemporaryObjects(), ConstraintModes.DEFAULT),
        current);
  }

  /** Is the inverse of {@link #toMaps}, for a session that has authenticated as {@code user}. */
  static SessionSettings fromMaps(String user, List<Map<String, String>> maps) {
    return DECODED.get(new EncodedSettings(user, maps));
  }

  /** Adds a fourth map, from the address to the port, which a node of an older release ignores. */
  static List<Map<String, String>> addClientAddress(
      List<Map<String, String>> maps, @Nullable InetSocketAddress address) {
    if (address == null) {
      return maps;
    }
    List<Map<String, String>> extended = new ArrayList<>(maps);
    extended.add(
        Map.of(NetUtil.toAddressString(address.getAddress()), Integer.toString(address.getPort())));
    return extended;
  }

  /** Undoes {@link #addClientAddress}, so that sessions can share their decoded settings. */
  static @Nullable InetSocketAddress removeClientAddress(List<Map<String, String>> maps) {
    if (maps.size() <= SETTINGS_MAP_COUNT) {
      return null;
    }
    Map.Entry<String, String> entry = maps.remove(SETTINGS_MAP_COUNT).entrySet().iterator().next();
    return new InetSocketAddress(
        InetAddress.ofLiteral(entry.getKey()), Integer.parseInt(entry.getValue()));
  }

  /** Adds a fourth map, whose keys are {@code names}, which a node of an older release ignores. */
  static List<Map<String, String>> addCursorNames(
      List<Map<String, String>> maps, Set<String> names) {
    List<Map<String, String>> extended = new ArrayList<>(maps);
    extended.add(names.stream().collect(Collectors.toMap(name -> name, _ -> "")));
    return extended;
  }

  /** Undoes {@link #addCursorNames}, or returns null if {@code maps} has no names. */
  static @Nullable Set<String> removeCursorNames(List<Map<String, String>> maps) {
    return maps.size() <= SETTINGS_MAP_COUNT
        ? null
        : Set.copyOf(maps.remove(SETTINGS_MAP_COUNT).keySet());
  }

  private static SessionSettings decode(String user, List<Map<String, String>> maps) {
    Settings initial = decodeSettings(user, maps.get(0), null);
    Settings session = decodeSettings(user, maps.get(1), initial);
    Map<String, String> current = maps.get(2);
    return new SessionSettings(
        initial,
        session,
        decodeSettings(user, current, session),
        decodeTemporaryObjects(current.get(TEMPORARY_OBJECTS)),
        decodeTemporaryObjects(maps.get(1).get(TEMPORARY_OBJECTS)),
        decodeConstraintModes(current.getOrDefault(CONSTRAINT_MODES, "")),
        splitList(current.getOrDefault(CHANNELS, ""))
            .map(channel -> new String(Base64.getDecoder().decode(channel), StandardCharsets.UTF_8))
            .collect(Collectors.toCollection(TreeSet::new)));
  }

  private static Map<String, String> toMap(
      Settings settings, TemporaryObjects objects, ConstraintModes modes) {
    Map<String, String> map = new HashMap<>(settings.getChangedValues());
    RoleOids oids = settings.getRoleOids();
    putRoleOid(
        map,
        AUTHENTICATED_USER_OID,
        settings.getEnvironment().authenticatedUser().name(),
        oids.authenticatedUser());
    putRoleOid(map, SESSION_USER_OID, map.get("session_authorization"), oids.sessionUser());
    putRoleOid(map, CURRENT_USER_OID, map.get("role"), oids.currentUser());
    if (!objects.isEmpty()) {
      map.put(TEMPORARY_OBJECTS, encodeTemporaryObjects(objects));
    }
    if (!modes.equals(ConstraintModes.DEFAULT)) {
      map.put(CONSTRAINT_MODES, encodeConstraintModes(modes));
    }
    return map;
  }

  /** Returns {@code previous} if it has the same values. */
  private static Settings decodeSettings(
      String user, Map<String, String> map, @Nullable Settings previous) {
    RoleOids oids =
        new RoleOids(
            decodeRoleOid(user, map.get(AUTHENTICATED_USER_OID)),
            decodeRoleOid(map.get("session_authorization"), map.get(SESSION_USER_OID)),
            decodeRoleOid(map.get("role"), map.get(CURRENT_USER_OID)));
    Map<String, String> values = new HashMap<>(map);
    values.keySet().removeAll(STATE_NAMES);
    return previous != null
            && previous.getChangedValues().equals(values)
            && previous.getRoleOids().equals(oids)
        ? previous
        : new Settings(user, values, oids);
  }

  private static void putRoleOid(
      Map<String, String> map, String stateName, @Nullable String roleName, int oid) {
    if (roleName != null && oid != RoleReference.UNRESOLVED) {
      map.put(stateName, roleName + "=" + oid);
    }
  }

  private static int decodeRoleOid(@Nullable String roleName, @Nullable String text) {
    int separator = text == null ? -1 : text.lastIndexOf('=');
    return text != null && text.substring(0, separator).equals(roleName)
        ? Integer.parseInt(text.substring(separator + 1))
        : RoleReference.UNRESOLVED;
  }

  private static String encodeTemporaryObjects(TemporaryObjects objects) {
    return objects.getCommitActions().entrySet().stream()
            .map(entry -> entry.getKey() + ":" + entry.getValue())
            .collect(Collectors.joining(",", "", ";"))
        + objects.getRecords().stream()
            .map(Base64.getEncoder()::encodeToString)
            .collect(Collectors.joining(","));
  }

  private static TemporaryObjects decodeTemporaryObjects(@Nullable String text) {
    if (text == null) {
      return TemporaryObjects.NONE;
    }
    int separator = text.indexOf(';');
    return new TemporaryObjects(
        splitList(text.substring(separator + 1)).map(Base64.getDecoder()::decode).toList(),
        splitList(text.substring(0, separator))
            .map(action -> action.split(":", -1))
            .collect(
                Collectors.toMap(
                    parts -> Integer.valueOf(parts[0]), parts -> OnCommit.valueOf(parts[1]))));
  }

  private static String encodeConstraintModes(ConstraintModes modes) {
    return modes.deferredByOid().entrySet().stream()
        .map(entry -> "<" + entry.getKey() + ">" + toSign(entry.getValue()))
        .collect(
            Collectors.joining("", modes.defersAll() == null ? "" : toSign(modes.defersAll()), ""));
  }

  private static ConstraintModes decodeConstraintModes(String text) {
    return new ConstraintModes(
        (text.isEmpty() || text.startsWith("<")) ? null : text.startsWith(DEFERRED),
        CONSTRAINT_MODE
            .matcher(text)
            .results()
            .collect(
                Collectors.toMap(
                    match -> Integer.valueOf(match.group(1)),
                    match -> match.group(2).equals(DEFERRED))));
  }

  private static String toSign(boolean isDeferred) {
    return isDeferred ? DEFERRED : IMMEDIATE;
  }

  private static Stream<String> splitList(String list) {
    return list.isEmpty() ? Stream.of() : Stream.of(list.split(",", -1));
  }
}
